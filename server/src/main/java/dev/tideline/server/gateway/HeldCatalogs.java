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
 * The snapshots that each user's open statements and transactions hold. What has since been dropped stays in this node's
 * heap for their sake, and no longer counts against the catalog's budget. So a user who holds too much of that gets no
 * further snapshot. One snapshot is always free, whatever was dropped after it. Thread-safe.
 */
final class HeldCatalogs {
    /** It may be closed twice, on any thread. */
    interface Hold extends AutoCloseable {
        Hold NONE = () -> {};

        @Override
        void close();
    }

    /** Snapshots between which nothing was dropped, so that the latest has all that the others have. */
    private static final class Era {
        CatalogState latest;
        int holds;

        /** What a later era lacks, and which that is. */
        long droppedBytes;

        long comparedWith = -1;

        long bytesDroppedBy(CatalogState later) {
            if (comparedWith != later.lastLoss()) {
                comparedWith = later.lastLoss();
                droppedBytes = Footprint.dropped(latest, later);
            }
            return droppedBytes;
        }
    }

    /** A user has half of what others leave of twice its most, but always this part of that most. */
    private static final int LEAST_SHARES = 8;

    private final long mostBytesPerUser;

    /** By the version that began the era. */
    private final Map<Long, NavigableMap<Long, Era>> erasByUser = new HashMap<>();

    HeldCatalogs(long mostBytesPerUser) {
        this.mostBytesPerUser = mostBytesPerUser;
    }

    /** Throws 53200 if the user's earlier snapshots keep too much. */
    synchronized Hold hold(long user, CatalogState state) {
        NavigableMap<Long, Era> eras = erasByUser.computeIfAbsent(user, _ -> new TreeMap<>());
        long began = state.lastLoss();
        if (!eras.containsKey(began)) {
            checkRoom(user, state);
        }
        Era era = eras.computeIfAbsent(began, _ -> new Era());
        if (era.latest == null || era.latest.version() < state.version()) {
            era.latest = state;
            era.comparedWith = -1;
        }
        era.holds++;
        AtomicBoolean closed = new AtomicBoolean();
        return () -> {
            if (!closed.getAndSet(true)) {
                release(user, began);
            }
        };
    }

    private void checkRoom(long user, CatalogState state) {
        long own = keptBytes(erasByUser.get(user), state);
        long least = mostBytesPerUser / LEAST_SHARES;
        if (own <= least) {
            return;
        }
        long ofOthers = erasByUser.entrySet().stream()
                .filter(other -> other.getKey() != user)
                .mapToLong(other -> keptBytes(other.getValue(), state))
                .sum();
        long allowed = Math.max(least, mostBytesPerUser - ofOthers / 2);
        if (own > allowed) {
            throw new SqlException(
                    SqlState.RESOURCE_LIMIT,
                    "Your open transactions on this node keep over %d MB of tables and views that have been dropped. End some."
                            .formatted(allowed >> 20));
        }
    }

    /** What one user's eras before this state keep, but for the largest. */
    private static long keptBytes(NavigableMap<Long, Era> eras, CatalogState state) {
        NavigableMap<Long, Era> earlier = eras.headMap(state.lastLoss(), false);
        if (earlier.size() < 2) {
            return 0;
        }
        long total = 0;
        long largest = 0;
        CatalogState next = state;
        for (Era era : earlier.descendingMap().values()) {
            long bytes = era.bytesDroppedBy(next);
            total += bytes;
            largest = Math.max(largest, bytes);
            next = era.latest;
        }
        return total - largest;
    }

    private synchronized void release(long user, long began) {
        NavigableMap<Long, Era> eras = erasByUser.get(user);
        if (--eras.get(began).holds == 0) {
            eras.remove(began);
        }
        if (eras.isEmpty()) {
            erasByUser.remove(user);
        }
    }
}
