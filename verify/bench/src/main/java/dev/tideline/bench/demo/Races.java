package dev.tideline.bench.demo;

import dev.tideline.bench.check.Digest;
import dev.tideline.bench.check.Reference;
import dev.tideline.bench.demo.Screen.Style;
import dev.tideline.bench.run.Condition;
import dev.tideline.bench.run.Timing;
import dev.tideline.bench.run.Timings;
import dev.tideline.bench.workload.Template;
import dev.tideline.bench.workload.Workload;
import dev.tideline.cli.client.StreamingClient;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The same queries, run Tideline's way and the conventional way. They take turns, so neither gets in the other's way. */
public final class Races {
    private enum Way {
        TIDELINE("Tideline", "healthy", Style.CYAN),
        CONVENTIONAL("conventional", "barriers+unhedged", Style.YELLOW);

        final String label;
        final String settings;
        final Style style;

        Way(String label, String condition, Style style) {
            this.label = label;
            this.settings = Condition.parse(condition).settings(0);
            this.style = style;
        }
    }

    private record Scene(String query, String question, String lesson) {}

    private static final List<Scene> SCENES = List.of(
            new Scene(
                    "filter_shocks",
                    "Which parcels were dropped that week?",
                    "a row that passes a filter is certain at once"),
            new Scene("distinct_customers", "Whose goods were damaged?", "a value seen once is in the answer for good"),
            new Scene(
                    "busy_depots",
                    "Which depots hold many shipments?",
                    "a count that has passed a threshold stays past it"),
            new Scene("reach", "Where can we get to from this depot?", "what is reachable stays reachable"),
            new Scene(
                    "chain_shock_to_customer",
                    "Which gold customers had a rough ride?",
                    "thresholds, joins and DISTINCT stream through one another"),
            new Scene(
                    "sum_by_carrier",
                    "What did each carrier earn?",
                    "a total needs every partition, but any replica will do"));
    private static final int WARM_UP_QUERIES = 100;
    private static final int MIX_QUERIES = 30;

    private final Workload workload;
    private final String url;
    private final Reference reference;
    private final Screen screen;
    private final Random random = new Random();
    private final List<String> wrong = new ArrayList<>();
    private int checked;

    public Races(Workload workload, String url, Reference reference, Screen screen) {
        this.workload = workload;
        this.url = url;
        this.reference = reference;
        this.screen = screen;
    }

    public Void warmUp() throws SQLException {
        for (Way way : Way.values()) {
            try (StreamingClient client = connect(way)) {
                for (Template.Instance query : workload.drawMix(WARM_UP_QUERIES / 2, random)) {
                    client.run(query.sql());
                }
            }
        }
        return null;
    }

    public void showSingleQueries() throws Exception {
        screen.line("  Tideline sends each row once it is certain, and gives a slow node's work to another replica.");
        screen.line("  The conventional way uses the same operators, but waits for everyone at every exchange.");
        screen.line("  Time runs to the right:  · waiting   █ rows arriving   ▏final");
        for (Scene scene : SCENES) {
            screen.linger(Duration.ofSeconds(2));
            String sql = withRows(workload.template(scene.query()));
            screen.heading(scene.question());
            sql.replaceAll("\\s+", " ")
                    .replaceAll("(.{1,88})( |$)", "$1\n")
                    .lines()
                    .forEach(line -> screen.line("  " + screen.paint(Style.DIM, line)));
            screen.line("  %s: %s".formatted(waits(sql), scene.lesson()));
            race(sql);
        }
    }

