package dev.tideline.columns.segment;

/** The memory that a node may spend on verified parts of segments. */
public record ChunkCache(long bytes) {}
