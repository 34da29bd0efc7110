package dev.tideline.server.wire;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntPredicate;

/** Cuts a socket's bytes into messages. */
public final class MessageReader {
    static final int MAX_MESSAGE_BYTES = 65 << 20;
    private static final int MAX_HANDSHAKE_BYTES = 10_000;
    private static final int LOOKAHEAD_BYTES = 1 << 14;
    private static final int MOST_BEFORE_SYNC = 8;

    /** What {@link #readAhead} may hold. */
    static final int READ_AHEAD_BYTES = 1 << 16;

    /** As the first byte of a length, it would make a start-up message far too long. */
    private static final int TLS_HANDSHAKE = 0x16;

    /** Lets a short message be taken in one step. Reading it from the stream takes a lock for each of its parts. */
    private static final class Buffer extends BufferedInputStream {
        private static final int HEADER_BYTES = 1 + Integer.BYTES;

        Buffer(InputStream in) {
            super(in, LOOKAHEAD_BYTES);
        }

        /** That of the next message's body. Negative unless all of it has arrived, and its length makes sense. */
        int wholeLength() {
            return wholeLength(pos, count);
        }

        private int wholeLength(int start, int end) {
            int body = start + HEADER_BYTES;
            int length = body > end ? -1 : (int) WireMessage.INT.get(buf, start + 1) - Integer.BYTES;
            return length > end - body ? -1 : length;
        }

        int waiting() {
            return count - pos;
        }

        char typeAt(int offset) {
            return (char) Byte.toUnsignedInt(buf[pos + offset]);
        }

        WireMessage peek(int offset, int limit) {
            int length = wholeLength(pos + offset, pos + limit);
            int body = pos + offset + HEADER_BYTES;
            return length < 0 ? null : new WireMessage(typeAt(offset), Arrays.copyOfRange(buf, body, body + length));
        }

        void skipWaiting(int bytes) {
            pos += bytes;
        }

        void readAhead() throws IOException {
            int ready = Math.min(in.available(), READ_AHEAD_BYTES - waiting());
            if (ready > 0) {
                moveTo(buf.length == READ_AHEAD_BYTES ? buf : new byte[READ_AHEAD_BYTES]);
                count += Math.max(0, in.read(buf, count, ready));
            }
        }

        void shrink() {
            if (buf.length > LOOKAHEAD_BYTES && waiting() <= LOOKAHEAD_BYTES) {
                moveTo(new byte[LOOKAHEAD_BYTES]);
            }
        }

        private void moveTo(byte[] room) {
            System.arraycopy(buf, pos, room, 0, waiting());
            buf = room;
            count -= pos;
            pos = 0;
            markpos = -1;
        }

        /** Null unless it has a {@link #wholeLength}. */
        WireMessage takeWhole() {
            int body = pos + HEADER_BYTES;
            int length = wholeLength();
            if (length < 0) {
                return null;
            }
            char type = (char) Byte.toUnsignedInt(buf[pos]);
            pos = body + length;
            return new WireMessage(type, Arrays.copyOfRange(buf, body, pos));
        }
    }

    /** The buffer takes all its bytes through this one method. */
    private final class Timed extends FilterInputStream {
        Timed(InputStream bytes) {
            super(bytes);
        }

        @Override
        public int read(byte[] target, int offset, int length) throws IOException {
            int count = super.read(target, offset, length);
            lastHeardNanos = System.nanoTime();
            return count;
        }
    }

    private final Socket socket;
    private final Buffer buffer;
    private final DataInputStream in;
    /** What is left of a CopyData's body. */
    private int unreadData;

    private int requestEnds;
    private long lastHeardNanos;

    public MessageReader(Socket socket) throws IOException {
        this(socket, socket.getInputStream());
    }

    /** @param bytes the socket's */
    public MessageReader(Socket socket, InputStream bytes) {
        this.socket = socket;
        this.buffer = new Buffer(new Timed(bytes));
        this.in = new DataInputStream(buffer);
    }

    /** If the connection starts with a TLS handshake, what has been read of that. Otherwise nothing is taken. */
    Optional<InputStream> takeTlsStart() throws IOException {
        buffer.mark(1);
        boolean isTls = buffer.read() == TLS_HANDSHAKE;
        buffer.reset();
        return isTls ? Optional.of(new ByteArrayInputStream(buffer.readNBytes(buffer.available()))) : Optional.empty();
    }

    public WireMessage next() throws IOException {
        return buffer.takeWhole() instanceof WireMessage whole ? whole : next(_ -> true);
    }

    /** If there is no room for a body of that length, it is skipped, and reading from the message fails with 53200. */
    WireMessage next(IntPredicate hasRoom) throws IOException {
        // A COPY may have failed anywhere in its data, which must never be taken for messages.
        in.skipNBytes(unreadData);
        unreadData = 0;
        return read((char) in.readUnsignedByte(), MAX_MESSAGE_BYTES, hasRoom);
    }

