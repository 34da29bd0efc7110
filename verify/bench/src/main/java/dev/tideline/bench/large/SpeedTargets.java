package dev.tideline.bench.large;

import dev.tideline.bench.report.Check;
import dev.tideline.bench.run.Cpus;
import dev.tideline.bench.workload.Template;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The rows about time on healthy nodes. */
final class SpeedTargets {
    private static final int AT_ONCE = 16;

    private SpeedTargets() {}

    static void alone(LargeStudy study, TargetRow row) throws Exception {
        for (Template.Instance query : study.all()) {
            row.accept(study.baseline(query).median());
        }
    }

    /** A query that DuckDB cannot answer in the same memory is left out of the ratios. */
    static void againstDuckDb(LargeStudy study, TargetRow row) throws Exception {
        Map<String, List<Double>> logRatios = new HashMap<>();
        for (Template.Instance query : study.all()) {
            double theirs = study.onDuckDb(query);
            Measurement ours = study.baseline(query).median();
            if (row.accept(ours) && !Double.isNaN(theirs)) {
                for (String set : List.of("all", study.heavy().contains(query) ? "heavy" : "mix")) {
                    logRatios.computeIfAbsent(set, _ -> new ArrayList<>()).add(Math.log(ours.millis() / theirs));
                }
                row.check(Check.atMost("geomean", geometricMean(logRatios.get("all")), 0.7, "x"));
                row.check("each", Check.within(ours.name(), ours.millis(), theirs, 2, 20));
                row.note(Stream.of("mix", "heavy")
                        .filter(logRatios::containsKey)
                        .map(set -> "%s %.2fx".formatted(set, geometricMean(logRatios.get(set))))
                        .collect(Collectors.joining(", ")));
            }
        }
    }

    static void sealed(LargeStudy study, TargetRow row) throws Exception {
        for (Template.Instance query : study.all()) {
            if (query.template().waits().equals("sealed")) {
                Measurement run = study.baseline(query).median();
                if (row.accept(run)) {
                    row.check(
                            "first", Check.atMost(run.name() + " first", 100 * run.firstRow() / run.millis(), 10, "%"));
                    row.check(
                            "half", Check.atMost(run.name() + " half", 100 * run.halfOfRows() / run.millis(), 60, "%"));
                }
            }
        }
    }

    /** A query that fails alone is a miss here too, and the next takes its place. */
    static void crowd(LargeStudy study, TargetRow row) throws Exception {
        List<Template.Instance> queries = new ArrayList<>();
        double sumAlone = 0;
        for (Template.Instance query : study.heavy()) {
            if (queries.size() < AT_ONCE) {
                Measurement alone = study.yardstick(query);
                if (alone.failed()) {
                    row.accept(alone);
                } else {
                    queries.add(query);
                    sumAlone += alone.millis();
                }
            }
        }
        if (queries.isEmpty()) {
            return;
        }
        row.note(queries.size() + " at once");
        Template lookup = study.data().mix().template("filter_one_shipment");
        List<Measurement> lookups = new ArrayList<>();
        String gateway = study.testbed().urls().getLast();
        List<Measurement> runs = atOnce(study, LargeStudy.HEALTHY, queries, () -> {
            Template.Instance query = lookup.draw(study.random(), study.data().events());
            return lookups.add(Measurement.take(
                    gateway, LargeStudy.HEALTHY, query, study.options().timeout(), () -> {}));
        });
        double together = runs.stream().mapToDouble(Measurement::millis).max().orElseThrow();
        row.check(Check.atMost("together", together / sumAlone, 1.2, "x"));
        row.check(Check.atMost(
                "lookup p99",
                Measurement.percentile(lookups.stream().mapToDouble(Measurement::millis), 0.99),
                250,
                "ms"));
        for (Measurement run : runs) {
            row.accept(study.conclude("crowd", run));
        }
        for (Measurement run : lookups) {
            Measurement checked = study.conclude("crowd", run);
            if (checked.failed()) {
                row.accept(checked);
            }
        }
    }

    /** Spreads the queries over the nodes, and does something else five times a second until all have ended. */
    static List<Measurement> atOnce(
            LargeStudy study, String settings, List<Template.Instance> queries, Callable<?> meanwhile)
            throws Exception {
        List<String> urls = study.testbed().urls();
        Duration limit = study.options().timeout().multipliedBy(queries.size());
        try (var _ = Cpus.ALL.avoiding(study.testbed().cpus()).occupy();
                var threads = Executors.newCachedThreadPool()) {
            List<Future<Measurement>> runs = new ArrayList<>();
            for (Template.Instance query : queries) {
                String url = urls.get(runs.size() % urls.size());
                runs.add(threads.submit(() -> Measurement.take(url, settings, query, limit, () -> {})));
            }
            do {
                meanwhile.call();
                Thread.sleep(200);
            } while (!runs.stream().allMatch(Future::isDone));
            return runs.stream().map(Future::resultNow).toList();
        }
    }

    private static double geometricMean(List<Double> logarithms) {
        return Math.exp(logarithms.stream().mapToDouble(x -> x).average().orElseThrow());
    }
}
