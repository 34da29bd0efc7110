package dev.tideline.sql;

import dev.tideline.columns.Column;
import dev.tideline.columns.Interval;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Privilege;
import java.util.List;
import java.util.Optional;

/** A statement about schemas, indexes, owners, privileges or comments, or an ALTER of a table or a view. */
public sealed interface ObjectStatement {
    /** In place of a user's name, whoever runs the statement. No name is empty. */
    String CURRENT_USER = "";

    /** Likewise, whoever logged in. No name has a colon. */
    String SESSION_USER = ":";

    enum Kind {
        TABLE,
        VIEW,
        SCHEMA,
        FOREIGN_TABLE,
        MATERIALIZED_VIEW;

        /** What the catalog takes it for. */
        public Kind plain() {
            return switch (this) {
                case TABLE, FOREIGN_TABLE -> TABLE;
                case VIEW, MATERIALIZED_VIEW -> VIEW;
                case SCHEMA -> SCHEMA;
            };
        }

        public String words() {
            return name().replace('_', ' ');
        }
    }

    /** What a drop says of that which depends on its object. Only with RESTRICT does a foreign key keep a table or a column. */
    enum Dependents {
        UNSAID,
        RESTRICT,
        CASCADE
    }

    /** Each names an enum as a table is named. */
    sealed interface AboutEnum extends ObjectStatement {}

    record CreateEnum(String name, List<String> labels) implements AboutEnum {}

    record AddLabel(String type, String label, boolean ifNotExists, Optional<String> neighbour, boolean isBefore)
            implements AboutEnum {}

    record RenameEnum(String type, String name) implements AboutEnum {}

    record SetEnumOwner(String type, String owner) implements AboutEnum {}

    record DropEnum(List<String> types, boolean ifExists) implements AboutEnum {}

    /** The name may be {@link #CURRENT_USER} too. */
    record CreateSchema(String name, boolean ifNotExists, String owner) implements ObjectStatement {}

    record DropSchema(List<String> names, boolean ifExists, boolean cascade) implements ObjectStatement {}

    record Alter(Kind kind, String name, boolean ifExists, List<Action> actions) implements ObjectStatement {}

    /** Without a text, it takes the comment away. */
    record Comment(Kind kind, String name, Optional<String> column, Optional<String> text) implements ObjectStatement {}

    record CreateIndex(Optional<String> name, boolean ifNotExists, String table, List<String> columns, boolean isUnique)
            implements ObjectStatement {}

    record DropIndex(List<String> names, boolean ifExists, boolean cascade) implements ObjectStatement {}

    /** A call of setval, on the sequence of an identity column. */
    record SetSequence(String name, long value, boolean isCalled) implements ObjectStatement {}

    /** The types may be left out. */
    record AggregateName(String name, List<Type> types) {}

    record SetAggregateOwner(AggregateName name, String owner) implements ObjectStatement {}

    sealed interface AboutFunction extends ObjectStatement {}

    /** Without types, it must be the only function of its name. */
    record FunctionName(String name, Optional<List<Type>> types) {}

    /** The name may be empty. */
    record FunctionParameter(String name, Type type, Optional<String> otherwise) {}

    /**
     * A function in SQL.
     *
     * @param results a lone one with no name, unless it returns a table. None if they are those of {@code rowsOf}.
     * @param query the text of its body, as a query
     */
    record CreateFunction(
            String name,
            boolean replace,
            List<FunctionParameter> parameters,
            List<Column> results,
            Optional<String> rowsOf,
            boolean returnsRows,
            boolean isStrict,
            String volatility,
            String query)
            implements AboutFunction {}

    record DropFunctions(List<FunctionName> names, boolean ifExists, boolean cascade) implements AboutFunction {}

    record SetFunctionOwner(FunctionName name, String owner) implements AboutFunction {}

    record CommentOnFunction(FunctionName name, Optional<String> text) implements AboutFunction {}

    record ReassignOwned(List<String> from, String to) implements ObjectStatement {}

    /** A REVOKE, unless {@code granted}. */
    record Grant(
            List<Privilege> privileges, List<OnColumn> onColumns, Objects on, List<String> grantees, boolean granted)
            implements ObjectStatement {}

    record OnColumn(Privilege privilege, String column) {}

    sealed interface AboutPolicy extends ObjectStatement {
        String name();

        String table();
    }

    /** Each is empty if it is not given. A condition is its text. */
    record PolicyParts(List<String> grantees, Optional<String> using, Optional<String> check) {}

    /** Without a command it is for all. */
    record CreatePolicy(String name, String table, boolean isPermissive, Optional<Privilege> command, PolicyParts parts)
            implements AboutPolicy {}

    record AlterPolicy(String name, String table, String newName, PolicyParts parts) implements AboutPolicy {}

    record DropPolicy(String name, String table, boolean ifExists) implements AboutPolicy {}

    /** What a {@link Grant} is on. */
    sealed interface Objects {}

    record Relations(List<String> names) implements Objects {}

    record Schemas(List<String> names) implements Objects {}

    /** ALL TABLES IN SCHEMA, which takes views too. */
    record PresentRelations(List<String> schemas) implements Objects {}

    /** ALTER DEFAULT PRIVILEGES. */
    record FutureRelations(List<String> schemas, List<String> creators) implements Objects {}

    /** One part of an ALTER. */
    sealed interface Action {}

    record Rename(String name) implements Action {}

    record SetSchema(String schema) implements Action {}

    record SetOwner(String owner) implements Action {}

    record EnableRowSecurity(boolean isEnabled) implements Action {}

    record ForceRowSecurity(boolean isForced) implements Action {}

    sealed interface ConstraintAction extends Action {}

    record AddConstraint(TableConstraint constraint) implements ConstraintAction {}

    record DropConstraint(String name, boolean ifExists, boolean cascade) implements ConstraintAction {}

    record RenameConstraint(String name, String newName) implements ConstraintAction {}

    record ValidateConstraint(String name) implements ConstraintAction {}

    record SetNotNull(String column) implements ConstraintAction {}

    sealed interface IdentityAction extends Action {
        String column();
    }

    record DropIdentity(String column, boolean ifExists) implements IdentityAction {}

    /** Without a value, it goes back to its start. */
    record RestartIdentity(String column, Optional<Long> next) implements IdentityAction {}

    record SetGenerated(String column, boolean isAlways) implements IdentityAction {}

    sealed interface ColumnAction extends Action {}

    record AddColumn(
            Column column, Optional<String> defaultText, List<TableConstraint> constraints, boolean ifNotExists)
            implements ColumnAction {}

    record DropColumn(String column, boolean ifExists, Dependents dependents) implements ColumnAction {}

    record RenameColumn(String column, String name) implements ColumnAction {}

    /** The column is the new one, but for whether it takes NULL. */
    record SetType(Column column, Optional<String> using) implements Action {}

    /** {@code SET (retention = 'interval', retention_column = name)}. */
    record SetRetention(String column, Interval period) implements ColumnAction {}

    record ResetRetention() implements ColumnAction {}

    /** {@code SET (sort_key = 'column, ...')}, or without columns, {@code RESET (sort_key)}. */
    record SetSortKey(List<String> columns) implements ColumnAction {}

    record DropNotNull(String column) implements ColumnAction {}

    /** Without a text, DROP DEFAULT. */
    record SetDefault(String column, Optional<String> text) implements ColumnAction {}
}
