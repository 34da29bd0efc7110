package dev.tideline.columns.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Column;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Type;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowChecksumTest {
    private static final Type WIDE = Type.decimal(38, 2);
    private static final List<Type> TYPES = List.of(Type.BIGINT, Type.DOUBLE, WIDE, Type.TEXT);

    @Test
    void neitherOrderNorBatchesCount() {
        List<List<?>> rows = new ArrayList<>(sample(10_000));
        RowChecksum whole = checksum(TYPES, rows);
        Random random = new Random(1);
        Collections.shuffle(rows, random);
        Batch shuffled = Batch.ofRows(TYPES, rows);
        RowChecksum sum = RowChecksum.EMPTY;
        while (sum.rows() < rows.size()) {
            int from = (int) sum.rows();
            int count = Math.min(random.nextInt(50), rows.size() - from);
            sum = sum.plus(RowChecksum.of(table(TYPES), Batches.slice(shuffled, from, count)));
        }
        assertThat(sum).isEqualTo(whole);
    }

    @Test
    void norDoesTheValueUnderANull() {
        Batch batch = new Batch(1, List.of(new LongVector(new long[] {42}, new boolean[] {true}, 1)));
        assertThat(RowChecksum.of(table(List.of(Type.BIGINT)), batch))
                .isEqualTo(checksum(List.of(Type.BIGINT), List.of(Collections.singletonList(null))));
    }

    @Test
    void eachSumTellsAllBagsOfTwoSimilarRowsApart() {
        assertAllDiffer(Type.BIGINT, Arrays.asList(null, 0L, 1L, 2L, 3L, -1L, Long.MIN_VALUE));
        assertAllDiffer(Type.DOUBLE, Arrays.asList(null, 0.0, -0.0, 1.0, -1.0, Double.NaN));
        BigInteger one = BigInteger.ONE;
        assertAllDiffer(
                WIDE,
                Arrays.asList(
                        null,
                        BigInteger.ZERO,
                        one,
                        one.shiftLeft(64),
                        one.shiftLeft(64).add(one)));
        assertAllDiffer(Type.TEXT, Arrays.asList(null, "", "\0", "a", "b", "ab", "ba", "abcdefgh", "abcdefgha"));
    }

    @Test
    void theSameBitsAtAnotherScaleAreOtherRows() {
        List<List<?>> rows = List.of(List.of(100L));
        assertThat(checksum(List.of(Type.decimal(9, 2)), rows))
                .isNotEqualTo(checksum(List.of(Type.decimal(9, 1)), rows));
    }

    /** The catalog keeps checksums, so a repeat after an upgrade must get the same. */
    @Test
    void itNeverChanges() {
        assertThat(checksum(TYPES, sample(100)))
                .isEqualTo(new RowChecksum(100, -4877973678416692992L, 9169889632815907534L, 2712640397672816059L));
    }

    private static void assertAllDiffer(Type type, List<?> values) {
        List<List<?>> rows = new ArrayList<>();
        values.forEach(left -> values.forEach(right -> rows.add(Arrays.asList(left, right))));
        List<RowChecksum> sums = new ArrayList<>();
        for (int one = 0; one < rows.size(); one++) {
            for (int other = one; other < rows.size(); other++) {
                sums.add(checksum(List.of(type, type), List.of(rows.get(one), rows.get(other))));
            }
        }
        assertThat(sums.stream().mapToLong(RowChecksum::first).distinct().count())
                .isEqualTo(sums.size());
        assertThat(sums.stream().mapToLong(RowChecksum::ofValues).distinct().count())
                .isEqualTo(sums.size());
        assertThat(sums.stream().mapToLong(RowChecksum::second).distinct().count())
                .isEqualTo(sums.size());
    }

    private static List<List<?>> sample(int count) {
        return IntStream.range(0, count)
                .<List<?>>mapToObj(n -> Arrays.asList(
                        n % 3 == 0 ? null : (long) n,
                        n % 5 == 0 ? null : n / 7.0,
                        n % 7 == 0 ? null : BigInteger.valueOf(-n).shiftLeft(n % 90),
                        n % 11 == 0 ? null : "parcel " + (n % 300)))
                .toList();
    }

    private static RowChecksum checksum(List<Type> types, List<List<?>> rows) {
        return RowChecksum.of(table(types), Batch.ofRows(types, rows));
    }

    private static Table table(List<Type> types) {
        return new Table(
                1, "t", types.stream().map(type -> new Column("c", type, true)).toList(), List.of(), 1);
    }
}
