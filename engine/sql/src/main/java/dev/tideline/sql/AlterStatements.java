package dev.tideline.sql;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.sql.ObjectStatement.Action;
import dev.tideline.sql.ObjectStatement.Kind;
import dev.tideline.sql.parse.ExpressionGrammar;
import dev.tideline.sql.parse.TypeGrammar;
import dev.tideline.sql.syntax.TableNames;
import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import java.util.List;
import java.util.Optional;

/** Parses ALTER TABLE, ALTER VIEW, ALTER SCHEMA and COMMENT. */
final class AlterStatements {
    private AlterStatements() {}

    static Statement alter(Tokens tokens, Kind named) {
        Kind kind = named.plain();
        boolean ifExists = kind != Kind.SCHEMA && tokens.accept("if", "exists");
        if (kind == Kind.TABLE) {
            tokens.accept("only");
        }
        String name = name(tokens, kind);
        List<Action> actions = lone(tokens, kind).map(List::of).orElseGet(() -> actions(tokens, kind));
        return new Statement.ChangeObjects(new ObjectStatement.Alter(named, name, ifExists, actions));
    }

    static Statement comment(Tokens tokens) {
        Kind kind = Kind.TABLE;
        String name;
        Optional<String> column = Optional.empty();
        if (tokens.accept("column")) {
            List<String> path = tokens.dottedName();
            if (path.size() == 1) {
                throw new SqlException(SqlState.SYNTAX_ERROR, "column name must be qualified");
            }
            name = TableNames.of(path.subList(0, path.size() - 1));
            column = Optional.of(path.getLast());
        } else {
            kind = tokens.acceptOneOf(Kind.values())
                    .orElseThrow(() -> SqlException.notSupported(
                            "COMMENT ON " + tokens.peek().keyword()));
            name = name(tokens, kind);
        }
        tokens.expect("is");
        Optional<String> text = tokens.accept("null") ? Optional.empty() : Optional.of(tokens.string());
        return new Statement.ChangeObjects(
                new ObjectStatement.Comment(kind, name, column, text.filter(given -> !given.isEmpty())));
    }

    private static String conversion(Tokens tokens) {
        String text = ColumnDefinition.defaultText(tokens);
        // It refuses a subquery, as PostgreSQL does.
        ConstraintGrammar.columnsIn(ExpressionGrammar.expression(new Tokens(text)));
        return text;
    }

    private static String name(Tokens tokens, Kind kind) {
        return kind == Kind.SCHEMA ? tokens.name() : TableNames.of(tokens.dottedName());
    }

    /** One of the actions that no other may stand beside. */
    private static Optional<Action> lone(Tokens tokens, Kind kind) {
        if (tokens.accept("rename", "to")) {
            return Optional.of(new ObjectStatement.Rename(
                    kind == Kind.SCHEMA ? tokens.name() : TableNames.ofNew(List.of(tokens.name()))));
        }
        if (kind != Kind.SCHEMA && tokens.accept("set", "schema")) {
            return Optional.of(new ObjectStatement.SetSchema(tokens.name()));
        }
        if (kind == Kind.SCHEMA || !tokens.accept("rename")) {
            return Optional.empty();
        }
        if (kind == Kind.TABLE && tokens.accept("constraint")) {
            String constraint = tokens.name();
            tokens.expect("to");
            return Optional.of(
                    new ObjectStatement.RenameConstraint(constraint, TableNames.ofNew(List.of(tokens.name()))));
        }
        String column = column(tokens, "RENAME");
        tokens.expect("to");
        return Optional.of(new ObjectStatement.RenameColumn(column, tokens.name()));
    }

