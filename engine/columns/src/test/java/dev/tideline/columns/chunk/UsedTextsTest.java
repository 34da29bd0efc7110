package dev.tideline.columns.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Values;
import dev.tideline.columns.VectorBuilder;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UsedTextsTest {
    private static final List<String> LETTERS = List.of("\0", "a", "\u00e9");

    /** Zeros tie with the end of a shorter string, and long prefixes outlast the keys. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 300, Chunk.MAX_ROWS})
    void theDictionaryIsSortedByBytesAndGivesEachRowItsText(int rows) {
        Random random = new Random(rows);
        List<String> texts = Stream.generate(() -> "x".repeat(random.nextInt(3) * 21)
                        + random.ints(random.nextInt(14), 0, LETTERS.size())
                                .mapToObj(LETTERS::get)
                                .collect(Collectors.joining()))
                .limit(rows)
                .toList();
        VectorBuilder vector = new VectorBuilder(Type.TEXT);
        texts.forEach(vector::add);

        UsedTexts.Coded coded = new UsedTexts((TextVector) vector.build()).coded();

        assertThat(IntStream.range(0, coded.sorted().size())
                        .mapToObj(coded.sorted()::string)
                        .toList())
                .isEqualTo(texts.stream().distinct().sorted(Values::compare).toList());
        assertThat(IntStream.range(0, rows)
                        .mapToObj(row -> coded.sorted().string((int) coded.codes()[row]))
                        .toList())
                .isEqualTo(texts);
    }
}
