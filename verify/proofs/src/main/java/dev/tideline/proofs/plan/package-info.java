/** Runs Coq on the plan rules, and compares its table with the checker's. */
package dev.tideline.proofs.plan;
