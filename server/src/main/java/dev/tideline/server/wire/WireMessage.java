package dev.tideline.server.wire;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;

/** One message of the PostgreSQL protocol, read from front to back. */
public final class WireMessage {
    private static final byte[] SKIPPED = {};

    private final char type;
    private final ByteBuffer body;

    WireMessage(char type, byte[] body) {
        this.type = type;
        this.body = ByteBuffer.wrap(body);
    }

    static WireMessage skipped(char type) {
        return new WireMessage(type, SKIPPED);
    }

    int length() {
        return body.limit();
    }

    public char type() {
        return type;
    }

    public char character() {
        return (char) having(1).get();
    }

    /** Unsigned, since counts of parameters go up to 65,535. */
    public int int16() {
        return having(Short.BYTES).getChar();
    }

    public int int32() {
        return having(Integer.BYTES).getInt();
    }

    /** Text that ends in a zero byte. */
    public String string() {
        int end = body.position();
        while (end < body.limit() && body.get(end) != 0) {
            end++;
        }
        String text = utf8(bytes(end - body.position()));
        character();
        return text;
    }

    /** Bytes that follow their length, or null. */
    public byte[] value() {
        int length = int32();
        return length == -1 ? null : bytes(length);
    }

    public byte[] rest() {
        return body.position() == 0 ? body.array() : bytes(body.remaining());
    }

    static String utf8(byte[] bytes) {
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
        having(length);
        byte[] bytes = new byte[length];
        body.get(bytes);
        return bytes;
    }

    private ByteBuffer having(int length) {
        if (body.array() == SKIPPED) {
            throw ConnectionMemory.exhausted();
        }
        if (length < 0 || length > body.remaining()) {
            throw new SqlException(SqlState.PROTOCOL_VIOLATION, "a message is shorter than its content claims");
        }
        return body;
    }
}
