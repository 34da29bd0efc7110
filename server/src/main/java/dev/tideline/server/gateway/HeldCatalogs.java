package dev.tideline.server.gateway;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Footprint;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The snapshots that each user's open statements and transactions hold. What has since been dropped or replaced stays in
 * this node's heap for their sake, and no longer counts against the catalog's budget. So a user who holds too much of that
 * gets no further snapshot. One snapshot is always free, whatever was dropped after it. Thread-safe.
 */
final class HeldCatalogs {
    /** It may be closed twice, on any thread. */
    interface Hold extends AutoCloseable {
        Hold NONE = () -> {};

        @Override
        void close();
    }

    private static final class Held {
        final CatalogState state;
        int holds;

        /** What a later snapshot lacks, and its version. */
        long droppedBytes;

        long comparedWith = -1;

        Held(CatalogState state) {
            this.state = state;
        }

        long bytesDroppedBy(CatalogState later) {
            if (comparedWith != later.version()) {
                comparedWith = later.version();
                droppedBytes = Footprint.dropped(state, later);
            }
            return droppedBytes;
        }
    }

    /** A user has half of what others leave of twice its most, but always this part of that most. */
    private static final int LEAST_SHARES = 8;

    private final long mostBytesPerUser;

    /** By user, and then by version. */
    private final Map<Long, NavigableMap<Long, Held>> heldByUser = new HashMap<>();

    HeldCatalogs(long mostBytesPerUser) {
        this.mostBytesPerUser = mostBytesPerUser;
    }

    /** Throws 53200 if the user's earlier snapshots keep too much. */
    synchronized Hold hold(long user, CatalogState state) {
        NavigableMap<Long, Held> snapshots = heldByUser.computeIfAbsent(user, _ -> new TreeMap<>());
        long version = state.version();
        if (!snapshots.containsKey(version)) {
            checkRoom(user, state);
        }
        snapshots.computeIfAbsent(version, _ -> new Held(state)).holds++;
        AtomicBoolean closed = new AtomicBoolean();
        return () -> {
            if (!closed.getAndSet(true)) {
                release(user, version);
            }
        };
    }

    private void checkRoom(long user, CatalogState state) {
        long own = keptBytes(heldByUser.get(user), state);
        long least = mostBytesPerUser / LEAST_SHARES;
        if (own <= least) {
            return;
        }
        long ofOthers = heldByUser.entrySet().stream()
                .filter(other -> other.getKey() != user)
                .mapToLong(other -> keptBytes(other.getValue(), state))
                .sum();
        long allowed = Math.max(least, mostBytesPerUser - ofOthers / 2);
        if (own > allowed) {
            throw new SqlException(
                    SqlState.RESOURCE_LIMIT,
                    "Your open transactions on this node keep over %d MB of tables, views and lists of segments that have been dropped or replaced. End some."
                            .formatted(allowed >> 20));
        }
    }

    /** What one user's snapshots before this state keep, but for the largest. */
    private static long keptBytes(NavigableMap<Long, Held> snapshots, CatalogState state) {
        NavigableMap<Long, Held> earlier = snapshots.headMap(state.version(), false);
        if (earlier.size() < 2) {
            return 0;
        }
        long total = 0;
        long largest = 0;
        CatalogState next = state;
        for (Held held : earlier.descendingMap().values()) {
            long bytes = held.bytesDroppedBy(next);
            total += bytes;
            largest = Math.max(largest, bytes);
            next = held.state;
        }
        return total - largest;
    }

    private synchronized void release(long user, long version) {
        NavigableMap<Long, Held> snapshots = heldByUser.get(user);
        if (--snapshots.get(version).holds == 0) {
            snapshots.remove(version);
        }
        if (snapshots.isEmpty()) {
            heldByUser.remove(user);
        }
    }
}
