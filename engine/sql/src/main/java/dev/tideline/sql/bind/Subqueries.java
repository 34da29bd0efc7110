package dev.tideline.sql.bind;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.sql.tree.ComparisonOperator;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.Exists;
import dev.tideline.sql.tree.ExpressionNode.InSubquery;
import dev.tideline.sql.tree.ExpressionNode.Logical;
import dev.tideline.sql.tree.ExpressionNode.Not;
import dev.tideline.sql.tree.ExpressionNode.NumberLiteral;
import dev.tideline.sql.tree.ExpressionNode.QuantifiedSubquery;
import dev.tideline.sql.tree.ExpressionNode.SubqueryTest;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.tree.QueryNode.Ordered;
import dev.tideline.sql.tree.QueryNode.With;
import dev.tideline.sql.typing.Conditions;
import dev.tideline.sql.typing.Literals;
import dev.tideline.sql.typing.TypedExpression;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Turns subqueries into joins with the block that they appear in. */
final class Subqueries {
    private final Scope scope;
    private final Block block;
    private final SubqueryGuard guard;

    Subqueries(Scope scope) {
        this(scope, SubqueryGuard.NONE);
    }

    Subqueries(Scope scope, SubqueryGuard guard) {
        this.scope = scope;
        this.block = scope.block();
        this.guard = guard;
    }

    /** @param plain null if it has a subquery, which is bound only when its turn comes */
    record Conjunct(ExpressionNode node, Expression plain) {
        boolean hasSubquery() {
            return plain == null;
        }
    }

    /**
     * Applies a WHERE, HAVING or inner ON. Conditions without a subquery go first, and so thin out the rows, unless
     * they can fail: a subquery that is written before them may be their guard.
     */
    void restrict(ExpressionNode condition, String clause) {
        // The whole of a HAVING may be a key of the groups.
        List<ExpressionNode> parts = block.isGrouped() && !Syntax.hasSubquery(condition)
                ? List.of(condition)
                : Syntax.flatten(condition, Logical.Connective.AND);
        List<Conjunct> conjuncts = parts.stream()
                .flatMap(node -> Syntax.hasSubquery(node)
                        ? Stream.of(new Conjunct(node, null))
                        : Expressions.conjuncts(new ExpressionBinder(scope).condition(node, clause)).stream()
                                .map(plain -> new Conjunct(node, plain)))
                .toList();
        List<ExpressionNode> tests = conjuncts.stream()
                .filter(Conjunct::hasSubquery)
                .map(Conjunct::node)
                .toList();
        // Groups have no items, and random() is drawn for whole rows.
        if (!tests.isEmpty() && !block.isGrouped() && tests.stream().noneMatch(RandomDraws::occursIn)) {
            conjuncts = new FromItems(scope, clause).joinByLateKeys(conjuncts);
        }
        List<Expression> first = new ArrayList<>();
        List<Runnable> later = new ArrayList<>();
        for (Conjunct conjunct : conjuncts) {
            Expression plain = conjunct.plain();
            if (conjunct.hasSubquery()) {
                later.add(() -> restrictBySubquery(conjunct.node(), clause));
            } else if (later.isEmpty() || !block.relation().mayFail(plain)) {
                first.add(plain);
            } else {
                later.add(() -> block.filterLate(plain));
            }
        }
        filter(Expressions.and(first));
        later.forEach(Runnable::run);
    }

    /** Tests of subqueries become semi and anti joins, which stream. */
    void restrictBySubquery(ExpressionNode conjunct, String clause) {
        ExpressionNode inner = conjunct;
        boolean negated = false;
        while (inner instanceof Not not) {
            inner = not.operand();
            negated = !negated;
        }
        if (inner instanceof SubqueryTest test
                && block.alreadyBound(inner).isEmpty()
                && block.alreadyBound(conjunct).isEmpty()) {
            Search search = search(test);
            keep(search, search.negated() != negated);
        } else {
            filter(new ExpressionBinder(scope).condition(conjunct, clause));
        }
    }

    private void filter(Expression condition) {
        block.replace(block.relation().filter(condition));
    }

    /** Every test of a subquery asks whether a condition holds for any of its rows, or is the negation of that. */
    private record Search(Relation rows, Expression condition, boolean negated) {}

