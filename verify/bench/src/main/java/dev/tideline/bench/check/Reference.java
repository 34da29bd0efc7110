package dev.tideline.bench.check;

import com.sun.management.OperatingSystemMXBean;
import dev.tideline.bench.workload.GeneratedTable;
import dev.tideline.bench.workload.Template;
import dev.tideline.bench.workload.Workload;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.text.ValueText;
import dev.tideline.sql.Statement.CreateTable;
import dev.tideline.sql.Statements;
import java.io.IOException;
import java.io.Reader;
import java.io.Writer;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/** Single-node evaluation of the same data, by DuckDB. */
public final class Reference implements AutoCloseable {
    /**
     * DuckDB's double sums vary with the order of the rows. Every generated double is a whole multiple of
     * 2^-64, so it adds those multiples as integers instead, and we divide and round once.
     */
    private static final String EXACT_MACROS = """
            CREATE OR REPLACE MACRO multiples(x) AS 'exact ' || sum(CAST(x * pow(2, 64) AS HUGEINT));
            CREATE OR REPLACE MACRO exact_SUM(x) AS multiples(x) || ' 1';
            CREATE OR REPLACE MACRO exact_AVG(x) AS multiples(x) || ' ' || count(x)""";

    /** For queries that were not written to mean the same in both dialects. A zero divisor must not end the run. */
    private static final String AS_POSTGRES = """
            SET GLOBAL integer_division = true;
            SET GLOBAL error_on_division_by_zero = false;
            SET GLOBAL default_null_order = 'nulls_last_on_asc_first_on_desc'""";

    private static final int QUERIES_AT_ONCE = 6;
    private static final BigDecimal TWO_TO_THE_64 = BigDecimal.TWO.pow(64);

    private final DuckDBConnection database;
    private final Map<String, List<Column>> columns = new HashMap<>();
    private final Set<String> doubleColumns = new HashSet<>(Set.of("no_such_column"));
    private final Map<String, Digest> answers = new ConcurrentHashMap<>();

    public Reference(Workload workload, Path file) throws SQLException {
        database = (DuckDBConnection) DriverManager.getConnection("jdbc:duckdb:" + file);
        // By default it would take most of the machine's memory, which the nodes need.
        long memory =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        execute("SET memory_limit = '%dMB'".formatted(Math.min(memory / 4_000_000, 16_000)));
        execute(EXACT_MACROS);
        if (workload.templates().stream().anyMatch(query -> query.text().startsWith(Template.ROW_BY_ROW))) {
            execute(AS_POSTGRES);
        }
        add(workload);
    }

    /** Generates the workload's tables into the file, unless an earlier run has. */
    public void add(Workload workload) throws SQLException {
        for (GeneratedTable table : workload.tables()) {
            String definition = workload.definition(table.name()).replaceAll("PARTITION BY HASH.*", "");
            columns.put(table.name(), ((CreateTable) Statements.parse(definition)).columns());
            columns.get(table.name()).stream()
                    .filter(column -> column.type().equals(Type.DOUBLE))
                    .forEach(column -> doubleColumns.add(column.name()));
            execute(definition.replace("CREATE TABLE", "CREATE TABLE IF NOT EXISTS"));
            String[] count = new String[1];
            rows("SELECT count(*) FROM " + table.name(), row -> count[0] = row[0]);
            if (Long.parseLong(count[0]) != table.rows()) {
                execute(definition.replace("CREATE TABLE", "CREATE OR REPLACE TABLE"));
                load(table);
            }
        }
        execute("CHECKPOINT");
    }

