package dev.tideline.columns.segment;

import dev.tideline.columns.Dictionary;
import dev.tideline.columns.TextVector;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The text that a NULL row points to means nothing, but it is stored. Choosing it makes the same rows the same bytes. */
public enum BehindNulls {
    /** What this build writes. */
    EMPTY,
    /** Earlier builds wrote whatever was there. After a merge, that was mostly this. */
    ANOTHER_ROW;

    TextVector fill(TextVector text) {
        boolean[] nulls = text.nulls();
        if (nulls == null || this == EMPTY && isEmptyBehindNulls(text)) {
            return text;
        }
        Dictionary texts = withEmptyText(text.dictionary());
        int[] codes = Arrays.copyOf(text.codes(), text.size());
        int filler = IntStream.range(0, this == EMPTY ? 0 : codes.length)
                .filter(row -> !nulls[row])
                .map(row -> codes[row])
                .findFirst()
                .orElse(texts.size() - 1);
        for (int row = 0; row < codes.length; row++) {
            codes[row] = nulls[row] ? filler : codes[row];
        }
        return new TextVector(codes, texts, nulls, text.size());
    }

    /** It comes last. The bytes are shared, since the heap may have no room for another copy. */
    private static Dictionary withEmptyText(Dictionary texts) {
        int[] offsets = Arrays.copyOf(texts.offsets(), texts.size() + 2);
        offsets[texts.size() + 1] = offsets[texts.size()];
        return new Dictionary(texts.bytes(), offsets, texts.size() + 1);
    }

    private static boolean isEmptyBehindNulls(TextVector text) {
        for (int row = 0; row < text.size(); row++) {
            if (text.nulls()[row] && text.dictionary().length(text.codes()[row]) > 0) {
                return false;
            }
        }
        return true;
    }
}
