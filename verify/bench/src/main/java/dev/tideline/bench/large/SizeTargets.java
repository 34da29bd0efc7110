package dev.tideline.bench.large;

import dev.tideline.bench.report.Check;
import dev.tideline.bench.run.Meters;
import dev.tideline.bench.run.Testbed;
import dev.tideline.bench.workload.LargeFreight;
import dev.tideline.bench.workload.Template;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.Stream;

/** The rows about memory, and about clusters of other sizes. */
final class SizeTargets {
    private static final long LEAST_MEGABYTES = 512;

    private SizeTargets() {}

    /** The peak resident size covers all that the nodes have run since they started. */
    static void memory(LargeStudy study, TargetRow row) throws Exception {
        Testbed testbed = study.testbed();
        List<Template.Instance> hungry = study.heavy().stream()
                .filter(query -> study.options().only != null
                        || Set.of(
                                        "join_events",
                                        "many_groups",
                                        "lag_by_shipment",
                                        "union_constant",
                                        "anti_join",
                                        "sort_under_offset")
                                .contains(query.template().name()))
                .toList();
        LongAccumulator held = new LongAccumulator(Math::max, 0);
        // Taking turns, they would never need so much.
        List<Measurement> runs = SpeedTargets.atOnce(study, "SET tideline.wait_for_memory = off", hungry, () -> {
            Arrays.stream(testbed.activity("query_bytes")).forEach(held::accumulate);
            return null;
        });
        double megabytes = testbed.layout().megabytes();
        double resident = testbed.processes().stream()
                .mapToDouble(Meters::peakMegabytes)
                .max()
                .orElseThrow();
        row.check(Check.atLeast("queries held", 100 * held.get() / megabytes / (1 << 20), 60, "%"));
        row.check(Check.atMost("resident", 100 * resident / megabytes, 100, "%"));
        for (Measurement run : runs) {
            row.accept(study.conclude("memory", run));
        }
    }

    /** On the smallest nodes, where all the events at scale 1 are five times the memory. The sizes double. */
    static void state(LargeStudy study, TargetRow row) throws Exception {
        Testbed testbed = study.testbed();
        testbed.restart(testbed.layout().withSize(1, LEAST_MEGABYTES));
        double memory = (double) testbed.layout().nodes() * LEAST_MEGABYTES * (1 << 20);
        double whole = study.data().events() * LargeFreight.STATE_BYTES_PER_EVENT / memory;
        for (double share = 1.0 / 256; share <= 1; share *= 2) {
            for (Template.Instance query : study.draw(study.data().holdingState(share))) {
                row.accept(study.run("state %.3fx".formatted(share * whole), query));
            }
            row.check(Check.atLeast("state tried", share * whole, 5, "x memory"));
        }
    }

    /** A cluster has at least five nodes, so each gets as many cores, up to eight, as this machine has for it. */
    static void cores(LargeStudy study, TargetRow row) throws Exception {
        Testbed.Layout usual = study.testbed().layout();
        Optional<Testbed.Layout> wide = Stream.of(8, 6, 4, 3, 2)
                .map(cores -> usual.withSize(cores, cores * usual.megabytes()))
                .filter(study.testbed()::fits)
                .findFirst();
        if (wide.isEmpty()) {
            row.note("too few processors");
            return;
        }
        row.note(wide.get().cores() + " cores a node");
        Map<Template.Instance, LargeStudy.Baseline> before = new LinkedHashMap<>();
        for (Template.Instance query : study.withSmallResults()) {
            before.put(query, study.baseline(query));
        }
        before.values().removeIf(baseline -> !row.accept(baseline.median()));
        study.testbed().restart(wide.get());
        study.warmUp();
        for (Template.Instance query : before.keySet()) {
            LargeStudy.Baseline after =
                    study.repeat(usual.nodes() + "x" + wide.get().cores() + " cores", query);
            if (row.accept(after.median())) {
                row.check(
                        "each",
                        Check.atLeast(
                                after.median().name() + " busy",
                                100 * after.busy(),
                                95 * before.get(query).busy(),
                                "%"));
            }
        }
    }
}
