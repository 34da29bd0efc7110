package dev.tideline.proofs.merge;

import com.microsoft.z3.BitVecExpr;
import com.microsoft.z3.BoolExpr;
import com.microsoft.z3.Context;
import dev.tideline.algebra.fold.BriefSums;
import dev.tideline.algebra.term.Fold;
import dev.tideline.algebra.term.Shortcut;
import dev.tideline.algebra.term.Term;
import java.util.List;

/**
 * A sum's shortcut reaches the very words that the full fold would. The proof is by induction on the rows of a
 * brief state, whose words stay within so much for each row.
 */
final class ShortcutClaims {
    /** Wide enough that no bound wraps. */
    private static final int SPARE_BITS = 8;

    private final FoldSubject full;
    private final Shortcut shortcut;
    private final Fold brief;
    private final Context z3;

    ShortcutClaims(FoldSubject full, Shortcut shortcut) {
        this.full = full;
        this.shortcut = shortcut;
        this.brief = shortcut.brief();
        this.z3 = full.z3;
    }

    List<BoolExpr> all() {
        List<BitVecExpr> empty = brief.identity().stream().map(full::word).toList();
        List<BitVecExpr> state = full.words("s", brief.words());
        List<BitVecExpr> next = full.words("t", brief.words());
        List<BitVecExpr> one = merge(empty, next);
        BitVecExpr rows = z3.mkBVConst("n", 64);
        BoolExpr hasRoom = full.all(
                holds(state, rows), z3.mkBVULT(rows, full.word(shortcut.mostRows())), holds(one, full.word(1)));

        List<BitVecExpr> row = full.row("x");
        List<BitVecExpr> lifted = merge(empty, of(brief.lift(), row));
        List<BitVecExpr> leftOver = of(shortcut.leftovers(full.fold).lift(), row);
        BoolExpr taken = full.is(of(List.of(brief.escapes()), row).getFirst(), 0);
        return List.of(
                full.all(holds(empty, full.word(0)), full.same(widen(empty), full.identity())),
                z3.mkImplies(hasRoom, holds(merge(state, next), z3.mkBVAdd(rows, full.word(1)))),
                z3.mkImplies(hasRoom, full.same(widen(merge(state, next)), full.merge(widen(state), widen(one)))),
                z3.mkImplies(taken, full.all(holds(lifted, full.word(1)), z3.mkNot(full.escapes(row)))),
                z3.mkImplies(taken, full.same(widen(lifted), full.lift(row))),
                z3.mkImplies(taken, full.same(leftOver, full.identity())),
                full.any(taken, full.same(leftOver, full.lift(row))));
    }

    /** Whether this many rows could have made the state. */
    private BoolExpr holds(List<BitVecExpr> state, BitVecExpr rows) {
        if (state.size() == 1) {
            return isWithin(z3.mkBVASHR(state.getFirst(), full.word(1)), rows, BriefSums.LONG_BITS);
        }
        if (state.size() == 2) {
            return full.all(isWithin(state.get(0), rows, BriefSums.LONG_BITS), z3.mkEq(state.get(1), rows));
        }
        return full.all(
                isWithin(state.get(0), rows, BriefSums.HALF_BITS),
                isWithin(state.get(1), rows, BriefSums.HALF_BITS),
                z3.mkEq(state.get(2), rows));
    }

    /** Whether that many signed numbers below two to the given power could add up to the sum. */
    private BoolExpr isWithin(BitVecExpr sum, BitVecExpr rows, int bits) {
        BitVecExpr wideSum = z3.mkSignExt(SPARE_BITS, sum);
        BitVecExpr wideRows = z3.mkZeroExt(SPARE_BITS, rows);
        BitVecExpr bound = z3.mkBVSHL(wideRows, z3.mkBV(bits, 64 + SPARE_BITS));
        return full.all(z3.mkBVSLE(z3.mkBVNeg(bound), wideSum), z3.mkBVSLE(wideSum, z3.mkBVSub(bound, wideRows)));
    }

    private List<BitVecExpr> merge(List<BitVecExpr> left, List<BitVecExpr> right) {
        return brief.merge().stream()
                .map(new Translation(z3, left, right, null)::of)
                .toList();
    }

    private List<BitVecExpr> widen(List<BitVecExpr> state) {
        return of(shortcut.emptying(full.fold).lift(), state);
    }

    private List<BitVecExpr> of(List<Term> terms, List<BitVecExpr> inputs) {
        return terms.stream().map(new Translation(z3, null, null, inputs)::of).toList();
    }
}
