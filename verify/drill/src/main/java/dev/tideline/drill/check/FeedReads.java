package dev.tideline.drill.check;

import dev.tideline.drill.history.Call;
import dev.tideline.drill.history.ClientHistory;
import dev.tideline.drill.history.Event;
import dev.tideline.drill.model.TrackingFeed;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Checks that the tables always hold some beginning of each partition of the {@link TrackingFeed}, and whole upserts. */
final class FeedReads {
    /** With at most two nodes down, and its brokers up, a source may save nothing for this long. */
    private static final long LONGEST_STALL_MICROS = 20_000_000;

    private static final List<Long> NOTHING = new TrackingFeed(0).summary();

    /** The numbers of messages that give one summary. They differ only by tombstones that delete nothing. */
    private record Lengths(long fewest, long most) {}

    private record Seen(Call call, long fewest) {}

    private final ClientHistory history;
    private final List<Event.FeedRead> answered;
    private final List<Call> upserts;
    private final List<Violation> violations = new ArrayList<>();

    FeedReads(ClientHistory history) {
        this.history = history;
        this.answered = history.all(Event.FeedRead.class).stream()
                .filter(read -> read.call().succeeded())
                .toList();
        this.upserts =
                history.all(Event.Upsert.class).stream().map(Event.Upsert::call).toList();
    }

    List<Violation> violations() {
        List<Event.FeedRead> reads = history.all(Event.FeedRead.class);
        if (reads.isEmpty()) {
            return violations;
        }
        Stream.concat(upserts.stream(), reads.stream().map(Event.FeedRead::call))
                .filter(call -> !Corrections.DOCUMENTED.contains(call.state()))
                .forEach(call -> report(Promise.EXPLICIT_ERRORS, "an undocumented error", call));
        if (answered.stream().noneMatch(Event.FeedRead::isLast)
                || upserts.stream().noneMatch(Call::succeeded)) {
            violations.add(
                    new Violation(Promise.ENOUGH_EVIDENCE, "no upsert was saved, or the feed was never audited"));
        }
        IntStream.range(0, TrackingFeed.PARTITIONS).forEach(this::checkPartition);
        answered.forEach(this::checkTallies);
        return violations;
    }

    private void checkPartition(int partition) {
        Map<List<Long>, Lengths> beginnings = new HashMap<>();
        TrackingFeed feed = new TrackingFeed(partition);
        long all = answered.stream().mapToLong(Event.FeedRead::sent).max().orElse(0);
        for (long length = 0; length <= all; length++, feed.step()) {
            beginnings.merge(
                    feed.summary(), new Lengths(length, length), (first, last) -> new Lengths(first.fewest, last.most));
        }
        List<Seen> earlier = new ArrayList<>();
        for (Event.FeedRead read : answered) {
            List<Long> summary = summaryOf(read, partition);
            Lengths lengths = beginnings.get(summary);
            String what = "partition %d gave %s".formatted(partition, summary);
            if (lengths == null || lengths.fewest() > read.sent()) {
                report(Promise.EXACTLY_ONCE, what + ", as no beginning of it does", read.call());
            } else if (read.isLast() && lengths.most() < read.sent()) {
                report(Promise.EXACTLY_ONCE, what + ", and never reached its end", read.call());
            } else if (earlier.stream()
                    .anyMatch(seen -> seen.call().end() < read.call().start() && seen.fewest() > lengths.most())) {
                report(Promise.FRESH, what + ", which is less than another had seen", read.call());
            } else {
                earlier.stream()
                        .filter(seen -> seen.fewest() == lengths.fewest()
                                && lengths.most() < read.sent()
                                && isStall(seen.call().end(), read.call().start()))
                        .findFirst()
                        .ifPresent(_ -> report(Promise.AVAILABLE, what + " for too long", read.call()));
                earlier.add(new Seen(read.call(), lengths.fewest()));
            }
        }
    }

    /** It counts only from the end of whatever would excuse it. */
    private boolean isStall(long from, long to) {
        long excused = Stream.concat(
                        history.all(Event.Fault.class).stream()
                                .filter(fault -> fault.demand() != Event.Demand.SERVE && fault.start() < to)
                                .map(Event.Fault::settled),
                        history.all(Event.BrokerDeath.class).stream()
                                .filter(death -> death.start() < to)
                                .map(Event.BrokerDeath::back))
                .reduce(from, Math::max);
        return to - excused > LONGEST_STALL_MICROS;
    }

    private void checkTallies(Event.FeedRead read) {
        Call call = read.call();
        List<Long> summary = summaryOf(read, TrackingFeed.TALLIES);
        long total = summary.getLast();
        long fewest = upserts.stream()
                .filter(upsert -> upsert.succeeded() && upsert.end() < call.start())
                .count();
        long most = upserts.stream()
                .filter(upsert -> upsert.mayHaveSaved() && upsert.start() <= call.end())
                .count();
        if (!summary.get(3).equals(summary.get(4))) {
            report(Promise.KEYS, "%d rows have %d keys".formatted(summary.get(3), summary.get(4)), call);
        } else if (total % TrackingFeed.KEYS_OF_UPSERT != 0
                || total < fewest * TrackingFeed.KEYS_OF_UPSERT
                || total > most * TrackingFeed.KEYS_OF_UPSERT) {
            report(Promise.KEYS, "the tallies sum to %d after %d to %d upserts".formatted(total, fewest, most), call);
        }
    }

    private static List<Long> summaryOf(Event.FeedRead read, int partition) {
        return read.rows().stream()
                .filter(row -> row.getFirst() == partition)
                .map(row -> Collections.unmodifiableList(row.subList(1, row.size())))
                .findFirst()
                .orElse(NOTHING);
    }

    private void report(Promise promise, String problem, Call call) {
        violations.add(new Violation(promise, problem + ": " + Violation.describe(call)));
    }
}
