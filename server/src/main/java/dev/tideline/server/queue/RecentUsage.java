package dev.tideline.server.queue;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** The processor time that each user has had lately. The older it is, the less it counts. */
final class RecentUsage {
    static final long HALF_LIFE_NANOS = Duration.ofSeconds(30).toNanos();
    private static final long FADE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    private final Map<Long, Double> micros = new HashMap<>();
    private long fadedNanos;

    void charge(long user, long usedMicros) {
        micros.merge(user, (double) usedMicros, Double::sum);
    }

    double micros(long user) {
        return micros.getOrDefault(user, 0.0);
    }

    void fade(long nanos) {
        if (nanos - fadedNanos >= FADE_INTERVAL_NANOS) {
            double kept = Math.pow(0.5, (double) (nanos - fadedNanos) / HALF_LIFE_NANOS);
            micros.replaceAll((_, used) -> used * kept);
            micros.values().removeIf(used -> used < 1);
            fadedNanos = nanos;
        }
    }
}
