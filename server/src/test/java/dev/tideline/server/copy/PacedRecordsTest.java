package dev.tideline.server.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.Column;
import dev.tideline.columns.SpillSpace;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Zone;
import dev.tideline.sql.Statement.CopyFormat;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PacedRecordsTest {
    private static final CopyFormat TEXT = new CopyFormat(false, false, '\t', "\\N", '"', '"');
    private static final ColumnMapping ONE_TEXT =
            ColumnMapping.of("t", List.of(new Column("a", Type.TEXT, true)), List.of());

    /** One COPY at a time for each user. */
    private final CopyMemory memory = new CopyMemory(2 * CopyMemory.BATCH_BYTES, SpillSpace.NONE);

    private final List<Integer> lengths = new ArrayList<>();

    @Test
    void oneProgramCanFeedSeveralCopiesThatPauseInLongRows() throws IOException {
        for (int round = 0; round < 10; round++) {
            lengths.clear();
            copy(3, 300_000);
            assertThat(lengths).containsExactly(300_001, 300_001, 300_001);
        }
    }

    @Test
    void theRowsInWhichCopiesPauseAreBounded() {
        assertThatThrownBy(() -> copy(8, 2_000_000)).hasMessage("it would wait");
    }

    /** Each client falls silent in the middle of its row, until the next COPY is over. */
    private void copy(int copies, int bytesBeforePause) throws IOException {
        InputStream rest = new InputStream() {
            private final InputStream end = new ByteArrayInputStream("z\n".getBytes(UTF_8));
            private boolean paused;

            @Override
            public int read() throws IOException {
                if (!paused && copies > 1) {
                    paused = true;
                    copy(copies - 1, bytesBeforePause);
                }
                return end.read();
            }
        };
        var start = new ByteArrayInputStream("a".repeat(bytesBeforePause).getBytes(UTF_8));
        try (CopyMemory.Grant grant = memory.grantFor(1, () -> {
            throw new IllegalStateException("it would wait");
        })) {
            new PacedRecords(new SequenceInputStream(start, rest), TEXT, ONE_TEXT, "COPY", Zone.UTC, grant, batch -> {
                        var text = (TextVector) batch.column(0);
                        lengths.add(text.dictionary().length(text.codes()[0]));
                    })
                    .readAll();
        }
    }
}
