package dev.tideline.operators;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.PackedArray;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Type;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.operators.samples.RandomRows;
import dev.tideline.operators.samples.Recording;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class UnnestingTest {
    private static final List<Object> TEXTS =
            Arrays.asList(null, "", "tag", "seven77", "eight888", "nine99999", "a\1\2b", "x".repeat(900));
    private static final List<Object> NUMBERS = Arrays.asList(null, 0L, -1L, 997L, Long.MIN_VALUE, Long.MAX_VALUE);
    private static final List<Object> DOUBLES = Arrays.asList(null, 0.0, -1.5, 1e300);

    /** Arrays are empty, NULL, or longer than a batch and than what is copied at once, and lie in order or not. */
    @Property(tries = 100)
    void eachElementComesWithItsRowAndItsPlace(@ForAll long seed) {
        RandomRows random = new RandomRows(seed);
        int kind = random.below(3);
        Type type = Type.arrayOf(List.of(Type.TEXT, Type.BIGINT, Type.DOUBLE).get(kind));
        List<Object> choices = List.of(TEXTS, NUMBERS, DOUBLES).get(kind);
        List<List<Object>> arrays = new ArrayList<>();
        VectorBuilder packed = new VectorBuilder(type);
        for (int left = 1 + random.below(40); left > 0; left--) {
            int length = random.below(20) == 0 ? random.oneOf(List.of(4096, 10_000)) : random.below(4);
            arrays.add(
                    Stream.generate(() -> random.oneOf(choices)).limit(length).toList());
            packed.add(length == 0 && random.coin() ? null : PackedArray.of(arrays.getLast()));
        }
        int rows = arrays.size();
        boolean inOrder = random.coin();
        int[] chosen = IntStream.range(0, rows)
                .map(row -> inOrder ? row : random.below(rows))
                .toArray();
        List<List<Object>> expected = new ArrayList<>();
        for (int row = 0; row < rows; row++) {
            long place = 0;
            for (Object element : arrays.get(chosen[row])) {
                expected.add(Arrays.asList((long) row, element, ++place));
            }
        }

        Recording out = new Recording();
        Sink withoutArrays =
                Sink.of(batch -> out.accept(new Batch(batch.size(), batch.columns(List.of(0, 2, 3)))), out::finish);
        LongVector numbers = new LongVector(LongStream.range(0, rows).toArray(), null, rows);
        new Unnesting(
                        new Plan.Unnest(RandomRows.input(List.of(Type.BIGINT, type)), List.of(1), List.of()),
                        withoutArrays)
                .accept(new Batch(rows, List.of(numbers, packed.build().gather(chosen, rows))));

        assertThat(out.rows()).isEqualTo(expected);
    }
}
