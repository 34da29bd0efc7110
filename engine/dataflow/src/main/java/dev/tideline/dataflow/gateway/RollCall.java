package dev.tideline.dataflow.gateway;

import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/** Has the partitions of scans that need not run confirm that they are there. Nothing is final until they have. */
public final class RollCall {
    private RollCall() {}

    /** Takes the scans one at a time, since there may be thousands. Call on the strand, where it also reports. */
    public static void of(Query query, List<Pipeline> scans, Runnable whenHeard) {
        next(query, scans.stream().filter(scan -> !scan.scanSplits().isEmpty()).iterator(), whenHeard);
    }

    private static void next(Query query, Iterator<Pipeline> scans, Runnable whenHeard) {
        if (!scans.hasNext()) {
            whenHeard.run();
            return;
        }
        Pipeline scan = scans.next();
        Countdown unheard = new Countdown(scan.scanSplits().size(), () -> next(query, scans, whenHeard));
        Wave.over(
                        query,
                        scan,
                        (_, counted) -> IntStream.of(counted).forEach(_ -> unheard.run()),
                        error -> query.decide(() -> query.recovery().fail(error)))
                .startAsRollCall();
    }
}
