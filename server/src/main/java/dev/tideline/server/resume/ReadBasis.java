package dev.tideline.server.resume;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.ThreadLocalRandom;

/**
 * All that decides a read's answer, besides what its client said.
 *
 * @param version of the catalog; {@link #LATEST} until a snapshot has been taken
 * @param seed decides every value of random()
 */
public record ReadBasis(long version, long nowMicros, long statementStartMicros, long seed) {
    public static final long LATEST = 0;

    public static ReadBasis fresh(Instant now, Instant statementStart) {
        return new ReadBasis(
                LATEST,
                micros(now),
                micros(statementStart),
                ThreadLocalRandom.current().nextLong());
    }

    public ReadBasis at(long taken) {
        return new ReadBasis(taken, nowMicros, statementStartMicros, seed);
    }

    public Instant now() {
        return Instant.EPOCH.plus(nowMicros, ChronoUnit.MICROS);
    }

    public Instant statementStart() {
        return Instant.EPOCH.plus(statementStartMicros, ChronoUnit.MICROS);
    }

    private static long micros(Instant instant) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, instant);
    }
}
