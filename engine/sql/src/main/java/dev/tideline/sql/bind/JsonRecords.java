package dev.tideline.sql.bind;

import dev.tideline.columns.Type;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.sql.syntax.TypeName;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.FromNode.TableFunction;
import dev.tideline.sql.tree.Span;
import dev.tideline.sql.tree.TypeNode;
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
        TableFunction objects = new TableFunction(
                List.of(new TableFunction.Member(objectsOf(call), List.of())), false, function.span());
        FromBinder.Source rows = TableFunctions.bind(outer, objects, null, List.of(), joinsLeft);
        TypedExpression object = rows.names()
                .columns()
                .getFirst()
                .term()
                .map(json -> new Call(Function.JSON_RECORD, List.of(json), json.type()));
        List<Field> fields = member.columns().stream()
                .map(column -> new Field(column.name(), field(outer.binding().library(), object, column)))
                .toList();
        return new FromBinder.Source(
                rows.relation(), new Names(fields, Map.of(alias == null ? call.name() : alias, fields)));
    }

    private static FunctionCall objectsOf(FunctionCall call) {
        String json = call.name().substring(0, call.name().indexOf('_'));
        Span span = call.span();
        if (call.name().endsWith("set")) {
            return new FunctionCall(json + "_array_elements", call.arguments(), span);
        }
        TypeNode array = new TypeNode(new TypeName(json, List.of(), true), "", 1, span);
        return new FunctionCall(
                "unnest",
                List.of(new ExpressionNode.Cast(new ExpressionNode.ArrayValue(call.arguments(), span), array, span)),
                span);
    }

    private static TypedExpression field(
            Library library, TypedExpression object, TableFunction.ColumnDefinition column) {
        if (!column.type().isPlain()) {
            throw Syntax.unsupported(column.type().span(), "The type " + column.type());
        }
        TypeName declared = column.type().plain();
        // A cast would cut a text that is too long.
        TypeName type = declared.name().equals("varchar") ? TypeName.of(declared.type()) : declared;
        List<TypedExpression> member = List.of(object, new TypedExpression.Untyped(column.name()));
        TypedExpression text = library.call("->>", member);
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
        if (holdsJson) {
            throw Syntax.unsupported(column.type().span(), "An array of JSON as a column of a record");
        }
        String elements = (object.is(Type.Kind.JSONB) ? "jsonb" : "json") + "_array_elements_text";
        TypedExpression flat = json.map(array -> new Call(Function.JSON_FLAT_ARRAY, List.of(array), array.type()));
        return library.cast(library.call(elements, List.of(flat)), type);
    }
}
