package dev.tideline.columns.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BehindNullsTest {
    /** A stripe of long texts is held several times over as it is encoded, and a small heap has no room for once more. */
    @Test
    void theOtherRowsTextsAreNotCopied() {
        TextVector text = hiding(List.of("hidden", "kept"), new boolean[] {true, false});

        TextVector filled = BehindNulls.EMPTY.fill(text);

        assertThat(filled.dictionary().bytes()).isSameAs(text.dictionary().bytes());
        assertThat(filled.dictionary().string(filled.codes()[0])).isEmpty();
        assertThat(text.dictionary().string(text.codes()[0])).isEqualTo("hidden");
    }

    @Test
    void aFileIsTheSameWhateverStoodBehindItsNulls() {
        Random random = new Random(1);
        for (int trial = 0; trial < 2000; trial++) {
            int rows = 1 + random.nextInt(40);
            int kinds = 1 + random.nextInt(4 * rows);
            List<String> texts = IntStream.range(0, rows)
                    .mapToObj(_ -> "x".repeat(random.nextInt(kinds)))
                    .toList();
            boolean[] nulls = new boolean[rows];
            List<String> values = new ArrayList<>(texts);
            for (int row : random.ints(1 + random.nextInt(rows), 0, rows).toArray()) {
                nulls[row] = true;
                values.set(row, null);
            }

            assertThat(file(hiding(texts, nulls))).isEqualTo(file(Vector.of(Type.TEXT, values)));
        }
    }

    private static TextVector hiding(List<String> texts, boolean[] nulls) {
        TextVector all = (TextVector) Vector.of(Type.TEXT, texts);
        return new TextVector(all.codes(), all.dictionary(), nulls, all.size());
    }

    private static byte[] file(Vector text) {
        return SegmentWriter.encode(List.of(Type.TEXT), List.of(new Batch(text.size(), List.of(text))))
                .bytes();
    }
}
