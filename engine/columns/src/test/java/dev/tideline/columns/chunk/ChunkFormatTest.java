package dev.tideline.columns.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.RandomRows;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChunkFormatTest {
    private static final int ROWS = Chunk.MAX_ROWS;

    private final Random random = new Random(1);
    private long bytesRead;

    @Test
    void anyRowsComeBackFromOnlyTheirParts() throws IOException {
        for (int round = 0; round < 60; round++) {
            int rows = 1 + random.nextInt(round % 6 == 0 ? ROWS : 5000);
            List<Vector> columns =
                    new ArrayList<>(RandomRows.batch(random, rows).columns());
            columns.addAll(List.of(rising(rows), withOutliers(rows), weights(rows), names(rows)));
            for (Vector values : columns) {
                PartsWriter.Written written = ChunkFormat.encode(values, 1).parts();
                for (int wanted : new int[] {1, 20, rows}) {
                    RowMask selection = some(rows, wanted);
                    assertThat(read(decode(written, values, selection), selection))
                            .isEqualTo(pick(values, selection));
                }
            }
        }
    }

    @Test
    void filtersJudgeOddDoublesByTheirOwnValues() throws IOException {
        Vector values = weights(20_000);
        for (int round = 0; round < 200; round++) {
            Object limit = round % 10 == 0 ? (Object) Double.NaN : (Object) (random.nextInt(-100, 2100) / 10.0);
            ValueSet set =
                    random.nextBoolean() ? ValueSet.above(limit, random.nextBoolean()) : ValueSet.below(limit, true);
            RowMask selection = some(values.size(), round % 2 == 0 ? 30_000 : 300);
            List<Object> expected =
                    pick(values, selection).stream().filter(set::holds).toList();
            OrderedChunk chunk =
                    (OrderedChunk) decode(ChunkFormat.encode(values, 1).parts(), values, selection);
            chunk.keep(selection, set);
            assertThat(read(chunk, selection)).isEqualTo(expected);
        }
    }

    @Test
    void stepsOutliersAndOddDoublesTakeFewBits() {
        assertThat(bitsPerRow(rising(ROWS))).isLessThan(5);
        assertThat(bitsPerRow(withOutliers(ROWS))).isLessThan(6);
        assertThat(bitsPerRow(weights(ROWS))).isLessThan(13);
    }

    @Test
    void textIsCompressedAndOneRowCostsAFewKilobytes() throws IOException {
        Vector identifiers = values(Type.TEXT, ROWS, _ -> new UUID(random.nextLong(), random.nextLong()).toString());
        assertThat(bitsPerRow(identifiers)).isLessThan(21 * Byte.SIZE);
        for (Vector values : List.of(identifiers, names(ROWS))) {
            bytesRead = 0;
            decode(ChunkFormat.encode(values, 3).parts(), values, some(ROWS, 1));
            assertThat(bytesRead).isBetween(1L, 24_000L);
        }
    }

    @Test
    void textThatCompressesToNothingStillComesBack() throws IOException {
        Vector values = values(Type.TEXT, 3, row -> "x".repeat(3_000_000 + row));
        RowMask all = some(3, 100);
        assertThat(read(decode(ChunkFormat.encode(values, 3).parts(), values, all), all)
                        .equals(pick(values, all)))
                .isTrue();
    }

    private Vector rising(int rows) {
        long[] last = {random.nextLong()};
        return values(
                Type.BIGINT, rows, _ -> last[0] += random.nextInt(500) == 0 ? -1_000_000 : 1000 + random.nextInt(8));
    }

    private Vector withOutliers(int rows) {
        return values(Type.BIGINT, rows, _ -> random.nextInt(200) == 0 ? random.nextLong() : (long) random.nextInt(16));
    }

    private Vector weights(int rows) {
        double[] odd = {Double.NaN, Math.PI, -1e300, 1e300, Double.MIN_VALUE};
        return values(
                Type.DOUBLE,
                rows,
                _ -> random.nextInt(300) == 0 ? odd[random.nextInt(odd.length)] : random.nextInt(2000) / 10.0);
    }

    private Vector names(int rows) {
        return values(
                Type.TEXT,
                rows,
                _ -> "customer " + Long.toHexString(random.nextInt(rows / 3 + 1) * 0x9E3779B97F4A7C15L));
    }

    private static Vector values(Type type, int rows, IntFunction<Object> value) {
        return Vector.of(type, IntStream.range(0, rows).mapToObj(value).toList());
    }

    private static double bitsPerRow(Vector values) {
        return ChunkFormat.encode(values, 3).parts().bytes().length * 8.0 / values.size();
    }

    private RowMask some(int rows, int draws) {
        RowMask selection = new RowMask();
        selection.selectFirst(rows);
        IntStream.range(0, rows).forEach(row -> selection.set(row, false));
        random.ints(draws, 0, rows).forEach(row -> selection.set(row, true));
        return selection;
    }

    private Chunk decode(PartsWriter.Written written, Vector values, RowMask wanted) throws IOException {
        byte[] bytes = written.bytes();
        Parts parts = Parts.ofHead(Arrays.copyOf(bytes, written.headLength()), bytes.length, runs -> {
            runs.forEach(run -> bytesRead += run.length());
            return runs.stream()
                    .map(run -> Arrays.copyOfRange(bytes, (int) run.offset(), (int) (run.offset() + run.length())))
                    .toList();
        });
        return ChunkFormat.decode(parts, values.layout(), values.size(), wanted);
    }

    private static List<Object> pick(Vector values, RowMask selection) {
        return IntStream.range(0, values.size())
                .filter(selection::has)
                .mapToObj(values::get)
                .toList();
    }

    private static List<Object> read(Chunk chunk, RowMask selection) {
        List<Object> values = new ArrayList<>();
        Slice slice = new Slice(selection);
        while (slice.next()) {
            Vector read = chunk.read(slice);
            IntStream.range(0, read.size()).forEach(row -> values.add(read.get(row)));
        }
        return values;
    }
}
