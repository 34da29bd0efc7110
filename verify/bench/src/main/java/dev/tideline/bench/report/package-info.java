/** Limits, tables and plots. */
package dev.tideline.bench.report;
