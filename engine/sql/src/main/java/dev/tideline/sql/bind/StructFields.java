package dev.tideline.sql.bind;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Function;
import dev.tideline.sql.syntax.TypeName;
import dev.tideline.sql.typing.Library;
import dev.tideline.sql.typing.TypedExpression;
import java.util.List;

/** Binds {@code (value).field} of a struct: the member of its JSONB, cast to the type that the column declares. */
final class StructFields {
    private StructFields() {}

    static boolean isStruct(TypedExpression term) {
        return term.is(Type.Kind.JSONB) && !term.value().type().fields().isEmpty();
    }

    static TypedExpression bind(Library library, TypedExpression struct, String name) {
        Column field = find(struct.value().type().fields(), name);
        Type type = field.type();
        Type element = type.element();
        List<Integer> digits =
                element.kind() == Type.Kind.DECIMAL ? List.of(element.precision(), element.scale()) : List.of();
        TypeName written = new TypeName(TypeName.of(type).name(), digits, type.isArray());
        boolean hasNamesake = struct.value().type().fields().stream()
                .anyMatch(other -> !other.equals(field) && other.name().equalsIgnoreCase(field.name()));
        TypedExpression spelled = hasNamesake
                ? struct
                : struct.map(json -> new Call(
                        Function.JSON_AS_SPELLED, List.of(json, new Literal(field.name(), Type.TEXT)), Type.JSONB));
        TypedExpression member = JsonRecords.member(library, spelled, field.name(), written);
        return (member.value() instanceof Call call && !type.fields().isEmpty())
                ? TypedExpression.of(new Call(call.function(), call.arguments(), type))
                : member;
    }

    /** Files' columns are matched whatever their case, and so are their fields. */
    private static Column find(List<Column> fields, String name) {
        List<Column> alike = fields.stream()
                .filter(field -> field.name().equalsIgnoreCase(name))
                .toList();
        return alike.stream()
                .filter(field -> alike.size() == 1 || field.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new SqlException(
                        SqlState.UNDEFINED_COLUMN,
                        "the struct has no field \"%s\". It has %s."
                                .formatted(
                                        name, fields.stream().map(Column::name).toList())));
    }
}
