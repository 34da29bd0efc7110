package dev.tideline.catalog.past;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** The form of a file that only grows: each record follows its length and its checksum. None is empty. */
public final class CheckedRecords {
    public static final int HEADER_BYTES = 2 * Integer.BYTES;

    private CheckedRecords() {}

    public static byte[] framed(byte[] body) {
        return ByteBuffer.allocate(HEADER_BYTES + body.length)
                .putInt(body.length)
                .putInt(checksum(body))
                .put(body)
                .array();
    }

    /** Empty at the file's end, or where it is torn or damaged. */
    public static byte[] next(InputStream in) throws IOException {
        ByteBuffer header = ByteBuffer.wrap(Arrays.copyOf(in.readNBytes(HEADER_BYTES), HEADER_BYTES));
        byte[] body = in.readNBytes(Math.max(0, header.getInt()));
        return checksum(body) == header.getInt() ? body : new byte[0];
    }

    private static int checksum(byte[] body) {
        CRC32C checksum = new CRC32C();
        checksum.update(body);
        return (int) checksum.getValue();
    }
}
