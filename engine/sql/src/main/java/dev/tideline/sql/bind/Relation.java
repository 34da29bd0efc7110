package dev.tideline.sql.bind;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Range;
import dev.tideline.plan.estimate.Ranges;
import dev.tideline.sql.typing.ArrayTerms;
import dev.tideline.sql.typing.BareColumns;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.FixedLengths;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A plan whose columns are variables: references numbered once for the whole statement, so that an
 * expression stays valid as steps are added. A variable that is not here belongs to an enclosing query.
 *
 * @param correlations conditions that mention enclosing queries. They are carried upward until a
 *     join with the enclosing query can apply them; {@link Decorrelation} gets them past groupings.
 * @param oneRow whether this is an aggregate without GROUP BY. If it is also correlated, the plan
 *     lacks the rows for empty groups, which must be read as NULLs.
 * @param order the order that the rows are meant to have, whether or not the plan gives them in it
 */
record Relation(
        Binding binding,
        Plan plan,
        List<Reference> variables,
        List<Expression> correlations,
        boolean oneRow,
        ImpliedOrder order) {
    private static final int LONGEST_NAME = 1000;
    private static final Plan NOTHING_TO_JOIN = new Plan.Rows(List.of(), List.of(List.of()));

    Relation(Binding binding, Plan plan, List<Reference> variables, List<Expression> correlations, boolean oneRow) {
        this(binding, plan, variables, correlations, oneRow, ImpliedOrder.NONE);
    }

    /** A relation, and some values of its rows. */
    record With(Relation relation, List<Expression> values) {}

    static Relation of(Binding binding, Plan plan) {
        List<Reference> variables = new ArrayList<>();
        for (Column column : plan.columns()) {
            variables.add(new Reference(binding.freshNumber(), column.declaredType()));
        }
        return new Relation(binding, plan, variables, List.of(), false);
    }

    /** One row with no columns. */
    static Relation unit(Binding binding) {
        return of(binding, new Plan.Rows(List.of(), List.of(List.of())));
    }

    /** A unit that an inner join leaves out. */
    static Relation nothingToJoin(Binding binding) {
        return of(binding, NOTHING_TO_JOIN);
    }

    boolean has(Reference variable) {
        return position(variable) >= 0;
    }

    int position(Expression variable) {
        int number = ((Reference) variable).column();
        for (int position = 0; position < variables.size(); position++) {
            if (variables.get(position).column() == number) {
                return position;
            }
        }
        return -1;
    }

    boolean isCorrelated() {
        return !correlations.isEmpty();
    }

    /** Whether the expression needs nothing from an enclosing query. */
    boolean covers(Expression expression) {
        if (expression instanceof Call call) {
            for (Expression argument : call.arguments()) {
                if (!covers(argument)) {
                    return false;
                }
            }
        }
        return !(expression instanceof Reference variable) || has(variable);
    }

    Relation withPlan(Plan changed) {
        return new Relation(binding, changed, variables, correlations, false, order);
    }

    Relation withCorrelations(List<Expression> changed) {
        return new Relation(binding, plan, variables, changed, false, order);
    }

    Relation withOrder(ImpliedOrder changed) {
        return new Relation(binding, plan, variables, correlations, oneRow, changed);
    }

    Relation filter(Expression condition) {
        List<Expression> conjuncts = Expressions.conjuncts(simplified(condition));
        if (conjuncts.isEmpty()) {
            return this;
        }
        Relation input = Decorrelation.filled(this);
        List<Expression> local = new ArrayList<>();
        List<Expression> correlated = new ArrayList<>(input.correlations);
        for (Expression conjunct : conjuncts) {
            if (input.covers(conjunct)) {
                local.add(input.numbered(conjunct));
            } else {
                correlated.add(conjunct);
            }
        }
        return new Relation(binding, Plans.filter(input.plan, local), input.variables, correlated, false, order);
    }

    /** Gives each expression a variable, adding columns for those that need one. */
    With compute(List<Expression> expressions) {
        return compute(expressions, Map.of());
    }

    /** @param names what EXPLAIN should call some of them, in place of their formulas */
    With compute(List<Expression> expressions, Map<Expression, String> names) {
        With tied = Decorrelation.tie(Decorrelation.filled(this), expressions);
        Relation input = tied.relation;
        List<Column> known = input.plan.columns();
        List<Column> columns = new ArrayList<>(known);
        List<Expression> definitions = Expressions.references(known);
        List<Reference> all = new ArrayList<>(input.variables);
        Map<Expression, Reference> added = new HashMap<>();
        List<Expression> results = new ArrayList<>();
        for (Expression expression : tied.values) {
            if (expression instanceof Reference || added.containsKey(expression)) {
                results.add(expression instanceof Reference ? expression : added.get(expression));
                continue;
            }
            ArrayTerms.refuseLowerBound(TypedExpression.of(expression));
            Expression definition = input.numbered(simplified(expression));
            definitions.add(definition);
            columns.add(new Column(
                    names.containsKey(expression)
                            ? names.get(expression)
                            : shortened(Expressions.print(definition, known)),
                    expression.type(),
                    Nullability.of(definition, known)));
            all.add(new Reference(binding.freshNumber(), expression.type()));

            added.put(expression, all.getLast());
            results.add(all.getLast());
        }
        for (int at = 0; at < results.size(); at++) {
            results.set(at, Coercions.markedAs(results.get(at), expressions.get(at)));
        }
        Plan computed = added.isEmpty() ? input.plan : new Plan.Project(input.plan, definitions, columns);
        return new With(new Relation(binding, computed, all, input.correlations, false, order), results);
    }

    /** Gives a variable that is listed again a copy of its column. */
    With withoutRepeats(List<Expression> listed) {
        if (Set.copyOf(listed).size() == listed.size()) {
            return new With(this, listed);
        }
        List<Column> columns = new ArrayList<>(plan.columns());
        List<Expression> definitions = Expressions.references(columns);
        List<Reference> all = new ArrayList<>(variables);
        Set<Expression> seen = new HashSet<>();
        List<Expression> results = new ArrayList<>();
        for (Expression variable : listed) {
            if (seen.add(variable)) {
                results.add(variable);
            } else {
                definitions.add(numbered(variable));
                columns.add(columns.get(position(variable)));
                all.add(new Reference(binding.freshNumber(), variable.type()));

                results.add(all.getLast());
            }
        }
        Plan copied = new Plan.Project(plan, definitions, columns);
        return new With(new Relation(binding, copied, all, correlations, false, order), results);
    }

    /** A name quotes those of its inputs, so in nested queries it could double at every level. */
    private static String shortened(String name) {
        return name.length() <= LONGEST_NAME ? name : name.substring(0, LONGEST_NAME) + "...";
    }

    Relation join(JoinKind kind, Relation right, Expression condition) {
        if (kind == JoinKind.INNER && right.plan == NOTHING_TO_JOIN) {
            return filter(condition);
        }
        return Decorrelation.filled(this).joinAsItIs(kind, Decorrelation.filled(right), condition);
    }

    /** Joins without first filling in the empty groups of a {@link #oneRow} relation. */
    Relation joinAsItIs(JoinKind kind, Relation right, Expression condition) {
        List<Expression> conjuncts = new ArrayList<>(right.correlations);
        conjuncts.addAll(Expressions.conjuncts(condition));
        Relation pairs = pairedWith(right);
        ImpliedOrder kept = ImpliedOrder.ofJoin(kind, this, right);
        if (kind == JoinKind.INNER) {
            conjuncts.addAll(Decorrelation.impliedBetween(this, right));
            return pairs.filter(Expressions.and(conjuncts)).withOrder(kept);
        }
        Expression whole = Expressions.and(conjuncts);
        if (kind == JoinKind.FULL && (isCorrelated() || right.isCorrelated() || !pairs.covers(whole))) {
            throw SqlException.notSupported("A correlated FULL JOIN");
        }
        With tied = Decorrelation.tie(this, List.of(whole), variable -> !pairs.has(variable));
        Relation left = tied.relation;
        Relation both = left.pairedWith(right);
        Plan joined = new Plan.Join(
                kind, left.plan, right.plan, List.of(), both.numbered(simplified(tied.values.getFirst())));
        return (kind.keepsRightColumns() ? both : left).withPlan(joined).withOrder(kept);
    }

    private Relation pairedWith(Relation right) {
        List<Reference> both = new ArrayList<>(variables);
        both.addAll(right.variables);
        Plan product = new Plan.Join(JoinKind.INNER, plan, right.plan, List.of(), Expression.TRUE);
        return new Relation(binding, product, both, correlations, false);
    }

    /** A plan that gives just these values, under these names. */
    Plan project(List<Expression> values, List<String> names, String purpose) {
        if (isCorrelated() || !values.stream().allMatch(this::covers)) {
            throw SqlException.notSupported("A reference to an enclosing query inside " + purpose);
        }
        List<Column> known = plan.columns();
        List<Expression> definitions = new ArrayList<>();
        List<Column> columns = new ArrayList<>();
        for (Expression value : values) {
            definitions.add(numbered(simplified(value)));
            columns.add(
                    new Column(names.get(columns.size()), value.type(), Nullability.of(definitions.getLast(), known)));
        }
        return new Plan.Project(plan, definitions, columns);
    }

    boolean mayBeNull(Expression expression) {
        return !covers(expression) || oneRow || Nullability.of(numbered(expression), plan.columns());
    }

    /** Whether any values of its variables could make the expression raise an error. */
    boolean mayFail(Expression expression) {
        return Ranges.of(simplified(expression), _ -> Range.ANY).mayFail();
    }

    /** The same rows, in a form that may be evaluated twice. */
    Relation repeatable() {
        return new Relation(binding, Repeatable.of(binding, plan), variables, correlations, oneRow, order);
    }

    private Expression simplified(Expression expression) {
        return BareColumns.expose(FixedLengths.lower(binding.fold(expression)));
    }

    /** The expression over the plan's column positions. */
    private Expression numbered(Expression expression) {
        return Expressions.replace(expression, variable -> new Reference(position(variable), variable.type()));
    }
}
