package dev.tideline.sql.bind;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.sql.syntax.TypeName;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.FromNode.TableFunction;
import dev.tideline.sql.typing.ArrayTerms;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.Conditions;
import dev.tideline.sql.typing.Library;
import dev.tideline.sql.typing.TypedExpression;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** {@code json_to_record}, {@code json_to_recordset} and their twins for JSONB. They give a row for each object, with the columns that the query declares. */
final class JsonRecords {
    private static final Pattern NAME = Pattern.compile("jsonb?_to_record(set)?");

    private JsonRecords() {}

    static boolean has(String name) {
        return name.startsWith("json") && NAME.matcher(name).matches();
    }

    static boolean isCalledBy(TableFunction function) {
        return function.members().size() == 1
                && !function.withOrdinality()
                && function.members().getFirst().call() instanceof FunctionCall call
                && NAME.matcher(call.name()).matches()
                && Syntax.calls(call, call.name());
    }

    static FromBinder.Source bind(Scope outer, TableFunction function, @Nullable String alias, boolean joinsLeft) {
        TableFunction.Member member = function.members().getFirst();
        FunctionCall call = (FunctionCall) member.call();
        if (member.columns().isEmpty() || call.arguments().size() != 1) {
            throw Syntax.syntaxError(
                    "%s takes one argument and needs a list of columns, as in AS r (id integer, name text)"
                            .formatted(call.name()));
        }
        Result rows = TableFunctions.unnested(outer, function, scope -> List.of(objectsOf(call, scope)), joinsLeft);
        TypedExpression object = rows.terms().getFirst();
        List<Field> fields = member.columns().stream()
                .map(column -> new Field(column.name(), field(outer.binding().library(), object, column)))
                .toList();
        return new FromBinder.Source(
                rows.relation(), new Names(fields, Map.of(alias == null ? call.name() : alias, fields)));
    }

    /** An array of the objects. They are checked here, since a query may count them and read no column. */
    private static Field objectsOf(FunctionCall call, Scope scope) {
        String json = call.name().substring(0, call.name().indexOf('_'));
        Type type = json.equals("json") ? Type.JSON : Type.JSONB;
        Library library = scope.binding().library();
        Expression given = library.cast(TableFunctions.arguments(call, scope).getFirst(), TypeName.of(type))
                .value();
        boolean isSet = call.name().endsWith("set");
        List<TypedExpression> checked = List.of(TypedExpression.of(
                new Call(isSet ? Function.JSON_RECORDS : Function.JSON_RECORD, List.of(given), type)));
        return new Field(
                "value",
                isSet ? library.call(json + "_array_elements", checked) : TypedExpression.of(ArrayTerms.of(checked)));
    }

    private static TypedExpression field(
            Library library, TypedExpression object, TableFunction.ColumnDefinition column) {
        if (!column.type().isPlain()) {
            throw Syntax.unsupported(column.type().span(), "The type " + column.type());
        }
        TypeName type = column.type().plain();
        if (type.isArray() && type.name().startsWith("json")) {
            throw Syntax.unsupported(column.type().span(), "An array of JSON as a column of a record");
        }
        return member(library, object, column.name(), type);
    }

    /** JSON's null is NULL. */
    static TypedExpression member(Library library, TypedExpression object, String name, TypeName type) {
        List<TypedExpression> member = List.of(object, new TypedExpression.Untyped(name));
        TypedExpression text = library.call("->>", member);
        if (type.longest() > 0) {
            return text.map(value -> Coercions.fitted(value, new Column(name, type.type(), true, type.longest())));
        }
        boolean holdsJson = type.name().startsWith("json");
        if (!holdsJson && !type.isArray()) {
            return library.cast(text, type);
        }
        TypedExpression json = library.call("->", member)
                .map(value -> Conditions.choose(
                        Expressions.test(Function.IS_NOT_NULL, text.value()), value, new Literal(null, value.type())));
        if (!type.isArray()) {
            return library.cast(json, type);
        }
        String prefix = object.is(Type.Kind.JSONB) ? "jsonb" : "json";
        TypedExpression flat = json.map(array -> new Call(Function.JSON_FLAT_ARRAY, List.of(array), array.type()));
        return TypedExpression.of(Conditions.choose(
                Conditions.compare(
                        Function.EQUAL,
                        library.call(prefix + "_typeof", List.of(json)),
                        new TypedExpression.Untyped("string")),
                library.cast(text, type).value(),
                library.cast(library.call(prefix + "_array_elements_text", List.of(flat)), type)
                        .value()));
    }
}
