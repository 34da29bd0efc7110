package dev.tideline.proofs.merge;

import com.microsoft.z3.BitVecExpr;
import com.microsoft.z3.BoolExpr;
import com.microsoft.z3.Context;
import com.microsoft.z3.FPExpr;
import dev.tideline.algebra.Law;
import dev.tideline.algebra.term.Fold;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A sum's words stand for one wide integer, its total. A row's total is its value, and merging adds
 * totals. That is proved modulo the width; but a row leaves 63 bits spare, so 2^60 rows cannot wrap.
 */
final class SumSubject extends FoldSubject {
    /** What a row adds. */
    enum Summand {
        LONG,
        WIDE,
        /** In units of 2^-76, if it does not escape. */
        DOUBLE,
        SQUARE,
        SHIFTED
    }

    private final Summand summand;
    private final int digits;
    private final int width;
    private final boolean counted;

    SumSubject(Context z3, Fold fold, Summand summand) {
        super(z3, fold);
        this.summand = summand;
        this.digits = summand == Summand.LONG ? 1 : 2;
        this.width = 64 * digits + 63;
        this.counted = fold.words() > digits + 1;
    }

    @Override
    Map<Law, List<BoolExpr>> meaning() {
        List<BitVecExpr> a = state("a");
        List<BitVecExpr> b = state("b");
        List<BitVecExpr> row = row("x");
        List<BoolExpr> specified = new ArrayList<>(liftsItsValue(row));
        specified.add(all(is(total(identity()), 0), z3.mkNot(hasRows(identity()))));
        specified.add(is(lift(row).get(digits), 1)); // It has rows and has not wrapped: its digits are its total.
        specified.add(same(read(merge(a, b)), add(read(a), read(b))));
        if (counted) {
            specified.add(all(is(identity().getLast(), 0), is(lift(row).getLast(), 1)));
        }
        fold.shortcut().ifPresent(shortcut -> specified.addAll(new ShortcutClaims(this, shortcut).all()));
        if (counted || summand == Summand.SQUARE) {
            return Map.of(Law.SPECIFIED, specified); // The total is not the result, so no motion is claimed.
        }

        BoolExpr possible = all(isPossible(total(a)), isPossible(total(b)));
        BoolExpr rises = z3.mkImplies(possible, z3.mkBVSGE(total(merge(a, b)), total(a)));
        BoolExpr falls = z3.mkImplies(possible, z3.mkBVSLE(total(merge(a, b)), total(a)));
        List<BoolExpr> followsSign = List.of(
                z3.mkImplies(hasSign(row, true), hasSign(total(lift(row)), true)),
                z3.mkImplies(hasSign(row, false), hasSign(total(lift(row)), false)),
                z3.mkImplies(hasSign(total(b), true), rises),
                z3.mkImplies(hasSign(total(b), false), falls));
        return Map.of(
                Law.SPECIFIED,
                specified,
                Law.RISES,
                List.of(rises),
                Law.FALLS,
                List.of(falls),
                Law.FOLLOWS_SIGN,
                followsSign);
    }

    /**
     * Asked directly, Z3 gets lost in the carries. So: merging is adding what the words stand for, no
     * two states stand for the same, and adding is associative.
     */
    @Override
    List<BoolExpr> associativity(List<BitVecExpr> a, List<BitVecExpr> b, List<BitVecExpr> c) {
        return List.of(
                same(read(merge(a, b)), add(read(a), read(b))),
                z3.mkImplies(same(read(a), read(b)), same(a, b)),
                same(add(add(read(a), read(b)), read(c)), add(read(a), add(read(b), read(c)))));
    }

    /** What a state stands for: its total, whether it has rows, and how many if it counts them. */
    private List<BitVecExpr> read(List<BitVecExpr> state) {
        return List.of(total(state), z3.mkExtract(0, 0, state.get(digits)), counted ? state.getLast() : word(0));
    }

    private List<BitVecExpr> add(List<BitVecExpr> a, List<BitVecExpr> b) {
        return List.of(z3.mkBVAdd(a.get(0), b.get(0)), z3.mkBVOR(a.get(1), b.get(1)), z3.mkBVAdd(a.get(2), b.get(2)));
    }

