/** The fixpoint of a recursive query. */
package dev.tideline.operators.recursion;
