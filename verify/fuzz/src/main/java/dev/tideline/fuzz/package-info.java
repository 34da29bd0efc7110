/** Feeds hostile input to the ports and the file readers. */
package dev.tideline.fuzz;
