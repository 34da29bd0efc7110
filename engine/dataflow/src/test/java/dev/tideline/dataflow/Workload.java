package dev.tideline.dataflow;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.simulation.Dataset;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certify.Certifier;
import dev.tideline.plan.rewrite.Rewriter;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import java.math.BigInteger;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Small, skewed tables with NULLs; a query for every way of laying out a plan; and DuckDB's answers. */
final class Workload implements Subject {
    private static final String REACH = """
            WITH RECURSIVE reach(n) AS (SELECT CAST(1 AS BIGINT) UNION SELECT dst FROM reach JOIN edges ON src = n)
            """;

    private static final String BACKWARDS = """
            WITH RECURSIVE reach(n) AS (SELECT CAST(1 AS BIGINT) UNION SELECT src FROM reach JOIN edges ON dst = n)
            """;

    /** No row of these waits for any partition but its own. */
    static final List<String> STREAMING = List.of(
            "SELECT k, v FROM facts WHERE v > 10",
            "SELECT g FROM facts",
            "SELECT DISTINCT g, day FROM facts WHERE v < 20",
            "SELECT g FROM facts GROUP BY g HAVING count(*) > 12",
            "SELECT g FROM facts GROUP BY g HAVING sum(day) >= 30 AND max(v) > 5",
            "SELECT k FROM facts GROUP BY k HAVING count(*) > 2",
            "SELECT k, sum(v), count(*) FROM facts GROUP BY k",
            "SELECT k, max(s) FROM (SELECT k, day, sum(v) AS s FROM facts GROUP BY k, day) a GROUP BY k",
            "SELECT f.k, d.w FROM facts f JOIN dimensions d ON d.g = f.g WHERE f.v > 30",
            "SELECT f.v, d.w, e.dst FROM facts f JOIN dimensions d ON d.g = f.g JOIN edges e ON e.src = f.k",
            "SELECT k, v FROM facts WHERE g IN (SELECT dst FROM edges)",
            "SELECT DISTINCT d.w FROM dimensions d JOIN facts f ON f.g = d.g"
                    + " JOIN (SELECT dst FROM edges GROUP BY dst HAVING count(*) > 1) e ON e.dst = f.k",
            "SELECT g FROM facts WHERE v > 40 UNION SELECT dst FROM edges",
            "SELECT g FROM facts INTERSECT ALL SELECT dst FROM edges",
            REACH + "SELECT n FROM reach",
            REACH + "SELECT k, v FROM facts JOIN reach ON n = g");

    static final List<String> WAITING = List.of(
            "SELECT count(*), sum(v), min(v) FROM facts",
            "SELECT count(*), max(v) FROM facts WHERE v > 1000",
            "SELECT g, sum(v), count(v) FROM facts GROUP BY g",
            "SELECT g, max(v) FROM facts GROUP BY g",
            "SELECT day, sum(v), max(v) FROM facts GROUP BY day",
            "SELECT day, max(v) FROM facts GROUP BY day",
            "SELECT day, count(DISTINCT g) FROM facts GROUP BY day",
            "SELECT g FROM facts GROUP BY g HAVING sum(v) > 20",
            "SELECT g, sum(v) AS s FROM facts WHERE g IS NOT NULL GROUP BY g ORDER BY s DESC NULLS LAST, g LIMIT 7",
            "SELECT c, count(*) FROM (SELECT g, day, count(*) AS c FROM facts GROUP BY g, day) a GROUP BY c",
            "SELECT c, count(*) FROM (SELECT k, count(*) AS c FROM facts GROUP BY k) a GROUP BY c",
            "SELECT d.w, sum(f.v) FROM facts f JOIN dimensions d ON d.g = f.g GROUP BY d.w",
            "SELECT f.k, f.v, d.w FROM facts f LEFT JOIN dimensions d ON d.g = f.g",
            "SELECT d.w, e.src FROM dimensions d FULL JOIN edges e ON e.dst = d.g",
            "SELECT k FROM facts f WHERE NOT EXISTS (SELECT 1 FROM edges e WHERE e.dst = f.g)",
            "SELECT k FROM facts WHERE g NOT IN (SELECT dst FROM edges)",
            "SELECT k FROM facts WHERE v > (SELECT max(w) FROM dimensions)",
            "SELECT g FROM facts EXCEPT ALL SELECT dst FROM edges",
            "SELECT count(*) FROM (SELECT k FROM facts LIMIT 40) a",
            "SELECT x, count(*) FROM (SELECT g AS x FROM facts UNION ALL SELECT dst FROM edges UNION ALL SELECT 3) a GROUP BY x",
            "SELECT a.k, a.c, d.w FROM (SELECT k, count(*) AS c FROM facts GROUP BY k) a LEFT JOIN dimensions d ON d.g = a.c",
            REACH + "SELECT g FROM dimensions WHERE g NOT IN (SELECT n FROM reach)");

