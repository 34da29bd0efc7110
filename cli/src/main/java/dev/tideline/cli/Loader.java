package dev.tideline.cli;

import dev.tideline.cli.client.Connections;
import dev.tideline.cli.client.StreamingClient;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.plan.function.QuotingFunctions;
import dev.tideline.server.copy.BatchFrames;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** Loads batches into a table as one commit, and repeats the load safely if its reply is lost. Thread-safe. */
public final class Loader {
    private static final int ATTEMPTS = 6;

    /** A name without a schema is looked for as a statement's would be. */
    private static final String COLUMNS_OF_TABLE = """
            system.columns JOIN system.relations ON full_name = table_name
            WHERE ? IN (schema_name || '.' || relation_name, CASE WHEN is_on_path THEN relation_name END)""";

    /** The rows of one load. After a failure it is asked again, and must give the same rows. */
    @FunctionalInterface
    public interface Source {
        /** Batches have all the table's columns, in its order. Any one of them may take up to 64 MB. */
        void writeTo(Consumer<Batch> out) throws IOException;
    }

    /** @param added by the node's count: all that were sent, or none if the load id had been saved */
    record Receipt(long sent, long added) {}

    private interface Errand<T> {
        T run(String url) throws SQLException, IOException;
    }

    private final List<String> urls;
    private final Consumer<String> retries;
    private volatile int current;

    /** Takes {@code postgresql://tideline@HOST:PORT/tideline}. That node encodes the segments. */
    public Loader(String url) {
        this(List.of(url), _ -> {});
    }

    /** Goes on to the next node after each failure, and says so. */
    Loader(List<String> urls, Consumer<String> retries) {
        this.urls = urls;
        this.retries = retries;
    }

    /** A loader that also knows the cluster's other nodes. */
    Loader withPeers() throws SQLException, IOException {
        List<String> peers = persistently(SeedList::of);
        return new Loader(
                Stream.of(List.of(urls.get(current)), urls, peers)
                        .flatMap(List::stream)
                        .distinct()
                        .toList(),
                retries);
    }

    public List<Column> columns(String table) throws SQLException, IOException {
        return persistently(url -> columns(url, table));
    }

    private static List<Column> columns(String url, String table) throws SQLException {
        // The gateway draws a value for each NULL in an identity column.
        String query =
                "SELECT column_name, kind, digits, decimals, nullable OR is_identity, refuses_rounding, element_kind FROM "
                        + COLUMNS_OF_TABLE + " ORDER BY ordinal_position";
        try (Connection connection = Connections.open(url);
                PreparedStatement statement = connection.prepareStatement(query)) {
            statement.setString(1, table);
            List<Column> columns = new ArrayList<>();
            for (ResultSet rows = statement.executeQuery(); rows.next(); ) {
                String elementKind = rows.getString("element_kind");
                Type.Kind kind = Type.Kind.valueOf(elementKind == null ? rows.getString(2) : elementKind);
                // The gateway checks an enum's labels, and takes the spaces off a CHAR(n).
                Type named = kind == Type.Kind.ENUM || kind == Type.Kind.BPCHAR
                        ? Type.TEXT
                        : Type.of(kind, rows.getInt(3), rows.getInt(4));
                Type type = elementKind == null ? named : Type.arrayOf(named);
                Column column = new Column(rows.getString(1), type, rows.getBoolean(5));
                columns.add(rows.getBoolean(6) ? column.withoutRounding() : column);
            }
            if (columns.isEmpty()) {
                throw new SQLException(
                        "There is no table \"" + table + "\" that you may use.", SqlState.UNDEFINED_TABLE.code());
            }
            return columns;
        }
    }