    /** Empty for a CopyData, whose body is left for {@link #readData}, since it may be large. */
    Optional<WireMessage> nextInCopy() throws IOException {
        char type = (char) in.readUnsignedByte();
        if (type == 'd') {
            unreadData = readLength(MAX_MESSAGE_BYTES);
            return Optional.empty();
        }
        return Optional.of(read(type, MAX_MESSAGE_BYTES, length -> length <= LOOKAHEAD_BYTES));
    }

    /** How many Syncs and Queries a node has read since the last call, whatever became of them. */
    int takeRequestEnds() {
        int ends = requestEnds;
        requestEnds = 0;
        return ends;
    }

    /** A {@link System#nanoTime} by which every message that has been taken had arrived. */
    long lastHeardNanos() {
        return lastHeardNanos;
    }

    /** How many bytes have been read from the socket, and not yet taken. */
    int waitingBytes() {
        return buffer.waiting();
    }

    char peekType(int offset) {
        return buffer.typeAt(offset);
    }

    /** The message that begins so far into the waiting bytes. Null unless it ends within the limit. */
    WireMessage peek(int offset, int limit) {
        return buffer.peek(offset, limit);
    }

    void skipWaiting(int bytes) {
        buffer.skipWaiting(bytes);
    }

    /** Takes in more than it usually holds of what has arrived. It does not wait. */
    void readAhead() throws IOException {
        buffer.readAhead();
    }

    /** Gives back the room that {@link #readAhead} took, unless that is still needed. */
    void endReadAhead() {
        buffer.shrink();
    }

    boolean hasUnreadData() {
        return unreadData > 0;
    }

    int readData(byte[] target, int offset, int length) throws IOException {
        int count = in.read(target, offset, Math.min(length, unreadData));
        if (count < 0) {
            throw new EOFException();
        }
        unreadData -= count;
        return count;
    }

    /**
     * Whether a Sync comes before any more work. It waits for the next message, but not past a Flush, whose sender may be
     * waiting too. Consumes nothing.
     */
    boolean isSyncNext() throws IOException {
        in.mark(LOOKAHEAD_BYTES);
        try {
            boolean flushed = false;
            for (int seen = 0; seen < MOST_BEFORE_SYNC && (!flushed || hasBytesReady()); seen++) {
                int type = in.readUnsignedByte();
                int length = type == 'H' || type == 'C' ? in.readInt() - Integer.BYTES : -1;
                if (length < 0 || length > LOOKAHEAD_BYTES / MOST_BEFORE_SYNC / 2) {
                    return type == 'S';
                }
                in.skipNBytes(length);
                flushed |= type == 'H';
            }
            return false;
        } finally {
            in.reset();
        }
    }

    /** Whether {@link #next} would not wait. It asks nothing of the system, and so may miss what has just arrived. */
    public boolean hasWholeMessage() {
        return buffer.wholeLength() >= 0;
    }

    public boolean hasBytesReady() throws IOException {
        return in.available() > 0;
    }

    /** A stranger may send only small messages. The very first has no type. */
    public WireMessage nextInHandshake(boolean typed) throws IOException {
        return read(typed ? (char) in.readUnsignedByte() : 0, MAX_HANDSHAKE_BYTES, _ -> true);
    }

    /** Waits for the start of a message, and says whether it came in time. */
    boolean awaitMessage(int millis) throws IOException {
        return hasBytesReady() || lookAhead(1, millis) >= 0;
    }

    /** Looks past any messages that wait their turn, for the end of the stream. */
    public boolean isDisconnected() {
        try {
            int found = lookAhead(LOOKAHEAD_BYTES, 1);
            return found >= 0 && found < LOOKAHEAD_BYTES;
        } catch (IOException e) {
            return true;
        }
    }

    /** How many of the wanted bytes precede the end of the stream, or -1 if the time ran out. Consumes nothing. */
    private int lookAhead(int wanted, int millis) throws IOException {
        in.mark(wanted);
        socket.setSoTimeout(millis);
        try {
            return in.readNBytes(wanted).length;
        } catch (SocketTimeoutException e) {
            return -1;
        } finally {
            in.reset();
            socket.setSoTimeout(0);
        }
    }

    private int readLength(int limit) throws IOException {
        int length = in.readInt() - Integer.BYTES;
        if (length < 0 || length > limit) {
            throw new ProtocolException("a message must have between 0 and " + limit + " bytes");
        }
        return length;
    }

    private WireMessage read(char type, int limit, IntPredicate hasRoom) throws IOException {
        int length = readLength(limit);
        requestEnds += type == 'S' || type == 'Q' ? 1 : 0;
        if (!hasRoom.test(length)) {
            in.skipNBytes(length);
            return WireMessage.skipped(type);
        }
        // This allocates as the bytes arrive, so a false length costs nothing.
        byte[] body = in.readNBytes(length);
        if (body.length < length) {
            throw new EOFException();
        }
        return new WireMessage(type, body);
    }
}