    private Search search(SubqueryTest test) {
        return switch (test) {
            case Exists exists -> {
                // PostgreSQL too makes a join of this, and draws once for the tables in it.
                Result any = scope.binding().draws().once(() -> QueryBinder.bind(scope, withoutLimit(exists.query())));
                yield new Search(protect(Ordering.firstOfRecursion(any.relation())), Expression.TRUE, false);
            }
            case InSubquery in -> search(in.value(), ComparisonOperator.EQUAL, in.query(), in.negated());
            case QuantifiedSubquery quantified -> {
                boolean all = quantified.all();
                ComparisonOperator comparison = ComparisonOperator.of(quantified.operator())
                        .orElseThrow(
                                () -> Syntax.unsupported(test.span(), quantified.operator() + (all ? " ALL" : " ANY")));
                yield search(quantified.value(), all ? comparison.negated() : comparison, quantified.query(), all);
            }
        };
    }

    private Search search(ExpressionNode value, ComparisonOperator comparison, QueryNode query, boolean negated) {
        List<TypedExpression> left = Syntax.members(value).stream()
                .map(new ExpressionBinder(scope, guard)::term)
                .toList();
        Result result = bind(query);
        Expression condition = RowComparison.of(comparison, left, result.terms());
        SubqueryGuard affordable = guardIf(isEquality(condition) && Decorrelation.isEquated(result.relation()));
        return new Search(result.relation(), affordable.protect(condition, result.relation(), block), negated);
    }

    private Result bind(QueryNode query) {
        RandomDraws draws = scope.binding().draws();
        Result result = draws.once(() -> draws.unlessCorrelated(() -> QueryBinder.bind(scope, query)));
        return new Result(protect(result.relation()), result.fields());
    }

    private Relation protect(Relation subquery) {
        return guardIf(Decorrelation.isEquated(subquery)).protect(subquery, block);
    }

    /**
     * A guarded value depends on the subqueries before it. Unless it is only a join's key, this one must then read all
     * those again, so a long chain would double the plan at each link. Its later links go unguarded instead.
     */
    private SubqueryGuard guardIf(boolean onlyKeys) {
        return guard.admitsAll() || onlyKeys || !block.isTooLargeToDouble() ? guard : SubqueryGuard.NONE;
    }

    /** Whether there is a first row does not depend on how many more are wanted. */
    private static QueryNode withoutLimit(QueryNode query) {
        if (query instanceof With with) {
            return new With(with.recursive(), with.tables(), withoutLimit(with.body()), with.span());
        }
        return query instanceof Ordered limited
                        && limited.offset() == null
                        && limited.limit() instanceof NumberLiteral count
                        && count.value().compareTo(BigDecimal.ONE) >= 0
                ? new Ordered(limited.query(), limited.keys(), null, null, false, limited.span())
                : query;
    }

    /** Keeps the block's rows for which the search is TRUE or, if negated, FALSE. */
    private void keep(Search search, boolean negated) {
        Relation rows = search.rows();
        Expression condition = search.condition();
        if (!negated || !mayBeUnknown(search)) {
            block.join(negated ? JoinKind.ANTI : JoinKind.SEMI, rows, condition);
        } else if (isEquality(condition) && !rows.isCorrelated() && rows.covers(side(condition, 1))) {
            Relation.With right = rows.compute(List.of(side(condition, 1)));
            Relation.With left = block.relation().compute(List.of(side(condition, 0)));
            Plan.Join.Key key = new Plan.Join.Key(position(left), position(right), false);
            block.replace(left.relation()
                    .withPlan(new Plan.Join(
                            JoinKind.NOT_IN,
                            left.relation().plan(),
                            right.relation().plan(),
                            List.of(key),
                            Expression.TRUE)));
        } else {
            block.join(JoinKind.ANTI, rows, notFalse(condition));
        }
    }

    private boolean mayBeUnknown(Search search) {
        return Expressions.conjuncts(search.condition()).stream()
                .anyMatch(part -> !isEquality(part)
                        || block.relation().mayBeNull(side(part, 0))
                        || search.rows().mayBeNull(side(part, 1)));
    }

    /** A test of a subquery as a value: TRUE, FALSE or NULL. */
    Expression truth(SubqueryTest test) {
        Search search = search(test);
        Expression condition = search.condition();
        boolean mayBeUnknown = mayBeUnknown(search);
        Relation rows = mayBeUnknown ? search.rows().repeatable() : search.rows();
        Expression found = anyRow(rows, condition);
        if (mayBeUnknown) {
            // Asking about each side apart keeps a comparison of all pairs out of the plan. In either form, a row
            // that has its witness finds what it looks for, and so does not wait.
            Expression unknown =
                    isEquality(condition) && rows.covers(side(condition, 1)) && Decorrelation.isEquated(rows)
                            ? Conditions.or(List.of(
                                    anyNull(rows, side(condition, 1), found),
                                    Expressions.and(
                                            List.of(isNull(side(condition, 0)), anyRow(rows, Expression.TRUE)))))
                            : anyRow(rows, notFalse(condition));
            found = Conditions.choose(found, Expression.TRUE, unknown, Literals.UNKNOWN, Literals.FALSE);
        }
        return Conditions.notIf(search.negated(), found);
    }