    public void execute(String sql) throws SQLException {
        try (Connection connection = connect();
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    public Connection connect() throws SQLException {
        return database.duplicate();
    }

    public Digest answer(String sql) {
        return answers.computeIfAbsent(sql, _ -> {
            Digest digest = new Digest(sql);
            rows(sql, digest::add);
            return digest;
        });
    }

    /** Takes up the digests that earlier runs on the same data saved here. Closing the result adds this run's. */
    public AutoCloseable keepAnswersIn(Path file) throws IOException {
        Properties saved = new Properties();
        if (Files.exists(file)) {
            try (Reader in = Files.newBufferedReader(file)) {
                saved.load(in);
            }
        }
        saved.stringPropertyNames().forEach(sql -> answers.put(sql, Digest.parse(saved.getProperty(sql))));
        return () -> {
            answers.forEach((sql, digest) -> saved.setProperty(sql, digest.toString()));
            try (Writer out = Files.newBufferedWriter(file)) {
                saved.store(out, null);
            }
        };
    }

    /** Says what is wrong with an answer, if anything. */
    public Optional<String> objection(String sql, Digest given) {
        if (!sql.startsWith(Template.ROW_BY_ROW)) {
            return given.matches(answer(sql))
                    ? Optional.empty()
                    : Optional.of("%d rows where DuckDB has %d"
                            .formatted(given.rows(), answer(sql).rows()));
        }
        try (Connection connection = connect()) {
            return UnlimitedQuery.ask(connection, sql).objection(given.kept());
        } catch (SQLException failure) {
            throw new IllegalStateException("DuckDB could not answer " + sql, failure);
        }
    }

    /** Works out the digests that these queries need, a few at a time. Each query uses all the cores, and some use gigabytes. */
    public void workOut(Stream<String> queries) {
        try (var threads = Executors.newFixedThreadPool(QUERIES_AT_ONCE)) {
            queries.filter(sql -> !sql.startsWith(Template.ROW_BY_ROW))
                    .distinct()
                    .forEach(sql -> threads.execute(() -> answer(sql)));
        }
    }

    /** Gives each row of the exact answer, in PostgreSQL's text forms. */
    public void rows(String sql, Consumer<String[]> out) {
        String exact =
                sql.replaceAll("(SUM|AVG)(\\((\\w+\\.)?(" + String.join("|", doubleColumns) + ")\\))", "exact_$1$2");
        try (Connection connection = connect();
                Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(exact)) {
            int width = result.getMetaData().getColumnCount();
            while (result.next()) {
                String[] values = new String[width];
                for (int column = 0; column < width; column++) {
                    values[column] = text(result.getObject(column + 1));
                }
                out.accept(values);
            }
        } catch (SQLException failure) {
            throw new IllegalStateException("DuckDB could not answer " + sql, failure);
        }
    }

    @Override
    public void close() throws SQLException {
        database.close();
    }

    private static String text(Object value) {
        return switch (value) {
            case null -> null;
            case String text
            when text.startsWith("exact ") -> {
                String[] parts = text.split(" ");
                BigDecimal divisor = new BigDecimal(parts[2]).multiply(TWO_TO_THE_64);
                yield text(new BigDecimal(parts[1])
                        .divide(divisor, new MathContext(200))
                        .doubleValue());
            }
            case Double number -> ValueText.format(Type.DOUBLE, number);
            case Boolean truth -> truth ? "t" : "f";
            case BigDecimal number -> number.toPlainString();
            case java.sql.Timestamp time ->
                ValueText.format(
                        Type.TIMESTAMP,
                        ChronoUnit.MICROS.between(
                                LocalDateTime.ofEpochSecond(0, 0, ZoneOffset.UTC), time.toLocalDateTime()));
            default -> value.toString();
        };
    }

    /**
     * Each slice is one transaction, and they commit in order. Left to itself, the appender commits every 2,048
     * rows, and slices that interleave would blunt DuckDB's zone maps.
     */
    private void load(GeneratedTable table) {
        int threads = Runtime.getRuntime().availableProcessors();
        int slices = Math.clamp(table.work() / 250_000, 1, 2 * threads);
        try (var pool = Executors.newFixedThreadPool(threads)) {
            Future<?> last = CompletableFuture.completedFuture(null);
            for (int slice = 0; slice < slices; slice++) {
                int number = slice;
                Future<?> previous = last;
                last = pool.submit(() -> {
                    try (DuckDBConnection connection = (DuckDBConnection) connect();
                            Statement statement = connection.createStatement()) {
                        statement.execute("BEGIN");
                        try (DuckDBAppender appender = connection.createAppender(table.name())) {
                            table.generate(number, slices, batch -> append(batch, columns.get(table.name()), appender));
                        }
                        previous.get();
                        return statement.execute("COMMIT");
                    }
                });
            }
            last.get();
        } catch (InterruptedException | ExecutionException failure) {
            throw new IllegalStateException("DuckDB could not load " + table.name(), failure);
        }
    }

    private static void append(Batch batch, List<Column> columns, DuckDBAppender appender) {
        try {
            for (int row = 0; row < batch.size(); row++) {
                appender.beginRow();
                for (int column = 0; column < columns.size(); column++) {
                    append(batch.column(column), row, columns.get(column).type(), appender);
                }
                appender.endRow();
            }
        } catch (SQLException failure) {
            throw new IllegalStateException(failure);
        }
    }

    private static void append(Vector vector, int row, Type type, DuckDBAppender appender) throws SQLException {
        if (vector.isNull(row)) {
            appender.appendNull();
            return;
        }
        long value = vector instanceof LongVector longs ? longs.values()[row] : 0;
        switch (type.kind()) {
            case BOOLEAN -> appender.append(value != 0);
            case SMALLINT -> appender.append((short) value);
            case INTEGER -> appender.append((int) value);
            case BIGINT -> appender.append(value);
            case DECIMAL -> appender.append(BigDecimal.valueOf(value, type.scale()));
            case DOUBLE -> appender.append(((DoubleVector) vector).values()[row]);
            case TEXT -> appender.append((String) vector.get(row));
            case DATE -> appender.appendEpochDays((int) value);
            case TIMESTAMP -> appender.appendEpochMicros(value);
        }
    }
}
