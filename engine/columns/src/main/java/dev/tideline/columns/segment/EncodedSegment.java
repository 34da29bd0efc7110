package dev.tideline.columns.segment;

import dev.tideline.columns.table.ColumnStatistics;
import java.util.List;

/** A segment file's content, and what the catalog records of it. */
public record EncodedSegment(byte[] bytes, long checksum, int rows, List<ColumnStatistics> statistics) {}
