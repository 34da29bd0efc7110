package dev.tideline.server.gateway;

import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.Directory;
import dev.tideline.catalog.state.ObjectChange;
import dev.tideline.catalog.state.Permissions;
import dev.tideline.catalog.state.StoredEnum;
import dev.tideline.columns.Column;
import dev.tideline.columns.EnumLabels;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.RelationName;
import dev.tideline.plan.function.QuotingFunctions;
import dev.tideline.server.system.Viewer;
import dev.tideline.sql.ObjectStatement;
import dev.tideline.sql.parse.TypeGrammar;
import dev.tideline.sql.syntax.Lexer;
import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import dev.tideline.sql.syntax.TypeName;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Runs the statements about enums, and finds those that new columns name. */
record EnumChanges(WriteStatement write) {
    /** Returns the command tag. */
    String run(ObjectStatement.AboutEnum statement) {
        switch (statement) {
            case ObjectStatement.CreateEnum(String written, List<String> labels) -> {
                RelationName place = write.view().names().placeFor(written);
                write.step(new ObjectChange.CreateEnum(
                        directory().existingSchema(place.schema()).id(), free(place.name()), labels));
                return "CREATE TYPE";
            }
            case ObjectStatement.AddLabel add -> {
                EnumLabels type = existing(add.type());
                if (!add.ifNotExists() || !type.labels().contains(add.label())) {
                    write.step(new ObjectChange.AddLabel(type.oid(), add.label(), add.neighbour(), add.isBefore()));
                }
            }
            case ObjectStatement.RenameEnum(String written, String name) ->
                write.step(new ObjectChange.RenameEnum(unnamed(existing(written)), free(name)));
            case ObjectStatement.SetEnumOwner(String written, String owner) ->
                write.step(new ObjectChange.SetEnumOwner(
                        existing(written).oid(), write.view().names().grantee(owner)));
            case ObjectStatement.DropEnum(List<String> names, boolean ifExists) -> {
                for (String name : names) {
                    if (!ifExists || find(name).isPresent()) {
                        write.step(new ObjectChange.DropEnum(unnamed(existing(name))));
                    }
                }
                return "DROP TYPE";
            }
        }
        return "ALTER TYPE";
    }

    void dropAllIn(CatalogObject schema) {
        for (StoredEnum stored : directory().enums()) {
            if (stored.schema() == schema.id()) {
                write.step(new ObjectChange.DropEnum(unnamed(stored.type())));
            }
        }
    }

    /** The parser gives a column of a type that it does not know only the name. */
    Column resolved(Column column) {
        return column.type()
                .element()
                .enumLabels()
                .filter(written -> written.oid() == 0)
                .map(written -> {
                    Type type = new TypeName(
                                    written.name(), List.of(), column.type().isArray())
                            .enumType(write.view().names()::enumNamed);
                    return new Column(column.name(), type, column.nullable());
                })
                .orElse(column);
    }

    /** A column that was read AS OF an earlier commit gets today's form of its enum, or is a text if that has been dropped. */
    Column ofToday(Column column) {
        return column.type()
                .element()
                .enumLabels()
                .map(seen -> directory().enums().stream()
                        .map(StoredEnum::type)
                        .filter(now -> now.oid() == seen.oid())
                        .findFirst()
                        .map(EnumLabels::type)
                        .orElse(Type.TEXT))
                .map(type -> new Column(column.name(), column.type().isArray() ? Type.arrayOf(type) : type, true))
                .orElse(column);
    }

    private EnumLabels existing(String written) {
        return find(written)
                .orElseThrow(
                        () -> new SqlException(SqlState.UNDEFINED_OBJECT, "type \"" + written + "\" does not exist"));
    }

    private Optional<EnumLabels> find(String written) {
        RelationName name = RelationName.of(written);
        return directory()
                .enumNamed(name.name())
                .filter(stored -> !written.contains(".")
                        || directory()
                                .schema(name.schema())
                                .filter(schema -> schema.id() == stored.schema())
                                .isPresent())
                .map(StoredEnum::type);
    }

    /** Definitions are kept as text, in which its name would come to mean nothing, or another type. Returns its OID. */
    private int unnamed(EnumLabels type) {
        Viewer viewer = write.view().names().viewer();
        for (Directory.Text text : viewer.directory().textsMentioning(type.name())) {
            if (!directory().isDropped(text.relation().id()) && mayName(type.name(), text.sql())) {
                throw new SqlException(
                        SqlState.DEPENDENT_OBJECTS,
                        "cannot drop or rename type %s because the definition of %s names it"
                                .formatted(
                                        type.name(),
                                        viewer.permissions().knows(text.relation()) ? text.relation() : "a relation"));
            }
        }
        return type.oid();
    }

    /** A dropped table may come back, and its policies would then obey whoever has taken the name of their type. */
    private String free(String name) {
        Permissions user = write.view().names().viewer().permissions();
        if (directory().textsMentioning(name).stream()
                .anyMatch(text -> directory().isDropped(text.relation().id())
                        && !user.owns(text.relation())
                        && mayName(name, text.sql()))) {
            throw new SqlException(
                    SqlState.DEPENDENT_OBJECTS,
                    "Another user's dropped table names a type \"%s\", and can still be brought back. Choose another name."
                            .formatted(name));
        }
        return unreserved(name);
    }

    /** A type's name stands after "::", before a quoted constant, or between the AS of a CAST and its end. */
    private static boolean mayName(String type, String text) {
        List<Token> tokens = Lexer.tokens(text);
        return IntStream.range(0, tokens.size() - 1)
                .filter(at -> tokens.get(at).isName() && tokens.get(at).text().equals(type))
                .anyMatch(at -> {
                    int start = at;
                    while (start >= 2 && tokens.get(start - 1).is(".")) {
                        start -= 2;
                    }
                    Token before = tokens.get(Math.max(0, start - 1));
                    Token after = tokens.get(at + 1);
                    return before.is("::")
                            || after.kind() == Token.Kind.STRING
                            || (before.is("as") && (after.is(")") || after.is("[") || after.is("array")));
                });
    }

    private static String unreserved(String name) {
        if (name.contains(".")
                || name.matches("(small|big)?serial[248]?")
                || TypeGrammar.type(new Tokens(QuotingFunctions.delimited(name)))
                        .name()
                        .isBuiltIn()) {
            throw SqlException.notSupported("A type with a dot in its name, or named like a built-in one,");
        }
        return name;
    }

    private Directory directory() {
        return write.view().state().directory();
    }
}
