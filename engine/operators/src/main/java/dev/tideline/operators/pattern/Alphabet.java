package dev.tideline.operators.pattern;

import com.google.re2j.Pattern;
import dev.tideline.columns.Cancellation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The classes of characters in one pattern. RE2 says what each holds, and is asked once about each character that turns up.
 * Characters beyond ASCII that no class tells apart share a symbol, so an automaton's table stays narrow.
 */
final class Alphabet {
    /** The number of the class that holds every character. */
    static final int ANY = 0;

    /** An ASCII character is its own symbol. Others are numbered from here on. */
    static final int FIRST_SHARED = 0x80;

    private static final int PAGE = 256;

    private final int flags;
    private final Map<String, Integer> numbers = new HashMap<>(Map.of(".", ANY));
    private final List<IntPredicate> classes = new ArrayList<>(List.of(_ -> true));
    private final @Nullable BitSet[] ofAscii = new BitSet[FIRST_SHARED];
    private final List<BitSet> ofShared = new ArrayList<>();
    private final Map<BitSet, Integer> sharedSymbols = new HashMap<>();

    /** By pages of code points. Zero until it is known. */
    private final Map<Integer, int[]> symbols = new HashMap<>();

    /** The class of the characters of words, if the pattern has boundaries. */
    private int words = -1;

    private int lastPageNumber = -1;
    private int[] lastPage = {};

    /** @param flags RE2's */
    Alphabet(int flags) {
        this.flags = flags;
    }

    /** The number of a single character or class in RE2's spelling. All must be numbered before any text is read. */
    int number(String token) {
        return numbers.computeIfAbsent(token, _ -> {
            classes.add(test(token));
            return classes.size() - 1;
        });
    }

    /** @param spelling gives the class of words, if told whether case is ignored */
    void tellWords(Function<Boolean, String> spelling) {
        words = tellsWords() ? words : number(spelling.apply((flags & Pattern.CASE_INSENSITIVE) != 0));
    }

    boolean tellsWords() {
        return words >= 0;
    }

    boolean isInWords(int symbol) {
        return tellsWords() && classesOf(symbol).get(words);
    }

    /** For a character beyond ASCII. */
    int symbol(int point) {
        if (point / PAGE != lastPageNumber) {
            lastPageNumber = point / PAGE;
            lastPage = symbols.computeIfAbsent(lastPageNumber, _ -> new int[PAGE]);
        }
        if (lastPage[point % PAGE] == 0) {
            lastPage[point % PAGE] = sharedSymbols.computeIfAbsent(classify(point), its -> {
                ofShared.add(its);
                return FIRST_SHARED + ofShared.size() - 1;
            });
        }
        return lastPage[point % PAGE];
    }

    /** The numbers of the classes that hold a symbol's characters. */
    BitSet classesOf(int symbol) {
        if (symbol >= FIRST_SHARED) {
            return ofShared.get(symbol - FIRST_SHARED);
        }
        BitSet its = ofAscii[symbol];
        if (its == null) {
            its = classify(symbol);
            ofAscii[symbol] = its;
        }
        return its;
    }

    private BitSet classify(int point) {
        Cancellation.check();
        BitSet holders = new BitSet();
        for (int number = 0; number < classes.size(); number++) {
            holders.set(number, classes.get(number).test(point));
        }
        return holders;
    }

    private IntPredicate test(String token) {
        int first = token.codePointAt(0);
        if (token.length() == Character.charCount(first) && (flags & Pattern.CASE_INSENSITIVE) == 0) {
            return point -> point == first;
        }
        Pattern pattern = Pattern.compile(token, flags);
        return point -> pattern.matches(Character.toString(point));
    }
}
