package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Cells;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.protocol.Outbox;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.Costs;
import dev.tideline.dataflow.simulation.Overheads;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The working day's shapes on 200 nodes, with sizes in proportion. What each sends must not grow. */
class DayTrafficTest {
    private static final int NODES = 200;
    private static final int PARTITIONS = 800;
    private static final int EVENTS = 160_000;
    private static final int DEPOTS = 400;
    private static final int CUSTOMERS = 3000;
    private static final Sizes SIZES = new Sizes(400, 6400, 6400, 64, 150, 8000, 300, 1 << 18, Memory.USUAL);

    /** One scan takes an assignment, a request for more, a piece and a notice of the end for each node. */
    private static final int MESSAGES_OF_A_SCAN = 5 * NODES;

    private record Event(long shipment, long customer, long depot, long pieces) {}

    /** By the kind of message. */
    private record Sent(List<List<Object>> rows, Map<String, Long> messages, Map<String, Long> bytes) {
        long allMessages() {
            return messages.values().stream().mapToLong(Long::longValue).sum();
        }

        long allBytes() {
            return bytes.values().stream().mapToLong(Long::longValue).sum();
        }
    }

    private final List<Event> events = new ArrayList<>();
    private final Trial trial = new Trial();

    DayTrafficTest() {
        SplittableRandom random = new SplittableRandom(1);
        for (long shipment = 0; shipment < EVENTS; shipment++) {
            events.add(new Event(shipment, random.nextLong(CUSTOMERS), random.nextLong(DEPOTS), random.nextLong(100)));
        }
        trial.dataset.load(
                table(1, "events", PARTITIONS, "shipment", "customer", "depot", "pieces"),
                events.stream()
                        .map(event -> List.of(event.shipment, event.customer, event.depot, event.pieces))
                        .toList());
        trial.dataset.load(
                table(2, "customers", 8, "customer", "tier"),
                LongStream.range(0, CUSTOMERS)
                        .mapToObj(id -> List.of(id, id % 3))
                        .toList());
        start(SIZES);
    }

    private void start(Sizes sizes) {
        trial.on(sizes, NODES, segment -> {
            int first = segment.partition() * NODES / PARTITIONS;
            int cell = Cells.of(first, NODES);
            int from = cell * Cells.NODES_PER_CELL;
            return Stream.of(0, 1, 2)
                    .map(copy -> from + (first - from + copy) % (Cells.end(cell, NODES) - from))
                    .toList();
        });
        trial.cluster.letEveryCatalogCatchUp();
        trial.cluster.charge(new Costs(1, 2 * MILLISECOND, 2, 6), new Overheads(250_000, 10_000, 0, 0, 1));
    }

    @Test
    void aJoinToASmallTableCostsOneScan() {
        String sql = "SELECT tier, sum(pieces) FROM events e JOIN customers c ON c.customer = e.customer"
                + " WHERE pieces < %d GROUP BY tier";
        run(100, sql.formatted(90));
        Sent sent = run(150, sql.formatted(50));

        assertThat(totals(sent)).isEqualTo(totals(event -> event.pieces < 50, event -> event.customer % 3));
        assertOneScan(sent, 250_000);
    }

    @Test
    void aFewEventsGoToTheSmallTable() {
        Sent sent = run(
                100,
                "SELECT tier, sum(pieces) FROM events e JOIN customers c ON c.customer = e.customer"
                        + " WHERE pieces = 7 GROUP BY tier");

        assertThat(totals(sent)).isEqualTo(totals(event -> event.pieces == 7, event -> event.customer % 3));
        assertOneScan(sent, 250_000);
    }

    @Test
    void aTableThatTheNodesHaveNoRoomToKeepIsNotSentToAll() {
        Memory usual = Memory.USUAL;
        start(SIZES.with(
                new Memory(usual.mostDraftBytes(), usual.mostShelvedBytes(), usual.mostReducerBytes(), 100_000)));
        Sent sent = run(
                100,
                "SELECT tier, sum(pieces) FROM events e JOIN customers c ON c.customer = e.customer"
                        + " WHERE pieces = 7 GROUP BY tier");

        assertThat(totals(sent)).isEqualTo(totals(event -> event.pieces == 7, event -> event.customer % 3));
        assertThat(sent.messages).containsKey("Fetch");
    }

    @Test
    void theDepotsGroupsAreMergedUpTheTree() {
        Sent sent = run(100, "SELECT depot, sum(pieces) FROM events GROUP BY depot");

        assertThat(totals(sent)).isEqualTo(totals(_ -> true, Event::depot));
        assertOneScan(sent, 550_000);
    }

