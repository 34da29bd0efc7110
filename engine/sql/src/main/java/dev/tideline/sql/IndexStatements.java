package dev.tideline.sql;

import dev.tideline.columns.SqlException;
import dev.tideline.sql.syntax.TableNames;
import dev.tideline.sql.syntax.Tokens;
import java.util.List;
import java.util.Optional;

/** Parses CREATE INDEX and DROP INDEX. CONCURRENTLY changes nothing. */
final class IndexStatements {
    private IndexStatements() {}

    static Statement create(Tokens tokens, boolean isUnique) {
        tokens.accept("concurrently");
        boolean ifNotExists = tokens.accept("if", "not", "exists");
        Optional<String> name = !ifNotExists && tokens.sees("on")
                ? Optional.empty()
                : Optional.of(TableNames.ofNew(List.of(tokens.name())));
        tokens.expect("on");
        tokens.accept("only");
        String table = TableNames.of(tokens.dottedName());
        if (tokens.accept("using") && !tokens.acceptNames("btree") && !tokens.acceptNames("hash")) {
            throw SqlException.notSupported("An index USING " + tokens.name());
        }
        List<String> columns = tokens.list(() -> column(tokens));
        ConstraintGrammar.distinctNulls(tokens);
        tokens.refuse("CREATE INDEX ... %s", "include", "with", "tablespace", "where");
        return new Statement.ChangeObjects(
                new ObjectStatement.CreateIndex(name, ifNotExists, table, columns, isUnique));
    }

    static Statement drop(Tokens tokens) {
        tokens.accept("concurrently");
        boolean ifExists = tokens.accept("if", "exists");
        List<String> names = tokens.separated(() -> TableNames.of(tokens.dottedName()));
        return new Statement.ChangeObjects(
                new ObjectStatement.DropIndex(names, ifExists, TableStatements.cascades(tokens)));
    }

    /** An index finds values and never sorts them, so an order is passed over. */
    private static String column(Tokens tokens) {
        String name = tokens.sees("(") ? null : tokens.name();
        if (name == null || tokens.sees("(")) {
            throw SqlException.notSupported("An index on an expression");
        }
        boolean _ = tokens.accept("asc") || tokens.accept("desc");
        boolean _ = tokens.accept("nulls", "first") || tokens.accept("nulls", "last");
        if (tokens.peek().isName()) {
            throw SqlException.notSupported("A collation or an operator class in an index");
        }
        return name;
    }
}
