package dev.tideline.sql.bind;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.WindowCall;
import dev.tideline.sql.tree.FromNode;
import dev.tideline.sql.tree.SyntaxNode;
import dev.tideline.sql.typing.Literals;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Binds random(). A generator would give a row another value in each attempt, in each pass of a join, and in each
 * copy that a rewrite makes. So a draw is a pure function: a hash of the statement's seed, of the call's place in the
 * text, and of columns that tell the row from all others.
 */
final class RandomDraws {
    private final long seed;

    /** By identity, so each use of a WITH query draws the same, as if it had been stored. */
    private final Map<SyntaxNode, Integer> calls = new IdentityHashMap<>();

    private boolean expected;

    /** Counts the calls that PostgreSQL would draw again, if it ran the query that is being bound again. */
    private int redrawn;

    private int drawn;

    RandomDraws(long seed) {
        this.seed = seed;
    }

    static boolean isDraw(SyntaxNode node) {
        return Syntax.calls(node, "random") && node.children().isEmpty();
    }

    static boolean occursIn(SyntaxNode tree) {
        return Syntax.count(tree, RandomDraws::isDraw) > 0;
    }

    void prepareFor(SyntaxNode query) {
        expected |= Syntax.count(query, node -> isDraw(node) || node instanceof FromNode.Sampled) > 0;
    }

    /** Whether scans should bring {@link Table#PLACE} along. */
    boolean areExpected() {
        return expected;
    }

    /** It runs once, as a join, where PostgreSQL would draw again for each outer row. */
    static SqlException inCorrelatedSubquery() {
        return SqlException.notSupported("random() in a correlated subquery");
    }

    /** Binds a subquery, and refuses it if it is correlated and draws, however deep in its FROM. */
    Result unlessCorrelated(Supplier<Result> subquery) {
        int before = redrawn;
        Result result = subquery.get();
        if (redrawn > before && result.isCorrelated()) {
            throw inCorrelatedSubquery();
        }
        return result;
    }

    /** Binds a query whose rows PostgreSQL keeps, however often the query around it runs. */
    <T> T once(Supplier<T> query) {
        int before = redrawn;
        T result = query.get();
        redrawn = before;
        return result;
    }

    /** Binds a function's body. All its calls share the statement's plan, where each would have to draw anew. */
    <T> T refusedIn(Supplier<T> body) {
        int before = drawn;
        T result = body.get();
        if (drawn > before) {
            throw SqlException.notSupported("random() or TABLESAMPLE in a function (pass random() as an argument)");
        }
        return result;
    }

    Expression draw(SyntaxNode call, Block block) {
        drawn++;
        if (block.drawing() != block) {
            Expression value = draw(call, block.drawing());
            return block.drawing().compute(value);
        }
        block.noteDraw();
        redrawn++;
        if (Plans.readsFound(block.relation().plan())) {
            throw SqlException.notSupported("random() in a recursive term");
        }
        List<Expression> arguments = new ArrayList<>(
                List.of(Literals.bigint(seed), Literals.bigint(calls.computeIfAbsent(call, _ -> calls.size()))));
        arguments.addAll(block.identity(RandomDraws::identify));
        return new Call(Function.RANDOM, arguments, Type.DOUBLE);
    }

    /** With a seed of its own, it is the same in every statement, for as long as the table's rows stay where they are stored. */
    Expression forSample(SyntaxNode sample, Block table, Optional<Long> ownSeed) {
        return ownSeed.<Expression>map(given -> new Call(
                        Function.RANDOM,
                        Stream.concat(Stream.of(Literals.bigint(given)), table.identity(RandomDraws::identify).stream())
                                .toList(),
                        Type.DOUBLE))
                .orElseGet(() -> draw(sample, table));
    }

    /** Where rows may be wholly alike, a window numbers the copies. Which copy gets which number cannot matter. */
    private static Relation.With identify(Relation rows) {
        List<Expression> all = new ArrayList<>(rows.variables());
        Optional<List<Integer>> key = key(rows.plan());
        if (key.isPresent()) {
            return new Relation.With(rows, key.get().stream().map(all::get).toList());
        }
        WindowStep copies = new WindowStep(rows.binding(), List.copyOf(all), List.of());
        all.add(copies.position(WindowCall.Position.Kind.ROW_NUMBER));
        return new Relation.With(copies.over(rows), all);
    }

    /** Columns in which no two rows agree, if such are known. */
    private static Optional<List<Integer>> key(Plan plan) {
        List<Integer> all = Plans.positions(0, Plans.width(plan));
        return switch (plan) {
            case Plan.Scan scan ->
                Optional.of(List.of(scan.ordinals().indexOf(scan.table().placeOrdinal())))
                        .filter(key -> !key.contains(-1));
            case Plan.Rows rows
            when new HashSet<>(rows.rows()).size() == rows.rows().size()
                    && rows.types().stream().noneMatch(type -> type.layout() == Type.Layout.DOUBLE) -> Optional.of(all);
            case Plan.Filter _, Plan.Sort _, Plan.Limit _, Plan.Window _ ->
                key(plan.inputs().getFirst());
            case Plan.Aggregate groups ->
                Optional.of(all.subList(0, groups.keys().size()));
            case Plan.Recursion recursion when recursion.distinct() -> Optional.of(all);
            case Plan.Recursion chain
            when chain.countsDepth() && chain.isChain() -> Optional.of(List.of(all.getLast()));
            case Plan.Project project ->
                key(project.input())
                        .map(key -> key.stream()
                                .map(Expressions.references(project.input().columns())::get)
                                .map(project.expressions()::indexOf)
                                .toList())
                        .filter(key -> !key.contains(-1));
            case Plan.Join join when !join.kind().keepsRightColumns() -> key(join.left());
            // A FULL join can pad two different rows into the same NULLs.
            case Plan.Join join
            when join.kind() != JoinKind.FULL ->
                key(join.left())
                        .flatMap(left -> key(join.right())
                                .map(right -> Stream.concat(
                                                left.stream(),
                                                right.stream().map(column -> column + Plans.width(join.left())))
                                        .toList()));
            default -> Optional.empty();
        };
    }
}
