package dev.tideline.server.wire;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** One message of the PostgreSQL protocol, read from front to back. */
public final class WireMessage {
    static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    private static final byte[] SKIPPED = {};

    private final char type;
    private final byte[] body;
    private int position;

    public WireMessage(char type, byte[] body) {
        this.type = type;
        this.body = body;
    }

    static WireMessage skipped(char type) {
        return new WireMessage(type, SKIPPED);
    }

    boolean wasSkipped() {
        return body == SKIPPED;
    }

    int length() {
        return body.length;
    }

    /** With its type and its length. */
    int wireBytes() {
        return 1 + Integer.BYTES + body.length;
    }

    public char type() {
        return type;
    }

    /** All of it, however much has been read. It must not be changed. */
    public byte[] body() {
        return body;
    }

    public char character() {
        return (char) body[take(1)];
    }

    /** Unsigned, since counts of parameters go up to 65,535. */
    public int int16() {
        int at = take(Short.BYTES);
        return Byte.toUnsignedInt(body[at]) << Byte.SIZE | Byte.toUnsignedInt(body[at + 1]);
    }

    public int int32() {
        return (int) INT.get(body, take(Integer.BYTES));
    }

    /** Text that ends in a zero byte. */
    public String string() {
        int end = position;
        while (end < body.length && body[end] != 0) {
            end++;
        }
        String text = utf8(bytes(end - position));
        character();
        return text;
    }

    /** Bytes that follow their length, or null. */
    public byte[] value() {
        int length = int32();
        return length == -1 ? null : bytes(length);
    }

    /** The same, as text from a node, which needs no checking. */
    public String textValue() {
        int length = int32();
        return length == -1 ? null : new String(body, take(length), length, StandardCharsets.UTF_8);
    }

    public byte[] rest() {
        return position == 0 ? body : bytes(body.length - position);
    }

    static String utf8(byte[] bytes) {
        int plain = 0;
        while (plain < bytes.length && bytes[plain] > 0) {
            plain++;
        }
        if (plain == bytes.length) {
            return new String(bytes, StandardCharsets.ISO_8859_1);
        }
        try {
            String text = StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes))
                    .toString();
            if (text.indexOf(0) < 0) {
                return text;
            }
        } catch (CharacterCodingException _) {
            // Reported below, like a zero byte.
        }
        throw new SqlException(SqlState.INVALID_ENCODING, "invalid byte sequence for encoding \"UTF8\"");
    }

    public byte[] bytes(int length) {
        int from = take(length);
        return Arrays.copyOfRange(body, from, from + length);
    }

    /** Moves past so many bytes, and returns where they begin. */
    private int take(int length) {
        if (body == SKIPPED) {
            throw ConnectionMemory.exhausted();
        }
        if (length < 0 || length > body.length - position) {
            throw new SqlException(SqlState.PROTOCOL_VIOLATION, "a message is shorter than its content claims");
        }
        position += length;
        return position - length;
    }
}
