package dev.tideline.bench.large;

import dev.tideline.bench.report.Check;
import dev.tideline.bench.run.Loading;
import dev.tideline.bench.workload.LargeFreight;
import dev.tideline.bench.workload.Template;
import dev.tideline.bench.workload.Workload;
import java.util.Arrays;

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

    private static FileTraffic traffic(LargeStudy study, TargetRow row, String name, String text) throws Exception {
        Template.Instance query = new Template(name, 1, "barrier", "scan", text)
                .draw(study.random(), study.data().events());
        study.duckDb().answer(query);
        FileTraffic before = FileTraffic.of(study.testbed().processes());
        row.accept(study.run("bytes", query));
        return FileTraffic.of(study.testbed().processes()).since(before);
    }
}
