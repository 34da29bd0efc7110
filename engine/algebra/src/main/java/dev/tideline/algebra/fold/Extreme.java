package dev.tideline.algebra.fold;

import dev.tideline.algebra.term.Fold;
import dev.tideline.algebra.term.Term;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * Keeps the greatest or least row, comparing key after key. One key makes MIN or MAX. Two make
 * ARG_MIN or ARG_MAX, where the second both breaks ties and is the result.
 *
 * <p>There is only one merge, which keeps the greater words: the least row is the one with the
 * greatest complement. A first word of {@link #EMPTY} means that no row came.
 */
public record Extreme(boolean greatest, List<Key> keys) {
    public static final long EMPTY = Long.MIN_VALUE;

    public Fold fold() {
        List<Term> lift = new ArrayList<>();
        int input = 0;
        for (Key key : keys) {
            key.lift(input).forEach(word -> lift.add(greatest ? word : word.not()));
            input += key.words();
        }
        if (keys.getFirst() == Key.LONG) {
            lift.addFirst(Term.Constant.ZERO); // Any long is a value, so "no rows" needs a word of its own.
        }
        return new Fold(name(), Collections.nCopies(lift.size(), EMPTY), greater(lift.size()), lift);
    }

    private String name() {
        String function = (keys.size() > 1 ? "arg_" : "") + (greatest ? "max(" : "min(");
        return keys.reversed().stream()
                .map(key -> key.name().toLowerCase(Locale.ROOT))
                .collect(Collectors.joining(" by ", function, ")"));
    }

    private static List<Term> greater(int words) {
        List<Term> left = Term.lefts(words);
        List<Term> right = Term.rights(words);
        List<Term> merged = new ArrayList<>();
        for (int word = 0; word < words; word++) {
            Term chosen = left.get(word).max(right.get(word));
            for (int earlier = word - 1; earlier >= 0; earlier--) {
                Term a = left.get(earlier);
                Term b = right.get(earlier);
                chosen = a.ifLess(b, right.get(word), b.ifLess(a, left.get(word), chosen));
            }
            merged.add(chosen);
        }
        return merged;
    }
}
