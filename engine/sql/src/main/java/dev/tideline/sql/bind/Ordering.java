package dev.tideline.sql.bind;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.SortKey;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.QueryNode.Ordered;
import dev.tideline.sql.tree.SortItem;
import dev.tideline.sql.tree.Span;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.TypedExpression;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * The ORDER BY, OFFSET and LIMIT of a query. The last two may be null.
 *
 * @param tiedKeys under WITH TIES, rows that equal the last in so many keys are kept too
 */
record Ordering(List<SortItem> keys, ExpressionNode offset, ExpressionNode limit, int tiedKeys) {
    static final Ordering NONE = new Ordering(List.of(), null, null, 0);
    static final Ordering FIRST_ROW =
            new Ordering(List.of(), null, new ExpressionNode.NumberLiteral(BigDecimal.ONE, true, Span.NONE), 0);

    /** A stored view may have a NULL count under WITH TIES, which earlier releases took. */
    static Ordering of(Ordered clauses, boolean isInView) {
        if (clauses.withTies() && clauses.keys().isEmpty()) {
            throw Syntax.syntaxError("WITH TIES cannot be specified without ORDER BY clause");
        }
        // As in PostgreSQL, a NULL that is worked out or passed in means no limit.
        if (!isInView && clauses.withTies() && clauses.limit() instanceof ExpressionNode.NullLiteral) {
            throw new SqlException(SqlState.INVALID_LIMIT, "the count of FETCH FIRST ... WITH TIES must not be NULL");
        }
        return new Ordering(
                clauses.keys(),
                clauses.offset(),
                clauses.limit(),
                clauses.withTies() ? clauses.keys().size() : 0);
    }

    /** In PostgreSQL, clauses inside and outside a query's parentheses are one set: it sorts, then skips, then limits. */
    Ordering and(Ordering other) {
        if (!keys.isEmpty() && !other.keys.isEmpty()
                || offset != null && other.offset != null
                || limit != null && other.limit != null) {
            throw Syntax.syntaxError("a query may have only one ORDER BY, one OFFSET and one LIMIT");
        }
        return new Ordering(
                keys.isEmpty() ? other.keys : keys,
                offset == null ? other.offset : offset,
                limit == null ? other.limit : limit,
                tiedKeys + other.tiedKeys);
    }

    /** With further ascending keys, whose values the caller has already. */
    Ordering withMoreKeys(int count) {
        List<SortItem> all = new ArrayList<>(keys);
        all.addAll(Collections.nCopies(count, SortItem.ascending(new ExpressionNode.NullLiteral(Span.NONE))));
        return new Ordering(all, offset, limit, tiedKeys);
    }

    /** What each key sorts by: the output with that position or name, or else an expression. */
    List<TypedExpression> values(
            List<Field> outputs, java.util.function.Function<ExpressionNode, TypedExpression> expression) {
        List<TypedExpression> values = new ArrayList<>();
        for (SortItem key : keys) {
            ExpressionNode node = key.value();
            OptionalInt position = Syntax.outputPosition(node, outputs.size());
            Optional<Field> output = position.isPresent()
                    ? Optional.of(outputs.get(position.getAsInt()))
                    : Syntax.bareName(node)
                            .flatMap(name ->
                                    Names.find(outputs.stream().distinct().toList(), name));
            values.add(output.isPresent() ? output.get().term() : expression.apply(node));
        }
        return values;
    }

    /** Orders a result that offers nothing to sort by but its outputs. */
    Result apply(Scope scope, Result result) {
        if (equals(NONE)) {
            return result;
        }
        Result computed = result.computed();
        Scope outputs = scope.inside(new Block(computed.relation()), new Names(computed.fields(), Map.of()));
        List<TypedExpression> values = values(computed.fields(), new ExpressionBinder(outputs)::term);
        return apply(scope, new Result(outputs.block().relation(), computed.fields()), values);
    }

