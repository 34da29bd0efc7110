package dev.tideline.bench.large;

import dev.tideline.bench.report.Check;
import dev.tideline.bench.run.PageCache;
import dev.tideline.bench.run.Testbed;
import dev.tideline.bench.workload.Template;
import dev.tideline.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** The rows about slow and failing machines. A query that fails on healthy nodes is a miss, and is not tried again. */
final class FaultTargets {
    private static final double FACTOR = 1.35;
    private static final double SLACK_MILLIS = 50;
    private static final double NEARLY_WARM = 1.1;
    private static final int WARMING_RUNS_PER_KIND = 30;
    private static final Set<String> DISK_SAMPLE = Set.of(
            "filter_lost",
            "sum_by_carrier",
            "max_by_sensor",
            "count_distinct",
            "join_events",
            "many_groups",
            "sessions");

    private record Ratio(String query, double value) {}

    /** @param healthy by the same measure, which shows how much of a ratio is the machine's own drift */
    private record Ratios(List<Ratio> hindered, List<Ratio> healthy) {
        static final Ratios NONE = new Ratios(List.of(), List.of());
    }

    private FaultTargets() {}

    static void steps(LargeStudy study, TargetRow row) throws Exception {
        for (Template.Instance query : study.heavy()) {
            Measurement healthy = study.yardstick(query);
            if (row.accept(healthy)) {
                row.accept(study.run("failing", LargeStudy.FAILING, query, Mishap.Kind.NONE, 0));
                row.accept(study.run("slow", LargeStudy.HEALTHY, query, Mishap.Kind.SLOW, 0));
                row.accept(study.run("killed", LargeStudy.HEALTHY, query, Mishap.Kind.KILLED, healthy.millis() / 2));
            }
        }
    }

    /**
     * A fault can slow the healthy runs that follow it, and so flatter the hindered ones: a restarted node is cold for
     * a long time. So every query is first timed before the row's first fault.
     */
    static void heavy(LargeStudy study, TargetRow row, Mishap.Kind kind) throws Exception {
        Map<Template.Instance, Double> undisturbed = new LinkedHashMap<>();
        for (Template.Instance query : study.heavy()) {
            undisturbedMedian(study, row, query).ifPresent(millis -> undisturbed.put(query, millis));
        }
        List<Ratio> hindered = new ArrayList<>();
        List<Ratio> healthy = new ArrayList<>();
        for (Template.Instance query : undisturbed.keySet()) {
            Ratios more = ratios(study, row, query, kind, undisturbed.get(query));
            hindered.addAll(more.hindered());
            healthy.addAll(more.healthy());
            if (!hindered.isEmpty()) {
                row.check(Check.atMost("p95", percentile(hindered, 0.95), FACTOR, "x"));
                Ratio worst = Collections.max(hindered, Comparator.comparingDouble(Ratio::value));
                row.note("median %.2fx, worst %s %.2fx; the healthy runs between have a p95 of %.2fx"
                        .formatted(percentile(hindered, 0.5), worst.query(), worst.value(), percentile(healthy, 0.95)));
            }
        }
    }

    private static double percentile(List<Ratio> ratios, double share) {
        return Measurement.percentile(ratios.stream().mapToDouble(Ratio::value), share);
    }

    /** Empty if the query fails. */
    private static OptionalDouble undisturbedMedian(LargeStudy study, TargetRow row, Template.Instance query)
            throws Exception {
        if (!warm(study, row, query)) {
            return OptionalDouble.empty();
        }
        List<Measurement> runs = new ArrayList<>();
        while (runs.size() < study.options().repeats) {
            runs.add(study.run("undisturbed", query));
            if (!row.accept(runs.getLast())) {
                return OptionalDouble.empty();
            }
        }
        return OptionalDouble.of(median(runs));
    }

    /**
     * Healthy and hindered runs take turns. A query goes on getting quicker for five runs or more, as it is compiled, so
     * the undisturbed runs alone would flatter the others too. The lower of the two medians counts.
     */
    private static Ratios ratios(
            LargeStudy study, TargetRow row, Template.Instance query, Mishap.Kind kind, double undisturbedMillis)
            throws Exception {
        List<Measurement> healthy = new ArrayList<>();
        List<Measurement> hindered = new ArrayList<>();
        for (int repeat = 0; repeat < study.options().repeats; repeat++) {
            if (!warmAgain(study, row, query, undisturbedMillis)) {
                return Ratios.NONE;
            }
            healthy.add(study.run("healthy", query));
            if (!row.accept(healthy.getLast())) {
                return Ratios.NONE;
            }
            double moment = study.random().nextDouble() * healthy.getLast().millis();
            Measurement run = study.run(
                    kind.name().toLowerCase(Locale.ROOT) + "+failing", LargeStudy.FAILING, query, kind, moment);
            if (row.accept(run)) {
                hindered.add(run);
            }
        }
        double median = Math.min(undisturbedMillis, median(healthy));
        Function<Measurement, Ratio> ratio = run -> new Ratio(run.name(), (run.millis() - SLACK_MILLIS) / median);
        return new Ratios(
                hindered.stream().map(ratio).toList(),
                healthy.stream().map(ratio).toList());
    }

