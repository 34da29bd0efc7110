package dev.tideline.dataflow.soundness;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Values;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.outlook.Outlook;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.Dataset;
import dev.tideline.dataflow.simulation.SimulatedCluster;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.estimate.Range;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A run like an {@link Arrival}, with every outlook that was shown on the way. */
record WatchedRun(List<Outlook> outlooks, List<Integer> rowsSentBefore, Client client) {
    private static final long TURN = 10 * MILLISECOND;

    static WatchedRun of(
            Certificate certificate, Dataset dataset, Snapshot snapshot, List<Integer> order, Sizes sizes, long seed) {
        SimulatedCluster cluster =
                new SimulatedCluster(seed, 5, dataset, snapshot, sizes, new SimulatedCluster.Network(0, 0.5, 0));
        for (int turn = 0; turn < order.size(); turn++) {
            cluster.node(order.get(turn)).pause((turn + 1) * TURN);
        }
        QueryOptions options =
                new QueryOptions(false, true, 0.2, Duration.ofSeconds(30), false, Optional.empty(), true, true);
        Client client = new Client(cluster, 0, certificate, options, MILLISECOND / 2);
        List<Outlook> outlooks = new ArrayList<>(List.of(Outlook.NOTHING));
        List<Integer> sent = new ArrayList<>(List.of(0));
        for (long step = MILLISECOND; !cluster.runUntil(client::isOver, step); step += MILLISECOND / 16) {
            Outlook now = client.outlook();
            if (!now.equals(outlooks.getLast())) {
                outlooks.add(now);
                sent.add(client.rows().size());
            }
        }
        return new WatchedRun(outlooks, sent, client);
    }

    /**
     * Every bound holds of the answer, and none is wider than it was before.
     *
     * @param keys how many leading columns tell the answer's rows apart, or -1 if none do
     */
    void check(int keys, Supplier<String> story) {
        checkNoneIsMissed(story);
        Map<List<Object>, Outlook.Row> before = new HashMap<>();
        for (Outlook outlook : outlooks) {
            for (Outlook.Row row : outlook.rows()) {
                Supplier<String> about = () -> "%s in %s%n%s".formatted(row, client.rows(), story.get());
                Outlook.Row earlier = before.put(row.name(), row);
                assertThat(earlier == null || isWithin(row, earlier)).as(about).isTrue();
                boolean isInAnswer = keys >= 0
                        && client.rows().stream()
                                .anyMatch(values -> holds(row.values().subList(0, keys), values));
                if (client.isFinal() && (row.certain() || isInAnswer)) {
                    assertThat(IntStream.range(0, client.rows().size()))
                            .as(about)
                            .anyMatch(index -> holds(row.values(), client.rows().get(index))
                                    && row.places().stream()
                                            .allMatch(places -> places.best() <= index + 1 && index < places.worst()));
                }
            }
        }
    }

    /** An outlook that expects no more rows has room for all that had not been sent. */
    private void checkNoneIsMissed(Supplier<String> story) {
        for (int index = 0; index < outlooks.size(); index++) {
            Outlook outlook = outlooks.get(index);
            if (client.isFinal() && !outlook.moreMayAppear() && !outlook.rows().isEmpty()) {
                long unshown = client.rows().stream()
                        .skip(rowsSentBefore.get(index))
                        .filter(values -> outlook.rows().stream().noneMatch(row -> holds(row.values(), values)))
                        .count();
                assertThat(unshown).as(story).isLessThanOrEqualTo(outlook.others());
            }
        }
    }

    /** Whether some row had both its bounds, and then narrower ones, before it was known exactly. */
    boolean narrowed() {
        Map<List<Object>, Outlook.Row> bounded = new HashMap<>();
        for (Outlook outlook : outlooks) {
            for (Outlook.Row row : outlook.rows()) {
                boolean isOpen = !row.values().stream().allMatch(Range::isExact)
                        || row.places()
                                .filter(places -> places.best() < places.worst())
                                .isPresent();
                if (isOpen
                        && row.values().stream()
                                .allMatch(range -> range.isExact() || range.low() != null && range.high() != null)) {
                    Outlook.Row earlier = bounded.put(row.name(), row);
                    if (earlier != null && !earlier.equals(row)) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    private static boolean holds(List<Range> ranges, List<Object> values) {
        return IntStream.range(0, ranges.size())
                .allMatch(column -> isWithin(Range.exactly(values.get(column)), ranges.get(column)));
    }

    private static boolean isWithin(Outlook.Row row, Outlook.Row earlier) {
        return IntStream.range(0, row.values().size())
                        .allMatch(column -> isWithin(
                                row.values().get(column), earlier.values().get(column)))
                && (row.certain() || !earlier.certain())
                && earlier.places().stream()
                        .allMatch(had -> row.places()
                                .filter(has -> had.best() <= has.best() && has.worst() <= had.worst())
                                .isPresent());
    }

    private static boolean isWithin(Range inner, Range outer) {
        boolean valuesFit = outer.hasValues()
                && (outer.low() == null || inner.low() != null && Values.compare(outer.low(), inner.low()) <= 0)
                && (outer.high() == null || inner.high() != null && Values.compare(inner.high(), outer.high()) <= 0);
        return (valuesFit || !inner.hasValues()) && (outer.nullable() || !inner.nullable());
    }
}
