package dev.tideline.storage.disk;

/**
 * Some bytes of a segment file. A file's pieces are sent in order, and the last one completes it.
 *
 * @param freesRoom the file replaces one with more rows, so a full disk takes it too
 */
public record FilePart(long segment, long checksum, int offset, byte[] bytes, boolean last, boolean freesRoom) {
    public FilePart(long segment, long checksum, int offset, byte[] bytes, boolean last) {
        this(segment, checksum, offset, bytes, last, false);
    }
}
