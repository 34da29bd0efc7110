package dev.tideline.server.handover;

import dev.tideline.columns.Heap;
import dev.tideline.server.handover.HandoverMessage.AllowBytes;
import dev.tideline.server.handover.HandoverMessage.RunDeclined;
import dev.tideline.server.handover.HandoverMessage.RunLost;
import dev.tideline.server.handover.HandoverMessage.RunNews;
import dev.tideline.transport.ShortTurns;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** The statements that this node coordinates for gateways. Thread-safe. */
final class GuestRuns {
    /** Of other nodes' clients. Its own are limited by their connections. */
    private static final int MOST_RUNS = 256;

    private static final long STACK_BYTES = 512 << 10;

    /** Many of a slow gateway's pauses, in which it takes a run's last event, and hears that this node is stopping. */
    private static final long LINGER_NANOS = Duration.ofSeconds(2).toNanos();

    private static final Duration LOOK = Duration.ofMillis(50);

    private final HandoverNode node;
    private final Map<Long, Guest> running = new ConcurrentHashMap<>();
    private final Executor threads = Executors.newCachedThreadPool(ShortTurns.threads(
            Thread.ofPlatform().name("guest").stackSize(STACK_BYTES).daemon()));
    private volatile long lastDealingsNanos = System.nanoTime() - LINGER_NANOS;

    GuestRuns(HandoverNode node) {
        this.node = node;
    }

    void start(long id, Guest run) {
        int gateway = run.gateway();
        if (gateway != node.self() && running.size() >= MOST_RUNS) {
            decline(gateway, id);
            return;
        }

        running.put(id, run);
        try {
            threads.execute(() -> {
                try {
                    run.run();
                } finally {
                    noteDealings(gateway);
                    running.remove(id);
                }
            });
        } catch (OutOfMemoryError noThread) {
            Heap.survive(noThread);
            running.remove(id);
            decline(gateway, id);
        }
    }

    /** A gateway that has had a run's last event ignores that it is lost. */
    void allow(int gateway, AllowBytes allow) {
        Guest run = running.get(allow.run());
        if (run != null) {
            run.allow(allow.bytes());
        } else {
            node.post().send(gateway, new RunNews(allow.run(), -1, new RunLost()));
        }
    }

    Optional<GuestSession> session(long id) {
        return running.get(id) instanceof GuestSession session ? Optional.of(session) : Optional.empty();
    }

    void stop(long id) {
        Guest run = running.get(id);
        if (run != null) {
            run.stop();
        }
    }

    void lost(int gateway) {
        running.values().stream().filter(run -> run.gateway() == gateway).forEach(Guest::stop);
    }

    /** Call once a second. */
    void tick() {
        running.values().forEach(Guest::tick);
    }

    /** A statement of that gateway, or its last event, may be on its way. */
    void noteDealings(int gateway) {
        if (gateway != node.self()) {
            lastDealingsNanos = System.nanoTime();
        }
    }

    /** Waits until no other node relies on this one. Returns how many of their statements still run at the deadline. */
    int awaitEnd(long deadlineNanos) throws InterruptedException {
        while (true) {
            long left = running.values().stream()
                    .filter(run -> run.gateway() != node.self())
                    .count();
            long now = System.nanoTime();
            if ((left == 0 && now - lastDealingsNanos >= LINGER_NANOS) || now - deadlineNanos >= 0) {
                return (int) left;
            }
            Thread.sleep(LOOK);
        }
    }

    void decline(int gateway, long id) {
        noteDealings(gateway);
        node.post().send(gateway, new RunNews(id, 0, new RunDeclined(false)));
    }
}
