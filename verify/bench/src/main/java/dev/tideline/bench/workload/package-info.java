/** Schemas, query templates, and data that is a function of the row's number. */
package dev.tideline.bench.workload;
