package dev.tideline.bench.tally;

import dev.tideline.bench.check.Digest;
import dev.tideline.bench.workload.GeneratedTable;
import dev.tideline.bench.workload.Template;
import dev.tideline.bench.workload.Workload;
import dev.tideline.columns.Batch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Answers the freight mix's queries over the event tables, for billions of rows, by generating each row once and storing none. It shares no
 * code with the engine's operators.
 */
final class OnePass {
    private static final long SLICE_ROWS = 1 << 20;

    private final Map<String, OnePassTally<?>> tallies = new HashMap<>();

    /** Lookups can be answered only if they are among these queries. */
    OnePass(Workload workload, List<Template.Instance> queries) {
        byte[] worstShocks = new byte[Math.toIntExact(workload.rows() / 7)];
        List<OnePassTally<SensorTallies.Rows>> sensors = new ArrayList<>(SensorTallies.all());
        sensors.add(SensorTallies.worstShocks(worstShocks));
        pass(workload.table("sensor_events"), SensorTallies.Rows::of, sensors);

        BitSet lookedUp = new BitSet();
        queries.stream()
                .filter(query -> query.template().isLookup())
                .forEach(query -> lookedUp.set(parameters(query).number()));
        int[] regions = rows(workload.table("depots")).stream()
                .mapToInt(depot -> Columns.suffix((String) depot.get(2)))
                .toArray();
        List<String> goldNames = rows(workload.table("customers")).stream()
                .map(customer -> customer.get(2).equals("gold") ? (String) customer.get(1) : null)
                .toList();
        List<OnePassTally<Shipments>> shipments = new ArrayList<>(ShipmentSums.all(regions));
        shipments.addAll(ShipmentSearches.all(lookedUp, worstShocks, goldNames));
        pass(workload.table("shipment_events"), Shipments::of, shipments);
    }

    Digest answer(Template.Instance query) {
        Digest digest = new Digest(query.sql());
        tallies.get(query.template().name())
                .answerer()
                .answer(
                        parameters(query),
                        values -> digest.add(Arrays.stream(values)
                                .map(value -> value == null ? null : value.toString())
                                .toArray(String[]::new)));
        return digest;
    }

    private <R> void pass(GeneratedTable table, Function<Batch, R> unpack, List<OnePassTally<R>> readers) {
        readers.forEach(tally -> tallies.put(tally.query(), tally));
        int slices = (int) Math.ceilDiv(table.rows(), SLICE_ROWS);
        IntStream.range(0, slices)
                .parallel()
                .forEach(slice -> table.generate(slice, slices, batch -> {
                    R rows = unpack.apply(batch);
                    readers.forEach(tally -> tally.add(rows));
                }));
    }

    private static OnePassTally.Parameters parameters(Template.Instance query) {
        return new OnePassTally.Parameters(query.template().parameters(query.sql()));
    }

    private static List<List<Object>> rows(GeneratedTable small) {
        List<List<Object>> rows = new ArrayList<>();
        small.generate(0, 1, batch -> IntStream.range(0, batch.size()).forEach(row -> rows.add(batch.row(row))));
        return rows;
    }
}
