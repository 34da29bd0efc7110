package dev.tideline.catalog.state;

import dev.tideline.columns.Column;
import dev.tideline.columns.Since;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Index;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/** A change to schemas, owners, grants, names or columns. It goes by ids, so it means the same whatever is renamed meanwhile. */
public sealed interface ObjectChange {
    /** It alters a table, so its transaction expects a {@link Premise.SameDefinition}. */
    static Optional<Long> tableAlteredBy(ObjectChange change) {
        return switch (change) {
            case ColumnChange column -> Optional.of(column.relation());
            case ConstraintChange constraint -> Optional.of(constraint.relation());
            case SetColumnGrants _ -> Optional.empty();
            case SafeguardChange guard -> Optional.of(guard.relation());
            case CreateIndex create -> Optional.of(create.table());
            case DropIndex drop -> Optional.of(drop.table());
            case CreateSchema _,
                    DropSchema _,
                    Rename _,
                    Undrop _,
                    SetOwner _,
                    ReassignOwned _,
                    ClaimAggregate _,
                    SetAggregateOwner _,
                    ReleaseAggregate _,
                    SetGrants _,
                    SetFutureGrants _,
                    Comment _,
                    EnumChange _,
                    LocationChange _,
                    AttachFiles _,
                    SetViewRows _ -> Optional.empty();
        };
    }

    record CreateSchema(String name, long owner) implements ObjectChange {}

    /** It must be empty. */
    record DropSchema(long schema) implements ObjectChange {}

    /** A relation's new name is a {@link RelationName#key}, and may be in another schema. */
    record Rename(long object, String name) implements ObjectChange {}

    /** The name is a {@link RelationName#key}. */
    @Since(7)
    record Undrop(long table, String name) implements ObjectChange {}

    record SetOwner(long object, long owner) implements ObjectChange {}

    record ReassignOwned(long from, long to) implements ObjectChange {}

    /** Makes the user the owner of an aggregate that the same transaction has just created. */
    @Since(9)
    record ClaimAggregate(String name) implements ObjectChange {}

    @Since(11)
    record SetAggregateOwner(String name, long owner) implements ObjectChange {}

    /** Comes before the drop of an aggregate, which only its owner may ask for. */
    @Since(9)
    record ReleaseAggregate(String name) implements ObjectChange {}

    /** A revocation, unless {@code granted}. Those in the logs of earlier releases did not limit the writers who {@link User#ownsPublic}. */
    record SetGrants(
            List<Long> objects,
            List<Details.Grant> grants,
            boolean granted,
            @Since(9) boolean limitsOldWriters) implements ObjectChange {
        public SetGrants(List<Long> objects, List<Details.Grant> grants, boolean granted) {
            this(objects, grants, granted, !granted);
        }
    }

    record SetFutureGrants(
            long schema,
            long creator,
            List<Details.Grant> grants,
            boolean granted,
            @Since(9) boolean limitsOldWriters) implements ObjectChange {
        public SetFutureGrants(long schema, long creator, List<Details.Grant> grants, boolean granted) {
            this(schema, creator, grants, granted, !granted);
        }
    }

    /** The column may be {@link Details#WHOLE}. */
    record Comment(long object, int column, Optional<String> text) implements ObjectChange {}

    record CreateIndex(long table, Index index) implements ObjectChange {}

    record DropIndex(long table, String name) implements ObjectChange {}

    /** {@link ConstraintRules} has the rules. */
    sealed interface ConstraintChange extends ObjectChange {
        long relation();
    }

    /** Its transaction must have checked the rows, unless the constraint says that it is not validated. */
    @Since(13)
    record AddConstraint(long relation, Constraint constraint) implements ConstraintChange {}

    /** It may be a key too. */
    @Since(13)
    record DropConstraint(long relation, String name) implements ConstraintChange {}

    @Since(13)
    record RenameConstraint(long relation, String name, String newName) implements ConstraintChange {}

    /** Comes before the drop of a key. The foreign keys that rest on it go, or without {@code cascade}, refuse it. */
    @Since(14)
    record ReleaseKey(long relation, String name, boolean cascade) implements ConstraintChange {}

    /** Has the foreign keys that name a column name the one that is about to {@linkplain ReplaceColumn replace} it. */
    @Since(14)
    record MoveReferences(long relation, int ordinal, int successor) implements ConstraintChange {}

    /** {@link EnumRules} has the rules. */
    sealed interface EnumChange extends ObjectChange {}

