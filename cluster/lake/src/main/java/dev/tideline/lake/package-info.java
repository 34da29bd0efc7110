/** Parquet folders and Iceberg tables, read and written where they lie. Start at {@link dev.tideline.lake.Lake}. */
package dev.tideline.lake;
