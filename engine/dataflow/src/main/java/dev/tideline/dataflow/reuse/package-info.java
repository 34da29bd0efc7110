/** Decides which splits' results are kept for later queries, and under which keys. */
package dev.tideline.dataflow.reuse;
