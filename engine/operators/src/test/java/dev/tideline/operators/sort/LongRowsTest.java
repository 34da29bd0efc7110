package dev.tideline.operators.sort;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.operators.samples.FakeDisk;
import dev.tideline.operators.samples.RandomRows;
import dev.tideline.plan.Plan;
import dev.tideline.plan.SortKey;
import java.util.List;
import net.jqwik.api.Example;

/** Sorts of long texts stay within their memory. */
class LongRowsTest {
    private static final List<Type> TYPES = List.of(Type.BIGINT, Type.TEXT);
    private static final int MEGABYTE = 1 << 20;

    private long sorted;
    private long mostUsedBytes;
    private long largestArrayBytes;

    @Example
    void aMergeTakesFewRunsAtOnce() {
        sort(200, MEGABYTE / 4, new MemoryBudget(16 * MEGABYTE).spillingTo(new FakeDisk(), 2 * MEGABYTE));
        assertThat(mostUsedBytes).isLessThan(16 * MEGABYTE);
    }

    @Example
    void textsArePutTogetherInAnArrayOfTheirOwnSize() {
        sort(68, MEGABYTE / 4, new FakeDisk().budget(1L << 30));
        assertThat(largestArrayBytes).isLessThan(18 * MEGABYTE);
    }

    @Example
    void thatArrayIsFarSmallerThanTheSortsShare() {
        sort(240, MEGABYTE / 4, new FakeDisk().budget(128 * MEGABYTE));
        assertThat(largestArrayBytes).isLessThan(40 * MEGABYTE);
    }

    private void sort(int rows, int rowBytes, MemoryBudget budget) {
        Plan.Sort sort = new Plan.Sort(RandomRows.input(TYPES), List.of(new SortKey(0, false, false)), Plan.Sort.ALL);
        Sink out = Sink.of(
                batch -> {
                    mostUsedBytes = Math.max(mostUsedBytes, budget.usedBytes());
                    byte[] texts = ((TextVector) batch.column(1)).dictionary().bytes();
                    largestArrayBytes = Math.max(largestArrayBytes, texts.length);
                    for (int row = 0; row < batch.size(); row++) {
                        assertThat(batch.row(row)).isEqualTo(row(sorted++, rowBytes));
                    }
                },
                () -> {});
        Sorter sorter = new Sorter(sort, budget, out);
        for (long row = 0; row < rows; row++) {
            sorter.accept(Batch.ofRows(TYPES, List.of(row(row * 101 % rows, rowBytes))));
        }
        sorter.finish();
        assertThat(sorted).isEqualTo(rows);
    }

    private static List<Object> row(long number, int bytes) {
        return List.of(number, "%08d".formatted(number).repeat(bytes / 8));
    }
}
