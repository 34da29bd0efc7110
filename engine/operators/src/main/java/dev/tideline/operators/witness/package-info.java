/**
 * Shows why a step waits, by finding a few invented rows on which an early result would be false. Start at {@link
 * dev.tideline.operators.witness.WitnessReport}. Nothing here has a say in when rows leave.
 */
package dev.tideline.operators.witness;
