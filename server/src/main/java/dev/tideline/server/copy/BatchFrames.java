package dev.tideline.server.copy;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.Dictionary;
import dev.tideline.columns.Headroom;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8;
import dev.tideline.columns.Vector;
import dev.tideline.columns.wire.Codec;
import dev.tideline.columns.wire.MalformedException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/** {@code COPY t FROM STDIN (FORMAT batches)}: encoded batches, each after its length. Nothing is parsed row by row. */
public final class BatchFrames {
    private static final int MAX_FRAME_BYTES = 64 << 20;
    private static final Codec<Frame> CODEC = Codec.of(Frame.class);

    /**
     * Values are raw numbers, which mean something else in a table that has been made again with other columns.
     *
     * @param columns the {@link #signature} of those that the sender had in mind
     */
    record Frame(String columns, Batch batch) {}

    private BatchFrames() {}

    public static byte[] encode(List<Column> columns, Batch batch) {
        byte[] body = CODEC.encode(new Frame(signature(columns), batch));
        if (body.length > MAX_FRAME_BYTES) {
            throw new SqlException(SqlState.RESOURCE_LIMIT, "A row, or a batch of rows, takes more than 64 MB.");
        }
        return ByteBuffer.allocate(Integer.BYTES + body.length)
                .putInt(body.length)
                .put(body)
                .array();
    }

    /** Checks each batch's shape and text. Ranges and NOT NULL are checked for every write, by storage. */
    public static void read(InputStream in, List<Column> columns, CopyMemory.Grant grant, Consumer<Batch> out)
            throws IOException {
        for (byte[] header; (header = in.readNBytes(Integer.BYTES)).length > 0; ) {
            int length =
                    header.length == Integer.BYTES ? ByteBuffer.wrap(header).getInt() : -1;
            if (length < 0 || length > MAX_FRAME_BYTES) {
                throw malformed("its length is not between 0 and 64 MB");
            }
            try (grant) {
                out.accept(receive(in, length, grant, columns));
            }
        }
    }

    private static Batch receive(InputStream in, int length, CopyMemory.Grant grant, List<Column> columns)
            throws IOException {
        byte[] body = new PacedFrame(in, length, grant).receive();
        return Headroom.call(length, () -> decode(body, columns));
    }

    private static Batch decode(byte[] body, List<Column> columns) {
        Frame frame;
        try {
            frame = CODEC.decode(body);
        } catch (MalformedException e) {
            throw malformed(e.getMessage());
        }
        if (frame != null && !signature(columns).equals(frame.columns())) {
            throw new SqlException(
                    SqlState.CONCURRENT_CHANGE,
                    "The table's columns have changed since the load began. Nothing was saved. Run it again.");
        }
        Batch batch = frame == null ? null : frame.batch();
        if (batch == null || batch.columns().size() != columns.size()) {
            throw malformed("it must have " + columns.size() + " columns");
        }
        for (int i = 0; i < columns.size(); i++) {
            Vector vector = batch.column(i);
            if (vector.layout() != columns.get(i).type().layout()) {
                throw malformed("column " + columns.get(i).name() + " must be "
                        + columns.get(i).type());
            }
            if (vector instanceof TextVector text) {
                Dictionary dictionary = text.dictionary();
                for (int code = 0; code < dictionary.size(); code++) {
                    Utf8.check(
                            dictionary.bytes(),
                            dictionary.offsets()[code],
                            dictionary.offsets()[code + 1]);
                }
            }
        }
        return batch;
    }

    private static String signature(List<Column> columns) {
        var text = new StringBuilder();
        for (Column column : columns) {
            Type type = asSent(column.type());
            text.append(column.name()).append('\0');
            text.append(
                    type.isArray()
                            ? type.toString()
                            : List.of(type.kind(), type.precision(), type.scale(), column.refusesRounding()));
        }
        return UUID.nameUUIDFromBytes(text.toString().getBytes(StandardCharsets.UTF_8))
                .toString();
    }

    /** A loader sends labels and CHAR(n) as texts, which the write then checks and trims. */
    private static Type asSent(Type type) {
        if (type.element().kind() == Type.Kind.ENUM || type.element().kind() == Type.Kind.BPCHAR) {
            return type.isArray() ? Type.TEXT_ARRAY : Type.TEXT;
        }
        return type;
    }

    static SqlException malformed(String why) {
        return new SqlException(SqlState.BAD_COPY_FORMAT, "malformed batch: " + why);
    }
}
