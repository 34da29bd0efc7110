package dev.tideline.sql.bind;

import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Gets a subquery's correlations past the steps that they cannot simply be lifted over. Equalities
 * become grouping keys. For anything else the subquery is joined with the distinct values of the outer
 * variables, and then only has to equal them (Neumann and Kemper, "Unnesting Arbitrary Queries").
 */
final class Decorrelation {
    private Decorrelation() {}

    /** Makes the expressions computable inside the relation. */
    static Relation.With tie(Relation relation, List<Expression> expressions) {
        return tie(relation, expressions, variable -> !relation.has(variable));
    }

    static Relation.With tie(Relation relation, List<Expression> expressions, Predicate<Reference> isOuter) {
        Set<Reference> outer = variables(expressions, isOuter);
        if (outer.isEmpty()) {
            return new Relation.With(relation, expressions);
        }
        outer.addAll(variables(relation.correlations(), variable -> !relation.has(variable)));
        Domain domain = Domain.of(relation.binding(), outer);
        Relation tied = relation.withCorrelations(List.of())
                .join(JoinKind.INNER, domain.relation(), domain.inside(Expressions.and(relation.correlations())));
        return new Relation.With(
                tied.withCorrelations(domain.ties()).withOrder(relation.order()),
                expressions.stream().map(domain::inside).toList());
    }

    static Set<Reference> outerVariables(Result rows) {
        List<Expression> read = new ArrayList<>(rows.relation().correlations());
        rows.terms().stream().filter(TypedExpression.Typed.class::isInstance).forEach(term -> read.add(term.value()));
        return variables(read, variable -> !rows.relation().has(variable));
    }

    /** What tells the values of these outer variables apart. */
    static List<Expression> keysOf(Collection<? extends Expression> outer) {
        List<Expression> keys = new ArrayList<>(outer);
        outer.stream().filter(Domain::hasTwoZeros).map(Expressions::isMinusZero).forEach(keys::add);
        return keys;
    }

    /** The rows for every value of some outer variables, among which are all that they read. The {@link #keysOf keys} follow the outputs. */
    static Result forAll(Result rows, Set<Reference> outer) {
        Relation relation = filled(rows.relation());
        Relation apart = relation.withCorrelations(List.of());
        List<Expression> keys = keysOf(outer);
        List<Field> fields = new ArrayList<>(rows.fields());
        Map<Expression, Expression> carried = columnsByKey(relation);
        boolean carriesThem = carried.size() == relation.correlations().size()
                && carried.keySet().equals(Set.copyOf(keys))
                && !new Result(apart, fields).isCorrelated();
        if (!carriesThem) {
            Domain domain = Domain.of(relation.binding(), outer);
            apart = apart.join(
                    JoinKind.INNER, domain.relation(), domain.inside(Expressions.and(relation.correlations())));
            carried = columnsByKey(domain.relation().withCorrelations(domain.ties()));
            fields.replaceAll(field -> new Field(field.name(), field.term().map(domain::inside)));
        }
        for (Expression key : keys) {
            fields.add(new Field("outer", TypedExpression.of(Objects.requireNonNull(carried.get(key)))));
        }
        return new Result(apart, fields);
    }

    /** The columns that its correlations tie to outer values, by those values. */
    private static Map<Expression, Expression> columnsByKey(Relation relation) {
        Map<Expression, Expression> columns = new HashMap<>();
        for (Expression correlation : relation.correlations()) {
            if (correlation instanceof Call(Function function, List<Expression> sides, Type _)
                    && function == Function.NOT_DISTINCT
                    && relation.covers(sides.getFirst())) {
                columns.put(sides.getLast(), sides.getFirst());
            }
        }
        return columns;
    }

    /** Gives a correlated aggregate without GROUP BY the rows that it owes for empty groups. */
    static Relation filled(Relation relation) {
        if (!relation.oneRow() || !relation.isCorrelated()) {
            return relation;
        }
        Domain domain =
                Domain.of(relation.binding(), variables(relation.correlations(), variable -> !relation.has(variable)));
        return domain.relation()
                .join(
                        JoinKind.LEFT,
                        relation.withCorrelations(List.of()),
                        domain.inside(Expressions.and(relation.correlations())))
                .withCorrelations(domain.ties());
    }

    /**
     * The same rows, with each correlation either about outer variables alone, or an equality with the
     * relation's side first.
     */
    static Relation equated(Relation relation) {
        List<Expression> equalities = new ArrayList<>();
        for (Expression correlation : relation.correlations()) {
            if (isOuter(correlation, relation)) {
                equalities.add(correlation);
                continue;
            }
            Optional<Expression> equality = equality(correlation, relation);
            if (equality.isEmpty()) {
                return tie(relation, relation.correlations()).relation();
            }
            equalities.add(equality.get());
        }
        return relation.withCorrelations(equalities);
    }

