package dev.tideline.storage.disk;

/** Some bytes of a segment file. A file's pieces are sent in order, and the last one completes it. */
public record FilePart(long segment, long checksum, int offset, byte[] bytes, boolean last) {}
