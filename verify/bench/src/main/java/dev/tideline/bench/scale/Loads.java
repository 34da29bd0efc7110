package dev.tideline.bench.scale;

import dev.tideline.bench.run.Parallel;
import dev.tideline.bench.run.Runner;
import dev.tideline.bench.workload.GeneratedTable;
import dev.tideline.bench.workload.Workload;
import dev.tideline.cli.Loader;
import dev.tideline.cli.client.StreamingClient;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Takes a cluster from empty to loaded. Every load has an id, so any step may be repeated, and any machine may load any share. */
record Loads(Machines machines, Workload workload) {
    private static final List<String> EVENT_TABLES = List.of("shipment_events", "sensor_events");
    private static final Duration FORMING = Duration.ofMinutes(5);
    private static final Duration LATECOMERS = Duration.ofSeconds(30);

    /** How long after most shares are in we wait for the rest, before loading them from here. */
    private static final Duration STRAGGLERS = Duration.ofSeconds(45);

    /** Runs on each machine, through its own node. */
    void loadShare(int machine) throws Exception {
        // The more machines ask, the less often, so that they do not keep the catalog from forming.
        Duration interval = Duration.ofMillis(2000 + 5L * machines.count());
        Machines.await(FORMING.multipliedBy(3), interval, () -> {
            try (StreamingClient client = new StreamingClient(machines.url(machine))) {
                client.run("SELECT share FROM loaded_shares WHERE false");
                return true;
            }
        });
        load(machine, machines.url(machine));
    }

    /** Runs on the driver, while the machines load their shares. */
    void oversee(RunRecords records, Duration patience) throws Exception {
        long start = System.nanoTime();
        Machines.await(FORMING, () -> machines.up().size() >= machines.count() - Math.max(2, machines.count() / 20));
        Machines.await(LATECOMERS, () -> machines.up().size() == machines.count());
        Set<Integer> up = machines.up();
        System.out.printf(
                "%d of %d nodes are up after %.0f s. Missing: %s%n",
                up.size(), machines.count(), Runner.secondsSince(start), absent(up));
        boolean first = machines.number("SELECT count(*) FROM system.tables WHERE table_name = 'loaded_shares'") == 0;
        double forming = Runner.secondsSince(start);

        start = System.nanoTime();
        machines.rows((workload.schema()
                        + "CREATE TABLE loaded_shares (share INTEGER) PARTITION BY HASH (share) PARTITIONS 16")
                .replace("CREATE TABLE", "CREATE TABLE IF NOT EXISTS"));
        List<Integer> gateways = machines.gateways(machines.count());
        for (GeneratedTable table : workload.tables()) {
            if (!EVENT_TABLES.contains(table.name())) {
                new Loader(machines.url(gateways.getFirst()))
                        .load(table.name(), table.name(), out -> table.generate(0, 1, out));
            }
        }
        Machines.await(patience, () -> loaded().size() >= 0.9 * up.size());
        Machines.await(STRAGGLERS, () -> loaded().containsAll(up));
        loadFromHere(absent(loaded()), gateways);
        double loading = Runner.secondsSince(start);
        System.out.printf("Loaded in %.0f s.%n", loading);

        boolean settled = Machines.await(
                patience,
                () -> machines.number(
                                "SELECT count(*) FROM system.storage WHERE to_compact + to_move + under_replicated > 0")
                        == 0);
        if (first) {
            records.put("forming_s", forming);
            records.put("loading_s", loading);
            records.put("settling_s", Runner.secondsSince(start) - loading);
        }
        for (GeneratedTable table : workload.tables()) {
            if (machines.number("SELECT count(*) FROM " + table.name()) != table.rows()) {
                throw new IllegalStateException(table.name() + " has the wrong number of rows.");
            }
        }
        records.put("nodes", machines.count());
        records.put("nodes_up", machines.up().size());
        records.put("rows", workload.rows());
        records.put("segments", machines.number("SELECT sum(segments) FROM system.storage"));
        records.put("bytes", machines.number("SELECT sum(bytes) FROM system.tables"));
        System.out.printf(
                "%s after %.0f s: %,.0f segments, %,.0f bytes a copy.%n",
                settled ? "Settled" : "NOT SETTLED",
                Runner.secondsSince(start),
                records.get("segments"),
                records.get("bytes"));
    }

    private void loadFromHere(List<Integer> shares, List<Integer> gateways) {
        if (shares.size() > Math.max(2, machines.count() / 10)) {
            throw new IllegalStateException(
                    shares.size() + " shares are still missing. Repeat this step, on their machines too.");
        }
        List<Callable<Void>> loads = new ArrayList<>();
        for (int share : shares) {
            System.out.println("Loading share " + share + " from here.");
            String url = machines.url(gateways.get(loads.size() % gateways.size()));
            loads.add(() -> {
                load(share, url);
                return null;
            });
        }
        Parallel.all(loads);
    }

    private void load(int machine, String url) throws Exception {
        for (String table : EVENT_TABLES) {
            long start = System.nanoTime();
            Share share = Share.of(workload.table(table), machine, machines.count());
            long rows = new Loader(url)
                    .load(table, "%s %d of %d".formatted(table, machine, machines.count()), share::generate);
            System.out.printf(
                    "Share %d of %s: %,d rows in %.1f s.%n", machine, table, rows, Runner.secondsSince(start));
        }
        try (StreamingClient client = new StreamingClient(url)) {
            client.run("INSERT INTO loaded_shares VALUES (" + machine + ")");
        }
    }

    private Set<Integer> loaded() throws SQLException {
        return machines.rows("SELECT share FROM loaded_shares").stream()
                .map(row -> Integer.valueOf(row[0]))
                .collect(Collectors.toSet());
    }

    private List<Integer> absent(Set<Integer> present) {
        return IntStream.range(0, machines.count())
                .filter(machine -> !present.contains(machine))
                .boxed()
                .toList();
    }
}
