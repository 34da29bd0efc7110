package dev.tideline.catalog.copy;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Entry;
import dev.tideline.catalog.state.History;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's copy of the catalog, in memory. It takes committed entries from whoever has them first,
 * Raft or a peer, and keeps the latest to pass on. Reading it never blocks.
 */
public final class LocalCatalog {
    private static final Logger LOG = LoggerFactory.getLogger(LocalCatalog.class);
    private static final long TAIL_BYTES = 24 << 20;
    private static final int TAIL_ENTRIES = 10_000;

    /** By the version that each made, with no gaps. */
    private final ConcurrentSkipListMap<Long, byte[]> tail = new ConcurrentSkipListMap<>();

    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private final Object moved = new Object();
    private volatile History history = History.EMPTY;
    private long tailBytes;

    public History history() {
        return history;
    }

    public CatalogState state() {
        return history.state();
    }

    public long version() {
        return history.version();
    }

    public void onChange(Runnable listener) {
        listeners.add(listener);
    }

    /** Applies those that come next, if any. One entry can take long, so never call this on the network thread. */
    public void apply(Deltas deltas) {
        synchronized (this) {
            if (deltas.after() > version() || deltas.through() <= version()) {
                return;
            }
            for (byte[] entry : deltas.entries()
                    .subList(
                            (int) (version() - deltas.after()), deltas.entries().size())) {
                History next = history.apply(Entry.CODEC.decode(entry));
                remember(next.version(), entry);
                history = next;
            }
        }
        announce();
    }

    /** Jumps ahead, if that history is later. */
    public void adopt(History later) {
        synchronized (this) {
            if (later.version() <= version()) {
                return;
            }
            tail.clear();
            tailBytes = 0;
            history = later;
        }
        announce();
    }

    /** As many of the entries after a version as fit; none if they are no longer kept. */
    public Deltas after(long version, int maxBytes) {
        List<byte[]> entries = new ArrayList<>();
        long bytes = 0;
        for (long next = version + 1; tail.get(next) instanceof byte[] entry; next++) {
            bytes += entry.length;
            if (bytes > maxBytes) {
                break;
            }
            entries.add(entry);
        }
        return new Deltas(version, entries);
    }

    /** Whether the copy reached the version in time. */
    public boolean await(long version, long millis) throws InterruptedException {
        long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
        synchronized (moved) {
            while (version() < version && deadline - System.nanoTime() > 0) {
                TimeUnit.NANOSECONDS.timedWait(moved, deadline - System.nanoTime());
            }
        }
        return version() >= version;
    }

    private void remember(long version, byte[] entry) {
        tail.put(version, entry);
        tailBytes += entry.length;
        while (tailBytes > TAIL_BYTES || version - tail.firstKey() >= TAIL_ENTRIES) {
            tailBytes -= tail.pollFirstEntry().getValue().length;
        }
    }

    private void announce() {
        for (Runnable listener : listeners) {
            try {
                listener.run();
            } catch (RuntimeException e) {
                LOG.error("A listener to the catalog failed", e);
            }
        }
        synchronized (moved) {
            moved.notifyAll();
        }
    }
}
