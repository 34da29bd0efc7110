/** The built-in merges, written as terms so that the solver can prove them. */
package dev.tideline.algebra.fold;
