package dev.tideline.server.wire;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.server.session.Request;
import dev.tideline.server.session.Rows;
import dev.tideline.server.session.Session;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.syntax.TypeName;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.QueryNode.Select;
import dev.tideline.sql.tree.TypeNode;
import dev.tideline.sql.typing.Coercions;
import java.util.ArrayList;
import java.util.List;

/** Works out the arguments of an EXECUTE, by a query of their own. */
final class ExecuteArguments {
    private ExecuteArguments() {}

    static List<Planner.Parameter> of(Statement.Execute execute, Prepared prepared, Request request, Session session) {
        List<WireType> types = prepared.parameterTypes(session);
        if (execute.arguments().size() != types.size()) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR,
                    "wrong number of parameters for prepared statement \"%s\": expected %d, but got %d"
                            .formatted(
                                    execute.name(),
                                    types.size(),
                                    execute.arguments().size()));
        }
        if (types.isEmpty()) {
            return List.of();
        }
        requireAssignable(execute.arguments(), types, request, session);
        List<ExpressionNode> values = new ArrayList<>();
        for (ExpressionNode argument : execute.arguments()) {
            TypeName name = TypeName.of(types.get(values.size()).type);
            TypeNode type = new TypeNode(name, "", name.isArray() ? 1 : 0, argument.span());
            values.add(new ExpressionNode.Cast(argument, type, argument.span()));
        }
        List<Planner.Parameter> parameters = new ArrayList<>();
        try (Rows row = session.open(request.partHere(new Statement.Query(Select.of(values), List.of())))
                .orElseThrow()) {
            row.deliver(Long.MAX_VALUE, batch -> {
                for (int column = 0; column < types.size() && batch.size() > 0; column++) {
                    Planner.Parameter read = new Planner.Parameter(
                            row.columns().get(column).type(),
                            batch.column(column).get(0));
                    parameters.add(prepared.leaveOpen(column, read, session));
                }
            });
        }
        return parameters;
    }

    /** An argument is converted only as an INSERT would convert it, which is less than a CAST does. */
    private static void requireAssignable(
            List<ExpressionNode> arguments, List<WireType> types, Request request, Session session) {
        List<Column> given = session.describe(request.partHere(new Statement.Query(Select.of(arguments), List.of())))
                .columns()
                .orElseThrow();
        for (int index = 0; index < types.size(); index++) {
            ExpressionNode argument = arguments.get(index);
            boolean isUntyped = argument instanceof ExpressionNode.StringLiteral
                    || argument instanceof ExpressionNode.NullLiteral
                    || argument instanceof ExpressionNode.Placeholder;
            if (!isUntyped && !Coercions.assignable(given.get(index).type(), types.get(index).type)) {
                throw new SqlException(
                        SqlState.TYPE_MISMATCH,
                        "parameter $%d of type %s cannot be coerced to the expected type %s. Cast it."
                                .formatted(index + 1, given.get(index).type(), types.get(index).type));
            }
        }
    }
}
