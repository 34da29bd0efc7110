package dev.tideline.proofs.merge;

import com.microsoft.z3.BitVecExpr;
import com.microsoft.z3.BoolExpr;
import com.microsoft.z3.Context;
import dev.tideline.algebra.Law;
import dev.tideline.algebra.term.Fold;
import java.util.List;
import java.util.Map;

/** Each bit of BIT_AND is set if every row sets it, and of BIT_OR if some row does. */
final class BitsSubject extends FoldSubject {
    private final boolean every;

    BitsSubject(Context z3, Fold fold, boolean every) {
        super(z3, fold);
        this.every = every;
    }

    @Override
    Map<Law, List<BoolExpr>> meaning() {
        List<BitVecExpr> a = state("a");
        List<BitVecExpr> b = state("b");
        List<BitVecExpr> row = row("x");
        return Map.of(
                Law.SPECIFIED,
                List.of(
                        z3.mkNot(hasRows(identity())),
                        all(hasRows(lift(row)), z3.mkEq(bit(lift(row)), bit(row))),
                        z3.mkEq(hasRows(merge(a, b)), any(hasRows(a), hasRows(b))),
                        z3.mkEq(bit(merge(a, b)), every ? all(bit(a), bit(b)) : any(bit(a), bit(b)))));
    }

    private BoolExpr bit(List<BitVecExpr> words) {
        return is(z3.mkExtract(0, 0, z3.mkBVLSHR(words.getFirst(), z3.mkZeroExt(58, z3.mkBVConst("bit", 6)))), 1);
    }

    private BoolExpr hasRows(List<BitVecExpr> state) {
        return z3.mkNot(is(state.getLast(), 0));
    }
}
