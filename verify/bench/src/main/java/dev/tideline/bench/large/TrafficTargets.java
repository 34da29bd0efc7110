package dev.tideline.bench.large;

import dev.tideline.bench.report.Check;
import dev.tideline.bench.run.Loading;
import dev.tideline.bench.workload.LargeFreight;
import dev.tideline.bench.workload.Template;
import dev.tideline.bench.workload.Workload;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** The rows that count bytes, on the network and on disks. */
final class TrafficTargets {
    private TrafficTargets() {}

    static void gateway(LargeStudy study, TargetRow row) throws Exception {
        for (Template.Instance query : study.withSmallResults()) {
            LargeStudy.Baseline alone = study.baseline(query);
            if (row.accept(alone.median())) {
                double mean = Arrays.stream(alone.received()).average().orElseThrow() / 1e6;
                double gateway = alone.received()[study.testbed().gateway()] / 1e6;
                row.check("each", Check.atMost(query.template().name(), gateway, 2 * mean + 1, "MB"));
            }
        }
    }

    /** The other numbers of partitions have a tenth of the rows, in tables of their own. */
    static void local(LargeStudy study, TargetRow row) throws Exception {
        LargeFreight data = study.data();
        for (Template.Instance query : study.heavy()) {
            if (query.template().kind().equals("local")) {
                checkLocal(row, study.baseline(query), data);
            }
        }
        for (int partitions : new int[] {8, 800}) {
            LargeFreight smaller = new LargeFreight(data.scale() / 10, data.seed(), partitions);
            Workload twins = smaller.byPartitionKey("_in_" + partitions);
            Loading loading = new Loading(twins, study.testbed().urls());
            loading.createTables();
            loading.load(0, 1);
            study.duckDb().add(twins);
            loading.settle();
            for (Template.Instance query : study.draw(twins.templates())) {
                checkLocal(row, study.repeat(partitions + " partitions", query), smaller);
            }
        }
    }

    private static void checkLocal(TargetRow row, LargeStudy.Baseline runs, LargeFreight data) {
        if (row.accept(runs.median())) {
            double bytes = Arrays.stream(runs.received()).sum();
            row.check(
                    "each",
                    Check.atMost(runs.median().name() + "/" + data.partitions(), bytes / data.events(), 0.1, "B/row"));
        }
    }

    static void week(LargeStudy study, TargetRow row) throws Exception {
        String scan =
                "SELECT SUM(charge), SUM(depot_id), MAX(shipment_id), MAX(event_time) FROM shipment_events WHERE pieces > 1";
        String week = " AND event_time >= DATE '${date}' AND event_time < DATE '${date}' + INTERVAL '7' DAY";
        FileTraffic some = whenCold(study, row, "one_week", scan + week);
        FileTraffic all = whenCold(study, row, "all_weeks", scan);
        row.check(Check.atMost("read", 100.0 * some.read() / all.read(), 100.0 / 6, "%"));
        row.note("of %,.0f MB; %.0f%% with read-ahead"
                .formatted(all.read() / 1e6, 100.0 * some.fetched() / all.fetched()));
    }

    /** A scan of another table comes first, so that reading classes from jars is not counted. */
    private static FileTraffic whenCold(LargeStudy study, TargetRow row, String name, String text) throws Exception {
        study.testbed().restartCold(study.testbed().layout());
        traffic(study, row, "other_table", "SELECT SUM(cents), MAX(shipment_id) FROM invoices WHERE cents > 1");
        return traffic(study, row, name, text);
    }

    /**
     * The input is what crosses the network, and the share that stays on its node. Only spill files count, since nodes
     * also read segments meanwhile: for the scan, to fill their caches, and to scrub.
     */
    static void shuffle(LargeStudy study, TargetRow row) throws Exception {
        Testbed testbed = study.testbed();
        DiskProbe probe = DiskProbe.compile(testbed);
        Map<String, String> environment = new HashMap<>(probe.environment());
        environment.put("TIDELINE_JAVA_OPTIONS", study.options().shrunken);
        testbed.restart(testbed.layout().withEnvironment(environment));
        long before = Arrays.stream(testbed.activity("message_bytes")).sum();
        traffic(study, row, "shuffle", """
                SELECT COUNT(*), SUM((k * n + battery) % ${900000..999999}) FROM (
                  SELECT shipment_id * 1000 + sensor_id % 1000 AS k, COUNT(*) AS n, MAX(battery_pct) AS battery
                  FROM sensor_events GROUP BY 1) a""");
        double nodes = testbed.layout().nodes();
        double sent = (Arrays.stream(testbed.activity("message_bytes")).sum() - before) * nodes / (nodes - 1);
        // An engine that fetched a bucket many times would inflate its own allowance, but for this bound.
        double input = Math.min(sent, 20.0 * study.data().readings());
        row.check(Check.atMost("reads", probe.spills().read() / input, 2.5, "x"));
        row.check(Check.atMost("writes", probe.spills().written() / input, 2.5, "x"));
        row.note("of %,.0f MB".formatted(input / 1e6));
    }

    private static FileTraffic traffic(LargeStudy study, TargetRow row, String name, String text) throws Exception {
        Template.Instance query = new Template(name, 1, "barrier", "scan", text)
                .draw(study.random(), study.data().events());
        study.duckDb().answer(query);
        FileTraffic before = FileTraffic.of(study.testbed().processes());
        row.accept(study.run("bytes", query));
        return FileTraffic.of(study.testbed().processes()).since(before);
    }
}