    /** A state that holds a text may be of any size, and no relay can spill it. */
    @Test
    void theirGreatestTextsAreShuffledInstead() {
        Sent sent = run(100, "SELECT depot, max(pieces::text) FROM events GROUP BY depot");

        assertThat(sent.rows).hasSize(totals(_ -> true, Event::depot).size());
        assertThat(sent.messages).containsKey("Fetch");
    }

    @Test
    void aRelayReportsTheSameGroupsSeldomThoughItsNodesFinishInTurn() {
        String sql = "SELECT depot, sum(pieces) FROM events GROUP BY depot";
        long together = run(100, sql).bytes.getOrDefault("Relayed", 0L);
        for (int node = 0; node < NODES; node++) {
            trial.cluster.node(node).slowDown(1 + node % 6);
        }
        Sent sent = run(100, sql);

        assertThat(totals(sent)).isEqualTo(totals(_ -> true, Event::depot));
        assertThat(sent.bytes.get("Relayed")).as("%s", sent.bytes).isLessThan(together * 3 / 2);
    }

    @Test
    void theCustomersGroupsAreShuffledInFewFetches() {
        Sent sent =
                run(100, "SELECT customer, sum(pieces) AS s FROM events GROUP BY customer ORDER BY s DESC, 1 LIMIT 9");

        assertThat(sent.rows.stream().map(row -> Long.valueOf(row.getLast().toString())))
                .containsExactlyElementsOf(totals(_ -> true, Event::customer).values().stream()
                        .sorted(Comparator.reverseOrder())
                        .limit(9)
                        .toList());
        assertThat(sent.messages.get("Fetch")).as("%s", sent.messages).isLessThan(9 * NODES);
    }

    @Test
    void aFewOfTheCustomersGroupsNeedNoCombiners() {
        Sent sent = run(100, "SELECT customer, sum(pieces) FROM events WHERE pieces < 5 GROUP BY customer");

        assertThat(totals(sent)).isEqualTo(totals(event -> event.pieces < 5, Event::customer));
        assertThat(sent.messages.get("Delegate")).as("one stage has relays").isLessThan(14);
        assertThat(sent.allMessages()).as("%s", sent.messages).isLessThan(8 * NODES);
    }

    private static void assertOneScan(Sent sent, long mostBytes) {
        assertThat(sent.messages).doesNotContainKey("Fetch");
        assertThat(sent.allMessages()).as("%s", sent.messages).isLessThan(MESSAGES_OF_A_SCAN);
        assertThat(sent.allBytes()).as("%s", sent.bytes).isLessThan(mostBytes);
    }

    private Sent run(int gateway, String sql) {
        Map<String, Long> messages = new TreeMap<>();
        Map<String, Long> bytes = new TreeMap<>();
        trial.cluster.rewriteMessages(encoded -> {
            String kind = Outbox.MESSAGES.decode(encoded).getClass().getSimpleName();
            messages.merge(kind, 1L, Long::sum);
            bytes.merge(kind, (long) encoded.length, Long::sum);
            return encoded;
        });
        Client client = new Client(trial.cluster, gateway, trial.certify(sql), QueryOptions.DEFAULT, MILLISECOND);
        assertThat(trial.cluster.runUntil(client::isOver, 60 * SECOND)).isTrue();
        assertThat(client.error()).isNull();
        trial.cluster.runUntil(() -> false, SECOND);
        System.out.printf("%s%n  messages %s%n  bytes %s%n", sql, messages, bytes);
        return new Sent(client.rows(), messages, bytes);
    }

    private Map<Long, Long> totals(Predicate<Event> condition, Function<Event, Long> key) {
        return events.stream().filter(condition).collect(groupingBy(key, summingLong(Event::pieces)));
    }

    private static Map<Long, Long> totals(Sent sent) {
        Map<Long, Long> totals = new TreeMap<>();
        for (List<Object> row : sent.rows) {
            assertThat(totals.put(
                            (Long) row.getFirst(), Long.valueOf(row.getLast().toString())))
                    .isNull();
        }
        return totals;
    }

    private static Table table(int id, String name, int partitions, String... columns) {
        return new Table(
                id,
                name,
                Stream.of(columns)
                        .map(column -> new Column(column, Type.BIGINT, false))
                        .toList(),
                List.of(0),
                partitions);
    }
}
