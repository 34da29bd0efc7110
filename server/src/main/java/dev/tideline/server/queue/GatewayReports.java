package dev.tideline.server.queue;

import dev.tideline.server.queue.Note.Report;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** What an admission controller knows of each gateway: its latest report, and whether it is slower than its peers. */
final class GatewayReports {
    /** What the rest of the node knows of a gateway, which says for how long its silence keeps its seats. */
    enum Presence {
        UP(Duration.ofSeconds(30)),

        /** By then the workers have dropped its queries. */
        DOWN(Duration.ofSeconds(6)),

        /** Its machine says that nothing listens there. */
        GONE(Duration.ZERO);

        final long leaseNanos;

        Presence(Duration lease) {
            this.leaseNanos = lease.toNanos();
        }
    }

    private static final long LEAST_SLOW_NANOS = Duration.ofMillis(20).toNanos();
    private static final int TIMES_USUAL_DELAY = 4;

    /** A gateway looks at its clock only now and then, and less often if it lags. */
    private static final long REPORT_SLACK_NANOS = Duration.ofMillis(100).toNanos();

    private static final long FRESH_NANOS = Duration.ofSeconds(1).toNanos();

    private record Heard(Report report, long atNanos) {}

    /** How long a gateway last took to say that it had started a query that was admitted. */
    private record TakeUp(long tookNanos, long atNanos) {}

    private final Map<Integer, Heard> heard = new TreeMap<>();
    private final Map<Integer, TakeUp> takeUps = new TreeMap<>();

    /** Returns whether its claims have changed. */
    boolean hear(int gateway, Report report, long nanos) {
        Heard last = heard.put(gateway, new Heard(report, nanos));
        return last == null || !last.report().claims().equals(report.claims());
    }

    void tookUpAfter(int gateway, long tookNanos, long nanos) {
        takeUps.put(gateway, new TakeUp(tookNanos, nanos));
    }

    void forgetSilent(IntFunction<Presence> presence, long nanos) {
        takeUps.values().removeIf(last -> nanos - last.atNanos() > FRESH_NANOS);
        heard.entrySet().removeIf(entry -> {
            Heard last = entry.getValue();
            return nanos - last.atNanos()
                    > (last.report().claims().isEmpty() ? FRESH_NANOS : presence.apply(entry.getKey()).leaseNanos);
        });
    }

    List<Claim> claims() {
        List<Claim> all = new ArrayList<>();
        for (Heard last : heard.values()) {
            all.addAll(last.report().claims());
        }
        return all;
    }

    /** When it sent its latest report, by its own clock. */
    long reportNanos(int gateway) {
        Heard last = heard.get(gateway);
        return last == null ? 0 : last.report().sentNanos();
    }

    /** The median, with this node among them. */
    long lastingLagNanos(long ownNanos) {
        return median(ownNanos, heard.values(), last -> last.report().lastingLagNanos());
    }

    List<Integer> overdue(long nanos) {
        return heard.entrySet().stream()
                .filter(entry -> overdueNanos(entry.getValue(), nanos) > 0)
                .map(Map.Entry::getKey)
                .toList();
    }

    /**
     * Those that are cut off, and those that lag, are silent or take up their seats late, far more than most do.
     *
     * @param untakenNanos by gateway, the age of the oldest admission that it has not yet confirmed
     */
    Set<Integer> slow(Map<Integer, Long> untakenNanos, IntPredicate isCutOff, long ownLagNanos, long nanos) {
        long usual = median(ownLagNanos, heard.values(), last -> delayNanos(last, nanos));
        long usualTakeUp = median(0, takeUps.values(), TakeUp::tookNanos);
        long most = LEAST_SLOW_NANOS + TIMES_USUAL_DELAY * Math.max(usual, usualTakeUp);
        return heard.entrySet().stream()
                .filter(entry -> isCutOff.test(entry.getKey())
                        || delayNanos(entry.getValue(), nanos) > most
                        || takeUps.getOrDefault(entry.getKey(), new TakeUp(0, 0))
                                        .tookNanos()
                                > most
                        || untakenNanos.getOrDefault(entry.getKey(), 0L) > most)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    private static long delayNanos(Heard last, long nanos) {
        return Math.max(last.report().lagNanos(), overdueNanos(last, nanos));
    }

    private static long overdueNanos(Heard last, long nanos) {
        return last.report().claims().isEmpty()
                ? 0
                : nanos
                        - last.atNanos()
                        - last.report().intervalNanos()
                        - REPORT_SLACK_NANOS
                        - TIMES_USUAL_DELAY * last.report().lagNanos();
    }

    private static <T> long median(long own, Collection<T> others, ToLongFunction<T> measure) {
        long[] all = new long[others.size() + 1];
        int count = 0;
        for (T other : others) {
            all[count++] = measure.applyAsLong(other);
        }
        all[count] = own;
        Arrays.sort(all);
        return all[(all.length - 1) / 2];
    }
}
