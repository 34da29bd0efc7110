package dev.tideline.bench.large;

import static java.util.Objects.requireNonNullElse;

import dev.tideline.bench.report.ReportTable;
import dev.tideline.bench.run.Cpus;
import dev.tideline.bench.run.Loading;
import dev.tideline.bench.run.Meters;
import dev.tideline.bench.run.Testbed;
import dev.tideline.bench.workload.LargeFreight;
import dev.tideline.bench.workload.Template;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the rows share: the data, the nodes, one draw of each query's parameters, and each query's healthy runs. */
final class LargeStudy {
    static final String HEALTHY = "SET tideline.task_failure_rate = 0";
    static final String FAILING = "SET tideline.task_failure_rate = 0.01";

    /**
     * A query's runs alone on healthy nodes.
     *
     * @param median or the first run that failed
     * @param received each node's message bytes, for one run
     * @param busy the share of the nodes' processor time that was used
     */
    record Baseline(Measurement median, double worstMillis, long[] received, double busy) {}

    private final LargeOptions options;
    private final LargeFreight data;
    private final Testbed testbed;
    private final DuckDbRuns duckDb;
    private final Random random;
    private final List<Template.Instance> heavy;
    private final List<Template.Instance> mix;
    private final Map<Template.Instance, Baseline> baselines = new ConcurrentHashMap<>();
    private final Map<Template.Instance, Double> duckDbMillis = new ConcurrentHashMap<>();
    private final List<String> log =
            new CopyOnWriteArrayList<>(List.of("condition,query,first_row_ms,final_ms,failure"));
    private final AtomicInteger wrong = new AtomicInteger();

    LargeStudy(LargeOptions options, LargeFreight data, Testbed testbed, DuckDbRuns duckDb) {
        this.options = options;
        this.data = data;
        this.testbed = testbed;
        this.duckDb = duckDb;
        this.random = new Random(options.querySeed);
        this.heavy = draw(data.heavy());
        this.mix = draw(data.mix().templates());
    }

    /** A query's parameters depend on its name and the seed alone, so that they are the same in any selection. */
    List<Template.Instance> draw(List<Template> templates) {
        return templates.stream()
                .filter(options::selects)
                .map(template -> template.draw(
                        new SplittableRandom(options.querySeed + template.name().hashCode()), data.events()))
                .toList();
    }

    LargeOptions options() {
        return options;
    }

    LargeFreight data() {
        return data;
    }

    Testbed testbed() {
        return testbed;
    }

    DuckDbRuns duckDb() {
        return duckDb;
    }

    Random random() {
        return random;
    }

    List<Template.Instance> heavy() {
        return heavy;
    }

    List<Template.Instance> mix() {
        return mix;
    }

    List<Template.Instance> all() {
        return Stream.concat(mix.stream(), heavy.stream()).toList();
    }

    /** The heavy queries that send the client only a few rows. */
    List<Template.Instance> withSmallResults() {
        return heavy.stream()
                .filter(query -> !query.template().kind().equals("delivered"))
                .toList();
    }

    /** Lets new processes compile the common paths. */
    void warmUp() {
        warmUp(query -> ask(testbed.gateway(), HEALTHY, query, () -> {}));
    }

    void warmUp(Consumer<Template.Instance> asker) {
        long end = System.nanoTime() + options.warmUpSeconds * 1_000_000_000L;
        Iterator<Template.Instance> queries = data.mix().drawRounds(50, random).iterator();
        while (System.nanoTime() < end && queries.hasNext()) {
            asker.accept(queries.next());
        }
    }

    /** Measured when a row first asks for it. */
    Baseline baseline(Template.Instance query) throws Exception {
        if (!baselines.containsKey(query)) {
            baselines.put(query, repeat("healthy", query));
        }
        return baselines.get(query);
    }

    /**
     * What another condition is held against. A first run also pays for compiling, and would flatter whatever it was
     * compared with, so where there are too few runs for a median to drop it, there is one more.
     */
    Measurement yardstick(Template.Instance query) throws Exception {
        Measurement median = baseline(query).median();
        if (median.failed() || options.repeats >= 2) {
            return median;
        }
        Measurement again = run("healthy", query);
        return again.failed() || again.millis() < median.millis() ? again : median;
    }

    Baseline repeat(String condition, Template.Instance query) throws Exception {
        List<Measurement> runs = new ArrayList<>();
        long[] received = new long[testbed.layout().nodes()];
        double cpuSeconds = 0;
        int repeats = mix.contains(query) ? Math.max(3, options.repeats) : options.repeats;
        while (runs.size() < repeats) {
            long[] before = testbed.activity("message_bytes");
            double cpuBefore = Meters.cpuSeconds(testbed.processes());
            Measurement run = ask(testbed.gateway(), HEALTHY, query, () -> {});
            cpuSeconds += Meters.cpuSeconds(testbed.processes()) - cpuBefore;
            run = conclude(condition, run);
            if (run.failed()) {
                return new Baseline(run, run.millis(), received, Double.NaN);
            }
            long[] after = testbed.activity("message_bytes");
            Arrays.setAll(received, node -> received[node] + (after[node] - before[node]) / repeats);
            runs.add(run);
        }
        runs.sort(Comparator.comparingDouble(Measurement::millis));
        double seconds = runs.stream().mapToDouble(Measurement::millis).sum() / 1000;
        return new Baseline(
                runs.get((runs.size() - 1) / 2),
                runs.getLast().millis(),
                received,
                cpuSeconds / seconds / received.length / testbed.layout().cores());
    }

