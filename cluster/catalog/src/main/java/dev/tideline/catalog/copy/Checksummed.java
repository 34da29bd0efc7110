package dev.tideline.catalog.copy;

import dev.tideline.columns.wire.Codec;
import dev.tideline.columns.wire.MalformedException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * A value followed by its checksum, for whatever names a version of the catalog. One flipped bit there would otherwise
 * pass for a {@link Fork}, and stop every node.
 */
public final class Checksummed {
    private Checksummed() {}

    public static <T> byte[] encode(Codec<T> codec, T value) {
        byte[] body = codec.encode(value);
        return ByteBuffer.allocate(body.length + Integer.BYTES)
                .put(body)
                .putInt(checksum(body, body.length))
                .array();
    }

    public static <T> T decode(Codec<T> codec, byte[] bytes) {
        if (!isWhole(bytes)) {
            throw new MalformedException("the bytes do not match their checksum");
        }
        return codec.decode(Arrays.copyOf(bytes, bytes.length - Integer.BYTES));
    }

    public static boolean isWhole(byte[] bytes) {
        int length = bytes.length - Integer.BYTES;
        return length > 0 && ByteBuffer.wrap(bytes).getInt(length) == checksum(bytes, length);
    }

    private static int checksum(byte[] bytes, int length) {
        var crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }
}
