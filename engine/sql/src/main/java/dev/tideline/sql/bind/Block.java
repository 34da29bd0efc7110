package dev.tideline.sql.bind;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.function.Stability;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.Conditions;
import dev.tideline.sql.typing.Literals;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** One SELECT while it is being bound: its rows so far, which grow as subqueries are joined in. */
final class Block {
    /** How many tables the rows may read, if each later subquery is to read them all again. */
    private static final int FEW_READS = 8;

    /** Beyond this, one more doubling or two would pass the planner's limit. */
    private static final int MANY_READS = 100;

    private Relation relation;
    /** The rows before any subquery was joined in; null until one is. */
    private Relation beforeSubqueries;

    /** Which rows reach the subquery that is being bound. */
    private SubqueryGuard guard = SubqueryGuard.NONE;

    private Relation ungrouped;
    private Map<Expression, Expression> groupKeys = Map.of();

    /** The value in a group of each column that follows from a primary key. */
    private Map<Expression, Expression> followingColumns = Map.of();

    private final Map<ExpressionNode, Expression> alreadyBound = new IdentityHashMap<>();
    private final List<Map.Entry<ExpressionNode, Expression>> boundByText = new ArrayList<>();
    private final Map<List<Object>, Expression> firstBindings = new HashMap<>();
    private boolean hasGroupingSets;
    final KeySpellings keySpellings = new KeySpellings();
    private final List<TypedExpression> reads = new ArrayList<>();

    /** What tells the current rows apart, once random() has needed that. */
    private List<Expression> identity;

    private boolean hasDrawn;
    private boolean keysAreDrawn;

    /** The block for each of whose rows random() has a value. */
    private final Block drawing;

    Block(Relation relation) {
        this.relation = relation;
        this.drawing = this;
    }

    Block(Relation relation, Block drawing) {
        this.relation = relation;
        this.drawing = drawing;
    }

    Block drawing() {
        return drawing;
    }

    void noteRead(TypedExpression column) {
        reads.add(column);
    }

    /** How often its columns have been named so far. */
    int reads() {
        return reads.size();
    }

    /** The values of the columns that have been named so far. */
    List<Expression> named() {
        return reads.stream()
                .filter(TypedExpression.Typed.class::isInstance)
                .map(TypedExpression::value)
                .toList();
    }

    boolean isGrouped() {
        return ungrouped != null;
    }

    Relation relation() {
        return relation;
    }

    void replace(Relation changed) {
        relation = changed;
    }

    /** Later subqueries read these rows, which have columns that the rows before any subquery lack. */
    void startFrom(Relation changed) {
        relation = changed;
        beforeSubqueries = null;
    }

    /** Makes the expression a column of these rows. */
    Expression compute(Expression expression) {
        Relation.With computed = relation.compute(List.of(expression));
        relation = computed.relation();
        return computed.values().getFirst();
    }

    /**
     * Rows that hold every value of the variables, for a second use in the plan. Earlier subqueries are
     * left out if possible, or each new one would double the plan.
     */
    Relation share(List<Expression> variables) {
        if (Plans.readsFound(relation.plan())) {
            throw SqlException.notSupported("In a recursive term, a subquery correlated by more than equalities");
        }
        relation = Decorrelation.filled(relation).repeatable();
        Relation rows = beforeSubqueries != null && variables.stream().allMatch(beforeSubqueries::covers)
                ? beforeSubqueries.repeatable()
                : relation;
        // The subquery could fail on the values of a row that does not reach it.
        return rows.filter(Expressions.and(guard.conditions().stream()
                .map(this::overGroups)
                .filter(condition -> rows.covers(condition) && !rows.mayFail(condition))
                .toList()));
    }

    /** Binds a subquery that only some of the rows reach. */
    <T> T guarded(SubqueryGuard reaching, Supplier<T> subquery) {
        SubqueryGuard before = guard;
        guard = reaching;
        try {
            return subquery.get();
        } finally {
            guard = before;
        }
    }

    /** Applies a condition that had to wait for a subquery. Later subqueries must not meet the rows that it drops. */
    void filterLate(Expression condition) {
        relation = relation.filter(condition);
        if (beforeSubqueries == null || leaves(relation.plan()) <= FEW_READS) {
            beforeSubqueries = null;
        } else if (beforeSubqueries.covers(condition)) {
            // Starting afresh each time would double the plan. A row that fails here is one that a subquery drops,
            // or else the query fails anyway.
            Expression succeeds = Expressions.test(Function.SUCCEEDS, condition);
            beforeSubqueries = beforeSubqueries.filter(Conditions.choose(succeeds, condition, Literals.FALSE));
        }
    }

    boolean isTooLargeToDouble() {
        return leaves(relation.plan()) > MANY_READS;
    }

    private static int leaves(Plan plan) {
        return Math.max(1, plan.inputs().stream().mapToInt(Block::leaves).sum());
    }

    void join(JoinKind kind, Relation right, Expression condition) {
        // Filling may share this block's rows, so it comes before they are read.
        Relation filled = Decorrelation.filled(right);
        relation = readyToJoin().join(kind, filled, condition);
    }

