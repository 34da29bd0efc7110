package dev.tideline.bench.scale;

import dev.tideline.bench.run.Timing;
import dev.tideline.bench.run.Timings;
import java.util.List;

/**
 * One query, and how it ended. One that failed is timed until it did.
 *
 * @param start in seconds since the phase began
 */
record Attempt(double start, int gateway, Timing timing, Outcome outcome) {
    enum Outcome {
        RIGHT,
        WRONG,
        FAILED,
        /** Its gateway died. */
        ORPHANED,
        /** The benchmark closed its connection, though its gateway lived. */
        CUT_OFF
    }

    double end() {
        return start + timing.toFinal() / 1000;
    }

    static long count(List<Attempt> attempts, Outcome outcome) {
        return attempts.stream().filter(attempt -> attempt.outcome == outcome).count();
    }

    static Timings timings(List<Attempt> attempts) {
        return new Timings(attempts.stream()
                .filter(attempt -> attempt.outcome != Outcome.ORPHANED)
                .map(Attempt::timing)
                .toList());
    }
}
