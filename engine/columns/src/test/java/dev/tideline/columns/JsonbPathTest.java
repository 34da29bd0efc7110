package dev.tideline.columns;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.text.ValueText;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;

class JsonbPathTest {
    private static final List<String> WORDS =
            List.of("a", "b", "ab", "", ": ", "{", "]", "é", "a\": 1, \"b", "x".repeat(70), "\\");

    @Test
    void masksFindWhatTheCursorFinds() {
        var random = new SplittableRandom(1);
        int found = 0;
        for (int round = 0; round < 30_000; round++) {
            int words = round % 3 == 0 ? WORDS.size() : 2 + random.nextInt(7);
            String json = (String) ValueText.parse(Type.JSONB, value(random, words, 0));
            Utf8Span all = Utf8Span.of("\"a\"" + json + "\"a\": 1\\".repeat(random.nextInt(20)));
            Utf8Span own = all.part(3, 3 + Utf8Span.of(json).length());
            List<String> keys = random.ints(1 + random.nextInt(3), 0, words)
                    .mapToObj(WORDS::get)
                    .toList();
            JsonbPath path = new JsonbPath(keys);
            assertThat(path.find(own)).as("%s in %s", keys, json).isEqualTo(path.findByCursor(own));
            found += path.find(own) == null ? 0 : 1;
        }
        assertThat(found).isGreaterThan(2000);
    }

    private static String value(SplittableRandom random, int words, int depth) {
        int kind = depth > 3 ? random.nextInt(2) : random.nextInt(depth == 0 ? 12 : 6);
        if (kind < 2) {
            return kind == 0 ? "17" : word(random, words);
        }
        StringJoiner parts = kind == 2 ? new StringJoiner(",", "[", "]") : new StringJoiner(",", "{", "}");
        for (int left = random.nextInt(6); left > 0; left--) {
            parts.add((kind == 2 ? "" : word(random, words) + ":") + value(random, words, depth + 1));
        }
        return parts.toString();
    }

    private static String word(SplittableRandom random, int words) {
        return '"' + WORDS.get(random.nextInt(words)).replace("\\", "\\\\").replace("\"", "\\\"") + '"';
    }
}