    private static List<Action> actions(Tokens tokens, Kind kind) {
        return tokens
                .separated(() -> kind == Kind.TABLE && TableParameters.areChanged(tokens)
                        ? TableParameters.changes(tokens)
                        : List.of(action(tokens, kind)))
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    private static Action dumpedParameter(Tokens tokens) {
        List<Action> changes = TableParameters.changes(tokens);
        if (changes.size() > 1) {
            throw tokens.peek().syntaxError();
        }
        return changes.getFirst();
    }

    private static Action action(Tokens tokens, Kind kind) {
        if (tokens.accept("owner", "to")) {
            return new ObjectStatement.SetOwner(GrantStatements.user(tokens));
        }
        Optional<Action> security = kind == Kind.TABLE ? PolicyStatements.action(tokens) : Optional.empty();
        if (security.isPresent()) {
            return security.get();
        }
        if (kind == Kind.TABLE && tokens.accept("add")) {
            Optional<Action> retention = DumpedClauses.inCheck(
                            tokens, DumpedClauses.RETENTION, AlterStatements::dumpedParameter)
                    .or(() -> DumpedClauses.inCheck(tokens, DumpedClauses.SORT_KEY, AlterStatements::dumpedParameter))
                    .or(() -> DumpedClauses.inCheck(
                            tokens, DumpedClauses.IDENTITY, inside -> alterColumn(inside, inside.name())));
            if (retention.isPresent()) {
                tokens.accept("not", "valid");
                return retention.get();
            }
            Optional<TableConstraint> constraint = ConstraintGrammar.ofTable(tokens);
            if (constraint.isPresent()) {
                return new ObjectStatement.AddConstraint(constraint.get());
            }
            tokens.accept("column");
            boolean ifNotExists = tokens.accept("if", "not", "exists");
            ColumnDefinition added = ColumnDefinition.read(tokens);
            return new ObjectStatement.AddColumn(added.column(), added.defaultText(), added.constraints(), ifNotExists);
        }
        if (kind == Kind.TABLE && tokens.accept("drop")) {
            if (tokens.acceptNames("constraint", DumpedClauses.RETENTION)
                    || tokens.acceptNames("constraint", "if", "exists", DumpedClauses.RETENTION)) {
                return new ObjectStatement.ResetRetention();
            }
            if (tokens.acceptNames("constraint", DumpedClauses.SORT_KEY)
                    || tokens.acceptNames("constraint", "if", "exists", DumpedClauses.SORT_KEY)) {
                return new ObjectStatement.SetSortKey(List.of());
            }
            if (tokens.accept("constraint")) {
                boolean ifExists = tokens.accept("if", "exists");
                String name = tokens.name();
                return new ObjectStatement.DropConstraint(
                        name, ifExists || name.equals(DumpedClauses.IDENTITY), TableStatements.cascades(tokens));
            }
            boolean ifExists = tokens.accept("column", "if", "exists") || tokens.accept("if", "exists");
            return new ObjectStatement.DropColumn(column(tokens, "DROP"), ifExists, TableStatements.dependents(tokens));
        }
        if (kind == Kind.TABLE && tokens.accept("validate", "constraint")) {
            return new ObjectStatement.ValidateConstraint(tokens.name());
        }
        if (kind == Kind.TABLE && tokens.accept("alter")) {
            return alterColumn(tokens, column(tokens, "ALTER"));
        }
        throw unknown(tokens, "ALTER " + kind);
    }

    private static Action alterColumn(Tokens tokens, String column) {
        if (tokens.accept("type") || tokens.accept("set", "data", "type")) {
            Column changed = StructGrammar.sees(tokens)
                    ? new Column(column, StructGrammar.read(tokens), true)
                    : ColumnDefinition.columnOf(column, TypeGrammar.type(tokens).plain(), true);
            tokens.refuse("ALTER COLUMN ... TYPE ... %s", "collate");
            return new ObjectStatement.SetType(
                    changed, tokens.accept("using") ? Optional.of(conversion(tokens)) : Optional.empty());
        }
        if (tokens.accept("add", "generated")) {
            return new ObjectStatement.AddConstraint(new TableConstraint.Identity(column, IdentityClause.read(tokens)));
        }
        if (tokens.accept("set", "generated")) {
            return new ObjectStatement.SetGenerated(column, IdentityClause.isAlways(tokens));
        }
        if (tokens.accept("drop", "identity")) {
            return new ObjectStatement.DropIdentity(column, tokens.accept("if", "exists"));
        }
        if (tokens.accept("restart")) {
            boolean hasValue = tokens.accept("with") || !(tokens.atEnd() || tokens.sees(","));
            return new ObjectStatement.RestartIdentity(
                    column, hasValue ? Optional.of(IdentityClause.number(tokens)) : Optional.empty());
        }
        if (tokens.accept("set", "default")) {
            return new ObjectStatement.SetDefault(column, Optional.of(ColumnDefinition.defaultText(tokens)));
        }
        if (tokens.accept("drop", "default")) {
            return new ObjectStatement.SetDefault(column, Optional.empty());
        }
        if (tokens.accept("drop", "not", "null")) {
            return new ObjectStatement.DropNotNull(column);
        }
        if (tokens.accept("set", "not", "null")) {
            return new ObjectStatement.SetNotNull(column);
        }
        throw unknown(tokens, "ALTER COLUMN");
    }

    private static String column(Tokens tokens, String verb) {
        tokens.refuse(verb + " %s", "constraint");
        tokens.accept("column");
        return tokens.name();
    }

    private static SqlException unknown(Tokens tokens, String statement) {
        Token next = tokens.peek();
        return next.isName() ? next.notSupported(statement + " ... " + next.keyword()) : next.syntaxError();
    }
}
