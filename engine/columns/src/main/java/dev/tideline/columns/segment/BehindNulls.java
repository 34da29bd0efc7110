package dev.tideline.columns.segment;

import dev.tideline.columns.DictionaryBuilder;
import dev.tideline.columns.TextVector;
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
        DictionaryBuilder texts = new DictionaryBuilder();
        int[] codes = new int[text.size()];
        texts.addAll(text, codes, 0);
        int filler = IntStream.range(0, this == EMPTY ? 0 : codes.length)
                .filter(row -> !nulls[row])
                .map(row -> codes[row])
                .findFirst()
                .orElseGet(() -> texts.add(new byte[0], 0, 0));
        for (int row = 0; row < codes.length; row++) {
            codes[row] = nulls[row] ? filler : codes[row];
        }
        return new TextVector(codes, texts.build(), nulls, text.size());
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
