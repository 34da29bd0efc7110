package dev.tideline.columns.segment;

import dev.tideline.columns.chunk.Parts;
import dev.tideline.columns.chunk.PartsWriter;
import dev.tideline.columns.wire.MalformedException;
import dev.tideline.columns.wire.WireReader;
import dev.tideline.columns.wire.WireWriter;
import java.io.IOException;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * Where a chunk or a section is in its file, and the checksum of its head, which vouches for its {@link Parts}. In
 * format 1 a chunk is all head.
 */
record Extent(long offset, int length, int headLength, long checksum) {
    static Extent of(long offset, PartsWriter.Written parts) {
        return new Extent(
                offset, parts.bytes().length, parts.headLength(), checksum(parts.bytes(), 0, parts.headLength()));
    }

    /** Its offset is written as the distance from {@code after}. */
    void write(WireWriter out, long after) {
        out.writeUnsigned(offset - after);
        out.writeUnsigned(length);
        out.writeUnsigned(headLength);
        out.writeFixed(checksum);
    }

    static Extent read(WireReader in, long after) {
        long offset = after + in.readUnsigned();
        int length = in.readBelow(Integer.MAX_VALUE);
        if (offset < after) {
            throw new MalformedException("An offset is negative");
        }
        return new Extent(offset, length, in.readBelow(length + 1), in.readFixed());
    }

    long end() {
        return offset + length;
    }

    /** All its bytes, of which the head is verified. */
    byte[] read(Content content) throws IOException {
        return verified(content.read(offset, length));
    }

    Parts readWhole(Content content) throws IOException {
        return Parts.whole(read(content), headLength);
    }

    Parts readHead(Content content) throws IOException {
        return Parts.ofHead(verified(content.read(offset, headLength)), length, runs -> content.read(offset, runs));
    }

    byte[] verified(byte[] bytes) throws IOException {
        if (checksum(bytes, 0, headLength) != checksum) {
            throw new IOException("a checksum differs");
        }
        return bytes;
    }

    /** Two CRCs with different polynomials: 64 bits, both computed by the processor. */
    static long checksum(byte[] bytes, int from, int to) {
        CRC32C upper = new CRC32C();
        CRC32 lower = new CRC32();
        upper.update(bytes, from, to - from);
        lower.update(bytes, from, to - from);
        return upper.getValue() << 32 | lower.getValue();
    }
}
