package dev.tideline.columns.table;

import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowChecksTest {
    private static final BigInteger LARGEST_WIDE = BigInteger.TEN.pow(20).subtract(BigInteger.ONE);
    private static final List<Type> TYPES =
            List.of(Type.SMALLINT, Type.INTEGER, Type.decimal(4, 2), Type.decimal(20, 0));
    private static final Table TABLE = new Table(
            1,
            "t",
            TYPES.stream()
                    .map(type -> new Column(type.toString(), type, type != Type.INTEGER))
                    .toList(),
            List.of(),
            1);
    private static final List<Object> GREATEST = List.of(32767L, 2147483647L, 9999L, LARGEST_WIDE);
    private static final List<Object> LEAST = List.of(-32768L, -2147483648L, -9999L, LARGEST_WIDE.negate());

    @Test
    void theLimitsPassAndOneStepBeyondEachFails() {
        RowChecks.admit(TABLE, Batch.ofRows(TYPES, List.of(GREATEST, LEAST, Arrays.asList(null, 0L, null, null))));
        for (int column = 0; column < TYPES.size(); column++) {
            assertBad(SqlState.OVERFLOW, 1, column, List.of(LEAST, step(GREATEST, column, 1)));
            assertBad(SqlState.OVERFLOW, 0, column, List.of(step(LEAST, column, -1), LEAST));
        }
    }

    @Test
    void theEarliestBadRowIsNamed() {
        assertBad(
                SqlState.NOT_NULL_VIOLATION,
                1,
                1,
                List.of(LEAST, Arrays.asList(null, null, null, null), step(GREATEST, 0, 1)));
    }

    private static List<Object> step(List<Object> row, int column, long by) {
        List<Object> changed = new ArrayList<>(row);
        changed.set(
                column,
                row.get(column) instanceof BigInteger wide
                        ? wide.add(BigInteger.valueOf(by))
                        : (Object) ((Long) row.get(column) + by));
        return changed;
    }

    private static void assertBad(SqlState state, int row, int column, List<List<Object>> values) {
        assertThatExceptionOfType(BadRowException.class)
                .isThrownBy(() -> RowChecks.admit(TABLE, Batch.ofRows(TYPES, values)))
                .returns(state, BadRowException::state)
                .returns(row, BadRowException::row)
                .returns(column, BadRowException::column);
    }
}