    /** Whether {@link #equated} would need no join. */
    static boolean isEquated(Relation relation) {
        return relation.correlations().stream()
                .allMatch(correlation -> isOuter(correlation, relation)
                        || equality(correlation, relation).isPresent());
    }

    /** Columns of two relations that equal one outer value equal each other. Unless told so, their join is a product. */
    static List<Expression> impliedBetween(Relation left, Relation right) {
        List<Expression> implied = new ArrayList<>();
        for (List<Expression> one : tiedColumns(left)) {
            for (List<Expression> other : tiedColumns(right)) {
                if (one.getLast().equals(other.getLast())
                        && one.getFirst().type().equals(other.getFirst().type())) {
                    implied.add(Expressions.test(Function.NOT_DISTINCT, one.getFirst(), other.getFirst()));
                }
            }
        }
        return implied;
    }

    /** Pairs of a column and the outer value that it equals. */
    private static List<List<Expression>> tiedColumns(Relation relation) {
        return relation.correlations().stream()
                .flatMap(correlation -> equality(correlation, relation).stream())
                .map(equality -> ((Call) equality).arguments())
                .filter(sides -> sides.getFirst() instanceof Reference)
                .toList();
    }

    static boolean isOuter(Expression expression, Relation relation) {
        return variables(List.of(expression), relation::has).isEmpty();
    }

    private static Optional<Expression> equality(Expression correlation, Relation relation) {
        if (correlation instanceof Call(Function function, List<Expression> sides, Type _)
                && (function == Function.EQUAL || function == Function.NOT_DISTINCT)) {
            for (List<Expression> order : List.of(sides, sides.reversed())) {
                if (relation.covers(order.get(0)) && isOuter(order.get(1), relation)) {
                    return Optional.of(Expressions.test(function, order.get(0), order.get(1)));
                }
            }
        }
        return Optional.empty();
    }

    static Set<Reference> variables(List<Expression> expressions, Predicate<Reference> wanted) {
        Set<Reference> found = new LinkedHashSet<>();
        for (Expression expression : expressions) {
            if (expression instanceof Call call) {
                found.addAll(variables(call.arguments(), wanted));
            } else if (expression instanceof Reference variable && wanted.test(variable)) {
                found.add(variable);
            }
        }
        return found;
    }

    /** Every combination of values that some outer variables can take, under stand-in variables. */
    private record Domain(Relation relation, Map<Reference, Expression> standIns, List<Expression> ties) {
        static Domain of(Binding binding, Set<Reference> outer) {
            Map<Block, List<Expression>> byOwner = new LinkedHashMap<>();
            for (Reference variable : outer) {
                byOwner.computeIfAbsent(binding.owner(variable), _ -> new ArrayList<>())
                        .add(variable);
            }
            Relation product = null;
            Map<Reference, Expression> standIns = new LinkedHashMap<>();
            List<Expression> ties = new ArrayList<>();
            for (Map.Entry<Block, List<Expression>> owner : byOwner.entrySet()) {
                List<Expression> variables = owner.getValue();
                List<Expression> keys = keysOf(variables);
                Relation.With values =
                        Aggregation.of(owner.getKey().share(variables).withCorrelations(List.of()), keys, List.of());
                UnaryOperator<Expression> valueOf = key -> values.values().get(keys.indexOf(key));
                keys.forEach(key -> ties.add(Expressions.test(Function.NOT_DISTINCT, valueOf.apply(key), key)));
                variables.forEach(variable -> standIns.put((Reference) variable, standIn(variable, valueOf)));
                product = product == null
                        ? values.relation()
                        : product.join(JoinKind.INNER, values.relation(), Expression.TRUE);
            }
            return new Domain(product, standIns, ties);
        }

        Expression inside(Expression expression) {
            return Expressions.replace(expression, variable -> standIns.getOrDefault(variable, variable));
        }

        private static Expression standIn(Expression variable, UnaryOperator<Expression> valueOf) {
            if (!hasTwoZeros(variable)) {
                return valueOf.apply(variable);
            }
            Expression minusZero = new Literal(-0.0, variable.type());
            return new Call(
                    Function.CASE,
                    List.of(valueOf.apply(Expressions.isMinusZero(variable)), minusZero, valueOf.apply(variable)),
                    variable.type());
        }

        /** They are one key, but a subquery can tell them apart, so the sign is a key too. */
        private static boolean hasTwoZeros(Expression variable) {
            return variable.type().layout() == Type.Layout.DOUBLE;
        }
    }
}
