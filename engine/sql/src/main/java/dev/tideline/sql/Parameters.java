package dev.tideline.sql;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A statement's parameters. One that has no type takes the type of its first use. */
final class Parameters {
    private final List<Integer> numbers;
    private final List<Planner.Parameter> given;
    private final Type[] types;
    private boolean lackValues;

    Parameters(Statement.Query query, List<Planner.Parameter> given) {
        this.numbers = query.parameters();
        this.given = given;
        this.types = given.stream().map(Planner.Parameter::type).toArray(Type[]::new);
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

    boolean lackValues() {
        return lackValues;
    }

    /** @param occurrence counts the {@code $n} in the text, from zero */
    TypedExpression term(int occurrence) {
        int index = numbers.get(occurrence) - 1;
        if (index >= given.size()) {
            throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + (index + 1));
        }
        Planner.Parameter parameter = given.get(index);
        if (parameter.type() != null) {
            return TypedExpression.of(new Literal(parameter.value(), parameter.type()));
        }
        return new TypedExpression.Untyped(
                (String) parameter.value(), type -> types[index] = types[index] == null ? type : types[index]);
    }

    List<Type> types() {
        return Arrays.stream(types).map(type -> type == null ? Type.TEXT : type).toList();
    }
}
