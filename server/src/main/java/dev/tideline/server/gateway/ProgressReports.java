package dev.tideline.server.gateway;

import dev.tideline.columns.Column;
import dev.tideline.columns.Zone;
import dev.tideline.dataflow.gateway.Progress;
import dev.tideline.dataflow.gateway.RunningQuery;
import dev.tideline.dataflow.protocol.Delay;
import dev.tideline.server.session.BoundsReport;
import dev.tideline.server.session.Client;
import dev.tideline.server.session.Database.Caller;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells a client that has set {@code tideline.progress} how far its query has got, and its bounds if it has asked for those, whenever they change. */
final class ProgressReports {
    private static final int NODES_NAMED = 3;

    private final Client client;
    private final long intervalNanos;
    private final Zone zone;
    private long lookedNanos = System.nanoTime();
    private String reported = "";
    private BoundsReport bounds = BoundsReport.NOTHING;

    ProgressReports(Caller caller) {
        this.client = caller.client();
        this.zone = caller.settings().timeZone();
        this.intervalNanos = caller.settings().progressInterval().toNanos();
    }

    void queued() {
        client.queued();
        sendIfDue(() -> "queued behind other queries");
    }

    /** Says only that it is no longer queued. */
    void runningUnseen() {
        client.running(() -> new Progress(List.of()));
        sendIfDue(() -> "");
    }

    void running(RunningQuery query, List<Column> columns) {
        client.running(query::progress);
        if (sendIfDue(() -> sentence(query.progress()))) {
            BoundsReport now = BoundsReport.of(query.outlook(), columns, zone);
            if (!now.equals(bounds)) {
                bounds = now;
                client.bounds(now);
            }
        }
    }

    /** Says whether it was due. */
    private boolean sendIfDue(Supplier<String> news) {
        boolean due = intervalNanos > 0 && System.nanoTime() - lookedNanos >= intervalNanos;
        if (due) {
            String sentence = news.get();
            lookedNanos = System.nanoTime();
            if (!sentence.equals(reported)) {
                reported = sentence;
                client.progress(sentence);
            }
        }
        return due;
    }

    /** Such as "793/800 partitions | waiting for 7 on node 12, also asked node 40". A join adds up its tables. */
    static String sentence(Progress progress) {
        List<Progress.Read> reads = progress.reads();
        int all = reads.stream().mapToInt(read -> read.splits().length).sum();
        int counted = reads.stream().mapToInt(Progress.Read::partitionsCounted).sum();
        List<Delay> delays = gather(reads, Progress.Read::delays);
        List<Delay> hedged = gather(reads, Progress.Read::hedged);
        String partitions = all == 0 ? "" : String.format(Locale.ROOT, "%,d/%,d partitions", counted, all);
        String waiting = !delays.isEmpty()
                ? "waiting" + owed(reads) + " on " + whoIsLate(delays)
                : standIns(hedged).isEmpty() ? "" : "not waiting for " + whoIsLate(hedged);
        return Stream.of(partitions, waiting).filter(part -> !part.isEmpty()).collect(Collectors.joining(" | "));
    }

    /** Several replicas may owe the same partition. It may have come in since the delay was noted. Work on a shuffle belongs to none. */
    private static String owed(List<Progress.Read> reads) {
        long partitions = reads.stream()
                .mapToLong(read -> gather(read.delays(), Delay::partitions).stream()
                        .filter(partition -> partition < read.splits().length
                                && read.counted()[partition] < read.splits()[partition])
                        .count())
                .sum();
        return partitions == 0 ? "" : String.format(Locale.ROOT, " for %,d", partitions);
    }

    private static String whoIsLate(List<Delay> delays) {
        List<Integer> late = delays.stream().map(Delay::node).distinct().toList();
        List<Integer> others = standIns(delays);
        return nodes(late)
                + (delays.stream().allMatch(Delay::down) ? " (down)" : "")
                + (others.isEmpty() ? "" : ", also asked " + nodes(others));
    }

    /** On a busy cluster everyone is asked for everyone else's work, which is no news. */
    private static List<Integer> standIns(List<Delay> delays) {
        Set<Integer> late = delays.stream().map(Delay::node).collect(Collectors.toSet());
        return gather(delays, Delay::alsoAsked).stream()
                .filter(node -> !late.contains(node))
                .toList();
    }

    private static String nodes(List<Integer> numbers) {
        String named = numbers.stream()
                .sorted()
                .limit(NODES_NAMED)
                .map(String::valueOf)
                .collect(Collectors.joining(", "));
        int more = numbers.size() - NODES_NAMED;
        return (numbers.size() == 1 ? "node " : "nodes ") + named + (more > 0 ? " and " + more + " more" : "");
    }

    private static <T, R> List<R> gather(List<T> things, Function<T, List<R>> parts) {
        return things.stream()
                .flatMap(thing -> parts.apply(thing).stream())
                .distinct()
                .toList();
    }
}
