package dev.tideline.algebra.fold;

import static dev.tideline.algebra.term.Term.Constant.ONE;
import static dev.tideline.algebra.term.Term.Constant.ZERO;

import dev.tideline.algebra.term.Fold;
import dev.tideline.algebra.term.Term;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Counts and exact sums. A sum's words are, in order:
 *
 * <ol>
 *   <li>its digits, lowest first: the total in two's complement, wrapped if it does not fit;
 *   <li>a tally: twice the signed number of times that the digits wrapped, plus one if any row came;
 *   <li>for an average only, the number of rows.
 * </ol>
 *
 * So a merge never fails or loses anything, and the usual tally is 1: the digits are the total.
 */
public final class Sums {
    /** Doubles from 2^-24 up to 2^40 are summed in the window, as whole multiples of 2^-76. */
    public static final int WINDOW_UNIT_EXPONENT = -76;

    /** A normal double is its 53-bit significand times two to its stored exponent less this. */
    public static final int EXPONENT_BIAS = 1075;

    private static final Term FIRST = new Term.Input(0, false);
    private static final Term SECOND = new Term.Input(1, false);
    private static final Term BITS = new Term.Input(0, true);
    private static final Term SHIFT =
            BITS.shiftRightUnsigned(52).and(0x7ff).minus(Term.of(WINDOW_UNIT_EXPONENT + EXPONENT_BIAS));
    private static final Term SIGNED_SIGNIFICAND =
            BITS.and((1L << 52) - 1).or(Term.of(1L << 52)).xor(BITS.sign()).minus(BITS.sign());

    public static final Fold COUNT =
            new Fold("count", List.of(0L), List.of(new Term.Left(0).plus(new Term.Right(0))), List.of(ONE));

    public static final Fold LONGS = sum("sum(long)", List.of(FIRST), ZERO).with(BriefSums.longs());
    public static final Fold WIDES = sum("sum(wide)", List.of(SECOND, FIRST), ZERO);
    public static final Fold DOUBLES = window().with(BriefSums.doubles(BITS, SIGNED_SIGNIFICAND, SHIFT, false));
    public static final Fold SQUARES =
            sum("sum(long squared)", List.of(FIRST.times(FIRST), FIRST.timesHigh(FIRST)), ZERO);

    /** Sums the first input shifted left by the low six bits of the second. */
    public static final Fold SHIFTED = sum("sum(long shifted)", shifted(FIRST, SECOND), ZERO);

    public static final Fold COUNTED_LONGS = counted("avg(long)", LONGS).with(BriefSums.countedLongs());
    public static final Fold COUNTED_WIDES = counted("avg(wide)", WIDES);
    public static final Fold COUNTED_DOUBLES =
            counted("avg(double)", DOUBLES).with(BriefSums.doubles(BITS, SIGNED_SIGNIFICAND, SHIFT, true));

    private Sums() {}

    private static Fold sum(String name, List<Term> digits, Term escapes) {
        List<Term> lift = new ArrayList<>(digits);
        lift.add(ONE);
        return new Fold(name, Collections.nCopies(lift.size(), 0L), add(digits.size()), lift, escapes);
    }

    private static List<Term> add(int digits) {
        List<Term> left = Term.lefts(digits + 1);
        List<Term> right = Term.rights(digits + 1);
        List<Term> merged = new ArrayList<>();
        Term carry = ZERO;
        Term overflow = ZERO;
        for (int digit = 0; digit < digits; digit++) {
            Term a = left.get(digit);
            Term b = right.get(digit);
            Term sum = a.plus(b).plus(carry);
            merged.add(sum);
            carry = a.and(b).or(a.or(b).and(sum.not())).shiftRightUnsigned(63);
            overflow = a.xor(sum).and(b.xor(sum));
        }
        // Wrapping is rare, so this branch is all but free. A sum that came out negative wrapped upwards.
        Term wrapped = overflow.ifLess(ZERO, merged.getLast().sign().and(4).minus(Term.of(2)), ZERO);
        Term tally = right.get(digits);
        merged.add(left.get(digits).plus(tally.and(~1L)).plus(wrapped).or(tally.and(1)));
        return merged;
    }

    /** Zero adds nothing. Any other double outside the window, NaN and the infinities too, escapes. */
    private static Fold window() {
        Term inside = SHIFT.ifBelow(Term.of(64), SIGNED_SIGNIFICAND, ZERO);
        return sum("sum(double)", shifted(inside, SHIFT), SHIFT.ifBelow(Term.of(64), ZERO, BITS.shiftLeft(ONE)));
    }

    private static List<Term> shifted(Term value, Term bits) {
        // In two steps, because a shift by 64 would be a shift by none.
        return List.of(value.shiftLeft(bits), value.shiftRight(ONE).shiftRight(bits.not()));
    }

    private static Fold counted(String name, Fold sum) {
        int count = sum.words();
        List<Term> merge = new ArrayList<>(sum.merge());
        merge.add(new Term.Left(count).plus(new Term.Right(count)));
        List<Term> lift = new ArrayList<>(sum.lift());
        lift.add(ONE);
        return new Fold(name, Collections.nCopies(count + 1, 0L), merge, lift, sum.escapes());
    }
}