    private List<BoolExpr> liftsItsValue(List<BitVecExpr> row) {
        BitVecExpr lifted = digitsOf(lift(row));
        BitVecExpr widened = z3.mkSignExt(64, row.getFirst());
        BitVecExpr power = z3.mkZeroExt(122, z3.mkExtract(5, 0, row.get(1)));
        return switch (summand) {
            case LONG -> List.of(z3.mkEq(lifted, row.getFirst()));
            case WIDE -> List.of(z3.mkEq(lifted, z3.mkConcat(row.get(0), row.get(1))));
            case SQUARE -> List.of(z3.mkEq(lifted, z3.mkBVMul(widened, widened)));
            case SHIFTED -> List.of(z3.mkEq(lifted, z3.mkBVSHL(widened, power)));
            case DOUBLE -> liftsItsDouble(row, lifted);
        };
    }

    /** Said in Z3's own theory of floating point, so that the term's idea of a double's bits is checked too. */
    private List<BoolExpr> liftsItsDouble(List<BitVecExpr> row, BitVecExpr lifted) {
        FPExpr value = asDouble(row.getFirst());
        FPExpr size = z3.mkFPAbs(value);
        BoolExpr inWindow = all(z3.mkFPGEq(size, number(0x1p-24)), z3.mkFPLt(size, number(0x1p40)));
        FPExpr units = z3.mkFPMul(z3.mkFPRoundTowardZero(), value, number(0x1p76));
        // Rounding up and down agree only if nothing is lost.
        BoolExpr exact = all(
                z3.mkEq(lifted, z3.mkFPToBV(z3.mkFPRoundTowardNegative(), units, 128, true)),
                z3.mkEq(lifted, z3.mkFPToBV(z3.mkFPRoundTowardPositive(), units, 128, true)));
        return List.of(
                z3.mkImplies(inWindow, exact),
                any(inWindow, is(lifted, 0)),
                z3.mkEq(escapes(row), z3.mkNot(any(inWindow, z3.mkFPIsZero(value)))));
    }

    private BitVecExpr total(List<BitVecExpr> state) {
        BitVecExpr wraps = z3.mkConcat(z3.mkExtract(63, 1, state.get(digits)), z3.mkBV(0, 64 * digits));
        return z3.mkBVAdd(z3.mkSignExt(63, digitsOf(state)), wraps);
    }

    private BitVecExpr digitsOf(List<BitVecExpr> state) {
        return digits == 1 ? state.getFirst() : z3.mkConcat(state.get(1), state.get(0));
    }

    private BoolExpr hasRows(List<BitVecExpr> state) {
        return is(z3.mkExtract(0, 0, state.get(digits)), 1);
    }

    /** Whether 2^60 rows could add up to this. */
    private BoolExpr isPossible(BitVecExpr total) {
        BitVecExpr most = z3.mkBV(BigInteger.ONE.shiftLeft(64 * digits - 1 + 60).toString(), width);
        return all(z3.mkBVSLE(z3.mkBVNeg(most), total), z3.mkBVSLE(total, most));
    }

    private BoolExpr hasSign(List<BitVecExpr> row, boolean nonNegative) {
        FPExpr value = asDouble(row.getFirst());
        return switch (summand) {
            case LONG, SQUARE, SHIFTED -> hasSign(row.getFirst(), nonNegative);
            case WIDE -> hasSign(z3.mkConcat(row.get(0), row.get(1)), nonNegative);
            case DOUBLE -> nonNegative ? z3.mkFPGEq(value, number(0)) : z3.mkFPLEq(value, number(0));
        };
    }

    private BoolExpr hasSign(BitVecExpr integer, boolean nonNegative) {
        BitVecExpr zero = z3.mkBV(0, integer.getSortSize());
        return nonNegative ? z3.mkBVSGE(integer, zero) : z3.mkBVSLE(integer, zero);
    }

    private FPExpr number(double value) {
        return z3.mkFP(value, z3.mkFPSort64());
    }
}
