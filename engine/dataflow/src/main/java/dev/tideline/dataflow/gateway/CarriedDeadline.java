package dev.tideline.dataflow.gateway;

import dev.tideline.dataflow.host.Durations;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** The partition deadline across the runs of one query, so that starting over does not begin it again. Control thread only. */
final class CarriedDeadline {
    /** A fresh run needs a moment to find out what it cannot reach. */
    private static final long LEAST_WAIT = Durations.SECOND;

    /** @param heard how many messages had come from each of the holders that were down */
    private record Outage(long dueAt, Map<Integer, Long> heard) {
        /** Even if that holder has gone again, which begins a new deadline. */
        boolean hasEnded(Query run) {
            return heard.keySet().stream().anyMatch(node -> run.health().messagesHeard(node) != heard.get(node));
        }
    }

    /** By the holders of the partitions that are out of reach. */
    private final Map<Set<Integer>, Outage> outages = new HashMap<>();

    private boolean isMissed;

    /** A job has given up on a partition. The error may wait for more rows, and the query start over meanwhile. */
    void missed() {
        isMissed = true;
    }

    /** Call while the jobs of a run that gives way are still there. */
    void suspend(Query run) {
        outages.values().removeIf(outage -> outage.hasEnded(run));
        long deadline = Math.min(run.options().partitionDeadline().toNanos(), Long.MAX_VALUE / 4);
        run.jobs().outOfReachNanos(run.id()).forEach((holders, waited) -> {
            Map<Integer, Long> heard = new HashMap<>();
            holders.stream()
                    .filter(run.health()::isDown)
                    .forEach(node -> heard.put(node, run.health().messagesHeard(node)));
            outages.putIfAbsent(holders, new Outage(run.nanos() + deadline - waited, heard));
        });
    }

    void resume(Query run) {
        if (isMissed) {
            run.decideAfter(LEAST_WAIT, () -> {
                isMissed = false;
                run.jobs()
                        .outOfReachNanos(run.id())
                        .keySet()
                        .forEach(holders -> run.jobs().giveUpIfOutOfReach(run.id(), holders));
            });
        }
        outages.forEach((holders, outage) -> run.decideAfter(Math.max(LEAST_WAIT, outage.dueAt() - run.nanos()), () -> {
            if (outages.remove(holders, outage) && !outage.hasEnded(run)) {
                run.jobs().giveUpIfOutOfReach(run.id(), holders);
            }
        }));
    }
}
