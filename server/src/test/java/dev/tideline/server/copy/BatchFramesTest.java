package dev.tideline.server.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchFramesTest {
    private static final List<Column> COLUMNS =
            List.of(new Column("n", Type.BIGINT, true), new Column("s", Type.TEXT, true));
    private static final List<Type> TYPES = List.of(Type.BIGINT, Type.TEXT);

    @Test
    void aFrameCutAnywhereIsRefused() throws IOException {
        byte[] frame = frame(TYPES, 7L, "seven");
        assertThat(read(frame).getFirst().row(0)).containsExactly(7L, "seven");
        for (int length = 1; length < frame.length; length++) {
            assertRefused(Arrays.copyOf(frame, length));
        }
    }

    @Test
    void aBatchMustFitTheTable() {
        assertRefused(frame(List.of(Type.BIGINT), 7L));
        assertRefused(frame(List.of(Type.DOUBLE, Type.TEXT), 7.0, "seven"));
        assertRefused(frame(TYPES, 7L, "a zero byte: \0"));
    }

    @Test
    void aBatchMustBeMeantForTheseVeryColumns() {
        Batch batch = Batch.ofRows(TYPES, List.of(List.of(7L, "seven")));
        for (Column other : List.of(
                new Column("m", Type.BIGINT, true),
                new Column("n", Type.decimal(10, 2), true),
                COLUMNS.getFirst().withoutRounding())) {
            assertRefused(BatchFrames.encode(List.of(other, COLUMNS.getLast()), batch));
        }
    }

    private static void assertRefused(byte[] bytes) {
        assertThatThrownBy(() -> read(bytes)).isInstanceOf(SqlException.class);
    }

    private static byte[] frame(List<Type> types, Object... row) {
        return BatchFrames.encode(COLUMNS, Batch.ofRows(types, List.of(List.of(row))));
    }

    private static List<Batch> read(byte[] bytes) throws IOException {
        List<Batch> batches = new ArrayList<>();
        BatchFrames.read(
                new ByteArrayInputStream(bytes), COLUMNS, new CopyMemory(1 << 30).grantFor(0, () -> {}), batches::add);
        return batches;
    }
}
