package dev.tideline.columns.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.RadixPartitioner;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class PageDealerTest {
    private static final int ROWS = 3000;
    private static final int PILES = 3;

    @Test
    void everyFormOfColumnComesBackWithItsHashes() {
        List<Vector> columns = List.of(
                texts(row -> row % 7 == 0 ? null : "a long address that takes its hash along " + row),
                texts(row -> "key" + row),
                texts(row -> "few" + row % 5).gather(IntStream.range(0, ROWS).toArray(), ROWS),
                Batches.constant(Type.TEXT, "same", ROWS),
                TextVector.allNull(ROWS),
                LongVector.repeated(0, ROWS),
                LongVector.repeated(1, ROWS),
                LongVector.repeated(-5, ROWS));
        for (Vector column : columns) {
            Batch rows = new Batch(ROWS, List.of(column, columns.get(1)));
            Batch expected = inTurn().deal(List.of(rows));

            List<Batch> pages = PageDealer.deal(List.of(rows), List.of(0, 1), inTurn()).stream()
                    .map(Codec.of(Batch.class)::decode)
                    .toList();

            int at = 0;
            for (Batch page : pages) {
                Batch wanted = Batches.slice(expected, at, ROWS / PILES);
                assertThat(IntStream.range(0, page.size()).mapToObj(page::row))
                        .isEqualTo(IntStream.range(0, wanted.size())
                                .mapToObj(wanted::row)
                                .toList());
                assertThat(RowHash.of(page.columns(), page.size()))
                        .isEqualTo(RowHash.of(wanted.columns(), wanted.size()));
                at += page.size();
            }
        }
    }

    @Test
    void theConstantWordsOfSingleRowsStatesTakeNoBytes() {
        Batch states = new Batch(
                ROWS, List.of(LongVector.repeated(1, ROWS), LongVector.repeated(0, ROWS), TextVector.allNull(ROWS)));

        assertThat(PageDealer.deal(List.of(states), List.of(), inTurn())).allMatch(page -> page.length < 20);
    }

    private static Vector texts(IntFunction<@Nullable String> text) {
        return Vector.of(Type.TEXT, IntStream.range(0, ROWS).mapToObj(text).toList());
    }

    private static RadixPartitioner inTurn() {
        char[] piles = new char[ROWS];
        IntStream.range(0, ROWS).forEach(row -> piles[row] = (char) (row % PILES));
        return new RadixPartitioner(
                piles,
                IntStream.rangeClosed(0, PILES).map(pile -> pile * ROWS / PILES).toArray());
    }
}
