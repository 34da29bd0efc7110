package dev.tideline.proofs.merge;

import com.microsoft.z3.BitVecExpr;
import com.microsoft.z3.BoolExpr;
import com.microsoft.z3.Context;
import dev.tideline.algebra.Law;
import dev.tideline.algebra.term.Fold;
import java.util.List;
import java.util.Map;

/** A count is the number of rows, of which there are fewer than 2^60. */
final class CountSubject extends FoldSubject {
    CountSubject(Context z3, Fold fold) {
        super(z3, fold);
    }

    @Override
    Map<Law, List<BoolExpr>> meaning() {
        BitVecExpr a = state("a").getFirst();
        BitVecExpr b = state("b").getFirst();
        BitVecExpr merged = merge(List.of(a), List.of(b)).getFirst();
        BoolExpr possible = all(z3.mkBVULT(a, word(1L << 60)), z3.mkBVULT(b, word(1L << 60)));
        return Map.of(
                Law.SPECIFIED,
                List.of(
                        is(identity().getFirst(), 0),
                        is(lift(row("x")).getFirst(), 1),
                        z3.mkEq(merged, z3.mkBVAdd(a, b))),
                Law.RISES,
                List.of(z3.mkImplies(possible, z3.mkBVSGE(merged, a))),
                Law.FALLS,
                List.of(z3.mkImplies(possible, z3.mkBVSLE(merged, a))));
    }
}
