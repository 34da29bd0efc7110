package dev.tideline.operators.pattern;

import com.google.re2j.Pattern;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Unicode's properties of letters, spelled for the inside of an RE2 bracket expression. RE2 knows only categories, of an
 * old Unicode, which leave out the vowel signs of Indic scripts. It reads a category faster than its ranges, so only
 * what the category lacks is listed.
 */
final class LetterClasses {
    static final String ALPHABETIC = spell("\\p{L}", Character::isAlphabetic);
    static final String ALPHABETIC_IGNORING_CASE =
            spell("\\p{L}", letter -> Character.isAlphabetic(letter) && PatternDialect.canIgnoreCase(letter, letter));
    static final String UPPERCASE =
            spell("\\p{Lu}", letter -> Character.isUpperCase(letter) || Character.isTitleCase(letter));
    /** A digraph such as ǅ is of both cases, since it has a capital form as well as a small one. */
    static final String LOWERCASE =
            spell("\\p{Ll}", letter -> Character.isLowerCase(letter) || Character.toUpperCase(letter) != letter);

    private LetterClasses() {}

    private static String spell(String category, IntPredicate property) {
        int[] members = IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
                .filter(property)
                .toArray();
        BitSet lacking = new BitSet();
        Pattern.compile(category + "+")
                .matcher(new String(members, 0, members.length))
                .replaceAll("")
                .codePoints()
                .forEach(lacking::set);
        StringBuilder spelled = new StringBuilder(category);
        for (int first = lacking.nextSetBit(0); first >= 0; ) {
            int end = lacking.nextClearBit(first);
            spelled.appendCodePoint(first).append('-').appendCodePoint(end - 1);
            first = lacking.nextSetBit(end);
        }
        return spelled.toString();
    }
}
