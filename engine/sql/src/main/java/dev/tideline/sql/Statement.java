package dev.tideline.sql;

import dev.tideline.algebra.defined.Definition;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.sql.parse.QueryGrammar;
import dev.tideline.sql.syntax.Tokens;
import dev.tideline.sql.tree.Correction;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.OnConflict;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.tree.SelectItem;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * One parsed statement. Names are folded to lower case unless quoted; nothing has been looked up yet.
 *
 * <p>Each belongs to one family, which decides who may run it and where. The switches over a family list all of its
 * members, so the compiler points at the handler that a new statement lacks.
 */
public sealed interface Statement permits Statement.ReturnsRows, Statement.SessionCommand, Statement.Change {
    sealed interface ReturnsRows extends Statement {}

    /** A cursor or a COPY can take its rows. */
    sealed interface Read extends ReturnsRows {}

    /** It returns no rows, and the session runs it. */
    sealed interface SessionCommand extends Statement {}

    /** The transaction runs it. A read-only one refuses all of these but CANCEL QUERY. */
    sealed interface Change extends Statement permits WritesRows, Defines, Administers, CopyToLocation {}

    /** It adds or deletes rows. */
    sealed interface WritesRows extends Change {}

    /** It makes, alters or drops something that queries use, or says who may use it. */
    sealed interface Defines extends Change {}

    /** It needs the role admin, except for a user's own password and queries. */
    sealed interface Administers extends Change {}

    record Empty() implements SessionCommand {}

    /**
     * SELECT, VALUES or WITH. Immutable, so it may be planned many times, by many threads.
     *
     * @param parameters the {@code n} of each {@code $n}, in order of appearance
     */
    record Query(QueryNode tree, List<Integer> parameters) implements Read {
        static Query read(Tokens tokens) {
            Query query = new Query(QueryGrammar.query(tokens), tokens.parameters());
            if (tokens.into().isPresent()) {
                throw Tokens.Into.misplaced();
            }
            return query;
        }

        public int parameterCount() {
            return parameters.isEmpty() ? 0 : Collections.max(parameters);
        }

        /** If so, a decimal column's precision and scale may change with their values. */
        public boolean computesFromParameters() {
            return !parameters.isEmpty() && ResultParameters.occurIn(tree);
        }
    }

    /**
     * @param onlyInserts whether its tables count as having only the rows that are inserted after some commit
     * @param since that commit, unless it is the latest
     * @param after the commit up to which the client has all the rows already
     * @param progress whether rows that tell of such commits come between the others
     */
    record Subscribe(Query query, boolean onlyInserts, OptionalLong since, OptionalLong after, boolean progress)
            implements Read {}

    /** @param witness whether each barrier is to be shown with rows that make an early result false */
    record Explain(Statement subject, boolean json, boolean analyze, boolean witness) implements ReturnsRows {}

    /**
     * Without a PARTITION BY clause the key is empty and {@code partitions} is zero. A temporary table, like a temporary
     * view, is named as one of the schema pg_temp.
     *
     * @param defaults their texts, by the names of their columns
     */
    record CreateTable(
            String name,
            boolean ifNotExists,
            List<Column> columns,
            List<Integer> partitionKey,
            int partitions,
            Map<String, String> defaults,
            List<TableConstraint> constraints,
            List<String> sortKey)
            implements Defines {
        public CreateTable(
                String name, boolean ifNotExists, List<Column> columns, List<Integer> partitionKey, int partitions) {
            this(name, ifNotExists, columns, partitionKey, partitions, Map.of(), List.of(), List.of());
        }
    }

    /** A CREATE TABLE with LIKE among its columns. {@code rest} has all else but the key, which may name a copied column. */
    record CreateTableLike(CreateTable rest, List<Like> likes, List<String> partitionKey) implements Defines {
        /** Stands after so many of the statement's own columns. */
        public record Like(
                int position,
                String table,
                boolean withDefaults,
                boolean withComments,
                boolean withChecks,
                boolean withIndexes,
                boolean withIdentity) {}
    }

    /** As {@link CreateTable}, but the key names columns of the query. */
    record CreateTableAs(
            String name,
            boolean ifNotExists,
            List<String> partitionKey,
            int partitions,
            List<String> sortKey,
            Query query)
            implements WritesRows {}

    record ChangeObjects(ObjectStatement change) implements Defines {}

    record UndropTable(String name, Optional<String> newName) implements Defines {}

    record DropTable(
            ObjectStatement.Kind kind, List<String> names, boolean ifExists, ObjectStatement.Dependents dependents)
            implements Defines {}

    /** @param columns new names for the query's first few columns */
    record CreateView(String name, boolean replace, List<String> columns, Query query, String queryText)
            implements Defines {}

    record DropView(List<String> names, boolean ifExists, boolean cascade) implements Defines {}

    record CreateMaterializedView(CreateView view, boolean ifNotExists, boolean withData) implements Defines {}

