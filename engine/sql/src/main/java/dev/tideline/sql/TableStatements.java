package dev.tideline.sql;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Table;
import dev.tideline.sql.syntax.Respelling;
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
        List<Column> columns = tokens.list(() -> column(tokens));
        List<String> key = List.of();
        int partitions = 0;
        if (tokens.accept("partition", "by")) {
            if (!tokens.sees("hash", "(")) {
                throw SqlException.notSupported("Partitioning other than by HASH (columns)");
            }
            tokens.next();
            key = tokens.list(tokens::name);
            tokens.expect("partitions");
            partitions = tokens.integer();
            if (partitions < 1 || partitions > Table.MOST_PARTITIONS) {
                throw new SqlException(
                        SqlState.INVALID_PARAMETER, "PARTITIONS must be from 1 to " + Table.MOST_PARTITIONS);
            }
        }
        if (columns.isEmpty()) {
            tokens.expect("as");
            return new Statement.CreateTableAs(name, ifNotExists, key, partitions, QueryParser.parse(tokens));
        }
        ColumnLists.checkWidth(columns);
        ColumnLists.positions(columns.stream().map(Column::name).toList(), columns, name);
        return new Statement.CreateTable(
                name, ifNotExists, columns, ColumnLists.positions(key, columns, name), partitions);
    }

    private static Column column(Tokens tokens) {
        refuseConstraint(tokens);
        String name = tokens.name();
        TypeName type = TypeName.read(tokens);
        boolean nullable = tokens.accept("null") || !tokens.accept("not", "null");
        refuseConstraint(tokens);
        return new Column(name, type.type(), nullable, type.longest());
    }

    private static void refuseConstraint(Tokens tokens) {
        if (CONSTRAINTS.stream().anyMatch(tokens::sees)) {
            throw SqlException.notSupported("A default, or a constraint other than NOT NULL,");
        }
    }

    static Statement createView(Tokens tokens, boolean replace, String text) {
        String name = TableNames.of(tokens.dottedName());
        List<String> columns = tokens.list(tokens::name);
        if (name.contains(".") || tokens.sees("with")) {
            throw SqlException.notSupported("A view outside the schema public, or with options,");
        }
        tokens.expect("as");
        int start = tokens.peek().offset();
        Statement.Query query = QueryParser.parse(tokens);
        if (query.parameterCount() > 0) {
            throw new SqlException(SqlState.UNDEFINED_PARAMETER, "a view cannot have parameters");
        }
        return new Statement.CreateView(name, replace, columns, query, text.substring(start));
    }

    static Statement alter(Tokens tokens) {
        String table = TableNames.of(tokens.dottedName());
        if (tokens.accept("alter", "column") || tokens.accept("alter")) {
            String column = tokens.name();
            if (tokens.accept("type") || tokens.accept("set", "data", "type")) {
                TypeName type = TypeName.read(tokens);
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
        List<String> columns = Respelling.startsQuery(tokens.peek(1)) && !tokens.sees("values")
                ? List.of()
                : tokens.list(tokens::name);
        return new Statement.Insert(table, columns, QueryParser.parse(tokens));
    }
}
