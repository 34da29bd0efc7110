/** Has Z3 prove the laws of the built-in merges. */
package dev.tideline.proofs.merge;
