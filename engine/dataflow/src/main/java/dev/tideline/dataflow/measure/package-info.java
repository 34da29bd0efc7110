/** The figures of EXPLAIN ANALYZE. */
package dev.tideline.dataflow.measure;
