package dev.tideline.sql;

import dev.tideline.columns.PaddedTextType;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.sql.bind.Binding;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * A statement's parameters. One that has no type takes the type of its first use, and has that in all the others. The
 * binder does not meet the uses in PostgreSQL's order, so rehearsals find the types before the statement is bound.
 */
final class Parameters {
    /** One parameter's type may follow from another's, which an earlier rehearsal had not found yet. */
    private static final int MOST_REHEARSALS = 4;

    /** The type that a use asks for, and the use's place in PostgreSQL's order. */
    private record Use(int rank, Type type) {}

    private final Statement.Query query;
    private final List<Integer> numbers;
    private final List<Planner.Parameter> given;
    private final Type[] types;
    private boolean lackValues;
    private ParameterUses uses;

    /** By the parameter's index, for those that have no type and several uses. */
    private Map<Integer, Use> firstUses = Map.of();

    Parameters(Statement.Query query, List<Planner.Parameter> given) {
        this.query = query;
        this.numbers = query.parameters();
        this.given = given;
        this.types = new Type[given.size()];
        Arrays.setAll(types, index -> given.get(index).type());
    }

    /** Parameters of the given types, as many as the query needs, all NULL. */
    static Parameters withoutValues(Statement.Query query, List<Planner.Parameter> given) {
        List<Planner.Parameter> nulls = new ArrayList<>();
        for (int index = 0; index < Math.max(given.size(), query.parameterCount()); index++) {
            nulls.add(new Planner.Parameter(
                    index < given.size() ? given.get(index).type() : null, null));
        }
        Parameters parameters = new Parameters(query, nulls);
        parameters.lackValues = true;
        return parameters;
    }

    Binding.Purpose purpose() {
        return lackValues ? Binding.Purpose.DESCRIPTION : Binding.Purpose.PLAN;
    }

    /** @param rehearsal binds the statement, with the given terms for the occurrences of parameters */
    void settleTypes(Consumer<IntFunction<TypedExpression>> rehearsal) {
        if (Arrays.stream(types).allMatch(Objects::nonNull)) {
            return;
        }
        uses = new ParameterUses(query.tree());
        Set<Integer> seen = new HashSet<>();
        Set<Integer> open = new HashSet<>();
        for (int occurrence = 0; occurrence < numbers.size(); occurrence++) {
            int index = numbers.get(occurrence) - 1;
            if (index < types.length
                    && types[index] == null
                    && (!seen.add(index) || uses.isComparedTwice(occurrence))) {
                open.add(index);
            }
        }
        for (int count = 0; count < MOST_REHEARSALS && !open.isEmpty(); count++) {
            Map<Integer, Use> found = new HashMap<>();
            rehearsal.accept(occurrence -> open.contains(numbers.get(occurrence) - 1)
                    ? rehearsed(numbers.get(occurrence) - 1, uses.rank(occurrence), found)
                    : asGiven(index(occurrence), _ -> {}));
            if (found.equals(firstUses)) {
                break;
            }
            firstUses = found;
        }
        firstUses.forEach((index, use) -> types[index] = use.type());
    }

    /** A use after the first that is known has that one's type. Any other may prove to be the first. */
    private TypedExpression rehearsed(int index, int rank, Map<Integer, Use> found) {
        return Stream.of(found.get(index), firstUses.get(index))
                .filter(first -> first != null && first.rank() < rank)
                .findFirst()
                .map(first -> typed(index, first.type()))
                .orElseGet(() -> asGiven(
                        index,
                        type -> found.merge(
                                index, new Use(rank, type), (known, use) -> rank < known.rank() ? use : known)));
    }

    /** @param occurrence counts the {@code $n} in the text, from zero */
    TypedExpression term(int occurrence) {
        int index = index(occurrence);

        return firstUses.containsKey(index)
                ? typed(index, types[index])
                : asGiven(index, type -> types[index] = types[index] == null ? type : types[index]);
    }

    private int index(int occurrence) {
        int index = numbers.get(occurrence) - 1;
        if (index >= given.size()) {
            throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + (index + 1));
        }
        return index;
    }

    private TypedExpression asGiven(int index, Consumer<Type> onTyped) {
        Planner.Parameter parameter = given.get(index);
        return parameter.type() == null
                ? new TypedExpression.Untyped((String) parameter.value(), onTyped, true)
                : TypedExpression.of(new Literal(parameter.value(), parameter.type()));
    }

    /** As in PostgreSQL, a parameter takes no length from a CHAR(n), which would pad it in its other uses. */
    private TypedExpression typed(int index, Type ofFirstUse) {
        Type type = ofFirstUse.kind() == Type.Kind.BPCHAR ? PaddedTextType.MIXED : ofFirstUse;
        return TypedExpression.of(
                new TypedExpression.Untyped((String) given.get(index).value(), _ -> {}, true).as(type));
    }

    List<Type> types() {
        return Arrays.stream(types).map(type -> type == null ? Type.TEXT : type).toList();
    }
}
