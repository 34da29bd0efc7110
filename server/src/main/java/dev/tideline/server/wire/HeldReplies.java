package dev.tideline.server.wire;

import dev.tideline.columns.SpillSpace;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;

/**
 * Outside a block a write's CommandComplete means saved, and yet statements that are sent together commit together. So
 * that message waits here until they have, and every later reply waits behind it.
 *
 * <p>If the write is not saved, the other replies are sent without its message. The extended protocol gets an
 * EmptyQueryResponse in its place: drivers count the answers to their Executes to tell which one failed.
 */
final class HeldReplies implements AutoCloseable {
    /** The types under which the tags are spooled. No real message has them. */
    private static final char SIMPLE_TAG = 1;

    private static final char EXTENDED_TAG = 2;

    private final MessageWriter out;
    private final ConnectionMemory memory;
    private final SpillSpace disk;

    /** Both null while nothing is held. */
    private Spool spool;

    private OutputStream socket;
    private boolean holdsCopy;
    private boolean askedFor;

    HeldReplies(MessageWriter out, ConnectionMemory memory, SpillSpace disk) {
        this.out = out;
        this.memory = memory;
        this.disk = disk;
    }

    /** Notes that the client has sent a Flush. */
    void askFor() {
        askedFor = !isEmpty();
    }

    boolean areAskedFor() {
        return askedFor;
    }

    boolean holdsCopy() {
        return holdsCopy;
    }

    /** The CommandComplete of a write that is not saved yet. */
    void hold(String tag, boolean simpleProtocol) {
        begin();
        holdsCopy |= tag.startsWith("COPY");
        out.begin(simpleProtocol ? SIMPLE_TAG : EXTENDED_TAG).string(tag).end();
    }

    /** The writes are saved, or a BEGIN has made them part of a block. */
    void confirm() {
        send(true, new ArrayList<>());
    }

    /** The writes are not saved, or nobody knows. */
    void withdraw() {
        send(false, new ArrayList<>());
    }

    /**
     * Sends a message that the client must answer before the transaction can end, after all that may go before it. The
     * tags of a query string stay, and so will come late.
     */
    void sendAheadOfTags(Runnable message) {
        List<byte[]> tags = new ArrayList<>();
        boolean heldCopy = holdsCopy;
        send(false, tags);
        message.run();
        out.flush();
        for (byte[] tag : tags) {
            begin();
            holdsCopy = heldCopy;
            out.begin(SIMPLE_TAG).bytes(tag).end();
        }
    }

    /** Sends a message at once that may come at any point, as a notice may. */
    void overtake(Runnable message) {
        if (isEmpty()) {
            message.run();
            return;
        }
        out.redirect(socket);
        try {
            message.run();
        } finally {
            out.redirect(spool);
        }
    }

    /** Drops whatever is held. */
    @Override
    public void close() {
        if (!isEmpty()) {
            end().close();
            memory.release(this);
        }
    }

    private boolean isEmpty() {
        return spool == null;
    }

    private void begin() {
        if (isEmpty()) {
            Spool fresh = new Spool(disk, bytes -> memory.tryCharge(this, bytes));
            socket = out.redirect(fresh);
            spool = fresh;
        }
    }

    private Spool end() {
        Spool ended = spool;
        ended.prepareToEnd();
        out.redirect(socket);
        spool = null;
        socket = null;
        holdsCopy = false;
        askedFor = false;
        return ended;
    }

    private void send(boolean confirmed, List<byte[]> omittedTags) {
        if (isEmpty()) {
            return;
        }
        var to = new DataOutputStream(new BufferedOutputStream(socket));
        try (Spool held = end()) {
            if (!held.isBroken()) {
                copy(new DataInputStream(held.contents()), to, confirmed, omittedTags);
            } else if (confirmed) {
                throw new IOException("the replies could not be kept");
            }
        } catch (IOException e) {
            // The writes may be saved, and a message may be cut short. Only hanging up says nothing false.
            throw new UncheckedIOException(new SocketException(e));
        } finally {
            memory.release(this);
        }
    }

    private static void copy(DataInputStream from, DataOutputStream to, boolean confirmed, List<byte[]> omittedTags)
            throws IOException {
        byte[] buffer = new byte[1 << 13];
        for (int type = from.read(); type >= 0; type = from.read()) {
            int length = from.readInt();
            int left = length - Integer.BYTES;
            boolean isTag = type == SIMPLE_TAG || type == EXTENDED_TAG;
            if (confirmed || !isTag) {
                to.write(isTag ? 'C' : type);
                to.writeInt(length);
                for (int count; left > 0; left -= count) {
                    count = Math.min(left, buffer.length);
                    from.readFully(buffer, 0, count);
                    to.write(buffer, 0, count);
                }
            } else if (type == SIMPLE_TAG) {
                omittedTags.add(from.readNBytes(left));
            } else {
                from.skipNBytes(left);
                to.write('I');
                to.writeInt(Integer.BYTES);
            }
        }
        to.flush();
    }
}