    /**
     * The values that the table's defaults have now, as texts, by the names of their columns.
     *
     * @param zone if empty, the one that the user's sessions begin with
     */
    Map<String, String> defaults(String table, Optional<String> zone) throws SQLException, IOException {
        return persistently(url -> {
            String zoneName = zone.isPresent() ? zone.get() : usersZone(url);
            try (Connection connection = Connections.open(url);
                    PreparedStatement listing = connection.prepareStatement(
                            "SELECT column_name FROM " + COLUMNS_OF_TABLE + " AND column_default IS NOT NULL");
                    PreparedStatement setZone = connection.prepareStatement("SELECT set_config('TimeZone', ?, false)");
                    PreparedStatement value = connection.prepareStatement("SELECT column_default_value(?, ?)::text")) {
                // In one transaction, now() is the same for every column.
                connection.setAutoCommit(false);
                setZone.setString(1, zoneName);
                setZone.execute();
                listing.setString(1, table);
                value.setString(1, quoted(table));
                Map<String, String> values = new HashMap<>();
                for (ResultSet columns = listing.executeQuery(); columns.next(); ) {
                    value.setString(2, columns.getString(1));
                    ResultSet row = value.executeQuery();
                    if (row.next() && row.getString(1) != null) {
                        values.put(columns.getString(1), row.getString(1));
                    }
                }
                return values;
            }
        });
    }

    /** The JDBC driver cannot tell, since it always names a zone of its own. */
    private static String usersZone(String url) throws SQLException {
        try (StreamingClient client = new StreamingClient(url)) {
            List<String[]> rows = new ArrayList<>();
            client.run("SHOW TimeZone", rows::add);
            return rows.getFirst()[0];
        }
    }

    boolean exists(String table) throws SQLException, IOException {
        try {
            return !columns(table).isEmpty();
        } catch (SQLException e) {
            if (SqlState.UNDEFINED_TABLE.code().equals(e.getSQLState())) {
                return false;
            }
            throw e;
        }
    }

    /** Makes the table unless it is there, and gives its columns as SQL. */
    String create(String table, List<Column> columns) throws SQLException, IOException {
        String definition = columns.stream()
                .map(column -> QuotingFunctions.name(column.name()) + " " + QuotingFunctions.declaration(column.type()))
                .collect(Collectors.joining(", ", "(", ")"));
        return persistently(url -> {
            try (Connection connection = Connections.open(url);
                    Statement statement = connection.createStatement()) {
                statement.setEscapeProcessing(false);
                statement.execute("CREATE TABLE IF NOT EXISTS " + quoted(table) + " " + definition);
                return definition;
            }
        });
    }

    /** No table has a dot in its name, so the last one divides it from its schema. */
    private static String quoted(String table) {
        return QuotingFunctions.delimited(table).replaceFirst("\\.(?=[^.]*$)", "\".\"");
    }

    /** Returns the number of rows once they are saved. */
    public long load(String table, Source source) throws SQLException, IOException {
        return load(table, columns(table), Optional.empty(), source).sent();
    }

    /** Commits at most once under this id, so a caller that crashed can simply repeat the call. Returns the rows sent. */
    public long load(String table, String loadId, Source source) throws SQLException, IOException {
        return load(table, columns(table), loadId, source);
    }

    /** Likewise, for a caller that knows the table's columns. */
    public long load(String table, List<Column> columns, String loadId, Source source)
            throws SQLException, IOException {
        return load(table, columns, Optional.of(loadId), source).sent();
    }

    /**
     * @param columns those that the source's batches have. If the table has others by now, the load fails.
     * @param givenId if empty, one is made up
     */
    Receipt load(String table, List<Column> columns, Optional<String> givenId, Source source)
            throws SQLException, IOException {
        String loadId = givenId.orElseGet(() -> UUID.randomUUID().toString());
        if (loadId.isEmpty()) {
            throw new IllegalArgumentException("The load id is empty, so a repeat would save the rows again.");
        }
        List<Attempt> attempts = new CopyOnWriteArrayList<>();
        try {
            return persistently(url -> {
                Attempt attempt = new Attempt(columns);
                attempts.add(attempt);
                return attempt.run(url, table, loadId, source);
            });
        } catch (SQLException | IOException | RuntimeException e) {
            Optional<Attempt> inDoubt =
                    attempts.stream().filter(attempt -> attempt.maybeSaved).findFirst();
            if (inDoubt.isEmpty()) {
                throw e;
            }
            // Nobody else knows a made-up id. So that attempt was saved, and the source or the table has changed since.
            if (givenId.isEmpty() && e instanceof SQLException refusal && isIdTaken(refusal, loadId)) {
                return new Receipt(inDoubt.get().rows, 0);
            }
            throw outcomeUnknown(loadId, e);
        }
    }