    /** Adds the columns of a relation that has at most one row for each of this block's. */
    void lookUp(Relation right) {
        JoinKind kind = right.oneRow() && !right.isCorrelated() ? JoinKind.INNER : JoinKind.LEFT;
        relation = readyToJoin().joinAsItIs(kind, right, Expression.TRUE).withOrder(relation.order());
    }

    private static boolean isDrawn(Expression expression) {
        return expression instanceof Call call
                && (call.function().declaration().stability() == Stability.VOLATILE
                        || call.arguments().stream().anyMatch(Block::isDrawn));
    }

    private Relation readyToJoin() {
        Relation filled = Decorrelation.filled(relation);
        beforeSubqueries = beforeSubqueries == null ? filled : beforeSubqueries;
        return filled;
    }

    /**
     * From here on the rows are groups.
     *
     * @param keys the value in a group of each grouping expression
     * @param bound the value in a group of each aggregate call, by identity
     */
    void group(
            Relation groups,
            Map<Expression, Expression> keys,
            Map<ExpressionNode, Expression> bound,
            boolean manySets) {
        hasGroupingSets = manySets;
        ungrouped = relation;
        firstBindings.clear();
        beforeSubqueries = null;
        relation = groups;
        groupKeys = keys;
        identity = null;
        keysAreDrawn = keys.keySet().stream().anyMatch(Block::isDrawn);
        remember(bound);
    }

    void setFollowingColumns(Map<Expression, Expression> values) {
        followingColumns = values;
    }

    List<Expression> identity(java.util.function.Function<Relation, Relation.With> finder) {
        if (identity == null) {
            Relation.With identified = finder.apply(relation);
            relation = identified.relation();
            identity = identified.values();
        }
        return identity;
    }

    void noteDraw() {
        if (keysAreDrawn) {
            throw SqlException.notSupported(
                    "random() both in GROUP BY and after it (group by the output's position or alias)");
        }
        hasDrawn = true;
    }

    /** Whether random() was called for these rows or groups. */
    boolean hasDrawn() {
        return hasDrawn;
    }

    /** Says what some aggregate calls, window calls or subqueries stand for, by identity. */
    void remember(Map<ExpressionNode, Expression> bound) {
        alreadyBound.putAll(bound);
    }

    /** What the same text was first bound to under this guard. A subquery gets a new variable each time that it is bound. */
    Expression asFirstBound(ExpressionNode node, SubqueryGuard reaching, Expression value) {
        return RandomDraws.occursIn(node) ? value : firstBindings.computeIfAbsent(List.of(node, reaching), _ -> value);
    }

    /** A key that holds a subquery is one value, wherever its text is repeated. */
    void rememberKey(ExpressionNode key, Expression value) {
        if (Syntax.hasSubquery(key)) {
            boundByText.add(Map.entry(key, value));
        }
    }

    void rememberByText(ExpressionNode node, Expression value) {
        boundByText.add(Map.entry(node, value));
    }

    /** Gives a key that changes nothing, such as {@code +x}, a column apart from its operand's. */
    Expression copyAsKey(ExpressionNode key, Expression column) {
        Relation.With copied = relation.withoutRepeats(List.of(column, column));
        relation = copied.relation();
        boundByText.add(Map.entry(key, copied.values().getLast()));
        return copied.values().getLast();
    }

    Optional<Expression> alreadyBound(ExpressionNode node) {
        return Optional.ofNullable(alreadyBound.get(node))
                .or(() -> boundByText.stream()
                        .filter(key -> key.getKey().equals(node))
                        .map(Map.Entry::getValue)
                        .findFirst());
    }

    /** Whether a key can be NULL in a group whose other keys would give it a value. */
    boolean hasGroupingSets() {
        return hasGroupingSets;
    }

    boolean isKey(Expression expression) {
        return groupKeys.containsKey(expression);
    }

    /** Restates an expression over rows as one over groups, if the rows have been grouped. */
    Expression overGroups(Expression expression) {
        if (ungrouped == null || expression instanceof Literal) {
            return expression;
        }
        if (groupKeys.containsKey(expression)) {
            return Coercions.markedAs(groupKeys.get(expression), expression);
        }
        if (expression instanceof Call call) {
            for (var merged : relation.binding().mergedColumns().entrySet()) {
                if (groupKeys.containsKey(merged.getKey()) && merged.getValue().equals(call)) {
                    return groupKeys.get(merged.getKey());
                }
            }
            return new Call(
                    call.function(),
                    call.arguments().stream().map(this::overGroups).toList(),
                    call.type());
        }
        if (ungrouped.has((Reference) expression)) {
            if (relation.binding().mergedColumns().get(expression) instanceof Expression ofSides) {
                return overGroups(ofSides);
            }
            if (followingColumns.get(expression) instanceof Expression following) {
                relation.binding().lookups().noteRelianceOnKey();
                return following;
            }
            String name = ungrouped
                    .plan()
                    .columns()
                    .get(ungrouped.position(expression))
                    .name();
            throw new SqlException(
                    SqlState.GROUPING_ERROR,
                    "column \"%s\" must appear in the GROUP BY clause or be used in an aggregate function"
                            .formatted(name));
        }
        return expression;
    }
}
