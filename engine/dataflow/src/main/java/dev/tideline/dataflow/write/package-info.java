/** A worker's part in storing a result: rows to segments, and segments to their replicas. */
package dev.tideline.dataflow.write;
