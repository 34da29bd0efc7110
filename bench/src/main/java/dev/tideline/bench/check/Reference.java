package dev.tideline.bench.check;

import dev.tideline.bench.workload.GeneratedTable;
import dev.tideline.bench.workload.Workload;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.ValueText;
import dev.tideline.columns.Vector;
import dev.tideline.sql.Statement.CreateTable;
import dev.tideline.sql.Statements;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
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

    private static final BigDecimal TWO_TO_THE_64 = BigDecimal.TWO.pow(64);

    private final DuckDBConnection database;
    private final Map<String, List<Column>> columns = new HashMap<>();
    private final String doubleColumns;
    private final Map<String, Digest> answers = new ConcurrentHashMap<>();

    /** Generates the data into the file, unless an earlier run has. */
    public Reference(Workload workload, Path file) throws SQLException {
        database = (DuckDBConnection) DriverManager.getConnection("jdbc:duckdb:" + file);
        List<String> doubles = new ArrayList<>(List.of("no_such_column"));
        for (String definition : Statements.split(workload.schema())) {
            CreateTable table = (CreateTable) Statements.parse(definition);
            columns.put(table.name(), table.columns());
            table.columns().stream()
                    .filter(column -> column.type().equals(Type.DOUBLE))
                    .forEach(column -> doubles.add(column.name()));
        }
        doubleColumns = String.join("|", doubles);
        try (Statement statement = database.createStatement()) {
            if (!statement
                    .executeQuery("FROM duckdb_tables() WHERE table_name = 'loaded'")
                    .next()) {
                statement.execute(workload.schema()
                        .replaceAll("PARTITION BY HASH[^;]*", "")
                        .replace("CREATE TABLE", "CREATE OR REPLACE TABLE"));
                workload.tables().forEach(this::load);
                statement.execute(EXACT_MACROS + "; CREATE TABLE loaded (done BOOLEAN); CHECKPOINT");
            }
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

    /** Gives each row of the exact answer, in PostgreSQL's text forms. */
    public void rows(String sql, Consumer<String[]> out) {
        String exact = sql.replaceAll("(SUM|AVG)(\\((\\w+\\.)?(" + doubleColumns + ")\\))", "exact_$1$2");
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

    private void load(GeneratedTable table) {
        int slices =
                Math.clamp(table.rows() / 250_000, 1, 4 * Runtime.getRuntime().availableProcessors());
        IntStream.range(0, slices).parallel().forEach(slice -> {
            try (DuckDBConnection connection = (DuckDBConnection) connect();
                    Statement statement = connection.createStatement()) {
                // Otherwise every 2,048 rows are a commit, and the slices interleave, which blunts DuckDB's zone maps.
                statement.execute("BEGIN");
                try (DuckDBAppender appender = connection.createAppender(table.name())) {
                    table.generate(slice, slices, batch -> append(batch, columns.get(table.name()), appender));
                }
                statement.execute("COMMIT");
            } catch (SQLException failure) {
                throw new IllegalStateException(failure);
            }
        });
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
