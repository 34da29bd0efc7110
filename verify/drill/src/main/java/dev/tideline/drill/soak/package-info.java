/** A long run that watches for leaks. */
package dev.tideline.drill.soak;
