package dev.tideline.dataflow.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Type;
import dev.tideline.columns.segment.EncodedSegment;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.physical.Operation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SegmentMakerTest {
    private static final int ROWS = 1000;
    private static final int ROW_BYTES = 16_000;
    private static final long MOST_BYTES = 8 << 20;

    /** Encoding copies them several times, and all of that must fit in what a segment may take. */
    @Test
    void oneBatchOfLongTextsBecomesSeveralSegments() throws IOException {
        Table table = new Table(1, "t", List.of(new Column("body", Type.TEXT, true)), List.of(), 1);
        MemoryBudget budget = new MemoryBudget(1L << 30);
        UnsentSegments unsent = new UnsentSegments(budget, Long.MAX_VALUE);
        SegmentMaker maker = new SegmentMaker(
                new Operation.Write(table, ROWS, 1 << 20, Optional.empty()), 0, MOST_BYTES, budget, unsent);

        maker.accept(Batch.ofRows(
                List.of(Type.TEXT),
                IntStream.range(0, ROWS)
                        .mapToObj(row -> List.of("%08d".formatted(row).repeat(ROW_BYTES / 8)))
                        .toList()));
        maker.finish();

        List<EncodedSegment> files = new ArrayList<>();
        while (!unsent.isEmpty()) {
            unsent.takeParcel().forEach(segment -> files.add(segment.file()));
        }
        assertThat(files.stream().mapToLong(EncodedSegment::rows).sum()).isEqualTo(ROWS);
        assertThat(files).allMatch(file -> file.rows() * ROW_BYTES <= MOST_BYTES / 2);
    }
}
