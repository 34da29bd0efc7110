package dev.tideline.sql.bind;

import dev.tideline.algebra.AggregateFunction.Defined;
import dev.tideline.columns.Column;
import dev.tideline.columns.EnumLabels;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Zone;
import dev.tideline.columns.table.PastPoint;
import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.source.TableSource;
import dev.tideline.sql.tree.ExpressionNode;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/** What the names of tables and views mean to one user, or inside one view. It refuses those that may not be used. */
public interface Namespace {
    /** A table or a view that may be read. */
    sealed interface Found {
        /** With its schema. */
        String name();
    }

    /** A table, with the columns that the query sees, and the names under which it sees them. */
    record Scanned(String name, Table table, List<Integer> ordinals, List<String> columns, TableSource source)
            implements Found {
        public Scanned(String name, Table table, List<Integer> ordinals, List<String> columns) {
            this(name, table, ordinals, columns, TableSource.STORED);
        }

        public Scanned from(TableSource other) {
            return new Scanned(name, table, ordinals, columns, other);
        }

        public static Scanned of(Table table) {
            return new Scanned(
                    RelationName.of(table.name()).qualified(),
                    table,
                    table.visibleOrdinals(),
                    table.visibleColumns().stream().map(Column::name).toList());
        }
    }

    /**
     * A view's query.
     *
     * @param columns new names for its first few outputs
     * @param hasOldGrammar whether an earlier release stored it, whose parser took more than PostgreSQL's
     * @param writtenIn the zone of its quoted times, if that is not the reader's
     * @param inside what the names in the query mean
     * @param columnsToday the names in its whole row, which may have changed since its reader was made
     * @param aggregates the users' aggregates that its text calls, by name
     * @param opaque present if it reads what its reader may not: see {@link OpaqueViews}. It is told of the tables whose rows the view may hide, once for each scan.
     * @param asker of a materialized view, whose rows are the same for every reader
     */
    record View(
            String name,
            String query,
            List<String> columns,
            boolean hasOldGrammar,
            Optional<Zone> writtenIn,
            Namespace inside,
            List<String> columnsToday,
            Map<String, Defined> aggregates,
            Optional<Consumer<List<Table>>> opaque,
            Optional<Asker> asker)
            implements Found {
        public View(
                String name,
                String query,
                List<String> columns,
                boolean hasOldGrammar,
                Optional<Zone> writtenIn,
                Namespace inside) {
            this(
                    name,
                    query,
                    columns,
                    hasOldGrammar,
                    writtenIn,
                    inside,
                    columns,
                    Map.of(),
                    Optional.empty(),
                    Optional.empty());
        }
    }

    /** A table or a view of which the user may read only some columns or rows. */
    record Guarded(Found relation, Access access) implements Found {
        @Override
        public String name() {
            return relation.name();
        }
    }

    /** Who {@code current_user} is, and whose session and view of the catalog the other functions tell of. */
    record Asker(String user, Namespace session) {}

    /** The text of a column's default, and the zone of its quoted times. */
    record Default(String text, Zone writtenIn) {}

    /** A table that may be written to, and its defaults by ordinal. The writer must still ask about each column and row. */
    record Target(Table table, Map<Integer, Default> defaults, Access access) {}

    /** Takes a name as {@link TableNames#of} gives it. */
    Optional<Found> find(String written);

    default Target target(String written, Privilege needed) {
        if (find(written).orElseThrow(() -> undefined(written)) instanceof Scanned scanned) {
            return new Target(scanned.table(), Map.of(), Access.ALL);
        }
        throw SqlException.notSupported("Writing to a view");
    }

    /** What they meant at an earlier commit. */
    default Namespace asOf(PastPoint point) {
        throw SqlException.notSupported("AS OF here");
    }

    /** Whether a user's aggregate had this name before a built-in function got it. */
    default boolean hidesFunction(String name) {
        return false;
    }

    /** An enum's name is its own in all schemas. */
    default Optional<EnumLabels> enumNamed(String name) {
        return Optional.empty();
    }

    /** The users' functions that a call of this name may mean. No two take the same types. */
    default List<SqlFunction> functions(String written) {
        return List.of();
    }

    /** Whoever logged in, after a SET ROLE. */
    default Optional<String> sessionUser() {
        return Optional.empty();
    }
    /** Is told of each table that is read for this session, in views too, and may refuse it. */
    default void checkScan(Scanned table) {}

    /** Where a new table would go. */
    default Optional<String> currentSchema() {
        return Optional.of(RelationName.PUBLIC);
    }

    /** Whether a user has any of these privileges on a relation or, if they are a schema's, on a schema. */
    default boolean hasAny(String user, String written, List<Privilege> privileges) {
        throw SqlException.notSupported("A question about privileges here");
    }

    /** A function of the catalog, which is defined in SQL. Its parameters are named by {@code parameters}, in order. */
    record Routine(List<String> parameters, List<Type> types, ExpressionNode body) {}

    /** The catalog's functions of that name. */
    default List<Routine> routines(String name) {
        return List.of();
    }

    /** What the catalog's functions know of one subject, such as the names of relations by OID, as far as the user may know it. */
    default Map<String, String> facts(String subject) {
        throw SqlException.notSupported("A question about the catalog here");
    }

    /** Where there are only tables, by their own names, and anyone may use them. */
    static Namespace of(Function<String, Optional<Table>> tables) {
        return written -> tables.apply(RelationName.of(written).key()).map(Scanned::of);
    }

    static SqlException undefined(String written) {
        return new SqlException(SqlState.UNDEFINED_TABLE, "relation \"" + written + "\" does not exist");
    }
}
