package dev.tideline.sql;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.sql.bind.Definitions;
import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import dev.tideline.sql.syntax.TypeName;
import java.util.List;
import org.apache.calcite.sql.SqlNode;

/** Parses CREATE AGGREGATE and DROP AGGREGATE. */
final class AggregateStatements {
    private AggregateStatements() {}

    static Statement create(Tokens tokens) {
        for (int ahead = 0; tokens.peek(ahead).kind() != Token.Kind.END; ahead++) {
            if (tokens.peek(ahead).is("sfunc")) {
                throw SqlException.notSupported(
                        "CREATE AGGREGATE with SFUNC, rather than STATE, LIFT, MERGE and FINALIZE,");
            }
        }
        String name = tokens.name();
        List<Column> parameters = columns(tokens, name);
        tokens.expect("returns");
        Type resultType = usable(TypeName.read(tokens).type());
        tokens.expect("state");
        List<Column> state = columns(tokens, name);
        List<SqlNode> lift = clause(tokens, "lift");
        List<SqlNode> merge = clause(tokens, "merge");
        List<SqlNode> finalizer = clause(tokens, "finalize");
        return new Statement.CreateAggregate(
                Definitions.bind(name, parameters, state, lift, merge, finalizer, resultType));
    }

    static Statement drop(Tokens tokens) {
        boolean ifExists = tokens.accept("if", "exists");
        String name = tokens.name();
        tokens.list(() -> TypeName.read(tokens)); // PostgreSQL needs the types. Here the name is enough.
        return new Statement.DropAggregate(name, ifExists);
    }

    private static List<SqlNode> clause(Tokens tokens, String keyword) {
        tokens.expect(keyword);
        return QueryParser.expressions(tokens);
    }

    private static List<Column> columns(Tokens tokens, String aggregate) {
        if (!tokens.sees("(")) {
            throw tokens.peek().syntaxError();
        }
        List<Column> columns = tokens.list(() -> {
            String name = tokens.name();
            TypeName type = TypeName.read(tokens);
            return new Column(
                    name, type.isOpenDecimal() ? Type.decimal(Type.MAX_PRECISION, 1) : usable(type.type()), true);
        });
        ColumnLists.positions(columns.stream().map(Column::name).toList(), columns, aggregate);
        return columns;
    }

    private static Type usable(Type type) {
        if (!type.isNumber() && !type.equals(Type.BOOLEAN)) {
            throw SqlException.notSupported(type + " in CREATE AGGREGATE");
        }
        return type;
    }
}
