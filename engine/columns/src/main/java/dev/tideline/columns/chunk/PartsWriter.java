package dev.tideline.columns.chunk;

import dev.tideline.columns.Headroom;
import dev.tideline.columns.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/** Makes what {@link Parts} reads. */
public final class PartsWriter {
    /** The head, and then the parts. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    public record Written(byte[] bytes, int headLength) {}

    private final WireWriter description = new WireWriter();
    private final List<byte[]> parts = new ArrayList<>();

    /** What a reader needs to know before it reads any part. */
    public WireWriter description() {
        return description;
    }

    public void add(byte[] part) {
        parts.add(part);
    }

    public Written finish() {
        WireWriter table = new WireWriter();
        table.writeUnsigned(parts.size());
        int length = 0;
        for (byte[] part : parts) {
            table.writeUnsigned(part.length);
            int checksum = Parts.checksum(part, 0, part.length);
            for (int shift = 0; part.length > 0 && shift < Integer.SIZE; shift += Byte.SIZE) {
                table.writeByte(checksum >>> shift);
            }
            length = Math.addExact(length, part.length);
        }
        table.writeBytes(description.toBytes(), 0, description.size());
        int at = table.size();
        byte[] bytes = Headroom.copyOf(table.toBytes(), Math.addExact(at, length));
        for (byte[] part : parts) {
            System.arraycopy(part, 0, bytes, at, part.length);
            at += part.length;
        }
        return new Written(bytes, table.size());
    }
}