    public void showTheMix() throws Exception {
        screen.linger(Duration.ofSeconds(2));
        screen.heading("%d more queries from the analysts' mix, with fresh parameters".formatted(MIX_QUERIES));
        List<Template.Instance> queries = workload.drawMix(MIX_QUERIES, random);
        Map<Way, List<Timing>> timings = forEachWay(CopyOnWriteArrayList::new);
        screen.animate(
                () -> {
                    for (Way way : Way.values()) {
                        try (StreamingClient client = connect(way)) {
                            for (Template.Instance query : queries) {
                                timings.get(way).add(Timing.of(query, client::run));
                            }
                        }
                    }
                    return null;
                },
                () -> picture(
                        "%8s %9s %8s".formatted("all", "median", "worst"),
                        way -> progress(way, List.copyOf(timings.get(way)))));
        timings.values().stream()
                .flatMap(List::stream)
                .forEach(timing -> check(timing.query().sql(), timing.digest()));
    }

    /** Says whether every answer was right. */
    public boolean showVerdict() {
        screen.line("");
        wrong.forEach(sql -> screen.line(screen.paint(Style.RED, "WRONG ANSWER: " + sql)));
        if (wrong.isEmpty()) {
            screen.line(screen.paint(Style.GREEN, "All %d answers equal DuckDB's.".formatted(checked)));
            screen.line("For a cluster of your own:  ./tideline up --dir /tmp/tideline && ./tideline sql");
        }
        return wrong.isEmpty();
    }

    /** On small data, some parameters leave nothing to watch. */
    private String withRows(Template template) {
        return Stream.generate(() -> template.draw(random, workload.rows()).sql())
                .limit(3)
                .max(Comparator.comparingLong(sql -> reference.answer(sql).rows()))
                .orElseThrow();
    }

    private void race(String sql) throws Exception {
        Map<Way, RaceLane> lanes = forEachWay(() -> new RaceLane(sql));
        screen.animate(
                () -> {
                    for (Way way : Way.values()) {
                        try (StreamingClient client = connect(way)) {
                            lanes.get(way).run(client);
                        }
                    }
                    return null;
                },
                () -> {
                    int span = lanes.values().stream()
                                    .mapToInt(RaceLane::elapsedMillis)
                                    .reduce(RaceLane.WIDTH, Math::max)
                            + 1;
                    return picture(
                            "%8s %9s %8s".formatted("rows", "first row", "final"),
                            way -> lanes.get(way).draw(screen, way.style, span));
                });
        lanes.values().forEach(lane -> check(sql, lane.digest()));
    }

    private List<String> picture(String titles, Function<Way, String> line) {
        return Stream.concat(
                        Stream.of(" ".repeat(16 + RaceLane.WIDTH) + screen.paint(Style.DIM, titles)),
                        Arrays.stream(Way.values()).map(way -> "  %-13s".formatted(way.label) + line.apply(way)))
                .toList();
    }

    private String progress(Way way, List<Timing> done) {
        if (done.isEmpty()) {
            return "";
        }
        return screen.paint(way.style, "%-37s".formatted("▪".repeat(done.size())))
                + "%6.1f s %6.0f ms %5.0f ms"
                        .formatted(
                                done.stream().mapToDouble(Timing::toFinal).sum() / 1000,
                                new Timings(done).median(),
                                new Timings(done).worst());
    }

    private String waits(String sql) throws SQLException {
        StringBuilder json = new StringBuilder();
        try (StreamingClient client = connect(Way.TIDELINE)) {
            client.run("EXPLAIN (FORMAT JSON) " + sql, row -> json.append(row[0]));
        }
        return json.toString().replaceFirst("(?s).*?\"waits\": ?\"(\\w+)\".*", "EXPLAIN says `$1`");
    }

    private void check(String sql, Digest digest) {
        checked++;
        if (!digest.matches(reference.answer(sql))) {
            wrong.add(sql);
        }
    }

    private StreamingClient connect(Way way) throws SQLException {
        StreamingClient client = new StreamingClient(url);
        client.run(way.settings);
        return client;
    }

    private static <T> Map<Way, T> forEachWay(Supplier<T> fresh) {
        return Arrays.stream(Way.values()).collect(Collectors.toMap(way -> way, _ -> fresh.get()));
    }
}
