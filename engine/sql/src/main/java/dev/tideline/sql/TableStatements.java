package dev.tideline.sql;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Table;
import dev.tideline.sql.parse.QueryGrammar;
import dev.tideline.sql.parse.TypeGrammar;
import dev.tideline.sql.syntax.TableNames;
import dev.tideline.sql.syntax.Tokens;
import dev.tideline.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.List;

/** Parses INSERT, and CREATE and DROP of tables and views. */
final class TableStatements {
    private static final List<String> CONSTRAINTS =
            List.of("primary", "unique", "check", "references", "foreign", "constraint", "default", "generated");

    private TableStatements() {}

    static Statement create(Tokens tokens) {
        boolean ifNotExists = tokens.accept("if", "not", "exists");
        String name = TableNames.of(tokens.dottedName());
        if (name.contains(".")) {
            throw SqlException.notSupported("A table outside the schema public");
        }
        if (tokens.sees("(", ")")) {
            throw SqlException.notSupported("A table without columns");
        }
        List<Column> columns = tokens.list(() -> column(tokens));
        refuseTableOptions(tokens);
        List<String> key = List.of();
        int partitions = 0;
        if (tokens.accept("partition", "by")) {
            if (!tokens.sees("hash", "(")) {
                throw SqlException.notSupported("Partitioning other than by HASH (columns)");
            }
            tokens.next();
            key = tokens.list(tokens::name);
            if (tokens.atEnd()) {
                throw SqlException.notSupported("PARTITION BY HASH without PARTITIONS n");
            }
            tokens.expect("partitions");
            partitions = tokens.integer();
            if (partitions < 1 || partitions > Table.MOST_PARTITIONS) {
                throw new SqlException(
                        SqlState.INVALID_PARAMETER, "PARTITIONS must be from 1 to " + Table.MOST_PARTITIONS);
            }
        }
        refuseTableOptions(tokens);
        if (columns.isEmpty()) {
            tokens.expect("as");
            Statement.Query query = Statement.Query.read(tokens);
            tokens.refuse("CREATE TABLE AS ... %s", "with data", "with no data");
            return new Statement.CreateTableAs(name, ifNotExists, key, partitions, query);
        }
        ColumnLists.checkWidth(columns);
        ColumnLists.positions(columns.stream().map(Column::name).toList(), columns, name);
        return new Statement.CreateTable(
                name, ifNotExists, columns, ColumnLists.positions(key, columns, name), partitions);
    }

    private static void refuseTableOptions(Tokens tokens) {
        tokens.refuse("CREATE TABLE ... %s", "with", "inherits", "using", "tablespace", "partition of", "of");
    }

    private static Column column(Tokens tokens) {
        refuseConstraint(tokens);
        String name = tokens.name();
        if (tokens.sees(",") || tokens.sees(")")) {
            throw SqlException.notSupported("A column's name without its type");
        }
        TypeName type = TypeGrammar.type(tokens).plain();
        boolean nullable = tokens.accept("null") || !tokens.accept("not", "null");
        refuseConstraint(tokens);
        return new Column(name, type.type(), nullable, type.longest());
    }

    private static void refuseConstraint(Tokens tokens) {
        tokens.refuse("%s in CREATE TABLE", "collate", "like");
        if (CONSTRAINTS.stream().anyMatch(tokens::sees)) {
            throw SqlException.notSupported("A default, or a constraint other than NOT NULL,");
        }
    }

    static Statement createView(Tokens tokens, boolean replace) {
        String name = TableNames.of(tokens.dottedName());
        List<String> columns = tokens.list(tokens::name);
        if (name.contains(".") || tokens.sees("with")) {
            throw SqlException.notSupported("A view outside the schema public, or with options,");
        }
        tokens.expect("as");
        String text = tokens.rest();
        Statement.Query query = Statement.Query.read(tokens);
        tokens.refuse("%s", "with check option", "with local check option", "with cascaded check option");
        if (query.parameterCount() > 0) {
            throw new SqlException(SqlState.UNDEFINED_PARAMETER, "a view cannot have parameters");
        }
        return new Statement.CreateView(name, replace, columns, query, text);
    }

    static Statement alter(Tokens tokens) {
        String table = TableNames.of(tokens.dottedName());
        if (tokens.accept("alter", "column") || tokens.accept("alter")) {
            String column = tokens.name();
            if (tokens.accept("type") || tokens.accept("set", "data", "type")) {
                TypeName type = TypeGrammar.type(tokens).plain();
                if (tokens.atEnd()) {
                    return new Statement.AlterColumnType(table, column, type.type());
                }
            }
        }
        throw SqlException.notSupported("Any ALTER TABLE but ALTER TABLE t ALTER COLUMN c TYPE DECIMAL(p,s)");
    }

    static Statement drop(Tokens tokens, boolean views) {
        boolean ifExists = tokens.accept("if", "exists");
        List<String> names = new ArrayList<>();
        do {
            names.add(TableNames.of(tokens.dottedName()));
        } while (tokens.accept(","));
        boolean cascade = tokens.accept("cascade");
        if (!cascade) {
            tokens.accept("restrict");
        }
        return views
                ? new Statement.DropView(names, ifExists, cascade)
                : new Statement.DropTable(names, ifExists, cascade);
    }

    static Statement insert(Tokens tokens) {
        tokens.expect("into");
        String table = TableNames.of(tokens.dottedName());
        tokens.refuse("An alias in INSERT", "as");
        List<String> columns = QueryGrammar.startsQuery(tokens.peek(1)) ? List.of() : tokens.list(tokens::name);
        tokens.refuse("INSERT ... %s", "overriding", "default values");
        Statement.Query source = Statement.Query.read(tokens);
        tokens.refuse("INSERT ... %s", "on conflict", "returning");
        return new Statement.Insert(table, columns, source);
    }
}
