package dev.tideline.dataflow.gateway;

import dev.tideline.dataflow.host.Durations;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What one gateway's queries hold that cannot spill: rows to broadcast, and pieces that wait to be merged. Thread-safe.
 *
 * <p>A query keeps its broadcasts until its workers are done, and every gateway is a worker too. If all filled their
 * pools so, no job could run anywhere, and a query that has sent rows may be unable to let go. So those that come late
 * are turned back while they still can be.
 */
public final class GatewayRoom {
    /** A broadcast of less than this part of the pool waits for nobody. */
    private static final int SMALL_SHARES = 64;
    /** A client that has left its rows unread for this long may never come back, so nobody waits for its query. */
    private static final long IDLE = 5 * Durations.SECOND;

    /** Pieces may take this part of the pool however full it is, so that what others hold never stops a query's rows. */
    private static final int PIECES_SHARES = 16;
    /** A query that has been at one piece for this long may be at it for hours, so it is left out of that part. */
    private static final long LONG_MERGE = 5 * Durations.SECOND;
    /** A query may always hold this part of the pool in pieces, so that a few rows need not compete with large ones. */
    private static final int FEW_ROWS_SHARES = 1024;

    /** Longer than any pause between a query's runs. One that has been turned back for this long keeps its place in line. */
    private static final long LONG_WAIT = 6 * Durations.SECOND;

    /** One query's broadcasts, over all its runs. */
    private static final class Holder {
        /** Null between runs. */
        Query run;

        long bytes;
        long firstAskedAt;
        long activeAt;
        long batchesTaken;
        boolean keepsPlace;
        /** The most that any run has asked for. */
        long wantedBytes;

        /** What those behind it must leave free. */
        long claimedBytes(long now) {
            if (run != null && (!run.isCongested() || run.results().batchesTaken() != batchesTaken)) {
                batchesTaken = run.results().batchesTaken();
                activeAt = now;
            }
            return run != null && now - activeAt > IDLE ? 0 : keepsPlace ? wantedBytes : bytes;
        }
    }

    private final long poolBytes;
    private final LinkedHashMap<RunningQuery, Holder> holders = new LinkedHashMap<>();

    private final AtomicLong unmergedBytes = new AtomicLong();
    private final Map<Query, Long> mergingSince = new ConcurrentHashMap<>();

    public GatewayRoom(long poolBytes) {
        this.poolBytes = poolBytes;
    }

    void countUnmerged(long bytes) {
        unmergedBytes.addAndGet(bytes);
    }

    void beginMerge(Query query) {
        mergingSince.put(query, query.nanos());
    }

    void endMerge(Query query) {
        mergingSince.remove(query);
    }

    boolean hasRoomForPiece(Query query, long bytes) {
        if (bytes <= query.budget().freeOnNode() || query.unmerged().bytes() + bytes <= poolBytes / FEW_ROWS_SHARES) {
            return true;
        }
        long now = query.nanos();
        long stalledBytes = mergingSince.keySet().stream()
                .filter(other -> isInLongMerge(other, now))
                .mapToLong(other -> other.unmerged().bytes())
                .sum();
        return !isInLongMerge(query, now) && unmergedBytes.get() - stalledBytes <= poolBytes / PIECES_SHARES;
    }

    private boolean isInLongMerge(Query query, long now) {
        return now - mergingSince.getOrDefault(query, now) > LONG_MERGE;
    }

    /** Counts more bytes for the query, and returns whether those that came before it leave room for them. */
    synchronized boolean addBroadcast(Query query, long bytes) {
        if (query.budget().isClosed()) {
            return true;
        }
        long now = query.nanos();
        forgetAbsent(now);
        Holder own = holderFor(query, now);
        own.bytes += bytes;
        own.wantedBytes = Math.max(own.wantedBytes, own.bytes);
        own.activeAt = now;
        long ahead = holders.values().stream()
                .takeWhile(other -> other != own)
                .mapToLong(other -> other.claimedBytes(now))
                .sum();
        return Math.min(own.bytes, ahead) < poolBytes / SMALL_SHARES || ahead + own.bytes <= poolBytes / 2;
    }

    /** A run has ended. Unless that ends its query, another will follow. */
    synchronized void release(Query query, boolean startsOver) {
        if (!startsOver) {
            holders.remove(query.results());
        } else if (holders.get(query.results()) instanceof Holder own && own.run == query) {
            own.run = null;
            own.bytes = 0;
            own.activeAt = query.nanos();
        }
    }

    private Holder holderFor(Query query, long now) {
        Holder own = holders.get(query.results());
        if (own == null) {
            own = new Holder();
            own.firstAskedAt = now;
        }
        if (own.run != query) {
            own.run = query;
            own.bytes = 0;
            if (!own.keepsPlace) {
                holders.putLast(query.results(), own);
                own.keepsPlace = now - own.firstAskedAt > LONG_WAIT;
            }
        }
        return own;
    }

    /** One that does not come back has a new plan, or waits for something else, perhaps for those behind it. */
    private void forgetAbsent(long now) {
        holders.values().removeIf(holder -> holder.run == null && now - holder.activeAt > LONG_WAIT);
    }
}
