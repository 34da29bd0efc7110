/** The record of what clients sent and got back. */
package dev.tideline.drill.history;
