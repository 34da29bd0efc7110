/** Reads Parquet and CSV files for loading. */
package dev.tideline.cli.files;
