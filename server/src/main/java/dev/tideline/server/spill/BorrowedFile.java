package dev.tideline.server.spill;

import dev.tideline.columns.SpillFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A spill file on another node's disk. Once an append has failed there must be no other, but what it took can still be read. */
final class BorrowedFile implements SpillFile {
    /** The way to the {@link DiskLender}. */
    interface Line {
        byte[] ask(LoanRequest request) throws IOException;

        /** Never blocks. */
        void hangUp(LoanRequest.Delete last);
    }

    /** Small blocks are sent together, since each request waits for its reply. They may be this part of the file. */
    private static final int UNSENT_SHARE = 64;

    private static final int LEAST_SENT_AT_ONCE = 32 << 10;

    private final long number;
    private final Line lender;

    /** The end of the file. Its lock also guards {@link #sentBytes}, and is never held during a request. */
    private final ByteArrayOutputStream unsent = new ByteArrayOutputStream();

    private long sentBytes;
    private volatile long roomBytes;

    BorrowedFile(long number, Line lender) {
        this.number = number;
        this.lender = lender;
    }

    @Override
    public long append(byte[] bytes) throws IOException {
        long position = sentBytes + unsent.size();
        int mostUnsent = Math.clamp(sentBytes / UNSENT_SHARE, LEAST_SENT_AT_ONCE, LoanRequest.MOST_BYTES);
        if (unsent.size() + (long) bytes.length > mostUnsent) {
            send(unsent.toByteArray());
        }
        // The first bytes go at once, so that a lender without room is not taken for one that has it.
        if (position == 0 || bytes.length > mostUnsent) {
            send(bytes);
        } else {
            unsent.writeBytes(bytes);
        }
        return position;
    }

    @Override
    public byte[] read(long position, int length) throws IOException {
        byte[] bytes = new byte[length];
        int sent;
        synchronized (unsent) {
            sent = Math.clamp(sentBytes - position, 0, length);
            if (sent < length) {
                int from = (int) (position + sent - sentBytes);
                System.arraycopy(unsent.toByteArray(), from, bytes, sent, length - sent);
            }
        }
        for (int at = 0, count; at < sent; at += count) {
            count = Math.min(sent - at, LoanRequest.MOST_BYTES);
            byte[] part = lender.ask(new LoanRequest.Read(number, position + at, count));
            System.arraycopy(part, 0, bytes, at, Math.min(count, part.length));
        }
        return bytes;
    }

    @Override
    public long roomBytes() {
        return roomBytes;
    }

    @Override
    public void delete() {
        lender.hangUp(new LoanRequest.Delete(number));
    }

    /** These are either the unsent bytes, or come when there are none. */
    private void send(byte[] bytes) throws IOException {
        for (int at = 0, count; at < bytes.length; at += count) {
            count = Math.min(bytes.length - at, LoanRequest.MOST_BYTES);
            byte[] part = Arrays.copyOfRange(bytes, at, at + count);
            roomBytes = ByteBuffer.wrap(lender.ask(new LoanRequest.Append(number, sentBytes + at, part)))
                    .getLong();
        }
        synchronized (unsent) {
            sentBytes += bytes.length;
            unsent.reset();
        }
    }
}
