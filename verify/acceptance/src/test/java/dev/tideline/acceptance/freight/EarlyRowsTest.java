package dev.tideline.acceptance.freight;

import static dev.tideline.acceptance.freight.FreightCluster.WORKLOAD;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import dev.tideline.bench.check.Reference;
import dev.tideline.bench.workload.Template;
import dev.tideline.cli.client.StreamingClient;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.RowHash;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.Timeout;

/**
 * All three replicas of some partitions are paused. Each query must give exactly the rows that the other partitions
 * prove, which DuckDB works out from a copy of the data without them, and then fail.
 */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EarlyRowsTest {
    private record Partitioning(String table, String key, int partitions) {}

    private record Outcome(List<String> rows, SQLException error) {}

    private static final List<Partitioning> TABLES = List.of(
            new Partitioning("shipment_events", "shipment_id", 800),
            new Partitioning("sensor_events", "sensor_id", 800),
            new Partitioning("route_legs", "src", 800),
            new Partitioning("customers", "customer_id", 8));
    private static final String JOIN = """
            SELECT e.shipment_id, d.name FROM shipment_events e JOIN depots d ON d.depot_id = e.depot_id WHERE e.status = 'damaged'""";
    private static final String LARGE_JOIN = """
            SELECT e.shipment_id, s.sensor_id FROM shipment_events e JOIN sensor_events s ON s.shipment_id = e.shipment_id
            WHERE e.pieces + s.battery_pct = 250""";

    private static final Pattern SHOCK = Pattern.compile("shock_g > \\d+");
    private static final String HOT = "HAVING MAX(temperature_c) > ";

    private static final Map<String, Set<Integer>> HELD_BACK = new HashMap<>();
    private static final ExecutorService ANALYSTS = Executors.newCachedThreadPool();
    private static FreightCluster freight;
    private static Reference others;
    private static List<Integer> gateways;
    private static long heldBackShipment;

    /** For each held-back partition, the rows of max_by_depot that its bounds show it cannot change. */
    private static final List<String> BEYOND_BOUNDS = new ArrayList<>();

    private static int started;

    @BeforeAll
    static void holdPartitionsBack() throws Exception {
        freight = FreightCluster.start(8, "1g");
        TestCluster cluster = freight.cluster();
        freight.assertExact(7, "SET tideline.hedging = on", freight.queries(1));
        Set<Integer> depots = replicas("depots").get(0);
        Set<Integer> paused = replicas("shipment_events").values().stream()
                .filter(nodes -> nodes.stream().anyMatch(node -> node >= 5) && !nodes.equals(depots))
                .findFirst()
                .orElseThrow();
        for (Partitioning table : TABLES) {
            Map<Integer, Set<Integer>> replicas = replicas(table.table());
            assertThat(replicas.values()).allMatch(nodes -> nodes.size() == 3);
            replicas.values().removeIf(nodes -> !nodes.equals(paused));
            HELD_BACK.put(table.table(), replicas.keySet());
        }
        others = new Reference(WORKLOAD, cluster.directory().resolve("others.duckdb"));
        for (Partitioning table : TABLES) {
            deleteHeldBackRows(table);
        }
        gateways = cluster.local().nodes().stream()
                .filter(node -> !paused.contains(node))
                .toList();
        cluster.pause(paused.stream().mapToInt(Integer::intValue).toArray());
    }

    @AfterAll
    static void stop() throws SQLException {
        ANALYSTS.shutdownNow();
        others.close();
        freight.close();
    }

    /** The queries all run at once, so the deadline is waited for only once. */
    @TestFactory
    List<DynamicTest> eachQueryGivesWhatIsProvenAndThenFails() {
        Random random = new Random(2);
        List<DynamicTest> tests = new ArrayList<>();
        String maxByDepot = null;
        for (Template template : WORKLOAD.templates()) {
            String sql = FreightCluster.withRows(template, others, random);
            if (template.name().equals("filter_one_shipment")) {
                tests.add(expectFinal("a shipment in another partition", sql));
                tests.add(expect(template.name(), "needed", sql.replaceAll("\\d+$", "" + heldBackShipment), List.of()));
                continue;
            }
            Matcher shock = SHOCK.matcher(sql);
            if (template.name().equals("filter_shocks") && shock.find()) {
                // If no held-back reading is such a shock, statistics clear those partitions. Small shocks are
                // everywhere.
                String count = "SELECT count(*) FROM sensor_events WHERE " + shock.group();
                if (rows(others, count).equals(rows(freight.reference(), count))) {
                    tests.add(expectFinal(template.name() + ", pruned", sql));
                    sql = shock.replaceFirst("shock_g > 0.2");
                }
            }
            if (sql.contains(HOT)) {
                // So few readings are this hot that statistics clear the held-back partitions. Milder ones are
                // everywhere.
                tests.add(expectFinal(template.name() + ", pruned", sql));
                sql = sql.substring(0, sql.indexOf(HOT)) + HOT + "16";
            }
            if (template.name().equals("max_by_depot")) {
                tests.add(expect(template.name(), "needed", sql, settledDepots(sql)));
                maxByDepot = sql;
            } else if (template.waits().equals("barrier")) {
                tests.add(expect(template.name(), "needed", sql, List.of()));
            } else {
                tests.add(expect(template.name(), "needed", sql, rows(others, sql)));
                tests.add(expect(template.name() + ", the conventional way", "all", sql, List.of()));
            }
        }
        tests.add(expect("a join", "needed", JOIN, rows(others, JOIN)));
        tests.add(expect("a join of two large tables", "needed", LARGE_JOIN, rows(others, LARGE_JOIN)));
        tests.add(expect("max_by_depot, the conventional way", "all", maxByDepot, List.of()));
        return tests;
    }

    /** Most depots wait, but not one that each held-back partition either cannot hold or cannot make worse. */
    private static List<String> settledDepots(String sql) {
        List<String> settled =
                rows(others, "SELECT * FROM (%s) WHERE %s".formatted(sql, String.join(" AND ", BEYOND_BOUNDS)));
        assertThat(rows(freight.reference(), sql)).containsAll(settled);
        return settled;
    }

    /** A query that has no need of the held-back partitions. */
    private static DynamicTest expectFinal(String name, String sql) {
        Future<Outcome> running = begin("needed", sql);
        return DynamicTest.dynamicTest(name, () -> {
            assertThat((Throwable) running.get().error()).as(name).isNull();
            assertThat(running.get().rows()).as(name).isEqualTo(rows(freight.reference(), sql));
        });
    }

    private static DynamicTest expect(String name, String barriers, String sql, List<String> rows) {
        Future<Outcome> running = begin(barriers, sql);
        return DynamicTest.dynamicTest(name, () -> {
            Outcome outcome = running.get();
            assertThat((Throwable) outcome.error()).as(name).isNotNull();
            String message = outcome.error().getMessage();
            assertThat(outcome.error().getSQLState()).as(name + ": " + message).isEqualTo("58000");
            Matcher partition = Pattern.compile("partition_id (\\d+)").matcher(message);
            assertThat(partition.find()).as(name + ": " + message).isTrue();
            assertThat(HELD_BACK.entrySet())
                    .as(name + ": " + message)
                    .anyMatch(held -> message.contains(held.getKey())
                            && held.getValue().contains(Integer.valueOf(partition.group(1))));
            assertThat(outcome.rows().size()).as(name).isEqualTo(rows.size());
            assertThat(outcome.rows()).as(name).isEqualTo(rows);
        });
    }

    private static Future<Outcome> begin(String barriers, String sql) {
        String url = freight.cluster().url(gateways.get(started++ % gateways.size()));
        return ANALYSTS.submit(() -> {
            List<String> rows = new ArrayList<>();
            SQLException error = null;
            try (StreamingClient client = new StreamingClient(url)) {
                client.run("SET tideline.partition_deadline = '20s'; SET tideline.barriers = '" + barriers + "'");
                client.run(sql, row -> rows.add(Arrays.toString(row)));
            } catch (SQLException e) {
                error = e;
            }
            return new Outcome(rows.stream().sorted().toList(), error);
        });
    }

    private static List<String> rows(Reference reference, String sql) {
        List<String> rows = new ArrayList<>();
        reference.rows(sql, row -> rows.add(Arrays.toString(row)));
        assertThat(rows).as(sql).isNotEmpty();
        return rows.stream().sorted().toList();
    }

    private static Map<Integer, Set<Integer>> replicas(String table) throws SQLException {
        Map<Integer, Set<Integer>> replicas = new HashMap<>();
        for (String row : freight.cluster()
                .query(0, "SELECT partition_id, node FROM system.replicas WHERE table_name = '" + table + "'")) {
            String[] values = row.split("\\|");
            replicas.computeIfAbsent(Integer.valueOf(values[0]), _ -> new TreeSet<>())
                    .add(Integer.valueOf(values[1]));
        }
        return replicas;
    }

    private static void deleteHeldBackRows(Partitioning table) throws SQLException {
        try (Connection duckDb = others.connect();
                Statement statement = duckDb.createStatement()) {
            Map<Integer, String> keysByPartition = TestCluster.query(
                            duckDb, "SELECT DISTINCT %s FROM %s ORDER BY 1".formatted(table.key(), table.table()))
                    .stream()
                    .collect(groupingBy(key -> partitionOf(key, table), joining(", ")));
            keysByPartition.keySet().retainAll(HELD_BACK.get(table.table()));
            if (table.key().equals("shipment_id")) {
                heldBackShipment = keysByPartition.values().stream()
                        .flatMap(keys -> Arrays.stream(keys.split(", ")))
                        .mapToLong(Long::parseLong)
                        .sorted()
                        .toArray()[10];
            }
            for (String keys : keysByPartition.values()) {
                String rows = " FROM %s WHERE %s IN (%s)".formatted(table.table(), table.key(), keys);
                if (table.key().equals("shipment_id")) {
                    String bounds = "SELECT min(depot_id), max(depot_id), max(delay_minutes)" + rows;
                    Object[] values =
                            TestCluster.query(duckDb, bounds).getFirst().split("\\|");
                    BEYOND_BOUNDS.add("(depot_id NOT BETWEEN %s AND %s OR worst >= %s)".formatted(values));
                }
                statement.execute("DELETE" + rows);
            }
        }
    }

    private static int partitionOf(String key, Partitioning table) {
        LongVector value = new LongVector(new long[] {Long.parseLong(key)}, null, 1);
        return RowHash.partition(RowHash.of(List.of(value), 1)[0], table.partitions());
    }
}
