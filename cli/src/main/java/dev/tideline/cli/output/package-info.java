/** Writes results as tables, CSV, JSON or Parquet. */
package dev.tideline.cli.output;
