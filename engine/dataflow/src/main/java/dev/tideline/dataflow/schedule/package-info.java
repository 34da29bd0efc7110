/** Hands splits to nodes, retries and hedges them, and counts each once in the ledger. */
package dev.tideline.dataflow.schedule;
