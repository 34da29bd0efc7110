package dev.tideline.bench.control;

import dev.tideline.bench.workload.Freight;
import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Upload;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.SegmentList;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.protocol.SplitListing;
import dev.tideline.dataflow.roster.ScanSplits;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certify.Certifier;
import dev.tideline.plan.physical.PhysicalPlan;
import dev.tideline.plan.placement.LargeSteps;
import dev.tideline.plan.placement.PhysicalPlanner;
import dev.tideline.plan.rewrite.Rewriter;
import dev.tideline.plan.source.ScanInput;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The catalog's record of a 60 TB shipment_events: 90 days in equal segments, with made-up statistics, and no files. */
final class HugeTable {
    static final List<String> QUERIES = List.of(
            "SELECT carrier, SUM(charge) FROM shipment_events GROUP BY carrier",
            "SELECT CAST(event_time AS DATE), COUNT(*) FROM shipment_events GROUP BY 1",
            "SELECT COUNT(*) FROM shipment_events WHERE status = 'held' AND weight_kg > 100",
            "SELECT * FROM shipment_events WHERE shipment_id = 123456789012",
            "SELECT COUNT(*) FROM shipment_events WHERE event_time >= DATE '2026-02-01' AND event_time < DATE '2026-02-08'",
            "SELECT COUNT(*) FROM shipment_events WHERE delay_minutes > 990000",
            "SELECT shipment_id, MAX(event_time) FROM shipment_events GROUP BY 1",
            "SELECT lag(event_time) OVER (PARTITION BY customer_id ORDER BY event_time) FROM shipment_events");

    private static final String NAME = "shipment_events";
    private static final long FIRST_MICROS =
            Instant.parse("2026-01-01T00:00:00Z").toEpochMilli() * 1000;
    private static final long ALL_MICROS = TimeUnit.DAYS.toMicros(90);
    private static final long ALL_SHIPMENTS = 375_000_000_000L;
    private static final long ALL_ROWS = 4_000_000_000_000L;
    private static final int BYTES_PER_ROW = 15;

    /** Nobody's, so that no node gives these uploads up for abandoned. */
    private static final int UPLOAD_OWNER = 1000;

    private static final int NODES = 200;
    private static final int WRITERS = 8;

    private final Catalog catalog;

    /** How many segments of each partition make up the 60 TB. */
    private final int loads;

    /** The segments are on members that never start. A running node would report its copies missing. */
    private final int firstAbsentNode;

    HugeTable(Catalog catalog, int segments) {
        this.catalog = catalog;
        this.loads = Math.ceilDiv(segments, Members.PARTITIONS);
        this.firstAbsentNode = catalog.local().members().size();
    }

    /** Commits a segment to every partition, over and over. Gives the number of segments. */
    int fill() {
        for (int node = firstAbsentNode; node < NODES; node++) {
            catalog.submit(new Command.Join("127.0.0.3", node)).orThrow();
        }
        var create = (Statement.CreateTable)
                Statements.parse(Freight.workload(1000, 1).definition(NAME));
        catalog.submit(new Command.CreateTable(NAME, create.columns(), List.of(0), Members.PARTITIONS))
                .orThrow();
        while (content().segmentCount() < loads * Members.PARTITIONS) {
            commit(Members.PARTITIONS);
        }
        return content().segmentCount();
    }

    /** Writes this many segments at a time from several threads. Gives writes a second, and the median and longest in microseconds. */
    String commitFigures(int segments) throws InterruptedException {
        Queue<Long> micros = new ConcurrentLinkedQueue<>();
        long startNanos = System.nanoTime();
        List<Thread> writers = new ArrayList<>();
        for (int writer = 0; writer < WRITERS; writer++) {
            writers.add(Thread.ofPlatform()
                    .start(() -> IntStream.range(0, segments > 100 ? 10 : 300).forEach(_ -> {
                        long begunNanos = System.nanoTime();
                        commit(segments);
                        micros.add((System.nanoTime() - begunNanos) / 1000);
                    })));
        }
        for (Thread writer : writers) {
            writer.join();
        }
        List<Long> sorted = micros.stream().sorted().toList();
        long perSecond = sorted.size() * 1_000_000_000L / (System.nanoTime() - startNanos);
        return perSecond + " " + sorted.get(sorted.size() / 2) + " " + sorted.getLast();
    }

