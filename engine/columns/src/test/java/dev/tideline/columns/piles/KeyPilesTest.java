package dev.tideline.columns.piles;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.Batch;
import dev.tideline.columns.KeyRange;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.MemoryShortageException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeyPilesTest {
    private static final int LIMIT = 1 << 20;
    private static final int ROWS = 40_000;

    /** Other cores go on reading the piles until they hear that the job has failed, and may deliver what they read. */
    @Test
    void aSpillThatFailsHalfwayDoublesNoRows() {
        MemoryBudget node = new MemoryBudget(LIMIT)
                .spillingTo(
                        () -> {
                            throw new IOException("the disk is full");
                        },
                        LIMIT);
        List<Runnable> background = new ArrayList<>();
        KeyPiles piles = new KeyPiles(KeyRange.ALL, KeyRange.POSITIONS / 16, node, background::add);
        long[] keys = LongStream.range(0, ROWS).toArray();
        PileDealer dealer = new PileDealer(piles, List.of(0), new MemoryBudget(1 << 30));
        dealer.accept(new Batch(ROWS, List.of(new LongVector(keys, null, ROWS))));
        dealer.finish();

        node.reserve(LIMIT / 8 * 7);
        assertThatThrownBy(background.getFirst()::run).isInstanceOf(MemoryShortageException.class);

        LongStream.Builder read = LongStream.builder();
        for (Batch rows : piles.rows(KeyRange.ALL)) {
            for (int row = 0; row < rows.size(); row++) {
                read.add((long) rows.column(0).get(row));
            }
        }
        assertThat(read.build().sorted().toArray()).isEqualTo(keys);
    }
}
