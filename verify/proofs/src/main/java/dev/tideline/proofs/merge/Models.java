package dev.tideline.proofs.merge;

import com.microsoft.z3.BoolExpr;
import com.microsoft.z3.Context;
import com.microsoft.z3.IntExpr;
import dev.tideline.algebra.Law;
import dev.tideline.algebra.ProvedLaws;
import dev.tideline.algebra.state.JoinedTexts;
import dev.tideline.algebra.state.TextExtreme;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * States of no fixed size. These are models, not the code that runs, which tests compare with them.
 * A container is modelled by what it holds for one arbitrary key, which covers every key.
 */
final class Models {
    private Models() {}

    /** A model whose state is a few natural numbers, all zero when it is empty. */
    abstract static class Model extends Subject<IntExpr> {
        private final String name;
        private final int parts;

        Model(Context z3, String name, int parts) {
            super(z3);
            this.name = name;
            this.parts = parts;
        }

        @Override
        String name() {
            return name;
        }

        @Override
        String hash() {
            return ProvedLaws.MODEL;
        }

        @Override
        List<IntExpr> state(String name) {
            return IntStream.range(0, parts)
                    .mapToObj(part -> natural(name + part))
                    .toList();
        }

        @Override
        List<IntExpr> identity() {
            return Collections.nCopies(parts, number(0));
        }

        IntExpr natural(String name) {
            IntExpr integer = z3.mkIntConst(name);
            return choose(z3.mkLt(integer, number(0)), number(0), integer);
        }

        IntExpr number(long value) {
            return z3.mkInt(value);
        }

        IntExpr choose(BoolExpr condition, IntExpr then, IntExpr otherwise) {
            return (IntExpr) z3.mkITE(condition, then, otherwise);
        }

        IntExpr plus(IntExpr a, IntExpr b) {
            return (IntExpr) z3.mkAdd(a, b);
        }
    }

    /**
     * The first K rows of an order, for any K: how many of the rows kept sort at or before some row.
     * A distinct set is the same with K = 1, counting the rows kept that equal some row.
     */
    static final class AtMost extends Model {
        private final IntExpr limit;

        private AtMost(Context z3, String name, IntExpr limit) {
            super(z3, name, 1);
            this.limit = choose(z3.mkLt(limit, number(0)), number(0), limit);
        }

        static AtMost distinctSet(Context z3) {
            return new AtMost(z3, "distinct set", z3.mkInt(1));
        }

        static AtMost topK(Context z3, IntExpr k) {
            return new AtMost(z3, "top-k", k);
        }

        @Override
        List<IntExpr> state(String name) {
            return kept(natural(name));
        }

        @Override
        List<IntExpr> merge(List<IntExpr> left, List<IntExpr> right) {
            return kept(plus(left.getFirst(), right.getFirst()));
        }

        /** Cutting each part short loses nothing that cutting the whole would keep. */
        @Override
        Map<Law, List<BoolExpr>> meaning() {
            IntExpr x = natural("x");
            IntExpr y = natural("y");
            return Map.of(Law.SPECIFIED, List.of(same(merge(kept(x), kept(y)), kept(plus(x, y)))));
        }

        private List<IntExpr> kept(IntExpr rows) {
            return List.of(choose(z3.mkLt(rows, limit), rows, limit));
        }
    }

    /** Rows kept with their repeats: how many equal some row. */
    static final class Bag extends Model {
        Bag(Context z3) {
            super(z3, JoinedTexts.MODEL, 1);
        }

        @Override
        List<IntExpr> merge(List<IntExpr> left, List<IntExpr> right) {
            return List.of(plus(left.getFirst(), right.getFirst()));
        }

        /** Merging in one more copy of the row adds exactly one. */
        @Override
        Map<Law, List<BoolExpr>> meaning() {
            List<IntExpr> held = state("held");
            return Map.of(
                    Law.SPECIFIED,
                    List.of(z3.mkEq(z3.mkSub(merge(held, List.of(number(1))).getFirst(), held.getFirst()), number(1))));
        }
    }

    /** A map from keys to sums, as in GROUP BY and the bands of an exact sum: 1 if the key is there, and its sum. */
    static final class MapOfSums extends Model {
        MapOfSums(Context z3) {
            super(z3, "map of sums", 2);
        }

        @Override
        List<IntExpr> state(String name) {
            BoolExpr present = z3.mkBoolConst(name + "present");
            return List.of(choose(present, number(1), number(0)), choose(present, z3.mkIntConst(name), number(0)));
        }

        @Override
        List<IntExpr> merge(List<IntExpr> left, List<IntExpr> right) {
            IntExpr sum = choose(has(right), plus(left.getLast(), right.getLast()), left.getLast());
            return List.of(choose(has(left), number(1), right.getFirst()), choose(has(left), sum, right.getLast()));
        }

        @Override
        Map<Law, List<BoolExpr>> meaning() {
            List<IntExpr> a = state("a");
            List<IntExpr> b = state("b");
            return Map.of(
                    Law.SPECIFIED,
                    List.of(
                            z3.mkEq(has(merge(a, b)), any(has(a), has(b))),
                            z3.mkEq(merge(a, b).getLast(), plus(a.getLast(), b.getLast()))));
        }

        private BoolExpr has(List<IntExpr> state) {
            return z3.mkEq(state.getFirst(), number(1));
        }
    }

    /**
     * The best row where text is involved, or a map's entry for a key. Each argument is its rank, from
     * 1, in its type's order: a claim mentions finitely many values, so they can always be ranked.
     */
    static final class BestRow extends Model {
        private final boolean greatest;

        BestRow(Context z3, boolean greatest, int arguments) {
            super(z3, TextExtreme.model(greatest, arguments), arguments);
            this.greatest = greatest;
        }

        @Override
        List<IntExpr> state(String name) {
            BoolExpr empty = z3.mkBoolConst(name + "empty");
            return row(name).stream()
                    .map(rank -> choose(empty, number(0), rank))
                    .toList();
        }

        @Override
        List<IntExpr> merge(List<IntExpr> held, List<IntExpr> offered) {
            BoolExpr better = greatest ? before(held, offered) : before(offered, held);
            BoolExpr wins = all(z3.mkNot(same(offered, identity())), any(same(held, identity()), better));
            return IntStream.range(0, held.size())
                    .mapToObj(argument -> choose(wins, offered.get(argument), held.get(argument)))
                    .toList();
        }

        @Override
        Map<Law, List<BoolExpr>> meaning() {
            List<IntExpr> x = row("x");
            List<IntExpr> y = row("y");
            List<IntExpr> best = merge(x, y);
            BoolExpr beaten = greatest ? any(before(best, x), before(best, y)) : any(before(x, best), before(y, best));
            return Map.of(
                    Law.SPECIFIED, List.of(any(same(best, x), same(best, y)), z3.mkNot(beaten)),
                    Law.RISES, List.of(z3.mkGe(best.getFirst(), x.getFirst())),
                    Law.FALLS, List.of(z3.mkLe(best.getFirst(), x.getFirst())));
        }

        private List<IntExpr> row(String name) {
            return super.state(name).stream().map(rank -> plus(rank, number(1))).toList();
        }

        private BoolExpr before(List<IntExpr> x, List<IntExpr> y) {
            return any(
                    z3.mkLt(x.getLast(), y.getLast()),
                    all(z3.mkEq(x.getLast(), y.getLast()), z3.mkLt(x.getFirst(), y.getFirst())));
        }
    }
}
