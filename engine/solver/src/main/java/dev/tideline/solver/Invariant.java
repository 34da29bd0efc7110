package dev.tideline.solver;

import com.microsoft.z3.BoolExpr;
import com.microsoft.z3.Context;
import com.microsoft.z3.Expr;
import com.microsoft.z3.RealSort;
import dev.tideline.solver.Symbols.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Facts about every state that rows can produce, such as "the count is positive". Many laws hold only
 * of those states. We guess freely, then drop each guess that lift or merge could break until none can be.
 */
record Invariant(Symbols symbols, List<Function<List<Value>, BoolExpr>> facts) {
    BoolExpr of(List<Value> state) {
        return symbols.all(facts.stream().map(fact -> fact.apply(state)).toList());
    }

    /** Takes any row, what may be assumed of it, and any two states. */
    static Invariant find(
            Claims claims,
            List<Value> row,
            BoolExpr assumed,
            List<Value> a,
            List<Value> b,
            Predicate<BoolExpr> proves) {
        Context z3 = claims.z3();
        Invariant invariant = new Invariant(claims.symbols(), guesses(z3, a.size()));
        List<Value> lifted = claims.lift(row);
        invariant.facts.removeIf(fact -> !proves.test(z3.mkImplies(assumed, fact.apply(lifted))));
        List<Value> merged = claims.merge(a, b);
        boolean dropped = true;
        while (dropped) {
            BoolExpr both = z3.mkAnd(invariant.of(a), invariant.of(b));
            dropped = invariant.facts.removeIf(fact -> !proves.test(z3.mkImplies(both, fact.apply(merged))));
        }
        return invariant;
    }

    private static List<Function<List<Value>, BoolExpr>> guesses(Context z3, int fields) {
        Expr<RealSort> zero = z3.mkReal(0);
        List<Function<Value, BoolExpr>> shapes = List.of(
                value -> z3.mkNot(value.isNull()),
                value -> z3.mkOr(value.isNull(), z3.mkGt(value.number(), zero)),
                value -> z3.mkOr(value.isNull(), z3.mkGe(value.number(), zero)),
                value -> z3.mkOr(value.isNull(), z3.mkLe(value.number(), zero)),
                value -> z3.mkOr(value.isNull(), z3.mkEq(value.number(), zero), z3.mkEq(value.number(), z3.mkReal(1))));
        List<Function<List<Value>, BoolExpr>> guesses = new ArrayList<>();
        for (int i = 0; i < fields; i++) {
            int field = i;
            shapes.forEach(shape -> guesses.add(state -> shape.apply(state.get(field))));
        }
        return guesses;
    }
}
