/** The command that checks the proofs. */
package dev.tideline.proofs;
