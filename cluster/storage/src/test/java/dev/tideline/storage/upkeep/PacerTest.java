package dev.tideline.storage.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.BusyTime;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Upkeep beside queries, on a simulated disk and in simulated time. */
class PacerTest {
    private static final long MEGABYTE = 1 << 20;
    private static final long SECOND = 1_000_000_000;
    private static final long NODE_BYTES = 900L << 30;
    private static final Throttle SCRUB = Throttle.scrubbing(NODE_BYTES);

    @Test
    void repairOfAnIdleNodeFollowsTheDisksSpeed() {
        for (int speed : List.of(100, 500, 2000)) {
            assertThat(new Disk(speed).run(Throttle.COPYING, 60)).isBetween(0.65 * speed, 0.76 * speed);
        }
    }

    @Test
    void repairYieldsAsQueriesGrowButNeverStarves() {
        double before = Double.MAX_VALUE;
        for (double load : List.of(0.0, 0.2, 0.5, 0.8, 1.0)) {
            Disk disk = new Disk(500).loaded(load);
            double speed = disk.run(Throttle.COPYING, 120);
            System.out.printf(
                    "load %.1f: repair %.0f MB/s, reads' p99 %.1f ms, alone %.1f%n",
                    load, speed, disk.p99Millis(), p99Alone(500, load));
            assertThat(speed).isLessThan(before).isGreaterThan(15);
            before = speed;
        }
        assertThat(before).isLessThan(32);
    }

    @Test
    void repairCostsQueriesFarLessThanItWouldAtFullSpeed() {
        Disk paced = new Disk(500).loaded(0.5);
        paced.run(Throttle.COPYING, 120);
        assertThat(paced.p99Millis()).isLessThan(1.5 * p99Alone(500, 0.5));

        Disk unpaced = new Disk(500).loaded(0.5);
        unpaced.run(new Throttle(1, Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY), 120);
        assertThat(unpaced.p99Millis()).isGreaterThan(1.25 * paced.p99Millis());
    }

    @Test
    void itYieldsWithinASecondAndComesBackWithinTen() {
        Disk disk = new Disk(500);
        disk.run(Throttle.COPYING, 30);
        disk.loaded(1).run(Throttle.COPYING, 1);
        assertThat(disk.run(Throttle.COPYING, 5)).isLessThan(32);
        disk.loaded(0).run(Throttle.COPYING, 10);
        assertThat(disk.run(Throttle.COPYING, 5)).isGreaterThan(330);
    }

    @Test
    void aFullNodeIsScrubbedInHoursIfIdleAndInDaysHoweverBusy() {
        for (int speed : List.of(200, 2000)) {
            for (double load : List.of(0.0, 0.5, 1.0)) {
                Disk disk = new Disk(speed).loaded(load);
                Duration pass = Duration.ofSeconds((long) (NODE_BYTES / MEGABYTE / disk.run(SCRUB, 120)));
                System.out.printf("%d MB/s, load %.1f: a pass in %.1f h%n", speed, load, pass.toMinutes() / 60.0);
                assertThat(pass).isBetween(Duration.ofHours(load < 1 ? 5 : 48), Duration.ofHours(load < 1 ? 24 : 96));
            }
        }
    }

    @Test
    void aSmallNodeIsNotScrubbedFasterForHavingAFastDisk() {
        assertThat(new Disk(2000).run(Throttle.scrubbing(1L << 30), 60)).isBetween(7.0, 8.0);
    }

    private static double p99Alone(int speed, double load) {
        Disk disk = new Disk(speed).loaded(load);
        disk.pass(120 * SECOND);
        return disk.p99Millis();
    }

    /** Serves reads of a megabyte in the order asked. Queries ask at random moments, with a few outstanding at most. */
    private static final class Disk {
        private static final int MOST_OUTSTANDING = 8;

        private final long nanosPerRead;
        private final SplittableRandom random = new SplittableRandom(1);
        private final BusyTime busy = new BusyTime();
        private final ArrayDeque<Long> readsEndAt = new ArrayDeque<>();
        private final List<Long> latencies = new ArrayList<>();
        private long now;
        private final SpareCapacity spare = new SpareCapacity(() -> now, List.of(() -> busy.nanosUntil(now)));
        private long freeAt;
        private long nextBeatAt;
        private long nextReadAt = Long.MAX_VALUE;
        private double load;

        Disk(int megabytesPerSecond) {
            nanosPerRead = SECOND / megabytesPerSecond;
        }

        /** @param share of the disk's time; at 1, queries want twice what there is */
        Disk loaded(double share) {
            load = share < 1 ? share : 2;
            nextReadAt = share == 0 ? Long.MAX_VALUE : now;
            return this;
        }

        /** Returns the upkeep's megabytes a second. */
        double run(Throttle throttle, int seconds) {
            Pacer pacer = new Pacer(throttle, spare, () -> now, this::pass);
            long start = now;
            int megabytes = 0;
            for (; now - start < seconds * SECOND; megabytes++) {
                pass(enqueue() - now);
                pacer.handled(MEGABYTE);
            }
            return (double) megabytes * SECOND / (now - start);
        }

        double p99Millis() {
            return latencies.stream()
                            .sorted()
                            .skip(latencies.size() * 99L / 100)
                            .findFirst()
                            .orElse(0L)
                    / 1e6;
        }

        void pass(long nanos) {
            for (long end = now + nanos; now < end; ) {
                long nextEnd = readsEndAt.isEmpty() ? Long.MAX_VALUE : readsEndAt.peek();
                now = Math.min(Math.min(end, nextBeatAt), Math.min(nextEnd, nextReadAt));
                if (now == nextEnd) {
                    busy.end(readsEndAt.remove());
                } else if (now == nextReadAt) {
                    readForQuery();
                } else if (now == nextBeatAt) {
                    spare.sample();
                    nextBeatAt += SECOND / 2;
                }
            }
        }

        private void readForQuery() {
            if (readsEndAt.size() < MOST_OUTSTANDING) {
                busy.begin(now);
                readsEndAt.add(enqueue());
                latencies.add(freeAt - now);
            }
            nextReadAt = now + (long) (random.nextExponential() * nanosPerRead / load);
        }

        private long enqueue() {
            freeAt = Math.max(freeAt, now) + nanosPerRead;
            return freeAt;
        }
    }
}
