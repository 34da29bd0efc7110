/** Decodes a local Parquet file's flat columns with Apache's parquet-java, without the Hadoop that its file reader needs. */
package dev.tideline.files.parquet;
