package dev.tideline.dataflow.worker;

import static dev.tideline.dataflow.host.Durations.SECOND;

import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.QueryId;
import java.util.LinkedHashMap;

/**
 * The queries that have had work on this node, and probably still run. Word of a query's end may come late, so each counts
 * for no longer than queries have lately lasted. Lives on the control thread.
 */
final class UnderWay {
    private static final long LONGEST_LIFE = SECOND;
    private static final int LIVES_REMEMBERED = 8;

    /** When each last had work, the latest last. */
    private final LinkedHashMap<QueryId, Long> workCameAt = new LinkedHashMap<>();

    private long usualLife = LONGEST_LIFE;

    void hasWork(QueryId query, long now) {
        workCameAt.putLast(query, now);
    }

    void ended(Message.Close news) {
        workCameAt.remove(news.query());
        if (news.lifeNanos() > 0) {
            usualLife += (Math.min(news.lifeNanos(), LONGEST_LIFE) - usualLife) / LIVES_REMEMBERED;
        }
    }

    int count(long now) {
        while (!workCameAt.isEmpty() && now - workCameAt.sequencedValues().getFirst() > usualLife) {
            workCameAt.pollFirstEntry();
        }
        return workCameAt.size();
    }
}
