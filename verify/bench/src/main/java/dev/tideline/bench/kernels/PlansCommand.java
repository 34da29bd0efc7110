package dev.tideline.bench.kernels;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tideline.bench.run.Loading;
import dev.tideline.bench.run.Venue;
import dev.tideline.bench.workload.Template;
import dev.tideline.bench.workload.Workload;
import dev.tideline.cli.client.StreamingClient;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "plans",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        sortOptions = false,
        description = "Times the planner, and compares its estimates for joins and groupings with their rows.")
public final class PlansCommand implements Callable<Integer> {
    private static final double TOLERATED_FACTOR = 10;
    private static final int SLOWEST_SHOWN = 4;

    private record Median(String query, double millis) {}

    @Mixin
    private Venue venue = new Venue("2g");

    @Option(names = "--workload", description = "${COMPLETION-CANDIDATES}.")
    private WorkloadName name = WorkloadName.FREIGHT;

    @Option(names = "--rows", description = "Rows in the largest table.")
    private long rows = 10_000_000;

    @Option(names = "--seed", description = "For the data and the parameters.")
    private long seed = 1;

    @Option(names = "--rounds", description = "How often each query is run. The first half is not timed.")
    private int rounds = 20;

    @Override
    public Integer call() throws Exception {
        Workload workload = name.workload(rows, seed);
        try (var _ = venue.open();
                StreamingClient client = new StreamingClient(venue.urls().getLast())) {
            Loading loading = new Loading(workload, venue.urls());
            loading.createTables();
            if (!loading.isLoaded()) {
                loading.load(0, 1);
            }
            loading.settle();
            client.run("SET tideline.reuse = off");
            // Planning also has the node draw its samples.
            timePlanning(workload, client);
            checkEstimates(workload, client);
            return 0;
        }
    }

    /** A node's own figure covers binding, rewriting and certifying, but neither parsing nor placement. */
    private void timePlanning(Workload workload, StreamingClient client) throws SQLException {
        String latest =
                "SELECT planning_ms FROM system.queries WHERE node = %d AND state = 'final' ORDER BY query_id DESC LIMIT 1"
                        .formatted(venue.urls().size() - 1);
        Random random = new Random(seed);
        Map<String, List<Double>> millis = new TreeMap<>();
        for (int round = 0; round < rounds; round++) {
            for (Template.Instance query : workload.drawRounds(1, random)) {
                client.run(query.sql(), _ -> {});
                if (round >= rounds / 2) {
                    List<Double> times = millis.computeIfAbsent(query.template().name(), _ -> new ArrayList<>());
                    client.run(latest, row -> times.add(Double.valueOf(row[0])));
                }
            }
        }
        List<Median> medians = new ArrayList<>();
        millis.forEach((query, times) ->
                medians.add(new Median(query, times.stream().sorted().toList().get(times.size() / 2))));
        medians.sort(Comparator.comparingDouble(Median::millis).reversed());
        System.out.printf("Planning takes %.2f ms for the median query", medians.get(medians.size() / 2).millis);
        medians.stream().limit(SLOWEST_SHOWN).forEach(slow -> System.out.printf("; %s %.1f", slow.query, slow.millis));
        System.out.println();
    }

    private void checkEstimates(Workload workload, StreamingClient client) throws IOException {
        Map<String, List<Double>> ratios = new TreeMap<>();
        for (Template.Instance query : workload.drawRounds(1, new Random(seed))) {
            StringBuilder json = new StringBuilder();
            try {
                client.run("EXPLAIN (ANALYZE, FORMAT JSON) " + query.sql(), row -> json.append(row[0]));
            } catch (SQLException failure) {
                System.out.printf("FAILED %s: %s%n", query.template().name(), failure.getMessage());
                continue;
            }
            addRatios(
                    new ObjectMapper().readTree(json.toString()).path("plan"),
                    ratios.computeIfAbsent(query.template().kind(), _ -> new ArrayList<>()));
        }
        ratios.forEach((kind, all) -> {
            long over = all.stream().filter(ratio -> ratio > TOLERATED_FACTOR).count();
            long under =
                    all.stream().filter(ratio -> ratio < 1 / TOLERATED_FACTOR).count();
            System.out.printf(
                    "%s: %d of %d estimates are within ten times; %d are too high, and %d too low%n",
                    kind, all.size() - over - under, all.size(), over, under);
        });
    }

    private static void addRatios(JsonNode step, List<Double> ratios) {
        if (step.has("estimated_rows")
                && step.path("rule").asText().matches("(\\w+ join|aggregate|distinct|having) .*")) {
            ratios.add(Math.max(1, step.path("estimated_rows").asDouble())
                    / Math.max(1, step.path("actual").path("rows").asDouble()));
        }
        step.path("inputs").forEach(input -> addRatios(input, ratios));
    }
}
