package dev.tideline.server.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.SpillFile;
import dev.tideline.columns.SpillSpace;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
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

    /** A user has one turn, and room for three of these batches. The others wait on disk. */
    @Test
    void loadsThatPauseInABatchHoldUpNobody() throws IOException {
        List<SpillFile> open = new ArrayList<>();
        List<Integer> openFiles = new ArrayList<>();
        CopyMemory memory = new CopyMemory(2 * CopyMemory.BATCH_BYTES, () -> {
            open.add(new FakeFile(new ByteArrayOutputStream(), open));
            return open.getLast();
        });
        String text = "a".repeat(1_800_000) + "z";
        pauseInside(8, frame(TYPES, 7L, text), memory, batch -> {
            assertThat(batch.row(0)).containsExactly(7L, text);
            openFiles.add(open.size());
        });
        assertThat(openFiles).containsExactly(4, 3, 2, 1, 0, 0, 0, 0);
    }

    /** Each client falls silent in the middle of its batch, until the next load is over. */
    private static void pauseInside(int loads, byte[] frame, CopyMemory memory, Consumer<Batch> out)
            throws IOException {
        int half = frame.length / 2;
        InputStream rest = new InputStream() {
            private int position = half;

            @Override
            public int read() throws IOException {
                if (position == half && loads > 1) {
                    pauseInside(loads - 1, frame, memory, out);
                }
                return position == frame.length ? -1 : frame[position++] & 0xFF;
            }
        };
        CopyMemory.Grant grant = memory.grantFor(1, () -> {
            throw new IllegalStateException("it would wait");
        });
        BatchFrames.read(new SequenceInputStream(new ByteArrayInputStream(frame, 0, half), rest), COLUMNS, grant, out);
    }

    private record FakeFile(ByteArrayOutputStream content, List<SpillFile> open) implements SpillFile {
        @Override
        public long append(byte[] bytes) {
            content.writeBytes(bytes);
            return content.size() - bytes.length;
        }

        @Override
        public byte[] read(long position, int length) {
            return Arrays.copyOfRange(content.toByteArray(), (int) position, (int) position + length);
        }

        @Override
        public void delete() {
            open.remove(this);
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
                new ByteArrayInputStream(bytes),
                COLUMNS,
                new CopyMemory(1 << 30, SpillSpace.NONE).grantFor(0, () -> {}),
                batches::add);
        return batches;
    }
}