    /** Hot keys on either side of a join, many groups beneath one, and extra conditions. */
    static final List<String> AWKWARD = List.of(
            "SELECT a.k, b.v FROM facts a JOIN facts b ON a.day * a.k / 400 = b.k WHERE b.v > 45",
            "SELECT count(*), sum(a.v) FROM facts a JOIN (SELECT day / 2 AS d FROM facts) b ON a.k = b.d",
            "SELECT f.k, e.src FROM facts f FULL JOIN edges e ON e.dst = f.v",
            "SELECT k, v FROM facts f WHERE EXISTS (SELECT 1 FROM edges e WHERE e.dst = f.g AND e.src > f.v)",
            "SELECT k FROM facts f WHERE day IN (SELECT g FROM facts GROUP BY g HAVING count(*) > 3)",
            "SELECT a.v, d.w FROM (SELECT DISTINCT g, v FROM facts) a JOIN dimensions d ON d.g = a.g",
            "SELECT g FROM facts GROUP BY g HAVING max(v) * 100000000000000000 > 0 AND count(*) > 2",
            "SELECT DISTINCT v / 2 FROM (SELECT DISTINCT g, v FROM facts) a");

    static final String FANNING_BACKWARDS =
            "WITH RECURSIVE r(n) AS (SELECT CAST(1 AS BIGINT) UNION SELECT k FROM r JOIN facts ON g = n) SELECT n FROM r";

    /** Many short jobs: waves that go to every partition, and passes over several joins at once. */
    static final List<String> CHATTY = List.of(
            BACKWARDS + "SELECT n FROM reach",
            BACKWARDS + "SELECT k, v FROM facts JOIN reach ON n = g",
            FANNING_BACKWARDS,
            "WITH RECURSIVE r(n) AS (SELECT CAST(1 AS BIGINT) UNION SELECT b FROM r JOIN"
                    + " (SELECT src AS a, dst AS b FROM edges UNION ALL SELECT dst, src FROM edges) e ON a = n) SELECT n FROM r",
            "SELECT k, CASE WHEN g IN (SELECT dst FROM edges WHERE (src IN (SELECT g FROM dimensions)) IS NOT FALSE)"
                    + " THEN 1 ELSE 0 END FROM facts",
            "SELECT k, CASE WHEN (CASE WHEN g IN (SELECT dst FROM edges) THEN v ELSE day END) IN (SELECT g FROM facts)"
                    + " THEN 1 WHEN v NOT IN (SELECT w FROM dimensions) THEN 2 END FROM facts",
            "SELECT k, CASE WHEN g NOT IN (SELECT v FROM facts o WHERE o.k = f.g) THEN 1 ELSE 0 END FROM facts f");

    /** Joins and groupings that each partition can do by itself, unless it is too large or is stored in several places. */
    static final List<String> WITHIN_PARTITIONS = List.of(
            "SELECT f.v, e.dst FROM facts f JOIN edges e ON e.src = f.k",
            "SELECT f.v, e.dst FROM facts f LEFT JOIN edges e ON e.src = f.k AND e.dst > f.v",
            "SELECT e.src, f.v FROM edges e LEFT JOIN facts f ON e.src = f.k WHERE e.dst < 20",
            "SELECT dst FROM edges e WHERE NOT EXISTS (SELECT 1 FROM facts f WHERE f.k = e.src AND f.v > e.dst)",
            "SELECT dst FROM edges WHERE src IN (SELECT k FROM facts GROUP BY k HAVING sum(v) > 30)",
            "SELECT e.src, sum(f.v), max(d.w) FROM facts f, edges e, dimensions d WHERE e.src = f.k AND d.g = e.dst GROUP BY e.src ORDER BY 1",
            "SELECT count(*), sum(d.w) FROM facts f, edges e, dimensions d, dimensions c WHERE e.src = f.k AND d.g = e.dst AND c.g = f.g AND c.w < 9",
            "SELECT a.k, a.g FROM facts a WHERE a.v > 40 AND EXISTS (SELECT 1 FROM facts b WHERE b.k = a.k AND b.day <> a.day)"
                    + " AND NOT EXISTS (SELECT 1 FROM facts c WHERE c.k = a.k AND c.v > a.v)",
            "SELECT d.w, a.total FROM dimensions d JOIN (SELECT g, sum(v) AS total FROM facts GROUP BY g) a ON a.g = d.g WHERE d.w = 7");

    final Dataset dataset = new Dataset();
    private final Map<Table, List<List<Long>>> rows = new HashMap<>();
    private final Map<String, Plan> plans = new HashMap<>();
    private final Map<String, List<List<Object>>> answers = new HashMap<>();