    record RefreshMaterializedView(String name) implements Defines {}

    record DropMaterializedView(DropView views) implements Defines {}

    /** @param dumped the statement that first made it, if this one is from a dump */
    record CreateAggregate(Definition definition, Optional<String> dumped) implements Defines {}

    record DropAggregate(ObjectStatement.AggregateName name, boolean ifExists) implements Defines {}

    /** {@code ALTER NODE 3 DRAIN}, or {@code RESUME} to take it back into service. */
    record AlterNode(int node, boolean drain) implements Administers {}

    /**
     * @param columns empty to take those of the files
     * @param source a URL or, with a location, a name in its catalog
     * @param fields what each column is read from, if a dump says so
     */
    record CreateForeignTable(
            String name,
            boolean ifNotExists,
            List<Column> columns,
            boolean isIceberg,
            String source,
            Optional<String> location,
            List<String> fields)
            implements Defines {}

    record CopyToLocation(Query query, String url) implements Change {}

    record ChangeLocations(LocationStatement change) implements Administers {}

    record ChangeConnections(ConnectionStatement change) implements Administers {}

    record ChangeSource(String name, SourceStatement change) implements Defines {}

    /** No SQL spells it: a node makes it for its own sessions, with rows that it has at hand. */
    non-sealed interface Internal extends WritesRows {}

    /** A write that may have a RETURNING. */
    sealed interface MayReturn extends WritesRows {
        boolean returnsRows();

        /** It is never run, but holds the statement's parameters, its other parts and any WITH. */
        Query parts();
    }

    /** An empty list of columns means all of them. */
    record Insert(
            String table,
            List<String> columns,
            boolean overridesIdentity,
            Query source,
            Optional<OnConflict> onConflict,
            List<SelectItem> returning,
            Query parts)
            implements MayReturn {
        @Override
        public boolean returnsRows() {
            return !returning.isEmpty();
        }

        public Insert onlyRows() {
            return new Insert(table, columns, overridesIdentity, source, Optional.empty(), List.of(), parts);
        }
    }

    /** It may delete rows. */
    sealed interface DeletesRows extends WritesRows {}

    /** DELETE, UPDATE or MERGE. */
    record Correct(String table, Correction correction, Query parts) implements DeletesRows, MayReturn {
        @Override
        public boolean returnsRows() {
            return !correction.returning().isEmpty();
        }
    }

    record Truncate(List<String> tables, boolean restartsIdentity, boolean cascade) implements DeletesRows {}

    /** COPY FROM STDIN. An empty list of columns means all of them. */
    record CopyFrom(String table, List<String> columns, CopyFormat format, Optional<String> condition)
            implements WritesRows {}

    /** COPY FROM STDIN (FORMAT batches): whole rows in Tideline's own columnar form, as its loader sends them. */
    record CopyBatches(String table) implements WritesRows {}

    /** COPY TO STDOUT, of a query or a table. */
    record CopyTo(Read query, CopyFormat format) implements SessionCommand {}

    /**
     * The options of COPY, with the defaults of its format filled in.
     *
     * @param matchHeader whether the header must name the columns, in their order
     * @param forceNull the columns in which the NULL text is NULL even in quotes
     * @param binary PostgreSQL's binary form, for which nothing else counts
     */
    record CopyFormat(
            boolean csv,
            boolean header,
            char delimiter,
            String nullText,
            char quote,
            char escape,
            Charset encoding,
            boolean matchHeader,
            List<String> forceNull,
            boolean binary) {
        public static final CopyFormat BINARY =
                new CopyFormat(false, false, '\t', "", '"', '"', StandardCharsets.UTF_8, false, List.of(), true);

        public CopyFormat(boolean csv, boolean header, char delimiter, String nullText, char quote, char escape) {
            this(csv, header, delimiter, nullText, quote, escape, StandardCharsets.UTF_8, false, List.of(), false);
        }
    }

    /** SET. Several values are joined by commas. A local one lasts until its transaction ends. */
    record SetSetting(String name, String value, boolean local) implements SessionCommand {
        public SetSetting(String name, String value) {
            this(name, value, false);
        }
    }

    /** RESET, or SET to DEFAULT. The name may be "all". */
    record ResetSetting(String name, boolean local) implements SessionCommand {
        public ResetSetting(String name) {
            this(name, false);
        }
    }

    record Operate(OperatorTask task) implements ReturnsRows {}

    /** SHOW. The name may be "all". */
    record ShowSetting(String name) implements ReturnsRows {}

    /** SET TRANSACTION or SET SESSION CHARACTERISTICS, as the settings that they stand for. */
    record SetModes(List<SetSetting> modes) implements SessionCommand {}

    /** A statement that begins or ends a transaction block, or a part of one. */
    sealed interface TransactionControl extends SessionCommand {}

    record Begin(String tag, List<SetSetting> modes) implements TransactionControl {}

