package dev.tideline.server.wire;

import dev.tideline.columns.BinarySink;
import dev.tideline.columns.ShortStrings;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Builds messages in one buffer, and sends them when told to or when it is full. Long values are not copied there, so a
 * client that does not read holds no second copy of its row. A broken socket is unchecked.
 */
public final class MessageWriter implements BinarySink {
    private static final int FULL_BYTES = 1 << 16;
    private static final int FIRST_CAPACITY = 1 << 12;
    private static final int SHORTEST_SPLICE = 1 << 9;
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    /** Bytes of the last message that belong before that place in the buffer. They must not change until it ends. */
    private record Splice(int at, byte[] bytes, int from, int length) {}

    private final OutputStream out;
    private final List<Splice> splices = new ArrayList<>();
    private volatile long splicedBytes;
    private byte[] buffer = new byte[FIRST_CAPACITY];
    private int size;
    /** Where the last whole message ends. What follows is dropped if an error interrupts its writing. */
    private int complete;

    private int lengthPosition;
    private long flushes;
    private boolean isHeldBack;

    public MessageWriter(OutputStream out) {
        this.out = out;
    }

    public MessageWriter begin(char type) {
        size = complete;
        dropSplices();
        int8(type);
        lengthPosition = beginLength();
        return this;
    }

    /** For a client's first message, which has no type. */
    public MessageWriter beginUntyped() {
        lengthPosition = beginLength();
        return this;
    }

    public MessageWriter end() {
        INT.set(buffer, lengthPosition, size - lengthPosition + (int) splicedBytes);
        complete = size;
        if (size >= FULL_BYTES || !splices.isEmpty()) {
            flush();
        }
        return this;
    }

    /** Whole messages that are encoded already. */
    void messages(byte[] bytes, int from, int length) {
        size = complete;
        dropSplices();
        complete = bytes(bytes, from, length).size;
        if (size >= FULL_BYTES || !splices.isEmpty()) {
            flush();
        }
    }

    /** The one reply that is not a message. */
    void sendByte(char reply) {
        complete = int8(reply).size;
        flush();
    }

    /** While it holds back, nothing is sent. Only short messages may be written then. */
    void holdBack(boolean holds) {
        isHeldBack = holds;
    }

    int completeBytes() {
        return complete;
    }

    /** For a byte that is held back. */
    void overwrite(int position, byte value) {
        buffer[position] = value;
    }

    public void flush() {
        if (isHeldBack) {
            return;
        }
        flushes++;
        try {
            int sent = 0;
            for (Splice splice : complete == size ? splices : List.<Splice>of()) {
                out.write(buffer, sent, splice.at() - sent);
                out.write(splice.bytes(), splice.from(), splice.length());
                sent = splice.at();
            }
            if (complete > sent) {
                out.write(buffer, sent, complete - sent);
            }
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        size = 0;
        complete = 0;
        dropSplices();
        if (buffer.length > 4 * FULL_BYTES) {
            buffer = new byte[FIRST_CAPACITY];
        }
    }

    @Override
    public MessageWriter int8(int value) {
        makeRoom(1);
        buffer[size++] = (byte) value;
        return this;
    }

    @Override
    public MessageWriter int16(int value) {
        return int8(value >> 8).int8(value);
    }

    @Override
    public MessageWriter int32(int value) {
        makeRoom(Integer.BYTES);
        INT.set(buffer, size, value);
        size += Integer.BYTES;
        return this;
    }

    @Override
    public MessageWriter int64(long value) {
        makeRoom(Long.BYTES);
        LONG.set(buffer, size, value);
        size += Long.BYTES;
        return this;
    }

    /** Text, and the zero byte that ends it. */
    public MessageWriter string(String text) {
        return bytes(text.replace('\0', ' ').getBytes(StandardCharsets.UTF_8)).int8(0);
    }

    public MessageWriter bytes(byte[] bytes) {
        return bytes(bytes, 0, bytes.length);
    }

    @Override
    public void value(byte[] bytes, int from, int length) {
        int32(length).bytes(bytes, from, length);
    }

    /** From any thread: what the message in hand takes, at most. */
    long heldBytes() {
        return splicedBytes;
    }

    MessageWriter bytes(byte[] bytes, int from, int length) {
        if (length > SHORTEST_SPLICE && size + (long) length > 2 * FULL_BYTES) {
            requireRoom(length);
            splices.add(new Splice(size, bytes, from, length));
            splicedBytes += length;
            return this;
        }
        makeRoom(length);
        System.arraycopy(bytes, from, buffer, size, length);
        size += length;
        return this;
    }

    /** Some of a row's values, each after its length. */
    void values(EncodedColumns encoded, int firstPlace, int fromColumn, int toColumn) {
        byte[][] sources = encoded.sources();
        long[] places = encoded.places();
        byte[] target = buffer;
        int at = size;
        for (int column = fromColumn; column < toColumn; column++) {
            int start = EncodedColumns.start(places[firstPlace + column]);
            int length = EncodedColumns.length(places[firstPlace + column]);
            int taken = Math.max(0, length);
            if (taken <= SHORTEST_SPLICE && at + Integer.BYTES + taken <= target.length) {
                INT.set(target, at, length);
                ShortStrings.append(sources[column], start, target, at + Integer.BYTES, taken);
                at += Integer.BYTES + taken;
            } else {
                size = at;
                at = int32(length).bytes(sources[column], start, taken).size;
                target = buffer;
            }
        }
        size = at;
    }

    private int beginLength() {
        return int32(0).size - Integer.BYTES;
    }

    /** How often it has sent its buffer. */
    long flushes() {
        return flushes;
    }

    private void dropSplices() {
        if (!splices.isEmpty()) {
            splices.clear();
            splicedBytes = 0;
        }
    }

    private void makeRoom(int more) {
        if (more > buffer.length - size) {
            requireRoom(more);
            buffer = Arrays.copyOf(buffer, Math.max(buffer.length * 2, size + more));
        }
    }

    private void requireRoom(int more) {
        if (size + splicedBytes + more > FULL_BYTES + MessageReader.MAX_MESSAGE_BYTES) {
            throw new SqlException(
                    SqlState.RESOURCE_LIMIT,
                    "A row may take at most %d MB.".formatted(MessageReader.MAX_MESSAGE_BYTES >> 20));
        }
    }
}