    Result apply(Scope scope, Result result, List<TypedExpression> sortValues) {
        long skipped = count(scope, offset, "OFFSET", SqlState.INVALID_OFFSET, 0);
        long kept = count(scope, limit, "LIMIT", SqlState.INVALID_LIMIT, Plan.Sort.ALL);
        boolean limited = skipped > 0 || kept != Plan.Sort.ALL;
        if (!limited && keys.isEmpty()) {
            return result;
        }
        Relation rows = result.relation();
        List<WindowStep.Key> order = keys(sortValues);
        if (tiedKeys > 0 && kept > 0) {
            rows = WindowStep.firstRanks(rows, order.subList(0, tiedKeys), rowsNeeded(skipped, kept));
            kept = Plan.Sort.ALL;
        }
        if (order.isEmpty()) {
            order = rows.order().keysFor(ImpliedOrder.Reach.LIMITS);
            Optional<Relation> first =
                    order.isEmpty() && skipped == 0 && kept == 1 ? FirstBranch.oneRow(rows) : Optional.empty();
            if (first.isPresent()) {
                return new Result(first.get(), result.fields());
            }
            if (order.isEmpty()) {
                rows = rows.withPlan(Depths.inLevels(rows.plan()));
            } else if (!rows.binding().naturalOrders().hasDepth(order)) {
                rows = withoutSpareRows(rows, order, rowsNeeded(skipped, kept));
            }
        } else if (rows.order().startsWith(order)) {
            order = rows.order().keys();
        }
        return new Result(arranged(rows, order, skipped, kept), result.fields());
    }

    private static Relation withoutSpareRows(Relation rows, List<WindowStep.Key> order, long count) {
        List<Expression> keys = order.stream().map(WindowStep.Key::value).toList();
        return count == Plan.Sort.ALL
                        || rows.isCorrelated()
                        || keys.isEmpty()
                        || !keys.stream().allMatch(key -> key instanceof Reference && rows.covers(key))
                ? rows
                : rows.withPlan(UnsortedBranches.limited(
                        rows.plan(), keys.stream().map(rows::position).toList(), count));
    }

    /** One row if there is any, so that EXISTS ends a recursion as a LIMIT would. */
    static Relation firstOfRecursion(Relation rows) {
        List<WindowStep.Key> order = rows.order().keysFor(ImpliedOrder.Reach.LIMITS);
        if (rows.isCorrelated() && Depths.hasNoEnd(rows.plan())) {
            // It is then refused, unless a LIMIT further out ends it.
            rows.binding().naturalOrders().need(order);
        }
        return rows.isCorrelated() || rows.oneRow() || !Depths.hasRecursion(rows.plan())
                ? rows
                : arranged(rows, order, 0, 1);
    }

    /** The rows as the client is to get them. */
    static Relation forOutput(Relation rows) {
        List<WindowStep.Key> order = rows.order().keysFor(ImpliedOrder.Reach.OUTPUT);
        return order.isEmpty() ? rows : arranged(rows, order, 0, Plan.Sort.ALL);
    }

    /**
     * The rows in the order in which an INSERT is to draw their identities, settle their conflicts and return them. Joins and
     * unions scatter them, even those of a policy. A lone list or series is left as it comes.
     */
    static Relation forWrite(Relation rows) {
        List<WindowStep.Key> order = rows.order().keysFor(ImpliedOrder.Reach.LIMITS);
        Plan source = rows.plan();
        while (Plans.isRowByRow(source)) {
            source = source.inputs().getFirst();
        }
        // The rows of an ORDER BY have a sort beneath them.
        if (order.isEmpty() || source.inputs().isEmpty()) {
            return rows;
        }
        rows.binding().naturalOrders().need(order);
        return sorted(rows, order, 0, Plan.Sort.ALL, false);
    }

    private static Relation arranged(Relation rows, List<WindowStep.Key> order, long skipped, long kept) {
        NaturalOrders natural = rows.binding().naturalOrders();
        if (natural.comeAsTheyAre(rows, order)) {
            return rows.withPlan(new Plan.Limit(rows.plan(), skipped, kept));
        }
        natural.need(order);
        // How deep a recursion must go is found by trial runs, which must all see the same rows.
        boolean endsRecursion = kept != Plan.Sort.ALL && natural.hasDepth(order);
        // Of a branch with no order they count only how many rows it has, so its own LIMIT is left to take any.
        Relation settled = endsRecursion ? withoutSpareRows(rows.repeatable(), order, rowsNeeded(skipped, kept)) : rows;
        return sorted(settled, order, skipped, kept, endsRecursion);
    }

