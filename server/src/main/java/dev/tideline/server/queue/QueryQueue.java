package dev.tideline.server.queue;

import dev.tideline.catalog.Catalog;
import dev.tideline.transport.Transport;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Limits how many queries run at once. Every node has a {@link LocalQueue} for its own clients, and an {@link
 * AdmissionController}, of which three are in use. This gives both their lock, their timer and their messages.
 */
public final class QueryQueue {
    /** About a tenth of the pace at which a core gets through the rows that a query holds. */
    private static final long SLOW_BYTES_PER_MILLI =
            5_000L * Runtime.getRuntime().availableProcessors();

    private final QueueHost host;
    private final long poolBytes;
    private final LocalQueue local;
    private final AdmissionController controller;
    private boolean rulingPending;
    private boolean lookPending;

    /** @param poolBytes what this node has for queries. The others are taken to be like it */
    public QueryQueue(Catalog catalog, Transport transport, long poolBytes) {
        this(new NetworkedQueueHost(catalog, transport), poolBytes);
        transport.listen(
                NetworkedQueueHost.CHANNEL, (from, message) -> receive(from, NetworkedQueueHost.NOTES.decode(message)));
    }

    QueryQueue(QueueHost host, long poolBytes) {
        this.host = host;
        this.poolBytes = poolBytes;
        this.local = new LocalQueue(host);
        this.controller = new AdmissionController(host);
    }

    public int nodeCount() {
        return host.nodeCount();
    }

    public synchronized void join(Slot slot) {
        local.join(slot);
        lookLater();
    }

    /** For a seated query that has been planned. If it needs much memory, it goes back to its place in the queue. */
    public CompletableFuture<Void> roomFor(Slot slot, long bytesPerNode) {
        int percent = (int) (100.0 * bytesPerNode / poolBytes);
        if (percent >= MemoryLine.LEAST_PERCENT) {
            synchronized (this) {
                slot.need(percent, Duration.ofMillis(bytesPerNode / SLOW_BYTES_PER_MILLI));
                local.update();
            }
        }
        return slot.turn();
    }

    public synchronized void leave(Slot slot) {
        local.leave(slot);
    }

    private void lookLater() {
        if (!lookPending && !(local.isIdle() && controller.isIdle())) {
            lookPending = true;
            host.after(LocalQueue.LOOK_INTERVAL.toNanos(), this::look);
        }
    }

    private synchronized void look() {
        lookPending = false;
        lookLater();
        local.look();
        if (!controller.isIdle()) {
            controller.rule();
        }
    }

    synchronized void receive(int from, Note note) {
        switch (note) {
            case Note.Report report -> {

                // Reports that arrive together share one ruling.
                if (controller.hear(from, report) && !rulingPending) {
                    rulingPending = true;
                    host.after(0, this::rule);
                }
            }
            case Note.Ruling ruling -> local.obey(from, ruling);
            case Note.Inquiry _ -> local.answerInquiry(from);
        }
    }

    private synchronized void rule() {
        rulingPending = false;
        controller.rule();
        lookLater();
    }
}
