package dev.tideline.columns.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A merge is planned by the uncompressed size of its parts, so it must not take much more memory than that. */
class RepeatedTextsTest {
    private static final List<Type> TYPES = List.of(Type.TEXT);

    @Test
    void aDictionaryIsNotCopiedForEachBatchThatUsesIt() {
        EncodedSegment part = part(texts(2200, 1000), 30_000, row -> row % 2200);
        assertMergeAllocatesAtMost(14, part, part);
    }

    @Test
    void oneLongTextAmongManyShortOnesIsNotCopiedForEachRow() {
        assertMergeAllocatesAtMost(
                40, part(texts(50_000, 40), 50_000, row -> row), part(texts(1, 20_000), 10_000, _ -> 0));
    }

    private static Vector texts(int count, int length) {
        return Vector.of(
                Type.TEXT,
                IntStream.range(0, count)
                        .<Object>mapToObj(text -> text + "x".repeat(length))
                        .toList());
    }

    private static EncodedSegment part(Vector texts, int rows, IntUnaryOperator textOfRow) {
        Vector column = texts.gather(IntStream.range(0, rows).map(textOfRow).toArray(), rows);
        return SegmentWriter.encode(TYPES, List.of(new Batch(rows, List.of(column))));
    }

    private static void assertMergeAllocatesAtMost(int timesStoredSize, EncodedSegment... parts) {
        List<Batch> batches = new ArrayList<>();
        long stored = 0;
        for (EncodedSegment part : parts) {
            batches.addAll(SegmentReader.of(part.bytes(), part.checksum()).readAll());
            stored += part.bytes().length + part.statistics().getFirst().textBytes();
        }
        ThreadMXBean thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = thread.getCurrentThreadAllocatedBytes();
        EncodedSegment merged = SegmentWriter.encode(TYPES, batches);
        long allocated = thread.getCurrentThreadAllocatedBytes() - before;

        assertThat(allocated).isLessThan(timesStoredSize * stored);
        assertThat(values(SegmentReader.of(merged.bytes(), merged.checksum()).readAll()))
                .isEqualTo(values(batches));
    }

    private static List<Integer> values(List<Batch> batches) {
        return batches.stream()
                .flatMap(batch -> IntStream.range(0, batch.size())
                        .mapToObj(row -> batch.column(0).get(row).hashCode()))
                .toList();
    }
}
