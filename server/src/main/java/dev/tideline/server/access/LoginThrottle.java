package dev.tideline.server.access;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.net.InetAddress;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Slows the guessing of passwords, with a leaky bucket for each address and one for each name at that address. There is
 * none for a name alone, and nobody is refused, so guessing cannot lock the rightful user out. An attempt waits before
 * its password is looked at: if only wrong ones waited, a guesser would know them by the delay, and not stay for it.
 */
final class LoginThrottle {
    /** After so many failures in a row, attempts are let through at this interval. */
    private record Pace(int freeFailures, long intervalNanos) {}

    private record Bucket(Pace pace, String network, int nameHash) {}

    private static final Pace ONE_NAME = new Pace(10, MILLISECONDS.toNanos(500));
    private static final Pace ALL_NAMES = new Pace(50, MILLISECONDS.toNanos(100));

    /** The most that a guesser can cost someone who shares both its address and its name. */
    private static final long LONGEST_WAIT = SECONDS.toNanos(8);

    private static final int MOST_BUCKETS = 10_000;

    private final LongSupplier nanos;
    private final LongConsumer sleep;

    /** When each bucket will have run empty. The longest unused comes first. */
    private final LinkedHashMap<Bucket, Long> emptyAt = new LinkedHashMap<>(16, 0.75f, true);

    LoginThrottle(LongSupplier nanos, LongConsumer sleep) {
        this.nanos = nanos;
        this.sleep = sleep;
    }

    /** Tests a password when its turn has come. */
    boolean attempt(String name, InetAddress from, BooleanSupplier isRight) {
        // One machine has a whole IPv6 network to choose its addresses from.
        String network = HexFormat.of().formatHex(Arrays.copyOf(from.getAddress(), Long.BYTES));
        List<Bucket> buckets =
                List.of(new Bucket(ONE_NAME, network, name.hashCode()), new Bucket(ALL_NAMES, network, 0));
        long wait = takeTurn(buckets);
        if (wait > 0) {
            sleep.accept(wait);
        }
        boolean right = isRight.getAsBoolean();
        // One that waited was counted as a failure then, so that the next in line waited longer.
        if (right && wait > 0) {
            pour(buckets, -1);
        } else if (!right && wait == 0) {
            pour(buckets, 1);
        }
        return right;
    }

    private synchronized long takeTurn(List<Bucket> buckets) {
        long now = nanos.getAsLong();
        long wait = 0;
        for (Bucket bucket : buckets) {
            wait = Math.max(wait, emptyAt.getOrDefault(bucket, now) - now - depth(bucket));
        }
        if (wait > 0) {
            pour(buckets, 1);
        }
        return wait;
    }

    private synchronized void pour(List<Bucket> buckets, int failures) {
        long now = nanos.getAsLong();
        for (Bucket bucket : buckets) {
            long level = Math.max(0, emptyAt.getOrDefault(bucket, now) - now)
                    + failures * bucket.pace().intervalNanos();
            emptyAt.put(bucket, now + Math.min(level, depth(bucket) + LONGEST_WAIT));
        }
        while (emptyAt.size() > MOST_BUCKETS) {
            emptyAt.pollFirstEntry();
        }
    }

    private static long depth(Bucket bucket) {
        return (bucket.pace().freeFailures() - 1) * bucket.pace().intervalNanos();
    }
}
