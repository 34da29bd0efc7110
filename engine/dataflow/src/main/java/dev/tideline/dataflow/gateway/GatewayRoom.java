package dev.tideline.dataflow.gateway;

import dev.tideline.dataflow.host.Durations;
import java.util.LinkedHashMap;
import java.util.Map;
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

    private static final class Holder {
        long bytes;
        long batchesTaken;
        long activeAt;
    }

    private final long poolBytes;
    private final Map<Query, Holder> holders = new LinkedHashMap<>();

    private final AtomicLong unmergedBytes = new AtomicLong();

    public GatewayRoom(long poolBytes) {
        this.poolBytes = poolBytes;
    }

    void countUnmerged(long bytes) {
        unmergedBytes.addAndGet(bytes);
    }

    boolean hasRoomForPiece(long bytes, long occupiedBytes) {
        return occupiedBytes + bytes <= poolBytes || unmergedBytes.get() <= poolBytes / PIECES_SHARES;
    }

    /** Counts more bytes for the query, and returns whether those that came before it leave room for them. */
    synchronized boolean addBroadcast(Query query, long bytes) {
        if (query.budget().isClosed()) {
            return true;
        }
        Holder own = holders.computeIfAbsent(query, _ -> new Holder());
        own.bytes += bytes;
        own.activeAt = query.nanos();
        long ahead = 0;
        for (Map.Entry<Query, Holder> other : holders.entrySet()) {
            if (other.getKey() == query) {
                break;
            }
            ahead += isActive(other.getKey(), other.getValue()) ? other.getValue().bytes : 0;
        }
        return own.bytes < poolBytes / SMALL_SHARES
                || ahead < poolBytes / SMALL_SHARES
                || ahead + own.bytes <= poolBytes / 2;
    }

    synchronized void release(Query query) {
        holders.remove(query);
    }

    private static boolean isActive(Query query, Holder holder) {
        if (!query.isCongested() || query.results().batchesTaken() != holder.batchesTaken) {
            holder.batchesTaken = query.results().batchesTaken();
            holder.activeAt = query.nanos();
        }
        return query.nanos() - holder.activeAt < IDLE;
    }
}
