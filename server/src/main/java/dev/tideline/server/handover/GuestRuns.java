package dev.tideline.server.handover;

import dev.tideline.columns.Heap;
import dev.tideline.server.handover.HandoverMessage.AllowBytes;
import dev.tideline.server.handover.HandoverMessage.RunDeclined;
import dev.tideline.server.handover.HandoverMessage.RunLost;
import dev.tideline.server.handover.HandoverMessage.RunNews;
import dev.tideline.server.handover.HandoverMessage.StartRun;
import dev.tideline.transport.ShortTurns;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** The reads that this node coordinates for gateways. Thread-safe. */
final class GuestRuns {
    /** Of other nodes' clients. Its own are limited by their connections. */
    private static final int MOST_RUNS = 256;

    private static final long STACK_BYTES = 512 << 10;

    private final HandoverNode node;
    private final Map<Long, GuestRun> running = new ConcurrentHashMap<>();
    private final Executor threads = Executors.newCachedThreadPool(work -> Thread.ofPlatform()
            .name("guest")
            .stackSize(STACK_BYTES)
            .daemon()
            .unstarted(() -> {
                ShortTurns.forThisThread();
                work.run();
            }));

    GuestRuns(HandoverNode node) {
        this.node = node;
    }

    void start(int gateway, StartRun start, OwnRun.OnBasis runs) {
        if (gateway != node.self() && running.size() >= MOST_RUNS) {
            decline(gateway, start);
            return;
        }
        GuestRun run = new GuestRun(gateway, start, node, runs);
        running.put(start.run(), run);
        try {
            threads.execute(() -> {
                try {
                    run.run();
                } finally {
                    running.remove(start.run());
                }
            });
        } catch (OutOfMemoryError noThread) {
            Heap.survive(noThread);
            running.remove(start.run());
            decline(gateway, start);
        }
    }

    /** A gateway that has had a run's last event ignores that it is lost. */
    void allow(int gateway, AllowBytes allow) {
        GuestRun run = running.get(allow.run());
        if (run != null) {
            run.allow(allow.bytes());
        } else {
            node.post().send(gateway, new RunNews(allow.run(), -1, new RunLost()));
        }
    }

    void stop(long id) {
        GuestRun run = running.get(id);
        if (run != null) {
            run.stop();
        }
    }

    void lost(int gateway) {
        running.values().stream().filter(run -> run.gateway == gateway).forEach(GuestRun::stop);
    }

    /** Call once a second. */
    void tick() {
        running.values().forEach(GuestRun::tick);
    }

    private void decline(int gateway, StartRun start) {
        node.post().send(gateway, new RunNews(start.run(), 0, new RunDeclined(false)));
    }
}
