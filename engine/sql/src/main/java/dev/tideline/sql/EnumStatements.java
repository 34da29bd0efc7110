package dev.tideline.sql;

import dev.tideline.columns.SqlException;
import dev.tideline.sql.syntax.TableNames;
import dev.tideline.sql.syntax.Tokens;
import java.util.List;
import java.util.Optional;

/** Parses CREATE, ALTER and DROP TYPE. */
final class EnumStatements {
    private EnumStatements() {}

    static Statement create(Tokens tokens) {
        String name = TableNames.of(tokens.dottedName());
        if (!tokens.accept("as", "enum")) {
            throw SqlException.notSupported("CREATE TYPE of anything but an enum");
        }
        tokens.expect("(");
        List<String> labels = tokens.sees(")") ? List.of() : tokens.separated(tokens::string);
        tokens.expect(")");
        return new Statement.ChangeObjects(new ObjectStatement.CreateEnum(name, labels));
    }

    static Statement alter(Tokens tokens) {
        String name = TableNames.of(tokens.dottedName());
        if (tokens.accept("rename", "to")) {
            return new Statement.ChangeObjects(new ObjectStatement.RenameEnum(name, tokens.name()));
        }
        if (tokens.accept("owner", "to")) {
            return new Statement.ChangeObjects(new ObjectStatement.SetEnumOwner(name, GrantStatements.user(tokens)));
        }
        if (!tokens.accept("add", "value")) {
            throw SqlException.notSupported("In ALTER TYPE, anything but ADD VALUE, RENAME TO and OWNER TO");
        }
        boolean ifNotExists = tokens.accept("if", "not", "exists");
        String label = tokens.string();
        boolean isBefore = tokens.accept("before");
        Optional<String> neighbour =
                isBefore || tokens.accept("after") ? Optional.of(tokens.string()) : Optional.empty();
        return new Statement.ChangeObjects(new ObjectStatement.AddLabel(name, label, ifNotExists, neighbour, isBefore));
    }

    static Statement drop(Tokens tokens) {
        boolean ifExists = tokens.accept("if", "exists");
        List<String> names = tokens.separated(() -> TableNames.of(tokens.dottedName()));
        // It drops no column, so a type that has any is refused either way.
        TableStatements.cascades(tokens);
        return new Statement.ChangeObjects(new ObjectStatement.DropEnum(names, ifExists));
    }
}