    private <T> T persistently(Errand<T> errand) throws SQLException, IOException {
        for (int attempt = 1; ; attempt++) {
            int index = current;
            String url = urls.get(index);
            try {
                // With nowhere else to go, a silent node is worth waiting for.
                return urls.size() == 1 ? errand.run(url) : Vigil.over(url, () -> errand.run(url));
            } catch (SQLException e) {
                boolean mayPass = isInDoubt(e)
                        || isNodeAway(e)
                        || SqlState.UNREACHABLE.code().equals(e.getSQLState());
                if (attempt == ATTEMPTS || !mayPass) {
                    throw e;
                }
                current = (index + 1) % urls.size();
                retries.accept("%s failed: %s Trying %s."
                        .formatted(
                                Connections.address(url),
                                e.getMessage().replaceFirst("\\.?$", "."),
                                Connections.address(urls.get(current))));
                LockSupport.parkNanos(Duration.ofMillis(125L << attempt).toNanos());
            }
        }
    }

    /** The node is stopping or starting, and did nothing. */
    static boolean isNodeAway(SQLException error) {
        return SqlState.SHUTTING_DOWN.code().equals(error.getSQLState())
                || SqlState.STARTING_UP.code().equals(error.getSQLState());
    }

    /** The load id is saved, though perhaps with other rows. */
    public static boolean isIdSaved(SQLException error) {
        return SqlState.UNIQUE_VIOLATION.code().equals(error.getSQLState());
    }

    private static boolean isIdTaken(SQLException error, String loadId) {
        return isIdSaved(error)
                || (SqlState.WRONG_STATE.code().equals(error.getSQLState())
                        && String.valueOf(error.getMessage()).contains(loadId));
    }

    private static boolean isInDoubt(SQLException error) {
        String state = String.valueOf(error.getSQLState());
        return state.startsWith("08") || state.equals(SqlState.OUTCOME_UNKNOWN.code());
    }

    private static SQLException outcomeUnknown(String loadId, Exception cause) {
        return new SQLException(
                "The load may or may not be saved. Repeat it with the load id %s. (%s)"
                        .formatted(loadId, cause.getMessage()),
                SqlState.OUTCOME_UNKNOWN.code(),
                cause);
    }

    private final class Attempt {
        private final List<Column> columns;
        private volatile boolean maybeSaved;
        private long rows;

        Attempt(List<Column> columns) {
            this.columns = columns;
        }

        Receipt run(String url, String table, String loadId, Source source) throws SQLException, IOException {
            try (Connection connection = Connections.open(url);
                    Statement statement = connection.createStatement()) {
                PGConnection postgres = connection.unwrap(PGConnection.class);
                statement.execute("SET tideline.load_id = '" + postgres.escapeLiteral(loadId) + "'");
                CopyIn copy = postgres.getCopyAPI().copyIn("COPY " + quoted(table) + " FROM STDIN (FORMAT batches)");
                // If the source fails, closing the connection abandons the load.
                source.writeTo(batch -> send(copy, batch));
                maybeSaved = true;
                long added = copy.endCopy();
                if (added != rows && added != 0) {
                    throw new IllegalStateException("The node counted %d rows of %d.".formatted(added, rows));
                }
                return new Receipt(rows, added);
            } catch (SQLException e) {
                maybeSaved &= isInDoubt(e);
                throw e;
            } catch (UncheckedIOException e) {
                if (e.getCause().getCause() instanceof SQLException cause) {
                    throw cause;
                }
                throw e.getCause();
            }
        }

        private void send(CopyIn copy, Batch batch) {
            byte[] frame = BatchFrames.encode(columns, batch);
            try {
                copy.writeToCopy(frame, 0, frame.length);
                rows += batch.size();
            } catch (SQLException e) {
                throw new UncheckedIOException(new IOException(e));
            }
        }
    }
}
