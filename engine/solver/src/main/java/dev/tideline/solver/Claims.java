package dev.tideline.solver;

import com.microsoft.z3.BoolExpr;
import com.microsoft.z3.Context;
import dev.tideline.algebra.Law;
import dev.tideline.algebra.defined.Definition;
import dev.tideline.solver.Symbols.Value;
import java.util.List;
import java.util.stream.Stream;

/** What the laws say of an analyst's aggregate, for given states. */
record Claims(Context z3, Symbols symbols, Definition definition) {
    List<Value> lift(List<Value> row) {
        return symbols.of(definition.lift(), row);
    }

    List<Value> merge(List<Value> first, List<Value> second) {
        return symbols.of(
                definition.merge(),
                Stream.concat(first.stream(), second.stream()).toList());
    }

    BoolExpr of(Law law, List<Value> a, List<Value> b, List<Value> c) {
        return switch (law) {
            case SPECIFIED -> z3.mkAnd(symbols.succeeds(a), symbols.succeeds(merge(a, b)));
            case COMMUTATIVE -> symbols.same(merge(a, b), merge(b, a));
            case ASSOCIATIVE -> symbols.same(merge(merge(a, b), c), merge(a, merge(b, c)));
            case IDEMPOTENT -> symbols.same(merge(a, a), a);
            case RISES, FALLS -> moves(law, a, merge(a, b));
            case IDENTITY, FOLLOWS_SIGN -> throw new IllegalArgumentException(law + " is not about three states");
        };
    }

    /** A result may turn from NULL or an error into a value, but never back. */
    private BoolExpr moves(Law direction, List<Value> earlier, List<Value> later) {
        Value before = symbols.of(definition.finalizer(), earlier);
        Value after = symbols.of(definition.finalizer(), later);
        BoolExpr ordered = direction == Law.RISES
                ? z3.mkLe(before.number(), after.number())
                : z3.mkGe(before.number(), after.number());
        return z3.mkImplies(isValue(before), z3.mkAnd(isValue(after), ordered));
    }

    private BoolExpr isValue(Value result) {
        return z3.mkNot(z3.mkOr(result.isNull(), result.fails()));
    }
}
