/** The independent checker: it makes nodes fail under load, and judges what clients saw. */
package dev.tideline.drill;