    Workload(long seed, int partitions) {
        SplittableRandom random = new SplittableRandom(seed);
        Table facts = table(1, "facts", partitions, "k", "g", "day", "v");
        int rowsEachDay = 100 + 2 * partitions;
        for (long day = 0; day < 3; day++) {
            long today = day;
            load(
                    facts,
                    rowsEachDay,
                    _ -> Arrays.asList(
                            skewed(random, 4 * partitions + 60),
                            random.nextInt(20) == 0 ? null : skewed(random, 90),
                            today,
                            random.nextInt(10) == 0 ? null : random.nextLong(-30, 50)));
        }
        load(table(2, "dimensions", 3, "g", "w"), 70, _ -> List.of(random.nextLong(90), random.nextLong(40)));
        load(table(3, "edges", partitions, "src", "dst"), 160, row -> List.of(row / 2L, random.nextLong(85)));
    }

    @Override
    public boolean isOrdered(String sql) {
        return RangedStepsTest.SORTED.contains(sql);
    }

    @Override
    public Dataset dataset() {
        return dataset;
    }

    @Override
    public Certificate certify(String sql, Snapshot snapshot, boolean allBarriers) {
        return Certifier.certify(Rewriter.rewrite(plan(sql), snapshot), snapshot, allBarriers);
    }

    @Override
    public synchronized List<List<Object>> answer(String sql) {
        if (!answers.containsKey(sql)) {
            answers.putAll(evaluate(
                    rows,
                    answers.isEmpty() ? Stream.concat(Stream.of(sql), listed()).toList() : List.of(sql)));
        }
        return answers.get(sql);
    }

    /** DuckDB's answers over just the rows that the snapshot holds outside one partition of each large table. */
    Map<String, List<List<Object>>> answersWithout(int partition) {
        Map<Table, List<List<Long>>> remaining = new HashMap<>();
        rows.forEach((table, all) -> remaining.put(
                table,
                all.stream()
                        .filter(row -> Dataset.partitionOf(table, row) != partition)
                        .toList()));
        return evaluate(remaining, listed().toList());
    }

    private static Stream<String> listed() {
        return Stream.of(withAwkward(), CHATTY, WITHIN_PARTITIONS, RangedStepsTest.QUERIES)
                .flatMap(List::stream);
    }

    private synchronized Plan plan(String sql) {
        return plans.computeIfAbsent(
                sql,
                _ -> new Planner(Evaluator::fold)
                        .plan(
                                (Statement.Query) Statements.parse(sql),
                                new Planner.Context(dataset::table, List.of(), Instant.EPOCH)));
    }

    private static Map<String, List<List<Object>>> evaluate(Map<Table, List<List<Long>>> tables, List<String> queries) {
        try (Connection duckdb = DriverManager.getConnection("jdbc:duckdb:");
                var statement = duckdb.createStatement()) {
            statement.execute("SET integer_division = true");
            for (var entry : tables.entrySet()) {
                String columns = entry.getKey().columns().stream()
                        .map(column -> column.name() + " BIGINT")
                        .collect(Collectors.joining(", "));
                String values = entry.getValue().toString().replace('[', '(').replace(']', ')');
                statement.execute(
                        "CREATE TABLE %s (%s)".formatted(entry.getKey().name(), columns));
                statement.execute("INSERT INTO %s VALUES %s"
                        .formatted(entry.getKey().name(), values.substring(1, values.length() - 1)));
            }
            Map<String, List<List<Object>>> answers = new HashMap<>();
            for (String sql : queries) {
                answers.put(sql, read(statement.executeQuery(sql)));
            }
            return answers;
        } catch (SQLException failure) {
            throw new IllegalStateException(failure);
        }
    }

    static List<String> withAwkward() {
        return Stream.concat(all().stream(), AWKWARD.stream()).toList();
    }

    static List<String> all() {
        List<String> all = new ArrayList<>(STREAMING);
        all.addAll(WAITING);
        return all;
    }

    static List<List<Object>> read(ResultSet result) throws SQLException {
        List<List<Object>> rows = new ArrayList<>();
        while (result.next()) {
            List<Object> row = new ArrayList<>();
            for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                // A sum of BIGINTs is wide there, as it is here.
                Object value = result.getObject(column);
                row.add(
                        value instanceof Number number && !(value instanceof BigInteger)
                                ? (Object) number.longValue()
                                : value);
            }
            rows.add(row);
        }
        return rows;
    }

    private void load(Table table, int count, Function<Integer, List<Long>> row) {
        List<List<Long>> loaded = IntStream.range(0, count).boxed().map(row).toList();
        rows.computeIfAbsent(table, _ -> new ArrayList<>()).addAll(loaded);
        dataset.load(table, loaded);
    }

    private static Long skewed(SplittableRandom random, int bound) {
        return (long) (bound * Math.pow(random.nextDouble(), 2));
    }

    private static Table table(long id, String name, int partitions, String... columns) {
        return new Table(
                id,
                name,
                Arrays.stream(columns)
                        .map(column -> new Column(column, Type.BIGINT, true))
                        .toList(),
                List.of(0),
                partitions);
    }
}
