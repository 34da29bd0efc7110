package dev.tideline.columns.segment;

import dev.tideline.columns.LittleEndian;
import dev.tideline.columns.Type;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** A segment whose checksums are right for whatever it holds. Otherwise no mutation would get past them. */
public record Forgery(byte[] bytes, long checksum) {
    /** Vouches for as much of the file as it says is its directory. */
    public static Forgery ofFile(byte[] file) {
        long length = file.length < 2 * Long.BYTES ? 0 : LittleEndian.getLong(file, Long.BYTES);
        return new Forgery(file, Directory.checksum(Arrays.copyOf(file, Math.clamp(length, 0, file.length))));
    }

    public static Forgery ofChunk(Type type, int rows, byte[] chunk) {
        byte[] directory = Directory.encode(
                List.of(type),
                List.of(new Directory.Entry(chunk.length, Directory.checksum(chunk))),
                new TileIndex(rows),
                false);
        return ofFile(ByteBuffer.allocate(directory.length + chunk.length)
                .put(directory)
                .put(chunk)
                .array());
    }
}
