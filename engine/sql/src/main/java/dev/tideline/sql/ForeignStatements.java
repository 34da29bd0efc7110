package dev.tideline.sql;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.sql.syntax.TableNames;
import dev.tideline.sql.syntax.Tokens;
import java.util.List;
import java.util.Optional;

/** Parses CREATE FOREIGN TABLE, and the end of a COPY to a location. */
final class ForeignStatements {
    private ForeignStatements() {}

    static Statement create(Tokens tokens) {
        boolean ifNotExists = tokens.accept("if", "not", "exists");
        String name = TableNames.ofNew(tokens.dottedName());
        List<Column> columns = tokens.list(() -> {
            ColumnDefinition definition = ColumnDefinition.read(tokens);
            if (definition.column().type().element().enumLabels().isPresent()) {
                throw SqlException.notSupported(
                        "The type " + definition.column().type() + " in a foreign table");
            }
            if (definition.defaultText().isPresent()
                    || definition.column().type().element().kind() == Type.Kind.BPCHAR
                    || !definition.column().nullable()
                    || !definition.constraints().isEmpty()
                    || definition.column().longest() != 0) {
                throw SqlException.notSupported("A default, a constraint or a length in a foreign table");
            }
            return definition.column();
        });
        if (!tokens.acceptNames("server", "files", "options", "(", "fields")) {
            return from(tokens, name, ifNotExists, columns, List.of());
        }
        List<String> fields = DumpedClauses.quoted(tokens, inside -> inside.separated(inside::string));
        if (fields.size() != columns.size()) {
            throw new SqlException(SqlState.INVALID_PARAMETER, "The option fields must have one for each column.");
        }
        tokens.expectNames(",", "files");
        Statement create = DumpedClauses.quoted(tokens, inside -> from(inside, name, ifNotExists, columns, fields));
        tokens.expect(")");
        return create;
    }

    private static Statement from(
            Tokens tokens, String name, boolean ifNotExists, List<Column> columns, List<String> fields) {
        if (!tokens.accept("from")) {
            throw SqlException.notSupported("A foreign table without FROM PARQUET 'url' or FROM ICEBERG 'url'");
        }
        boolean isIceberg = tokens.accept("iceberg");
        if (!isIceberg) {
            tokens.expect("parquet");
        }
        String source = tokens.string();
        Optional<String> location =
                isIceberg && tokens.accept("in", "location") ? Optional.of(tokens.name()) : Optional.empty();
        return new Statement.CreateForeignTable(name, ifNotExists, columns, isIceberg, source, location, fields);
    }

    static Statement copy(Statement.Query query, Tokens tokens) {
        String url = tokens.string();
        tokens.accept("with");
        List<Option> options = tokens.list(() -> Option.read(tokens));
        if (options.size() != 1
                || !options.getFirst().name().equals("format")
                || !options.getFirst().value().equalsIgnoreCase("parquet")) {
            throw new SqlException(
                    SqlState.NOT_SUPPORTED,
                    "COPY to a location needs (FORMAT parquet), and takes no other option. For a file of your own, use psql's \\copy.");
        }
        return new Statement.CopyToLocation(query, url);
    }
}
