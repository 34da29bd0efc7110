package dev.tideline.sql;

import dev.tideline.columns.SqlException;
import dev.tideline.sql.syntax.TableNames;
import dev.tideline.sql.syntax.Tokens;
import java.util.List;

/** Parses what follows CREATE, REFRESH and DROP MATERIALIZED VIEW. */
final class MaterializedViewStatements {
    private MaterializedViewStatements() {}

    static Statement create(Tokens tokens) {
        boolean ifNotExists = tokens.accept("if", "not", "exists");
        String name = TableNames.ofNew(tokens.dottedName());
        List<String> columns = tokens.list(tokens::name);
        tokens.refuse("CREATE MATERIALIZED VIEW ... %s", "using", "with", "tablespace");
        tokens.expect("as");
        String rest = tokens.rest();
        int start = tokens.peek().offset();
        Statement.Query query = Statement.Query.read(tokens);
        if (!query.parameters().isEmpty()) {
            throw SqlException.notSupported("A parameter in a materialized view");
        }
        String text = rest.substring(0, tokens.peek(-1).end() - start);
        boolean withData = tokens.accept("with", "data") || !tokens.accept("with", "no", "data");
        return new Statement.CreateMaterializedView(
                new Statement.CreateView(name, false, columns, query, text), ifNotExists, withData);
    }

    /** No refresh keeps readers out, so CONCURRENTLY changes nothing. */
    static Statement refresh(Tokens tokens) {
        tokens.accept("concurrently");
        String name = TableNames.of(tokens.dottedName());
        tokens.refuse("REFRESH MATERIALIZED VIEW ... %s", "with no data");
        tokens.accept("with", "data");
        return new Statement.RefreshMaterializedView(name);
    }

    static Statement drop(Tokens tokens) {
        return new Statement.DropMaterializedView(
                (Statement.DropView) TableStatements.drop(tokens, ObjectStatement.Kind.VIEW));
    }
}
