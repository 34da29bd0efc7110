/** The working day's queries, their answers by plain loops over the generated rows, and the snapshots that each may have read. */
package dev.tideline.bench.oracle;