    /** Queries run healthy and then hindered, thirty at a time, so that neither run finds the other's data cached. */
    static void mix(LargeStudy study, TargetRow row) throws Exception {
        Workload mix = study.data().mix().only(study.options()::selects);
        // Otherwise each kind's healthy p99 would be one of its first runs, and anything would be within the limit.
        for (Template.Instance query : mix.drawEachKind(WARMING_RUNS_PER_KIND, study.random())) {
            row.accept(study.run("warming", query));
        }
        Map<String, List<double[]>> pairsByKind = new HashMap<>();
        for (List<Template.Instance> block : mix.drawEachKind(study.options().perKind, study.random()).stream()
                .gather(Gatherers.windowFixed(30))
                .toList()) {
            List<Measurement> healthyRuns = new ArrayList<>();
            for (Template.Instance query : block) {
                healthyRuns.add(study.run("healthy", query));
            }
            for (Measurement healthy : healthyRuns.stream().filter(row::accept).toList()) {
                double moment = study.random().nextDouble() * healthy.millis();
                Measurement slow =
                        study.run("slow+failing", LargeStudy.FAILING, healthy.query(), Mishap.Kind.SLOW, moment);
                if (row.accept(slow)) {
                    String kind = slow.query().template().kind();
                    List<double[]> pairs = pairsByKind.computeIfAbsent(kind, _ -> new ArrayList<>());
                    pairs.add(new double[] {healthy.millis(), slow.millis()});
                    row.check("kinds", Check.within(kind + " p99", p99(pairs, 1), p99(pairs, 0), FACTOR, SLACK_MILLIS));
                }
            }
        }
    }

    /**
     * The nodes get next to no cache, and Linux's is emptied before each run. Restarting them instead would measure the
     * compiler, which makes a first run several times as long, and hides the disk.
     */
    static void disk(LargeStudy study, TargetRow row) throws Exception {
        Testbed testbed = study.testbed();
        DiskProbe probe = DiskProbe.compile(testbed);
        testbed.restart(testbed.layout().withEnvironment(probe.environment()).withOptions("--cache=16m"));
        study.warmUp();
        for (Template.Instance query : study.all()) {
            if ((study.options().only != null
                            || DISK_SAMPLE.contains(query.template().name()))
                    && warm(study, row, query)) {
                disk(study, row, probe, query);
            }
        }
    }

    private static void disk(LargeStudy study, TargetRow row, DiskProbe probe, Template.Instance query)
            throws Exception {
        Testbed testbed = study.testbed();
        List<Measurement> healthy = new ArrayList<>();
        List<Measurement> slow = new ArrayList<>();
        for (int repeat = 0; repeat < study.options().repeats; repeat++) {
            PageCache.evict(testbed.folder());
            healthy.add(study.run("cold", query));
            PageCache.evict(testbed.folder());
            probe.slowDown(testbed.cluster().dataDirectory(study.random().nextInt(testbed.gateway())));
            slow.add(study.run("slow disk", query));
            probe.restoreSpeed();
            if (!row.accept(healthy.getLast()) || !row.accept(slow.getLast())) {
                return;
            }
        }
        double worst = slow.stream().mapToDouble(Measurement::millis).max().orElseThrow();
        row.check("each", Check.within(query.template().name(), worst, median(healthy), FACTOR, SLACK_MILLIS));
    }

    /** Runs a query at least once, and for half as long as the nodes warm up after a start. Returns whether it works. */
    private static boolean warm(LargeStudy study, TargetRow row, Template.Instance query) throws Exception {
        double millis = 0;
        do {
            Measurement run = warmingRun(study, query);
            if (!row.accept(run)) {
                return false;
            }
            millis += run.millis();
        } while (millis < 1000.0 * study.options().warmUpSeconds / 2);
        return true;
    }

    /** Runs a query until it is about as quick as it once was, or for three warm-ups. Returns whether it works. */
    private static boolean warmAgain(LargeStudy study, TargetRow row, Template.Instance query, double onceMillis)
            throws Exception {
        double millis = 0;
        Measurement run;
        do {
            run = warmingRun(study, query);
            if (!row.accept(run)) {
                return false;
            }
            millis += run.millis();
        } while (run.millis() > NEARLY_WARM * onceMillis && millis < 3000.0 * study.options().warmUpSeconds);
        return true;
    }

    /** With hedging, a cold node would be relieved of its work, and stay cold. */
    private static Measurement warmingRun(LargeStudy study, Template.Instance query) throws Exception {
        return study.run("warming", "SET tideline.hedging = off", query, Mishap.Kind.NONE, 0);
    }

    private static double median(List<Measurement> runs) {
        return Measurement.percentile(runs.stream().mapToDouble(Measurement::millis), 0.5);
    }

    private static double p99(List<double[]> pairs, int side) {
        return Measurement.percentile(pairs.stream().mapToDouble(pair -> pair[side]), 0.99);
    }
}
