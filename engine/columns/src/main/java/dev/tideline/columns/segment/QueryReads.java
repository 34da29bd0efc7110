package dev.tideline.columns.segment;

import dev.tideline.columns.chunk.Chunk;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * How large one query is on one node, by which its reads get their place at a {@linkplain DiskQueue disk} and in the
 * {@linkplain ChunkCache cache}. Queries are only ever compared, so no line between short and long has to suit the
 * machine. Thread-safe.
 */
public final class QueryReads {
    /** For work that rations itself, such as the scrub, repairs and rewrites. */
    public static final QueryReads UPKEEP = new QueryReads();

    /** Those for which this thread reads, its own first. */
    private static final ScopedValue<List<QueryReads>> WAITING = ScopedValue.newInstance();

    private static final ScopedValue<Boolean> MAY_GO_ELSEWHERE = ScopedValue.newInstance();

    private final List<QueryReads> alone = List.of(this);
    private final AtomicLong readBytes = new AtomicLong();
    private final AtomicLong givenRows = new AtomicLong();

    /** It has been given so many more rows to scan here. */
    public void expect(long rows) {
        givenRows.addAndGet(rows);
    }

    /** Whatever the work reads on this thread counts for this query. */
    public <T, X extends Throwable> T during(ScopedValue.CallableOp<T, X> work) throws X {
        return onBehalfOf(alone, work);
    }

    /** Runs work whose reads a slow disk may or may not refuse, so that another replica makes them. */
    public static <T, X extends Throwable> T attempt(boolean mayGoElsewhere, ScopedValue.CallableOp<T, X> work)
            throws X {
        return ScopedValue.where(MAY_GO_ELSEWHERE, mayGoElsewhere).call(work);
    }

    static boolean mayGoElsewhere() {
        return MAY_GO_ELSEWHERE.orElse(false);
    }

    /** @param queries more may join while the work runs */
    static <T, X extends Throwable> T onBehalfOf(List<QueryReads> queries, ScopedValue.CallableOp<T, X> work) throws X {
        return ScopedValue.where(WAITING, queries).call(work);
    }

    /** A read outside any query is one by itself. */
    static List<QueryReads> waiting() {
        return WAITING.isBound() ? WAITING.get() : new QueryReads().alone;
    }

    static QueryReads current() {
        return waiting().getFirst();
    }

    /** For a kind of read that is upkeep unless somebody waits for it. */
    static QueryReads currentOrUpkeep() {
        return WAITING.isBound() ? current() : UPKEEP;
    }

    /** What it has asked of the disks so far. */
    long readBytes() {
        return readBytes.get();
    }

    void count(long bytes) {
        readBytes.addAndGet(bytes);
    }

    long stripes() {
        return Math.max(1, givenRows.get() / Chunk.MAX_ROWS);
    }
}