    double onDuckDb(Template.Instance query) throws Exception {
        boolean isHeavy = heavy.contains(query);
        double[] times = new double[isHeavy ? options.repeats : Math.max(3, options.repeats)];
        for (int run = 0; run < times.length; run++) {
            times[run] = duckDb.time(query, isHeavy);
            log.add("duckdb,%s,,%.1f,".formatted(query.template().name(), times[run]));
        }
        duckDbMillis.put(query, Measurement.percentile(Arrays.stream(times), 0.5));
        System.out.printf("%-12s %-24s %,10.0f ms%n", "DuckDB", query.template().name(), duckDbMillis.get(query));
        return duckDbMillis.get(query);
    }

    Measurement run(String condition, Template.Instance query) throws Exception {
        return conclude(condition, ask(testbed.gateway(), HEALTHY, query, () -> {}));
    }

    /** The fault strikes a node other than the gateway. If the query ends first, it is run again with an earlier fault. */
    Measurement run(String condition, String settings, Template.Instance query, Mishap.Kind kind, double delayMillis)
            throws Exception {
        ProcessHandle victim =
                testbed.cluster().process(random.nextInt(testbed.gateway())).orElseThrow();
        Measurement run;
        Mishap mishap = new Mishap(kind, victim, delayMillis);
        try (mishap) {
            run = ask(testbed.gateway(), settings, query, mishap::arm);
        }
        if (kind == Mishap.Kind.KILLED && mishap.struck()) {
            testbed.start();
            new Loading(data.mix(), testbed.urls()).settle();
            warmUp();
        }
        run = conclude(mishap.struck() ? condition : condition + " (too late)", run);
        return mishap.struck() || run.failed()
                ? run
                : run(condition, settings, query, kind, Math.floor(delayMillis / 2));
    }

    private Measurement ask(int node, String settings, Template.Instance query, Runnable onStart) {
        try (var _ = Cpus.ALL.avoiding(testbed.cpus()).occupy()) {
            return Measurement.take(testbed.urls().get(node), settings, query, options.timeout(), onStart);
        } catch (Exception failure) {
            throw new IllegalStateException(failure);
        }
    }

    /** Checks the answer and keeps the time. If a node has died by itself, that is a failure, and it is started again. */
    Measurement conclude(String condition, Measurement unchecked) throws Exception {
        Measurement run = unchecked;
        if (testbed.processes().size() < testbed.layout().nodes()) {
            run = run.failing("node died");
            testbed.start();
        }
        if (!unchecked.failed() && !run.digest().matches(duckDb.answer(run.query()))) {
            System.out.printf(
                    "WRONG: %s where DuckDB has %s: %s%n",
                    run.digest(), duckDb.answer(run.query()), run.query().sql());
            wrong.incrementAndGet();
            run = run.failing(Measurement.WRONG);
        }
        String failure = requireNonNullElse(run.failure(), "");
        log.add("%s,%s,%.1f,%.1f,%s".formatted(condition, run.name(), run.firstRow(), run.millis(), failure));
        if (run.failed() || !data.mix().templates().contains(run.query().template())) {
            System.out.printf("%-12s %-24s %,10.0f ms %s%n", condition, run.name(), run.millis(), failure);
        }
        return run;
    }

    int wrong() {
        return wrong.get();
    }

    List<String> log() {
        return log;
    }

    String healthyTable() {
        ReportTable table = new ReportTable(
                "query", "ms", "worst ms", "DuckDB ms", "messages MB", "gateway's MB", "busy %", "failure");
        for (Template.Instance query : all()) {
            if (baselines.get(query) instanceof Baseline(Measurement run, double worst, long[] received, double busy)) {
                table.add(
                        run.name(),
                        run.millis(),
                        worst,
                        duckDbMillis.getOrDefault(query, Double.NaN),
                        Arrays.stream(received).sum() / 1e6,
                        received[received.length - 1] / 1e6,
                        100 * busy,
                        requireNonNullElse(run.failure(), ""));
            }
        }
        return table.toString();
    }

    /** Each heavy query's seconds or failure, and DuckDB's seconds. */
    String healthyInBrief() {
        return heavy.stream()
                .filter(baselines::containsKey)
                .map(query -> {
                    Measurement run = baselines.get(query).median();
                    return run.name() + " "
                            + (run.failed() ? "!" + run.failure() : "%.1f".formatted(run.millis() / 1000))
                            + (duckDbMillis.containsKey(query)
                                    ? "/%.1f".formatted(duckDbMillis.get(query) / 1000)
                                    : "");
                })
                .collect(Collectors.joining(", "));
    }
}