    private static Relation sorted(Relation rows, List<WindowStep.Key> order, long skipped, long kept, boolean afresh) {
        boolean limited = skipped > 0 || kept != Plan.Sort.ALL;
        if (rows.isCorrelated() || !order.stream().map(WindowStep.Key::value).allMatch(rows::covers)) {
            Relation first =
                    limited ? WindowStep.firstRows(rows, List.of(), order, skipped, rowsNeeded(skipped, kept)) : rows;
            return first.withOrder(ImpliedOrder.written(order));
        }
        Relation.With sortable =
                rows.compute(order.stream().map(WindowStep.Key::value).toList());
        List<SortKey> sortKeys = new ArrayList<>();
        for (WindowStep.Key key : order) {
            sortKeys.add(key.at(sortable.relation().position(sortable.values().get(sortKeys.size()))));
        }
        Plan plan = sortable.relation().plan();
        boolean sorts = afresh || !order.isEmpty() && !isSorted(plan, sortKeys);
        if (sorts) {
            plan = new Plan.Sort(plan, sortKeys, rowsNeeded(skipped, kept));
        }
        if (skipped > 0 || limited && !sorts) {
            plan = new Plan.Limit(plan, skipped, kept);
        }
        // Later steps can then sort by the same columns.
        List<WindowStep.Key> computed = IntStream.range(0, order.size())
                .mapToObj(index -> order.get(index).of(sortable.values().get(index)))
                .toList();
        return sortable.relation().withPlan(plan).withOrder(ImpliedOrder.written(computed));
    }

    /** Whether the plan gives its rows in this order as it is. */
    private static boolean isSorted(Plan plan, List<SortKey> keys) {
        return switch (plan) {
            case Plan.Sort sort ->
                sort.keys().size() >= keys.size()
                        && sort.keys().subList(0, keys.size()).equals(keys);
            case Plan.Filter _, Plan.Limit _ -> isSorted(plan.inputs().getFirst(), keys);
            case Plan.Project project ->
                keys.stream()
                                .allMatch(key -> project.expressions().get(key.column()) instanceof Reference copy
                                        && copy.column() == key.column())
                        && isSorted(project.input(), keys);
            default -> false;
        };
    }

    static long rowsNeeded(long skipped, long kept) {
        return kept > Plan.Sort.ALL - skipped ? Plan.Sort.ALL : skipped + kept;
    }

    List<WindowStep.Key> keys(List<TypedExpression> values) {
        return IntStream.range(0, keys.size())
                .mapToObj(index -> key(keys.get(index), values.get(index)))
                .toList();
    }

    static WindowStep.Key key(SortItem key, TypedExpression value) {
        if (key.operator() != null) {
            throw Syntax.unsupported(key.span(), "ORDER BY with USING");
        }
        return new WindowStep.Key(Coercions.sortable(value), key.descending(), key.nullsFirst());
    }

    private static long count(Scope scope, ExpressionNode node, String clause, SqlState ifNegative, long otherwise) {
        if (node == null) {
            return otherwise;
        }
        Literal literal = constant(scope, node, new Column(clause, Type.BIGINT, true));
        if (literal.value() instanceof Long rows && rows < 0) {
            throw new SqlException(ifNegative, clause + " must be a BIGINT, and not negative");
        }
        return literal.value() == null ? otherwise : (long) literal.value();
    }

    /** The column gives the clause's name, and the type that it takes. */
    static Literal constant(Scope scope, ExpressionNode node, Column clause) {
        if (Syntax.hasSubquery(node) || RandomDraws.occursIn(node)) {
            throw Syntax.unsupported(node.span(), "A subquery or random() in " + clause.name());
        }
        TypedExpression term =
                new ExpressionBinder(scope.inside(new Block(Relation.unit(scope.binding())), Names.NONE)).term(node);
        Expression value = Coercions.assign(term, clause);
        if (!(scope.binding().fold(value) instanceof Literal literal)) {
            throw Syntax.unsupported(node.span(), "Anything but a constant for " + clause.name());
        }
        return literal;
    }
}
