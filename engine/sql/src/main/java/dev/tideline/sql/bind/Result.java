package dev.tideline.sql.bind;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.List;

/** A query's rows, and its output columns as terms over them. Outputs are computed as late as possible. */
record Result(Relation relation, List<Field> fields) {
    static Result of(Binding binding, Plan plan) {
        Relation relation = Relation.of(binding, plan);
        return of(relation, plan.columns().stream().map(Column::name).toList(), relation.variables());
    }

    static Result of(Relation relation, List<String> names, List<? extends Expression> values) {
        List<Field> fields = new ArrayList<>();
        for (Expression value : values) {
            fields.add(new Field(names.get(fields.size()), TypedExpression.of(value)));
        }
        return new Result(relation, fields);
    }

    List<String> names() {
        return fields.stream().map(Field::name).toList();
    }

    List<TypedExpression> terms() {
        return fields.stream().map(Field::term).toList();
    }

    List<Expression> values() {
        return fields.stream().map(field -> field.term().value()).toList();
    }

    /** With each output in a column of its own, so that an outer join or a grouping set can make it NULL. */
    Result computed() {
        Relation.With computed = relation.compute(values());
        Relation.With apart = computed.relation().withoutRepeats(computed.values());
        return of(apart.relation(), names(), apart.values());
    }

    /** Whether its rows or its outputs depend on an enclosing query. */
    boolean isCorrelated() {
        return relation.isCorrelated()
                || terms().stream()
                        .anyMatch(term ->
                                term instanceof TypedExpression.Typed(Expression value) && !relation.covers(value));
    }

    /** Renames the first few outputs. */
    Result renamed(List<String> aliases) {
        if (aliases.size() > fields.size()) {
            throw new SqlException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "%d columns are available but %d are named".formatted(fields.size(), aliases.size()));
        }
        List<Field> renamed = new ArrayList<>(fields);
        for (int index = 0; index < aliases.size(); index++) {
            renamed.set(index, new Field(aliases.get(index), fields.get(index).term()));
        }
        return new Result(relation, renamed);
    }
}
