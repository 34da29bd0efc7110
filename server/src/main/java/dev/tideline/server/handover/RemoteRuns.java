package dev.tideline.server.handover;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.server.handover.HandoverMessage.AllowBytes;
import dev.tideline.server.handover.HandoverMessage.RunDeclined;
import dev.tideline.server.handover.HandoverMessage.RunEvent;
import dev.tideline.server.handover.HandoverMessage.RunLost;
import dev.tideline.server.handover.HandoverMessage.RunNews;
import dev.tideline.server.handover.HandoverMessage.StopRun;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** A gateway's end of the runs that coordinators have for it. The lane's thread fills them, and sessions read them. */
final class RemoteRuns {
    private static final long SMALLEST_WINDOW_BYTES = 64 << 10;
    private static final long LARGEST_WINDOW_BYTES = 4 << 20;

    /** Its smallest window, a page beyond that, and its fingerprints. */
    private static final long BYTES_PER_RUN = 1 << 20;

    final class RemoteRun implements AutoCloseable {
        final int coordinator;
        final long id = nextId.getAndIncrement();
        private final long startedNanos = System.nanoTime();
        private final BlockingQueue<RunEvent> events = new LinkedBlockingQueue<>();
        private long takenBytes;
        private volatile long allowedBytes = windowBytes();

        /** Of the lane's thread. */
        private long expectedNumber;

        /** Its last event has come, so it matters no more how its coordinator fares. */
        private volatile boolean ended;

        /** A coordinator that is asked about a run before it has heard of it says that it is lost. */
        private volatile boolean isSent;

        private RemoteRun(int coordinator) {
            this.coordinator = coordinator;
        }

        long ageNanos() {
            return System.nanoTime() - startedNanos;
        }

        boolean hasEnded() {
            return ended;
        }

        boolean hasEvents() {
            return !events.isEmpty();
        }

        /** Null if nothing comes in time. */
        @Nullable
        RunEvent poll(Duration patience) {
            try {
                RunEvent event = events.poll(patience.toNanos(), TimeUnit.NANOSECONDS);
                if (event != null) {
                    takenBytes += event.bytes();
                    if (!ended && allowedBytes - takenBytes < windowBytes() / 2) {
                        allowedBytes = takenBytes + windowBytes();
                        renew();
                    }
                }
                return event;
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new SqlException(SqlState.CANCELLED, "The query was cancelled.");
            }
        }

        @Override
        public void close() {
            if (runs.remove(id) != null && !ended) {
                post.send(coordinator, new StopRun(id));
            }
            events.clear();
        }

        private void renew() {
            if (isSent && !ended) {
                post.send(coordinator, new AllowBytes(id, allowedBytes));
            }
        }

        private void add(RunEvent event) {
            if (!ended) {
                ended = event.isLast();
                events.add(event);
            }
        }
    }

    private final HandoverNode.Post post;
    private final long mostBytes;
    private final Map<Long, RemoteRun> runs = new ConcurrentHashMap<>();

    /** Starts at random, so that no run of an earlier process passes for one of these. */
    private final AtomicLong nextId = new AtomicLong(ThreadLocalRandom.current().nextLong());

    /** @param mostBytes for the rows that have come and that no client has taken */
    RemoteRuns(HandoverNode.Post post, long mostBytes) {
        this.post = post;
        this.mostBytes = mostBytes;
    }

    /** @param request is given the run's id and its first window */
    RemoteRun start(int coordinator, BiFunction<Long, Long, HandoverMessage> request) {
        RemoteRun run = new RemoteRun(coordinator);
        runs.put(run.id, run);
        if (!post.send(coordinator, request.apply(run.id, run.allowedBytes))) {
            run.add(new RunDeclined(false));
        }
        run.isSent = true;
        return run;
    }

    void receive(int from, RunNews news) {
        RemoteRun run = runs.get(news.run());
        if (run != null && run.coordinator == from) {
            run.add(news.number() == run.expectedNumber++ ? news.event() : new RunLost());
        }
    }

    void lost(int node) {
        runs.values().stream().filter(run -> run.coordinator == node).forEach(run -> run.add(new RunLost()));
    }

    void renewAll() {
        runs.values().forEach(RemoteRun::renew);
    }

    boolean hasRoom() {
        return runs.size() < mostBytes / BYTES_PER_RUN;
    }

    boolean isEmpty() {
        return runs.isEmpty();
    }

    /** Of the runs that have lasted for so long. Most end before anyone need ask how their nodes fare. */
    Set<Integer> coordinators(long leastAgeNanos) {
        Set<Integer> nodes = new HashSet<>();
        for (RemoteRun run : runs.values()) {
            if (!run.ended && run.ageNanos() >= leastAgeNanos) {
                nodes.add(run.coordinator);
            }
        }
        return nodes;
    }

    /** Earlier runs keep the larger windows that they were given, so each gets only a part of its share. */
    private long windowBytes() {
        return Math.clamp(mostBytes / 8 / (runs.size() + 1), SMALLEST_WINDOW_BYTES, LARGEST_WINDOW_BYTES);
    }
}
