package dev.tideline.server.spill;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SpillFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/**
 * A spill file on another node's disk. Writes go behind the writer's back, one request at a time, and stay in memory until
 * the lender has them. So once a request has failed it takes no more, but all that it took can still be read.
 */
final class BorrowedFile implements SpillFile {
    /** The way to the {@link DiskLender}. No method blocks, and every request ends in a reply or a failure. */
    interface Line {
        CompletableFuture<byte[]> ask(LoanRequest request);

        void hangUp(LoanRequest.Delete last);
    }

    /** Beyond this the writer waits. It is enough for one request to be under way, and the next to be gathered. */
    private static final int MOST_UNSAVED_BYTES = 2 * LoanRequest.MOST_BYTES;

    /** No budget counts these bytes, so beyond this for all of a node's files, each write is awaited. */
    static final int MOST_UNSAVED_BYTES_OF_ALL =
            (int) Math.min(32, Runtime.getRuntime().maxMemory() / 32 >> 20) << 20;

    private static final long POLL_MILLIS = 50;

    private record Block(long position, byte[] bytes) {
        long end() {
            return position + bytes.length;
        }
    }

    private final long number;
    private final AtomicLong unsavedOfAll;
    private final Line lender;
    private volatile long roomBytes;

    // Guarded by this, which is never held while waiting.
    private final ArrayDeque<Block> unsaved = new ArrayDeque<>();
    private long size;
    private long savedBytes;
    private IOException failure;

    /** Completes when the request that is under way has been dealt with. Null if there is none. */
    private CompletableFuture<Void> writing;

    BorrowedFile(long number, AtomicLong unsavedOfAll, Line lender) {
        this.number = number;
        this.unsavedOfAll = unsavedOfAll;
        this.lender = lender;
    }

    @Override
    public long append(byte[] bytes) throws IOException {
        Block block = add(bytes);
        writeMore();
        try {
            // The first bytes are awaited, so that a lender without room is not taken for one that has it.
            boolean isAwaited = block.position() == 0 || unsavedOfAll.get() > MOST_UNSAVED_BYTES_OF_ALL;
            long mustBeSaved = isAwaited ? block.end() : block.end() - MOST_UNSAVED_BYTES;
            for (CompletableFuture<Void> awaited; (awaited = awaitedFor(mustBeSaved)) != null; writeMore()) {
                awaited.join();
            }
        } catch (IOException refused) {
            forget(each -> each == block);
            throw refused;
        }
        return block.position();
    }

    @Override
    public byte[] read(long position, int length) throws IOException {
        byte[] bytes = new byte[length];
        int saved;
        synchronized (this) {
            saved = Math.clamp(savedBytes - position, 0, length);
            copyUnsaved(position, bytes);
        }
        for (int at = 0, count; at < saved; at += count) {
            count = Math.min(saved - at, LoanRequest.MOST_BYTES);
            try {
                byte[] part = await(lender.ask(new LoanRequest.Read(number, position + at, count)));
                System.arraycopy(part, 0, bytes, at, Math.min(count, part.length));
            } catch (CompletionException lost) {
                throw new IOException(lost.getCause().getMessage(), lost.getCause());
            }
        }
        return bytes;
    }

    @Override
    public long roomBytes() {
        return roomBytes;
    }

    @Override
    public void delete() {
        synchronized (this) {
            failure = new IOException("the query has ended");
            forget(_ -> true);
        }
        lender.hangUp(new LoanRequest.Delete(number));
    }

    /** A client's own thread reads its cursor's rows, and a read changes nothing, so it can be stopped. */
    private static byte[] await(CompletableFuture<byte[]> reply) {
        while (!reply.isDone()) {
            Cancellation.checkBeforeWaiting();
            reply.copy()
                    .completeOnTimeout(null, POLL_MILLIS, TimeUnit.MILLISECONDS)
                    .join();
        }
        return reply.join();
    }

    private synchronized Block add(byte[] bytes) throws IOException {
        if (failure != null) {
            throw failure;
        }
        unsaved.add(new Block(size, bytes));
        size += bytes.length;
        unsavedOfAll.addAndGet(bytes.length);
        return unsaved.getLast();
    }

    /** Null once the lender has so many bytes. */
    private synchronized CompletableFuture<Void> awaitedFor(long bytes) throws IOException {
        if (savedBytes >= bytes) {
            return null;
        }
        if (failure != null) {
            throw failure;
        }
        return writing == null ? CompletableFuture.completedFuture(null) : writing;
    }

    private void writeMore() {
        CompletableFuture<Void> done = new CompletableFuture<>();
        LoanRequest.Append request;
        synchronized (this) {
            if (writing != null || failure != null || savedBytes == size) {
                return;
            }
            byte[] bytes = new byte[(int) Math.min(size - savedBytes, LoanRequest.MOST_BYTES)];
            copyUnsaved(savedBytes, bytes);
            request = new LoanRequest.Append(number, savedBytes, bytes);
            writing = done;
        }
        // Whatever asking throws must end the request too, or the writer would wait for ever.
        CompletableFuture.completedFuture(request).thenCompose(lender::ask).whenComplete((reply, refusal) -> {
            try {
                wrote(request.bytes().length, reply, refusal);
            } finally {
                done.complete(null);
            }
            writeMore();
        });
    }

    private synchronized void wrote(int bytes, byte[] reply, Throwable refusal) {
        writing = null;
        if (refusal != null) {
            Throwable cause = refusal instanceof CompletionException ? refusal.getCause() : refusal;
            failure = new IOException(cause.getMessage(), cause);
            return;
        }
        savedBytes += bytes;
        forget(block -> block.end() <= savedBytes);
        roomBytes = ByteBuffer.wrap(reply).getLong();
    }

    private synchronized void forget(Predicate<Block> which) {
        unsavedOfAll.addAndGet(-unsaved.stream()
                .filter(which)
                .mapToLong(block -> block.bytes().length)
                .sum());
        unsaved.removeIf(which);
    }

    /** Fills in those of the bytes from this position on that are still in memory. */
    private void copyUnsaved(long position, byte[] target) {
        for (Block block : unsaved) {
            long from = Math.max(position, block.position());
            long to = Math.min(position + target.length, block.end());
            if (from < to) {
                System.arraycopy(block.bytes(), (int) (from - block.position()), target, (int) (from - position), (int)
                        (to - from));
            }
        }
    }
}
