package dev.tideline.bench.scale;

import dev.tideline.bench.check.Digest;
import dev.tideline.bench.scale.Usage.Counter;
import dev.tideline.bench.workload.Template;
import dev.tideline.bench.workload.Workload;
import dev.tideline.cli.Loader;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Whether simple queries cost what they must, and no more. */
record Floors(ScaleDriver scaleDriver) {
    /** About twenty rows in each partition. */
    private static final int TINY_ROWS = 16_000;

    private static final int KEYS = 5;

    /** No square leaves 3, so no row passes, but no statistics can tell that. */
    private static final Template EMPTY = new Template(
            "empty_scatter_gather",
            0,
            "barrier",
            "floor",
            "SELECT carrier, COUNT(*) FROM tiny_events WHERE MOD(shipment_id * shipment_id, 4) = 3 GROUP BY carrier");

    /** One node's scan of its share is taken to be the processor time that the average node spends on the query's rows. */
    void sum() throws Exception {
        Workload tiny = scaleDriver.answers().workload().twin("shipment_events", "tiny_events");
        Machines machines = scaleDriver.machines();
        machines.rows(tiny.schema().replace("CREATE TABLE", "CREATE TABLE IF NOT EXISTS"));
        int slices = (int) (tiny.rows() / TINY_ROWS);
        new Loader(machines.url(machines.gateways(1).getFirst()))
                .load("tiny_events", "tiny", out -> tiny.tables().getFirst().generate(0, slices, out));

        Template.Instance empty = new Template.Instance(EMPTY, EMPTY.text());
        Map<String, Digest> nothing = Map.of(empty.sql(), Digest.ofCount(0));
        int limit = scaleDriver.seconds() / 2;
        double scatter = scaleDriver
                .measure(
                        "floor_empty",
                        scaleDriver.analysts(ScaleDriver.HEALTHY, Collections.nCopies(300, empty), nothing),
                        1,
                        limit)
                .timings()
                .median();
        ScaleDriver.Measured sums = scaleDriver.measure(
                "floor_sum",
                scaleDriver.analysts(ScaleDriver.HEALTHY, scaleDriver.answers().of("sum_by_carrier")),
                1,
                limit);
        double scan = sums.usage().mean(Counter.COMPUTE_MS) / sums.attempts().size();
        System.out.printf(
                "  the sum takes %.1f ms: %.2fx its floor of %.1f + %.1f%n",
                sums.timings().median(), sums.timings().median() / (scatter + scan), scatter, scan);
    }

    /** Looks a few keys up again and again. A node is touched if it got a message for more than one lookup in ten. */
    void lookup() throws Exception {
        int repeats = 100;
        int strangers = 0;
        int most = 0;
        for (Template.Instance lookup :
                scaleDriver.answers().of("filter_one_shipment").subList(0, KEYS)) {
            long key = Long.parseLong(lookup.template().parameters(lookup.sql()).getFirst());
            int partition = RowHash.partition(
                    RowHash.of(List.of(Vector.of(Type.BIGINT, List.of(key))), 1)[0], Share.PARTITIONS);
            Set<Integer> replicas = scaleDriver
                    .machines()
                    .rows("SELECT node FROM system.replicas WHERE table_name = 'shipment_events' AND partition_id = "
                            + partition)
                    .stream()
                    .map(row -> Integer.valueOf(row[0]))
                    .collect(Collectors.toCollection(TreeSet::new));
            Usage before = Usage.read(scaleDriver.machines());
            List<Attempt> attempts = scaleDriver
                    .analysts(ScaleDriver.HEALTHY, Collections.nCopies(repeats, lookup))
                    .run(1, () -> false);
            Usage usage = Usage.read(scaleDriver.machines()).since(before);
            scaleDriver.records().keep("lookup", attempts);
            Set<Integer> touched = usage.byNode().keySet().stream()
                    .filter(node ->
                            node != attempts.getFirst().gateway() && usage.of(node, Counter.MESSAGES) > repeats / 10)
                    .collect(Collectors.toCollection(TreeSet::new));
            System.out.printf(
                    "lookup: partition %d is on %s; touched %s; median %.1f ms; %d of %d right%n",
                    partition,
                    replicas,
                    touched.stream().limit(12).toList(),
                    Attempt.timings(attempts).median(),
                    Attempt.count(attempts, Attempt.Outcome.RIGHT),
                    repeats);
            most = Math.max(most, touched.size());
            touched.removeAll(replicas);
            strangers += touched.size();
        }
        scaleDriver.records().put("lookup_touched", most);
        scaleDriver.records().put("lookup_strangers", strangers);
    }
}
