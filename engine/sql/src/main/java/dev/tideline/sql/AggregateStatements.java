package dev.tideline.sql;

import dev.tideline.algebra.defined.Definition;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.RelationName;
import dev.tideline.sql.bind.ColumnLists;
import dev.tideline.sql.bind.Definitions;
import dev.tideline.sql.parse.ExpressionGrammar;
import dev.tideline.sql.parse.TypeGrammar;
import dev.tideline.sql.syntax.TableNames;
import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import dev.tideline.sql.syntax.TypeName;
import dev.tideline.sql.tree.ExpressionNode;
import java.util.List;
import java.util.Optional;

/** Parses CREATE AGGREGATE and DROP AGGREGATE. */
final class AggregateStatements {
    private AggregateStatements() {}

    static Statement create(Tokens tokens) {
        for (int ahead = 0; tokens.peek(ahead).kind() != Token.Kind.END; ahead++) {
            if (tokens.peek(ahead).is("sfunc")) {
                if (tokens.peek(ahead + 2).spells(DumpedClauses.AGGREGATE)) {
                    return dumped(tokens);
                }
                throw SqlException.notSupported(
                        "CREATE AGGREGATE with SFUNC, rather than STATE, LIFT, MERGE and FINALIZE,");
            }
        }
        return new Statement.CreateAggregate(definition(tokens), Optional.empty());
    }

    static Statement alter(Tokens tokens) {
        ObjectStatement.AggregateName name = signature(tokens);
        if (!tokens.accept("owner", "to")) {
            throw SqlException.notSupported("ALTER AGGREGATE, other than OWNER TO,");
        }
        return new Statement.ChangeObjects(new ObjectStatement.SetAggregateOwner(name, GrantStatements.user(tokens)));
    }

    private static Statement dumped(Tokens tokens) {
        String name = signature(tokens).name();
        tokens.expectNames("(", "sfunc", "=", DumpedClauses.AGGREGATE, ",", "stype", "=", "text", ",", "initcond", "=");
        String text = tokens.peek().text();
        Definition definition = DumpedClauses.quoted(tokens, inside -> {
            inside.expect("create", "aggregate");
            Definition read = definition(inside);
            inside.accept(";");
            return read;
        });
        tokens.accept(",", "parallel", "=", "safe");
        tokens.expect(")");
        if (!definition.name().equals(name)) {
            throw new SqlException(SqlState.INVALID_PARAMETER, "INITCOND defines another aggregate than " + name);
        }
        return new Statement.CreateAggregate(definition, Optional.of(text));
    }

    /** PostgreSQL needs the types. Here the name is enough. */
    private static ObjectStatement.AggregateName signature(Tokens tokens) {
        return new ObjectStatement.AggregateName(
                name(tokens), tokens.list(() -> TypeGrammar.type(tokens).plain().type()));
    }

    private static Definition definition(Tokens tokens) {
        String name = name(tokens);
        if (name.contains(".") && tokens.peek(-2).is(".")) {
            throw SqlException.notSupported("An aggregate in another schema than public");
        }
        List<Column> parameters = columns(tokens, name);
        tokens.expect("returns");
        Type resultType = usable(TypeGrammar.type(tokens).plain().type());
        tokens.expect("state");
        List<Column> state = columns(tokens, name);
        List<ExpressionNode> lift = clause(tokens, "lift");
        List<ExpressionNode> merge = clause(tokens, "merge");
        List<ExpressionNode> finalizer = clause(tokens, "finalize");
        return Definitions.bind(name, parameters, state, lift, merge, finalizer, resultType);
    }

    static Statement drop(Tokens tokens) {
        boolean ifExists = tokens.accept("if", "exists");
        return new Statement.DropAggregate(signature(tokens), ifExists);
    }

    /** All aggregates are in public. Any other schema stays in the name, which then means none. */
    private static String name(Tokens tokens) {
        List<String> path = tokens.dottedName();
        String written = TableNames.of(path);
        return written.equals(RelationName.PUBLIC + "." + path.getLast()) ? path.getLast() : written;
    }

    private static List<ExpressionNode> clause(Tokens tokens, String keyword) {
        tokens.expect(keyword);
        return ExpressionGrammar.list(tokens);
    }

    private static List<Column> columns(Tokens tokens, String aggregate) {
        if (!tokens.sees("(")) {
            throw tokens.peek().syntaxError();
        }
        List<Column> columns = tokens.list(() -> {
            String name = tokens.name();
            TypeName type = TypeGrammar.type(tokens).plain();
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
