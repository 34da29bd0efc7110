package dev.tideline.bench.scale;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.bench.workload.Freight;
import dev.tideline.bench.workload.GeneratedTable;
import dev.tideline.columns.Batch;
import dev.tideline.columns.RowHash;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShareTest {
    @Test
    void theSharesTogetherAreTheTable() {
        GeneratedTable table = Freight.workload(300_000, 1).table("sensor_events");
        List<Long> whole = new ArrayList<>();
        table.generate(0, 1, hashesInto(whole));
        List<Long> shared = new ArrayList<>();
        IntStream.range(0, 7).forEach(machine -> Share.of(table, machine, 7).generate(hashesInto(shared)));
        assertThat(shared.stream().sorted().toList())
                .isEqualTo(whole.stream().sorted().toList());
    }

    @Test
    void everySliceOfEveryPartitionHasOneLoaderAmongHundreds() {
        GeneratedTable table = Freight.workload(1_100_000_000L, 1).table("sensor_events");
        List<Share> shares = IntStream.range(0, 199)
                .mapToObj(machine -> Share.of(table, machine, 199))
                .toList();
        for (int partition = 0; partition < Share.PARTITIONS; partition++) {
            int wanted = partition;
            List<Share> loaders =
                    shares.stream().filter(share -> share.partitions()[wanted]).toList();
            assertThat(loaders).isNotEmpty().allMatch(share -> share.slices() == loaders.size());
            assertThat(loaders.stream().map(Share::slice)).doesNotHaveDuplicates();
        }
    }

    private static Consumer<Batch> hashesInto(List<Long> hashes) {
        return batch -> Arrays.stream(RowHash.of(batch.columns(), batch.size())).forEach(hashes::add);
    }
}
