package dev.tideline.bench.run;

import dev.tideline.bench.check.Reference;
import dev.tideline.bench.workload.GeneratedTable;
import dev.tideline.bench.workload.Template;
import dev.tideline.bench.workload.Workload;
import dev.tideline.cli.client.StreamingClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Runs queries on a cluster under conditions, keeps every timing, and checks every answer once the clock has stopped. */
public final class Runner {
    /**
     * @param victims how many nodes are slow, or killed
     * @param failureRate the share of tasks that fail, where some do
     */
    public record Severity(int victims, double failureRate) {}

    private static final int MISTAKES_SHOWN = 10;

    private final Venue venue;
    private final Reference reference;
    private final Severity severity;
    private final Random random;
    private final Map<String, List<Timing>> record = new LinkedHashMap<>();
    private final Set<String> missed = ConcurrentHashMap.newKeySet();
    private Clients.OnError onError = Clients::giveUp;
    private long checked;
    private long wrong;

    public Runner(Venue venue, Reference reference, Severity severity, Random random) {
        this.venue = venue;
        this.reference = reference;
        this.severity = severity;
        this.random = random;
    }

    /** Puts the data in the cluster and in the reference, unless it is there already. */
    public void prepare(Workload workload) throws Exception {
        Loading loading = new Loading(workload, venue.urls());
        long start = System.nanoTime();
        loading.createTables();
        if (!loading.isLoaded()) {
            loading.load(0, 1);
            double seconds = secondsSince(start);
            long rows =
                    workload.tables().stream().mapToLong(GeneratedTable::rows).sum();
            System.out.printf(
                    "Loaded %,d rows in %.1f s: %,.0f rows a second for each core.%n",
                    rows, seconds, rows / seconds / venue.cores());
            if (!loading.isLoaded()) {
                throw new IllegalStateException("The cluster holds data of another size. Use another --dir.");
            }
        }
        reference.add(workload);
        loading.settle();
    }

    /** Runs statements on the cluster and on the reference, before any answer has been worked out. */
    public void change(List<String> statements) throws SQLException {
        try (StreamingClient client = new StreamingClient(venue.urls().getFirst())) {
            for (String sql : statements) {
                long start = System.nanoTime();
                client.run(sql);
                System.out.printf("%.2f s: %s%n", secondsSince(start), sql);
                reference.execute(sql);
            }
        }
    }

    public TimedRun run(String name, Condition condition, int clients, List<Template.Instance> queries)
            throws Exception {
        return run(name, condition, clients, queries, () -> () -> {});
    }

    /** @param meanwhile starts something else, which goes on until the last query has ended */
    public TimedRun run(
            String name,
            Condition condition,
            int clients,
            List<Template.Instance> queries,
            Callable<AutoCloseable> meanwhile)
            throws Exception {
        int leader = condition.has(Condition.Part.LEADER) ? leader() : -1;
        List<Integer> gateways = gateways(clients, leader);
        Clients analysts =
                new Clients(clients, gateways.stream().map(venue.urls()::get).toList());
        TimedRun run;
        try (var _ = venue.clientCpus().occupy();
                var _ = new FaultInjector(venue, gateways, severity.victims(), random).impose(condition, leader);
                var _ = meanwhile.call()) {
            List<ProcessHandle> nodes = venue.processes();
            double cpuBefore = Meters.cpuSeconds(nodes);
            long start = System.nanoTime();
            Timings timings = new Timings(analysts.run(queries, condition.settings(severity.failureRate()), onError));
            run = new TimedRun(timings, secondsSince(start), Meters.cpuSeconds(nodes) - cpuBefore);
        }
        check(name, run.timings());
        return run;
    }

    /** From the far end, so that the catalog's voters can be victims. */
    public List<Integer> gateways(int clients, int avoided) {
        int nodes = venue.urls().size();
        return IntStream.iterate(nodes - 1, node -> node - 1)
                .filter(node -> node != avoided)
                .limit(Math.min(clients, (nodes + 1) / 2))
                .boxed()
                .toList();
    }

    public int leader() throws SQLException, InterruptedException {
        try (StreamingClient client = new StreamingClient(venue.urls().getLast())) {
            List<Integer> leaders = new ArrayList<>();
            for (int attempt = 0; attempt < 300; attempt++) {
                client.run("SELECT node FROM system.nodes WHERE leader", row -> leaders.add(Integer.valueOf(row[0])));
                if (!leaders.isEmpty()) {
                    return leaders.getFirst();
                }
                Thread.sleep(Duration.ofMillis(100));
            }
        }
        throw new IllegalStateException("The catalog has no leader.");
    }

    /** Keeps the timings, and compares each answer with the reference's. */
    public void check(String name, Timings timings) {
        keep(name, timings);
        reference.workOut(timings.all().stream().map(timing -> timing.query().sql()));
        long wrongBefore = wrong;
        for (Timing timing : timings.all()) {
            Template.Instance query = timing.query();
            reference.objection(query.sql(), timing.digest()).ifPresent(objection -> {
                missed.add(query.template().name());
                if (wrong++ - wrongBefore < MISTAKES_SHOWN) {
                    System.out.printf("WRONG %s: %s: %s%n", query.template().name(), objection, query.sql());
                }
            });
        }
        checked += timings.count();
    }

    /** From now on a query that fails is reported, and left out of the timings. */
    public void carryOnAfterErrors() {
        onError = (query, failure) -> {
            missed.add(query.template().name());
            System.out.printf(
                    "FAILED %s: %s %s: %s%n",
                    query.template().name(), failure.getSQLState(), failure.getMessage(), query.sql());
        };
    }

    /** Whether this query has ever failed, or been answered wrongly. */
    public boolean hasMissed(Template query) {
        return missed.contains(query.name());
    }

    public void keep(String name, Timings timings) {
        record.computeIfAbsent(name, _ -> new ArrayList<>()).addAll(timings.all());
    }

    public long checked() {
        return checked;
    }

    public long wrong() {
        return wrong;
    }

    /** Every timing so far, as CSV. */
    public void save(Path file) throws IOException {
        List<String> lines = new ArrayList<>(List.of("run,query,kind,rows,first_row_ms,most_rows_ms,final_ms"));
        record.forEach((name, timings) -> timings.forEach(timing -> lines.add("\"%s\",%s,%s,%d,%.2f,%.2f,%.2f"
                .formatted(
                        name,
                        timing.query().template().name(),
                        timing.query().template().kind(),
                        timing.digest().rows(),
                        timing.firstRow(),
                        timing.mostRows(),
                        timing.toFinal()))));
        Files.write(file, lines);
    }

    public static double secondsSince(long startNanos) {
        return (System.nanoTime() - startNanos) / 1e9;
    }
}
