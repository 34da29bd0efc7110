package dev.tideline.sql.bind;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.algebra.AggregateFunction.Percentile;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.Zeros;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.Literals;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds groupings. Each method gives the groups, with the values of their keys and then of their measures. */
final class Aggregation {
    private Aggregation() {}

    /** Measures that need different preparation, such as percentiles, or DISTINCT on different arguments, are computed apart, and their groups are joined. */
    static Relation.With of(Relation input, List<Expression> keys, List<Measure> measures) {
        Map<List<Object>, List<Measure>> byPreparation = new LinkedHashMap<>();
        for (Measure measure : measures) {
            byPreparation
                    .computeIfAbsent(preparation(measure), _ -> new ArrayList<>())
                    .add(measure);
        }
        if (byPreparation.keySet().stream().allMatch(List::isEmpty)) {
            return plain(input, keys, measures);
        }
        Relation shared = byPreparation.size() > 1 ? input.repeatable() : input;
        Relation joined = null;
        List<Expression> values = new ArrayList<>();
        Map<Measure, Expression> results = new HashMap<>();
        for (List<Measure> alike : byPreparation.values()) {
            Relation.With part =
                    alike.getFirst().distinct() ? distinct(shared, keys, alike) : plain(shared, keys, alike);
            if (joined == null) {
                joined = part.relation();
                values.addAll(part.values().subList(0, keys.size()));
            } else {
                joined = joined.join(JoinKind.INNER, part.relation(), sameKeys(values, part.values()));
            }
            for (int index = 0; index < alike.size(); index++) {
                results.put(alike.get(index), part.values().get(keys.size() + index));
            }
        }
        measures.forEach(measure -> values.add(results.get(measure)));
        return new Relation.With(joined, values);
    }

    /** As {@link #of}, but equal values, such as intervals of the same length, are one key, however they are spelled. The least spelling stands for it. */
    static Relation.With byValue(Relation input, List<Expression> keys, List<Measure> measures) {
        List<Measure> withSpellings = new ArrayList<>(measures);
        keys.stream()
                .filter(key -> !key.type().isItsOwnKey())
                .forEach(key -> withSpellings.add(Measure.of(BuiltIn.MIN, spelling(key))));
        Relation.With groups = of(
                input,
                keys.stream().map(TypedExpression::of).map(Coercions::sortable).toList(),
                withSpellings);
        List<Expression> values = new ArrayList<>(groups.values());
        for (int key = 0; key < keys.size(); key++) {
            if (!keys.get(key).type().isItsOwnKey()) {
                values.set(key, values.remove(keys.size() + measures.size()));
            }
            values.set(key, Coercions.markedAs(values.get(key), keys.get(key)));
        }
        return new Relation.With(groups.relation(), values);
    }

    private static Expression spelling(Expression key) {
        return Zeros.mayBeSignedIn(key.type()) ? new Call(Function.UNSIGNED_ZEROS, List.of(key), key.type()) : key;
    }

    private static List<Object> preparation(Measure measure) {
        if (measure.function() instanceof Percentile percentile) {
            return List.of(measure.arguments(), percentile.descending());
        }
        return measure.distinct() ? List.of(measure.arguments()) : List.of();
    }

    private static Expression sameKeys(List<Expression> keys, List<Expression> others) {
        return Expressions.and(IntStream.range(0, keys.size())
                .mapToObj(index -> Expressions.test(Function.NOT_DISTINCT, keys.get(index), others.get(index)))
                .toList());
    }

    /** Measures that all have the same DISTINCT arguments: a grouping by them goes first. */
    private static Relation.With distinct(Relation input, List<Expression> keys, List<Measure> measures) {
        List<Expression> finer = new ArrayList<>(keys);
        finer.addAll(measures.getFirst().arguments());
        Relation.With once = byValue(
                input, finer, measures.stream().anyMatch(Measure::isMode) ? List.of(Measure.ROW_COUNT) : List.of());
        List<Expression> values = once.values().subList(keys.size(), finer.size());
        // Of a count's arguments, all but the first only tell rows apart.
        List<Measure> overDistinct = measures.stream()
                .map(measure -> measure.isMode()
                        ? Statistical.mostFrequent(
                                measure, values.getFirst(), once.values().getLast())
                        : new Measure(
                                measure.function(),
                                measure.function() == BuiltIn.COUNT ? values.subList(0, 1) : values))
                .toList();
        return plain(once.relation(), once.values().subList(0, keys.size()), overDistinct);
    }

    /** The relation's side of each correlation becomes one more key, so the correlation can go on upward. */
    private static Relation.With plain(Relation source, List<Expression> keys, List<Measure> measures) {
        List<Expression> needed = new ArrayList<>(keys);
        measures.forEach(measure -> needed.addAll(measure.arguments()));
        Relation.With operands = source.compute(needed);
        Relation equated = Decorrelation.equated(operands.relation());
        List<Expression> correlations = new ArrayList<>();
        List<Call> equalities = new ArrayList<>();
        for (Expression correlation : equated.correlations()) {
            if (Decorrelation.isOuter(correlation, equated)) {
                correlations.add(correlation);
            } else {
                equalities.add((Call) correlation);
            }
        }
        Relation.With sides = equated.compute(equalities.stream()
                .map(equality -> equality.arguments().getFirst())
                .toList());
        Relation input = sides.relation();

        List<Expression> keyVariables = operands.values().subList(0, keys.size());
        List<Integer> keyColumns = Stream.concat(keyVariables.stream(), sides.values().stream())
                .map(input::position)
                .distinct()
                .toList();
        List<AggregateCall> calls = calls(input, measures, operands.values().subList(keys.size(), needed.size()));
        Relation groups = Relation.of(source.binding(), new Plan.Aggregate(input.plan(), keyColumns, calls));
        UnaryOperator<Expression> asKey =
                variable -> groups.variables().get(keyColumns.indexOf(input.position(variable)));

        for (int index = 0; index < equalities.size(); index++) {
            Call equality = equalities.get(index);
            correlations.add(Expressions.test(
                    equality.function(),
                    asKey.apply(sides.values().get(index)),
                    equality.arguments().getLast()));
        }
        List<Expression> values =
                new ArrayList<>(keyVariables.stream().map(asKey).toList());
        boolean mayLackGroups = keys.isEmpty() && !correlations.isEmpty();
        for (int index = 0; index < calls.size(); index++) {
            Expression result = groups.variables().get(keyColumns.size() + index);

            boolean zeroIfLacking = mayLackGroups && calls.get(index).function() == BuiltIn.COUNT;
            values.add(
                    zeroIfLacking
                            ? new Call(Function.COALESCE, List.of(result, Literals.bigint(0)), Type.BIGINT)
                            : result);
        }
        return new Relation.With(
                new Relation(source.binding(), groups.plan(), groups.variables(), correlations, keys.isEmpty()),
                values);
    }

    private static List<AggregateCall> calls(Relation input, List<Measure> measures, List<Expression> arguments) {
        List<Column> columns = input.plan().columns();
        List<AggregateCall> calls = new ArrayList<>();
        int next = 0;
        for (Measure measure : measures) {
            int end = next + measure.arguments().size();
            List<Integer> positions =
                    arguments.subList(next, end).stream().map(input::position).toList();
            next = end;
            String of = positions.isEmpty()
                    ? "*"
                    : columns.get(positions.getFirst()).name();
            String name = AggregateCall.print(measure.function(), of);
            calls.add(new AggregateCall(
                    measure.function(),
                    positions,
                    new Column(name, measure.type(), measure.function() != BuiltIn.COUNT)));
        }
        return calls;
    }
}