    /** From text to a physical plan and numbered splits, each time on a new snapshot: median wall and processor time, the
     * segments left, and the first run's processor time. */
    String planningMicros(int query) {
        long[] micros = new long[41];
        long[] processorMicros = new long[micros.length];
        int left = 0;
        for (int run = 0; run < micros.length; run++) {
            commit(1);
            long startNanos = System.nanoTime();
            long startProcessorNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            Snapshot snapshot = catalog.snapshot();
            var context = new Planner.Context(
                    name -> Optional.of(snapshot.tables().get(name).table()), List.of(), Instant.now());
            Plan plan = Rewriter.rewrite(
                    new Planner(Evaluator::fold).plan((Statement.Query) Statements.parse(QUERIES.get(query)), context),
                    snapshot);
            PhysicalPlan physical = PhysicalPlanner.plan(
                    Certifier.certify(plan, snapshot, false),
                    snapshot,
                    Sizes.USUAL.capacity(NODES, 1),
                    false,
                    LargeSteps.NONE);
            SegmentList pruned =
                    ((ScanInput.Segments) physical.scans().values().iterator().next()).segments();
            ScanSplits.byMorsel(
                    pruned.slices(),
                    SplitListing.Cut.AS_ARRIVED,
                    NODES * ScanSplits.MOST_SPLITS_PER_NODE,
                    SplitListing.Cut.MORSEL_ROWS);
            left = pruned.size();
            processorMicros[run] =
                    (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startProcessorNanos) / 1000;
            micros[run] = (System.nanoTime() - startNanos) / 1000;
        }
        long first = processorMicros[0];
        Arrays.sort(micros);
        Arrays.sort(processorMicros);
        return micros[micros.length / 2] + " " + processorMicros[micros.length / 2] + " " + left + " " + first;
    }

    private TableSnapshot content() {
        return catalog.local().table(NAME).orElseThrow();
    }

    private void commit(int count) {
        RandomGenerator random = ThreadLocalRandom.current();
        long upload =
                catalog.submit(new Command.BeginUpload(UPLOAD_OWNER)).orThrow().id();
        long load = content().arrivals() / Members.PARTITIONS;
        int first = random.nextInt(Members.PARTITIONS);
        List<Segment> segments = IntStream.range(0, count)
                .mapToObj(index ->
                        segment(Upload.segmentId(upload, index), (first + index) % Members.PARTITIONS, load, random))
                .toList();
        catalog.submit(new Command.CommitLoad(upload, content().table().id(), segments, null))
                .orThrow();
    }

    private Segment segment(long id, int partition, long load, RandomGenerator random) {
        int rows = Math.toIntExact(ALL_ROWS / Members.PARTITIONS / loads + random.nextInt(-100_000, 100_000));
        long shipmentsPerLoad = ALL_SHIPMENTS / loads;
        long microsPerLoad = ALL_MICROS / loads;
        long shipment = load * shipmentsPerLoad;
        long time = FIRST_MICROS + load * microsPerLoad;
        List<ColumnStatistics> statistics = List.of(
                new ColumnStatistics(
                        shipment + random.nextLong(9999),
                        shipment + 3 * shipmentsPerLoad - random.nextLong(9999),
                        rows,
                        0,
                        random.nextInt(350_000, 400_000)),
                new ColumnStatistics(
                        time + random.nextLong(999_999),
                        time + microsPerLoad - random.nextLong(999_999),
                        rows,
                        0,
                        random.nextInt(6000, 6300)),
                new ColumnStatistics(
                        random.nextLong(2), 200_000 - random.nextLong(200), rows, 0, random.nextInt(90_000, 99_000)),
                new ColumnStatistics("carrier-0", "carrier-9", rows, 0, 40),
                new ColumnStatistics(0L, 50_000 - random.nextLong(20), rows, 0, random.nextInt(45_000, 50_000)),
                new ColumnStatistics("damaged", "picked_up", rows, 0, 6),
                new ColumnStatistics(1L, 200L, rows, 0, 200),
                new ColumnStatistics(
                        random.nextDouble(1, 1.1),
                        random.nextDouble(19_900, 20_000),
                        rows,
                        random.nextInt(29_000, 31_000),
                        random.nextInt(90_000, 99_000)),
                new ColumnStatistics(
                        random.nextLong(999) - 500_000,
                        500_000 - random.nextLong(999),
                        rows,
                        0,
                        random.nextInt(190_000, 210_000)),
                new ColumnStatistics(
                        -10L,
                        random.nextLong(10_000, 1_000_000),
                        rows,
                        random.nextInt(590_000, 610_000),
                        random.nextInt(2000, 3000)));
        int home = firstAbsentNode + partition % (NODES - firstAbsentNode - 2);
        return new Segment(
                id,
                random.nextLong(),
                partition,
                rows,
                (long) BYTES_PER_ROW * rows,
                statistics,
                List.of(home, home + 1, home + 2));
    }
}
