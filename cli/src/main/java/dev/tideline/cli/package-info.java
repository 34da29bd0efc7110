/** The commands that start, stop and load a cluster. */
package dev.tideline.cli;
