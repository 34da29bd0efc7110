package dev.tideline.operators.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Type;
import dev.tideline.columns.chunk.Chunk;
import dev.tideline.columns.segment.EncodedSegment;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentUnavailableException;
import dev.tideline.columns.segment.SegmentWriter;
import dev.tideline.columns.table.Index;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A scan fails on any damage in what it reads. So the places that can be damaged unnoticed are those that it does not read. */
class FewBytesTest {
    private static final int ROWS = 3 * Chunk.MAX_ROWS;
    private static final int TRIALS = 300;
    private static final List<Type> TYPES = List.of(Type.BIGINT, Type.TEXT, Type.TEXT, Type.DOUBLE);
    private static final List<Integer> ALL = List.of(0, 1, 2, 3);
    private static final Table TABLE = new Table(
                    1,
                    "t",
                    TYPES.stream().map(type -> new Column("c", type, true)).toList(),
                    List.of(),
                    1)
            .withIndexes(List.of(new Index("i", List.of(1))));

    private static final List<List<Object>> DATA = data();
    private static final EncodedSegment FILE = SegmentWriter.encode(TABLE, List.of(Batch.ofRows(TYPES, DATA)));

    @Test
    void aSearchByIndexReadsNextToNothing() {
        List<Object> row = DATA.get(100_000);
        assertThat(shareRead(compare(Function.EQUAL, 1, row.get(1)), ALL, List.of(row)))
                .isLessThan(0.025);
    }

    @Test
    void aRangeReadsOnlyItsStripesAndBlocks() {
        assertThat(shareRead(compare(Function.LESS, 0, 2000L), ALL, DATA.subList(0, 2000)))
                .isLessThan(0.1);
    }

    @Test
    void aConditionThatStatisticsProveReadsNothing() {
        Expression plusOne = new Expression.Call(
                Function.ADD,
                List.of(new Expression.Reference(0, Type.BIGINT), new Expression.Literal(1L, Type.BIGINT)),
                Type.BIGINT);
        Expression computed = new Expression.Call(
                Function.GREATER, List.of(plusOne, new Expression.Literal(0L, Type.BIGINT)), Type.BOOLEAN);
        byte[] headOnly = FILE.bytes().clone();
        IntStream.range(1000, headOnly.length).forEach(at -> headOnly[at] = 0);
        for (Expression proven : List.of(compare(Function.GREATER_OR_EQUAL, 0, 0L), computed)) {
            assertThat(scan(headOnly, proven, List.of())).hasSize(ROWS);
        }
        assertThatThrownBy(() -> scan(headOnly, compare(Function.GREATER, 0, 0L), List.of()))
                .isInstanceOf(SegmentUnavailableException.class);
    }

    private static double shareRead(Expression condition, List<Integer> columns, List<List<Object>> expected) {
        byte[] bytes = FILE.bytes().clone();
        int noticed = 0;
        for (int trial = 0; trial < TRIALS; trial++) {
            int at = (int) ((long) bytes.length * trial / TRIALS);
            bytes[at] ^= 1;
            try {
                assertThat(scan(bytes, condition, columns).equals(expected)).isTrue();
            } catch (SegmentUnavailableException _) {
                noticed++;
            }
            bytes[at] ^= 1;
        }
        return (double) noticed / TRIALS;
    }

    private static List<List<Object>> scan(byte[] bytes, Expression condition, List<Integer> columns) {
        List<List<Object>> rows = new ArrayList<>();
        Sink sink =
                Sink.of(batch -> IntStream.range(0, batch.size()).forEach(row -> rows.add(batch.row(row))), () -> {});
        new Scanner(new Plan.Scan(TABLE, ALL), condition, columns, List.of())
                .scan(1, SegmentReader.of(bytes, FILE.checksum()), 0, ROWS, sink);
        return rows;
    }

    private static Expression compare(Function comparison, int column, Object value) {
        Type type = TYPES.get(column);
        return new Expression.Call(
                comparison,
                List.of(new Expression.Reference(column, type), new Expression.Literal(value, type)),
                Type.BOOLEAN);
    }

    private static List<List<Object>> data() {
        Random random = new Random(1);
        return IntStream.range(0, ROWS)
                .mapToObj(row -> List.<Object>of(
                        (long) row,
                        new UUID(random.nextLong(), random.nextLong()).toString(),
                        "name " + Long.toHexString(random.nextInt(20_000) * 0x9E3779B97F4A7C15L),
                        random.nextDouble()))
                .toList();
    }
}
