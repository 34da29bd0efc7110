package dev.tideline.server.gateway;

import dev.tideline.dataflow.gateway.RunningQuery;
import dev.tideline.dataflow.protocol.Errors;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Takes memory back from queries whose clients have stopped reading, as behind an open cursor. Their unread rows go to
 * disk. If their operators still hold much, the largest run to their end, with the result on disk too.
 */
final class IdleQueries {
    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Beyond this fraction of the pool they run ahead a little. It is small, since the worker on this node holds about twice as much again for a broadcast. */
    private static final int MODEST_SHARE = 64;

    /** Beyond this one they run until they end or have taken their share of the disk, and then wait. */
    private static final int LARGEST_SHARE = 8;

    /** Beyond this one they fail rather than wait once another query is crowded out, since several could shut everyone else out for good. */
    private static final int CROWDING_SHARE = 2;

    private record Idle(RunningQuery query, long heldBytes) {}

    /** How many batches each had given its client at the last look. */
    private final Map<RunningQuery, Long> taken = new ConcurrentHashMap<>();

    /** Likewise, how often each had been in another's way. */
    private final Map<RunningQuery, Long> timesInTheWay = new HashMap<>();

    IdleQueries() {
        Thread.ofPlatform().name("idle-queries").daemon().start(() -> {
            while (true) {
                LockSupport.parkNanos(LOOK_NANOS);
                try {
                    look();
                } catch (RuntimeException | OutOfMemoryError failure) {
                    Errors.forClient("Spilling an idle query", failure);
                }
            }
        });
    }

    RunningQuery watch(RunningQuery query) {
        taken.put(query, -1L);
        return query;
    }

    private void look() {
        taken.keySet().removeIf(RunningQuery::isOver);
        timesInTheWay.keySet().retainAll(taken.keySet());
        List<RunningQuery> inTheWay =
                taken.keySet().stream().filter(this::wasInTheWay).toList();
        List<RunningQuery> idle = taken.keySet().stream().filter(this::isIdle).toList();
        idle.forEach(RunningQuery::spillUnread);
        List<Idle> smallestFirst = idle.stream()
                .map(query -> new Idle(query, query.stateBytes()))
                .sorted(Comparator.comparingLong(Idle::heldBytes))
                .toList();
        long heldBytes = 0;
        for (Idle each : smallestFirst) {
            heldBytes += each.heldBytes();
            long poolBytes = each.query().budget().limitBytes();
            boolean hasCompany = heldBytes - each.heldBytes() > poolBytes / LARGEST_SHARE;
            if (hasCompany && heldBytes > poolBytes / CROWDING_SHARE && inTheWay.contains(each.query())) {
                each.query().runAheadOrFail();
            } else if (heldBytes > poolBytes / MODEST_SHARE) {
                each.query().runAhead(heldBytes > poolBytes / LARGEST_SHARE ? Long.MAX_VALUE : poolBytes);
            }
        }
    }

    private boolean wasInTheWay(RunningQuery query) {
        long times = query.budget().timesInTheWay();
        return times > Objects.requireNonNullElse(timesInTheWay.put(query, times), 0L);
    }

    private boolean isIdle(RunningQuery query) {
        long batches = query.batchesTaken();
        return taken.put(query, batches) == batches && query.isReady();
    }
}