    /**
     * Whether the value is NULL in any row, which matters only where no row was found. So where one was, this asks
     * for a value that is not NULL, which there must be, and the row goes on without waiting.
     */
    private Expression anyNull(Relation rows, Expression value, Expression found) {
        return anyRow(rows, Expressions.test(Function.EQUAL, isNull(value), Conditions.not(found)));
    }

    /** A left join with a DISTINCT, both of which let a match through at once. Counting the rows would wait. */
    private Expression anyRow(Relation rows, Expression condition) {
        Relation matching = rows.filter(condition);
        Relation keys = Aggregation.of(matching, List.of(), List.of()).relation();
        // Without keys there would be a group even with no rows, so then the mark is the key.
        boolean keyless = keys.variables().isEmpty();
        Relation.With marked = marked(keyless ? matching : keys.withPlan(keys.plan()));
        Relation.With once = keyless ? Aggregation.of(marked.relation(), marked.values(), List.of()) : marked;
        block.lookUp(once.relation());
        return Expressions.test(Function.IS_NOT_NULL, once.values().getFirst());
    }

    /** Adds a column that only a left join's padding can make NULL. */
    private static Relation.With marked(Relation rows) {
        Relation.With marked = rows.compute(List.of(Expression.TRUE));
        Plan.Project project = (Plan.Project) marked.relation().plan();
        List<Column> columns = new ArrayList<>(project.columns());
        columns.set(columns.size() - 1, new Column("matched", Type.BOOLEAN, false));
        return new Relation.With(
                marked.relation().withPlan(new Plan.Project(project.input(), project.expressions(), columns)),
                marked.values());
    }

    Expression scalar(QueryNode query) {
        Result result = bind(query);
        if (result.fields().size() != 1) {
            throw Syntax.syntaxError("subquery must return only one column");
        }
        return onlyValue(result);
    }

    /** The value in the first row of a query that has been bound, as a function gives it. */
    Expression first(Result rows) {
        Result first = rows.relation().oneRow()
                        || Plans.hasAtMostOneRow(rows.relation().plan())
                ? rows
                : Ordering.FIRST_ROW.apply(scope, rows, List.of());
        return onlyValue(new Result(protect(first.relation()), first.fields()));
    }

    private Expression onlyValue(Result result) {
        Relation rows = result.relation();
        Expression value = result.values().getFirst();
        if (rows.oneRow()) {
            block.lookUp(rows);
            return value;
        }
        if (!rows.isCorrelated() && rows.covers(value) && (guard.admitsAll() || Plans.hasAtMostOneRow(rows.plan()))) {
            Relation.With only = Aggregation.of(rows, List.of(), List.of(Measure.of(BuiltIn.SINGLE_VALUE, value)));
            block.lookUp(only.relation());
            return only.values().getFirst();
        }
        // Several rows, or a failing expression, are an error only where an outer row asks. The least of one row is
        // that row.
        List<Reference> inputs = List.copyOf(Decorrelation.variables(List.of(value), rows::has));
        List<Measure> measures = new ArrayList<>(
                inputs.stream().map(input -> Measure.of(BuiltIn.MIN, input)).toList());
        measures.add(Measure.ROW_COUNT);
        Relation.With counted = Aggregation.of(rows, List.of(), measures);
        block.lookUp(counted.relation());
        Expression count = counted.values().getLast();
        Expression outside = Expressions.replace(
                value, input -> inputs.contains(input) ? counted.values().get(inputs.indexOf(input)) : input);
        return Conditions.choose(
                Expressions.test(Function.GREATER, count, Literals.bigint(0)),
                new Call(Function.ONLY_VALUE, List.of(outside, count), value.type()),
                new Literal(null, value.type()));
    }

    private static boolean isEquality(Expression condition) {
        return condition instanceof Call call && call.function() == Function.EQUAL;
    }

    private static Expression side(Expression equality, int index) {
        return ((Call) equality).arguments().get(index);
    }

    private static Expression notFalse(Expression condition) {
        return Conditions.not(Expressions.test(Function.IS_TRUE, Conditions.not(condition)));
    }

    private static Expression isNull(Expression value) {
        return Expressions.test(Function.IS_NULL, value);
    }

    private static int position(Relation.With computed) {
        return computed.relation().position(computed.values().getFirst());
    }
}