    @Since(14)
    record CreateEnum(long schema, String name, List<String> labels) implements EnumChange {}

    /** Without a neighbour it comes last. */
    @Since(14)
    record AddLabel(int oid, String label, Optional<String> neighbour, boolean isBefore) implements EnumChange {}

    @Since(14)
    record RenameEnum(int oid, String name) implements EnumChange {}

    @Since(14)
    record SetEnumOwner(int oid, long owner) implements EnumChange {}

    @Since(14)
    record DropEnum(int oid) implements EnumChange {}

    /** {@link LocationRules} has the rules. */
    sealed interface LocationChange extends ObjectChange {}

    /** The catalog gives it its id. */
    @Since(7)
    record CreateLocation(FileLocation location) implements LocationChange {}

    @Since(7)
    record SetLocationKeys(FileLocation location) implements LocationChange {}

    @Since(7)
    record DropLocation(long location) implements LocationChange {}

    @Since(7)
    record SetLocationGrants(long location, List<Details.Grant> grants, boolean granted) implements LocationChange {}

    /** Makes a table foreign, in the transaction that creates it. */
    @Since(7)
    record AttachFiles(long table, ForeignFiles files) implements ObjectChange {}

    /** {@link ColumnRules} has the rules. */
    sealed interface ColumnChange extends ObjectChange {
        long relation();
    }

    /**
     * Adds a column at the end.
     *
     * @param ordinal the one that it must get, since the transaction's later files have it there
     * @param value what the rows from before have in it
     * @param id for the table to keep. It is drawn at random, and zero only from earlier releases.
     */
    record AddColumn(
            long relation,
            int ordinal,
            Column column,
            Optional<Object> value,
            @Since(14) long id) implements ColumnChange {
        public AddColumn(long relation, int ordinal, Column column, Optional<Object> value) {
            this(relation, ordinal, column, value, ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE));
        }
    }

    /**
     * With {@code cascade}, the views that read it go too.
     *
     * @param mayBeCopied whether its transaction has written rows before it
     * @param defaultTerm for the table to keep
     */
    record DropColumn(
            long relation,
            int ordinal,
            boolean cascade,
            boolean mayBeCopied,
            @Since(11) long defaultTerm) implements ColumnChange {}

    record RenameColumn(long relation, int ordinal, String name) implements ColumnChange {}

    /**
     * Widens a column. It is refused unless the table is still as the statement saw it.
     *
     * @param longest as in {@link Column}
     * @param width how many columns the table had
     */
    record WidenColumn(long relation, int ordinal, Type from, Type to, int longest, int width)
            implements ColumnChange {}

    record SetRetention(long relation, Optional<Details.Retention> retention) implements ColumnChange {}

    /** An empty key ends the sorting. */
    @Since(14)
    record SetSortKey(long relation, List<Integer> columns) implements ColumnChange {}

    record AllowNulls(long relation, int ordinal) implements ColumnChange {}

    /** Its transaction must have found no NULL there, and expect no new rows. */
    @Since(13)
    record RefuseNulls(long relation, int ordinal) implements ColumnChange {}

    /** Within one generation, the next value never goes back to what a statement saw. */
    @Since(13)
    record SetIdentity(long relation, Optional<IdentityColumn> identity) implements ColumnChange {}

    /** Drops a column, and gives its place, its name and its details to one that the same transaction has added and filled. */
    @Since(13)
    record ReplaceColumn(long relation, int ordinal, int successor) implements ColumnChange {}

    record SetDefault(long relation, int ordinal, Optional<Details.ColumnDefault> value) implements ColumnChange {}

    /** A stored materialized view takes its rows from this new table, and its former one is dropped. */
    @Since(7)
    record SetViewRows(long view, String table) implements ObjectChange {}

    /** {@link SafeguardRules} has the rules. */
    sealed interface SafeguardChange extends ObjectChange {
        long relation();
    }

    /** A revocation, unless {@code granted}. */
    @Since(13)
    record SetColumnGrants(long relation, List<Safeguards.ColumnGrant> grants, boolean granted)
            implements SafeguardChange {}

    @Since(13)
    record SetRowSecurity(long relation, boolean isEnabled, boolean isForced) implements SafeguardChange {}

    @Since(13)
    record CreatePolicy(long relation, Policy policy) implements SafeguardChange {}

    @Since(13)
    record DropPolicy(long relation, String name) implements SafeguardChange {}
}