    /** @param chain another block begins at once, with the same modes */
    record Commit(boolean chain) implements TransactionControl {}

    record Rollback(boolean chain) implements TransactionControl {}

    record Savepoint(String name) implements TransactionControl {}

    record Release(String savepoint) implements TransactionControl {}

    record RollbackTo(String savepoint) implements TransactionControl {}

    record Declare(String cursor, Read query) implements SessionCommand {}

    record Fetch(String cursor, long count) implements ReturnsRows {
        public static final long ALL = Long.MAX_VALUE;
    }

    /** Without a name, it closes every cursor. */
    record Close(Optional<String> cursor) implements SessionCommand {}

    /** Without a name, it forgets every prepared statement. */
    record Deallocate(Optional<String> name) implements SessionCommand {}

    /** @param text that of the statement to prepare */
    record Prepare(String name, List<Type> parameterTypes, String text) implements SessionCommand {}

    record Execute(String name, List<ExpressionNode> arguments) implements SessionCommand {}

    /** LOCK TABLE in the mode that only keeps tables from being dropped or altered. Each query reads one of them. */
    record KeepTables(List<Query> readings) implements SessionCommand {}

    /** LOCK TABLE in any other mode. */
    record LockTables(List<String> tables, Mode mode, boolean waits) implements SessionCommand {
        /** Of two that begin alike, the longer comes first. */
        public enum Mode {
            ROW_SHARE,
            ROW_EXCLUSIVE,
            SHARE_UPDATE_EXCLUSIVE,
            SHARE_ROW_EXCLUSIVE,
            SHARE,
            EXCLUSIVE,
            ACCESS_EXCLUSIVE
        }
    }

    /** Statistics are kept as rows are written, so ANALYZE only checks that the tables can be read. */
    record Analyze(List<Query> readings) implements SessionCommand {}

    /** There is no LISTEN, so it has nothing to undo. Pools send it. */
    record Unlisten() implements SessionCommand {}

    record DiscardAll() implements SessionCommand {}

    record DiscardTemporary() implements SessionCommand {}

    /** A statement about users. ROLE is another word for USER, as in PostgreSQL. */
    sealed interface AboutUsers extends Administers {
        /** Wrapped, so that printing a statement cannot show it. */
        record Password(String text) {
            @Override
            public String toString() {
                return "(hidden)";
            }
        }

        /**
         * Those that a statement gives.
         *
         * @param validUntil the text of a time
         * @param connectionLimit negative for none
         */
        record Attributes(
                Optional<Boolean> mayLogIn,
                Optional<String> validUntil,
                Optional<Boolean> bypassesPolicies,
                Optional<Integer> connectionLimit,
                Optional<Origin> origin) {
            public static final Attributes NONE = new Attributes(
                    Optional.empty(), Optional.empty(), Optional.empty(), Optional.empty(), Optional.empty());
        }

        /** {@code [NOT] FROM DIRECTORY}, with a distinguished name if it is a group. */
        record Origin(boolean isDirectory, Optional<String> group) {}

        /** Without a user it is for all. Without a value it is reset, and without a setting all are. */
        record SetDefault(Optional<String> user, Optional<String> setting, Optional<String> value)
                implements AboutUsers {}

        /** CREATE DIRECTORY or ALTER DIRECTORY. */
        record SetDirectory(boolean isNew, Map<String, String> options) implements AboutUsers {
            public static final List<String> OPTIONS = List.of(
                    "url", "authority", "bind_dn", "bind_password", "base", "name_attribute", "filter", "leave_within");

            @Override
            public String toString() {
                return "(hidden)";
            }
        }

        record DropDirectory(boolean ifExists) implements AboutUsers {}

        /** An ALTER USER that changes more than a password. */
        record Alter(Optional<String> name, Attributes attributes, Optional<SetPassword> password)
                implements AboutUsers {}

        /** The roles may be groups too. With members, it is one itself. */
        record Create(
                String name,
                Optional<Password> password,
                List<String> roles,
                List<String> members,
                Attributes attributes)
                implements AboutUsers {
            public Create(String name, Optional<Password> password, List<String> roles) {
                this(name, password, roles, List.of(), Attributes.NONE);
            }
        }

        /** Without a name, it means whoever runs it. Without a password, the user can no longer log in. */
        record SetPassword(Optional<String> name, Optional<Password> password) implements AboutUsers {}

        record Drop(List<String> names, boolean ifExists) implements AboutUsers {}

        /** A REVOKE, unless {@code granted}. */
        record Grant(List<String> roles, List<String> names, boolean granted) implements AboutUsers {}

        /** By the two numbers that {@code system.queries} shows. */
        record CancelQuery(int query, int node) implements AboutUsers {}

        /** Without a user it is for all, and without a value it goes back to the default. */
        record SetLimit(String limit, Optional<String> user, Optional<Integer> value) implements AboutUsers {}
    }
}
