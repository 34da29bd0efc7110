package dev.tideline.dataflow.schedule;

import static dev.tideline.dataflow.host.Durations.SECOND;

import dev.tideline.dataflow.protocol.Delay;
import dev.tideline.dataflow.protocol.QueryId;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;

/** A relay has waited out a partition's deadline. This node tries too, since the relay may be cut off, but does not wait it out again. */
final class InheritedDeadline {
    /** Time for a holder that is wrongly taken to be down to answer. */
    private static final long LEAST_WAIT = SECOND;

    private InheritedDeadline() {}

    /** @param delays the relay's last. If no node is down in them, its copies were refused, and it has not said by whom */
    static void watch(JobRegistry jobs, QueryId query, List<Delay> delays, BooleanSupplier isStillTried) {
        jobs.post().decideAfter(LEAST_WAIT / 4, query, () -> {
            if (!isStillTried.getAsBoolean()) {
                return;
            }
            List<Integer> silent =
                    delays.stream().filter(Delay::down).map(Delay::node).toList();
            jobs.outOfReachNanos(query).forEach((holders, waited) -> {
                if (waited >= LEAST_WAIT && (silent.isEmpty() || !Collections.disjoint(holders, silent))) {
                    jobs.giveUpIfOutOfReach(query, holders);
                }
            });
            watch(jobs, query, delays, isStillTried);
        });
    }
}
