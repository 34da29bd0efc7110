package dev.tideline.sql.bind;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.ExpressionNode.Row;
import dev.tideline.sql.tree.ExpressionNode.Star;
import dev.tideline.sql.tree.SyntaxNode;
import dev.tideline.sql.typing.Conditions;
import dev.tideline.sql.typing.JsonTerms;
import dev.tideline.sql.typing.TypedExpression;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A table's name where a value should be. It stands for the value of a function in FROM, or for a row that becomes JSON. */
final class WholeRows {
    private static final Set<String> TO_JSON = Set.of("to_json", "to_jsonb", "row_to_json");

    private WholeRows() {}

    /** What a function's value is listed under among the tables, beside its alias. No name has a zero in it. */
    static String valueOf(String alias) {
        return alias + '\0';
    }

    /** Judges by the text alone, so a column's bare name counts too. */
    static boolean mayOccurIn(SyntaxNode query) {
        return Syntax.count(
                        query,
                        node -> node instanceof FunctionCall call
                                && (TO_JSON.contains(call.name()) || Collecting.takesRows(call.name()))
                                && call.arguments().stream()
                                        .anyMatch(argument -> argument instanceof Star
                                                || Syntax.bareName(argument).isPresent()))
                > 0;
    }

    static TypedExpression column(Scope scope, ExpressionNode.ColumnName name) {
        scope.binding().spelling().ifPresent(text -> text.noteName(name, scope));
        List<String> path = name.path();
        return path.size() == 1 && isTable(scope, path.getFirst()) && isOneValue(scope, path)
                ? fields(scope, path).getFirst().term()
                : scope.column(path);
    }

    static TypedExpression star(Scope scope, Star star) {
        scope.binding().spelling().ifPresent(text -> text.noteName(star, scope));
        if (star.table().isEmpty() || !isOneValue(scope, star.table())) {
            throw SqlException.notSupported("* as a value");
        }
        return fields(scope, star.table()).getFirst().term();
    }

    static boolean makesJson(FunctionCall call) {
        return TO_JSON.contains(call.name()) && call.arguments().size() == 1;
    }

    static Optional<Expression> jsonCall(
            FunctionCall call, Scope scope, java.util.function.Function<ExpressionNode, TypedExpression> binder) {
        return makesJson(call)
                ? asJson(call.arguments().getFirst(), call.name().endsWith("b") ? Type.JSONB : Type.JSON, scope, binder)
                : Optional.empty();
    }

    /** Empty unless the node is a row. */
    static Optional<Expression> asJson(
            ExpressionNode node,
            Type type,
            Scope scope,
            java.util.function.Function<ExpressionNode, TypedExpression> binder) {
        if (node instanceof Row row) {
            List<String> names = IntStream.rangeClosed(1, row.members().size())
                    .mapToObj(number -> "f" + number)
                    .toList();
            return Optional.of(
                    JsonTerms.ofRow(names, row.members().stream().map(binder).toList(), type));
        }
        Optional<List<String>> table = node instanceof Star star
                        && !star.table().isEmpty()
                ? Optional.of(star.table())
                : Syntax.bareName(node).filter(name -> isTable(scope, name)).map(List::of);
        return table.filter(path -> !isOneValue(scope, path)).map(path -> {
            scope.binding().spelling().ifPresent(text -> text.noteName(node, scope));
            List<Field> fields = fields(scope, path);
            Expression object = JsonTerms.ofRow(
                    fields.stream().map(Field::name).toList(),
                    fields.stream().map(Field::term).toList(),
                    type);
            return scope.marker(path)
                    .map(found -> Conditions.choose(found, object, new Literal(null, type)))
                    .orElse(object);
        });
    }

    static boolean isOneValue(Scope scope, List<String> table) {
        return scope.withTableNamed(table)
                .filter(owner -> owner.names().tables().containsKey(valueOf(table.getLast())))
                .isPresent();
    }

    private static List<Field> fields(Scope scope, List<String> table) {
        List<Field> fields = scope.wholeRow(table);
        if (scope.names().tables().containsKey(table.getLast())) {
            fields.forEach(field -> scope.block().noteRead(field.term()));
        }
        return fields;
    }

    /** A column of that name, however far out, comes first. */
    static boolean isTable(Scope scope, String name) {
        List<Names> visible = Stream.iterate(scope, Objects::nonNull, Scope::outer)
                .map(Scope::names)
                .toList();
        return visible.stream().anyMatch(names -> names.tables().containsKey(name))
                && visible.stream()
                        .flatMap(names -> names.columns().stream())
                        .noneMatch(field -> field.name().equals(name));
    }
}
