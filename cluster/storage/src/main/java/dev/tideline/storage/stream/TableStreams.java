package dev.tideline.storage.stream;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.storage.stream.Gathering.Waiting;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/** The streams that run on this node. Each entry is gathered and saved on a thread of its own. Thread-safe. */
final class TableStreams {
    private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 32;

    /** A stream that has been idle for so long forgets how many writers it had. */
    private static final long IDLE_NANOS = Duration.ofSeconds(2).toNanos();

    private final class Stream {
        final Gathering gathering = new Gathering();
        final Condition arrival = lock.newCondition();
        boolean isGathering;
        int entries;
        long endedNanos;
    }

    private final Catalog catalog;
    private final GroupCommit commits;
    private final Executor threads;

    /** It guards the streams and all that follows. */
    private final ReentrantLock lock = new ReentrantLock();

    private final Map<Long, Stream> streams = new HashMap<>();
    private long bytes;

    TableStreams(Catalog catalog, GroupWriter writer, Executor threads) {
        this.catalog = catalog;
        this.commits = new GroupCommit(catalog, writer);
        this.threads = threads;
    }

    /** It does not block. */
    CompletableFuture<StreamVerdict> take(Offer offer) {
        Waiting member = new Waiting(offer, System.nanoTime());
        long table = offer.table().id();
        lock.lock();
        try {
            if (bytes + member.bytes() > MAX_BYTES || !catalog.isUp(catalog.self())) {
                return CompletableFuture.completedFuture(new StreamVerdict.Declined());
            }
            Stream stream = streams.computeIfAbsent(table, _ -> new Stream());
            beginEntryIfFree(table, stream);
            stream.gathering.add(member);
            bytes += member.bytes();
            stream.arrival.signal();
        } finally {
            lock.unlock();
        }
        return member.verdict();
    }

    void forgetIdle() {
        lock.lock();
        try {
            long now = System.nanoTime();
            streams.values().removeIf(stream -> stream.entries == 0 && now - stream.endedNanos > IDLE_NANOS);
        } finally {
            lock.unlock();
        }
    }

    /** Call under the lock. */
    private void beginEntryIfFree(long table, Stream stream) {
        if (!stream.isGathering && stream.entries < Sharing.in(catalog.local()).entriesAtOnce()) {
            threads.execute(() -> run(table, stream));
            stream.isGathering = true;
            stream.entries++;
        }
    }

    /** Commits one group. It then goes to the back of the queue, so that more tables than threads all get their turns. */
    private void run(long table, Stream stream) {
        List<Waiting> group = List.of();
        try {
            group = gather(stream);
            long goneNanos = System.nanoTime();
            GroupCommit.Result result = commit(table, stream, group);
            for (Waiting member : result.members()) {
                member.verdict().complete(verdict(result.outcome(), goneNanos - member.cameNanos()));
            }
            group.forEach(member -> member.verdict().complete(new StreamVerdict.Declined()));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } finally {
            long freed = group.stream().mapToLong(Waiting::bytes).sum();
            withLock(() -> {
                bytes -= freed;
                stream.endedNanos = System.nanoTime();
                stream.entries--;
                if (!stream.gathering.isEmpty() && !Thread.currentThread().isInterrupted()) {
                    beginEntryIfFree(table, stream);
                }
            });
        }
    }

    private List<Waiting> gather(Stream stream) throws InterruptedException {
        lock.lock();
        try {
            for (long nanos; (nanos = stream.gathering.nanosUntilDue(System.nanoTime())) > 0; ) {
                var _ = stream.arrival.await(Math.min(nanos, IDLE_NANOS), TimeUnit.NANOSECONDS);
            }
            return stream.gathering.take();
        } finally {
            stream.isGathering = false;
            lock.unlock();
        }
    }

    private GroupCommit.Result commit(long table, Stream stream, List<Waiting> group) {
        try {
            return commits.run(table, group);
        } finally {
            withLock(() -> stream.gathering.noteEnd(group));
        }
    }

    private static StreamVerdict verdict(Outcome outcome, long heldNanos) {
        return switch (outcome) {
            case Outcome.Saved saved -> new StreamVerdict.Saved(saved.version(), heldNanos);
            case Outcome.NotSaved _, Outcome.Refused _ -> new StreamVerdict.Declined();
            case Outcome.Unknown _, Outcome.Each _ -> new StreamVerdict.InDoubt();
        };
    }

    private void withLock(Runnable work) {
        lock.lock();
        try {
            work.run();
        } finally {
            lock.unlock();
        }
    }
}
