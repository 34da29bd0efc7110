/** Exact percentiles: picking them from sorted rows, and ruling out beforehand the values that cannot be one. */
package dev.tideline.operators.percentile;
