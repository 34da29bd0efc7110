package dev.tideline.algebra.fold;

import static dev.tideline.algebra.term.Term.Constant.ONE;
import static dev.tideline.algebra.term.Term.Constant.ZERO;

import dev.tideline.algebra.term.Fold;
import dev.tideline.algebra.term.Shortcut;
import dev.tideline.algebra.term.Term;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Shortcuts for {@link Sums}. Each word has room to spare for all its rows, so nothing carries or wraps. */
public final class BriefSums {
    /** A row adds less than two to this power to a sum of longs, which leaves 24 bits for rows and one for a flag. */
    public static final int LONG_BITS = 38;

    /** The same for each half of a sum of doubles, which leaves 12 bits for rows. */
    public static final int HALF_BITS = 51;

    private static final List<Term> WORDS = Term.inputs(3);

    private BriefSums() {}

    /** One word: twice the total, plus one if any row came. Many groups then fit in half the cache. */
    static Shortcut longs() {
        Term value = WORDS.getFirst();
        Term escapes = value.plus(Term.of(1L << LONG_BITS)).shiftRightUnsigned(LONG_BITS + 1);
        Term merge = new Term.Left(0).plus(new Term.Right(0).shiftLeft(ONE)).or(ONE);
        return new Shortcut(
                new Fold("brief sum(long)", List.of(0L), List.of(merge), List.of(value), escapes),
                1 << (62 - LONG_BITS),
                List.of(value.shiftRight(ONE), value.and(1)),
                false);
    }

    /** Two words: the total, and the number of rows. */
    static Shortcut countedLongs() {
        Shortcut plain = longs();
        Term total = WORDS.get(0);
        Term rows = WORDS.get(1);
        Fold brief = new Fold(
                "brief avg(long)",
                List.of(0L, 0L),
                wordByWord(2),
                List.of(total, ONE),
                plain.brief().escapes());
        return new Shortcut(brief, plain.mostRows(), List.of(total, ZERO.ifLess(rows, ONE, ZERO), rows), false);
    }

    private static List<Term> wordByWord(int words) {
        return IntStream.range(0, words)
                .mapToObj(word -> new Term.Left(word).plus(new Term.Right(word)))
                .toList();
    }

    /**
     * Three words: the sums of the rows' lower and upper halves, and their number. It takes zero, and
     * the window's doubles below 2^26.
     */
    static Shortcut doubles(Term bits, Term signed, Term shift, boolean counted) {
        Term shifts = Term.of(2 * HALF_BITS - 52);
        Term magnitude = bits.shiftLeft(ONE);
        Term inside = shift.ifBelow(shifts, signed, ZERO);
        List<Term> lift = List.of(
                inside.shiftLeft(shift).and((1L << HALF_BITS) - 1),
                inside.shiftRight(Term.of(HALF_BITS).minus(shift)),
                ONE);

        Fold brief = new Fold(
                "brief sum(double)",
                Collections.nCopies(3, 0L),
                wordByWord(3),
                lift,
                shift.ifBelow(shifts, ZERO, magnitude));
        return new Shortcut(brief, 1 << (63 - HALF_BITS), joinHalves(counted), true);
    }

    private static List<Term> joinHalves(boolean counted) {
        Term lower = WORDS.get(0);
        Term upper = WORDS.get(1);
        Term rows = WORDS.get(2);
        Term low = upper.shiftLeft(Term.of(HALF_BITS)).plus(lower);
        Term high = upper.shiftRight(Term.of(64 - HALF_BITS)).plus(lower.sign()).plus(low.ifBelow(lower, ONE, ZERO));
        List<Term> words = new ArrayList<>(List.of(low, high, ZERO.ifLess(rows, ONE, ZERO)));
        if (counted) {
            words.add(rows);
        }
        return words;
    }
}
