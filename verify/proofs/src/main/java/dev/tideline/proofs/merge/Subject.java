package dev.tideline.proofs.merge;

import com.microsoft.z3.BoolExpr;
import com.microsoft.z3.Context;
import com.microsoft.z3.Expr;
import dev.tideline.algebra.Law;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A merge as Z3 sees it. A state is a list of expressions of type {@code E}. */
abstract class Subject<E extends Expr<?>> {
    final Context z3;

    Subject(Context z3) {
        this.z3 = z3;
    }

    abstract String name();

    /** What the laws are recorded against. */
    abstract String hash();

    /** Any state at all. */
    abstract List<E> state(String name);

    abstract List<E> identity();

    abstract List<E> merge(List<E> left, List<E> right);

    /** What the state means: the claims behind {@link Law#SPECIFIED}, and behind motions if it has an order. */
    abstract Map<Law, List<BoolExpr>> meaning();

    /** Each law holds if all its claims do. They are apart because Z3 is faster on small ones. */
    final Map<Law, List<BoolExpr>> claims() {
        List<E> a = state("a");
        List<E> b = state("b");
        Map<Law, List<BoolExpr>> claims = new EnumMap<>(Law.class);
        claims.putAll(meaning());
        claims.put(Law.ASSOCIATIVE, associativity(a, b, state("c")));
        claims.put(Law.COMMUTATIVE, List.of(same(merge(a, b), merge(b, a))));
        claims.put(Law.IDENTITY, List.of(same(merge(identity(), a), a), same(merge(a, identity()), a)));
        claims.put(Law.IDEMPOTENT, List.of(same(merge(a, a), a)));
        return claims;
    }

    List<BoolExpr> associativity(List<E> a, List<E> b, List<E> c) {
        return List.of(same(merge(merge(a, b), c), merge(a, merge(b, c))));
    }

    final BoolExpr same(List<E> left, List<E> right) {
        return z3.mkAnd(IntStream.range(0, left.size())
                .mapToObj(part -> z3.mkEq(left.get(part), right.get(part)))
                .toArray(BoolExpr[]::new));
    }

    final BoolExpr all(BoolExpr... claims) {
        return z3.mkAnd(claims);
    }

    final BoolExpr any(BoolExpr... claims) {
        return z3.mkOr(claims);
    }
}
