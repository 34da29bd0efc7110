/** The small language of merges, and its compiler to bytecode. */
package dev.tideline.algebra.term;
