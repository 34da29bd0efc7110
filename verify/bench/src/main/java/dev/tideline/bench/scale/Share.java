package dev.tideline.bench.scale;

import dev.tideline.bench.workload.GeneratedTable;
import dev.tideline.bench.workload.NumberedRows;
import dev.tideline.columns.Batch;
import dev.tideline.storage.placement.Shards;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * One machine's part of an event table: the rows of a few partitions, in one slice of time. Each partition's part becomes one large segment. If
 * machines took slices of time alone, each would write 800 small segments, to every other machine.
 */
record Share(NumberedRows table, int slice, int slices, boolean[] partitions) {
    static final int PARTITIONS = 800;

    private static final int SAMPLE_ROWS = 200_000;

    /** A partition this many times the average is shared out by time alone, or its loader would finish last by far. */
    private static final int HEAVY = 4;

    static Share of(GeneratedTable generated, int machine, int machines) {
        NumberedRows table = (NumberedRows) generated.slices();
        long[] sample = LongStream.range(0, SAMPLE_ROWS)
                .map(step -> step * table.rows() / SAMPLE_ROWS)
                .toArray();
        int[] weights = new int[PARTITIONS];
        Arrays.stream(table.partitions(sample, SAMPLE_ROWS, PARTITIONS)).forEach(partition -> weights[partition]++);
        int heavyWeight = HEAVY * SAMPLE_ROWS / PARTITIONS;
        int[] heavy = IntStream.range(0, PARTITIONS)
                .filter(partition -> weights[partition] > heavyWeight)
                .toArray();
        int[] light = IntStream.range(0, PARTITIONS)
                .filter(partition -> weights[partition] <= heavyWeight)
                .toArray();
        double heavyPart =
                Arrays.stream(heavy).map(partition -> weights[partition]).sum() / (double) SAMPLE_ROWS;

        int lightMachines = machines - (int) Math.ceil(machines * heavyPart);
        if (machine >= lightMachines) {
            return new Share(table, machine - lightMachines, machines - lightMachines, marked(Arrays.stream(heavy)));
        }
        // As many slices as give full segments, because a machine must look at the key of every row in its slice.
        double partitionRows = table.rows() * (1 - heavyPart) / light.length;
        int slices = Math.min(lightMachines, (int) Math.ceil(partitionRows / (0.95 * Shards.STRETCH_ROWS)));
        int slice = machine % slices;
        int loaders = Math.ceilDiv(lightMachines - slice, slices);
        return new Share(
                table,
                slice,
                slices,
                marked(IntStream.range(0, light.length)
                        .filter(index -> index % loaders == machine / slices)
                        .map(index -> light[index])));
    }

    void generate(Consumer<Batch> out) {
        table.generate(slice, slices, partitions, out);
    }

    private static boolean[] marked(IntStream chosen) {
        boolean[] marks = new boolean[PARTITIONS];
        chosen.forEach(partition -> marks[partition] = true);
        return marks;
    }
}
