/** Runs Coq on the plan rules and the ledger, and compares its models with the Java. */
package dev.tideline.proofs.plan;
