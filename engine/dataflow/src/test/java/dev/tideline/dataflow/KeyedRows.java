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
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Two tables that are partitioned alike, with keys that are awkward to cut into ranges, and DuckDB's answers. */
final class KeyedRows implements Subject {
    static final List<String> QUERIES = List.of(
            "SELECT k, n, sum(v), count(*) FROM a GROUP BY k, n",
            "SELECT n, k, v % 3, max(v) FROM a WHERE v > 5 GROUP BY v % 3, n, k",
            "SELECT k, n FROM a GROUP BY k, n HAVING count(*) > 2",
            "SELECT count(*), sum(m) FROM (SELECT DISTINCT k, n, v / 20 AS m FROM a) d",
            "SELECT k, v, rank() OVER (PARTITION BY n, k ORDER BY v) FROM a",
            "SELECT sum(r * v) FROM (SELECT v, row_number() OVER (PARTITION BY k, n ORDER BY v) AS r FROM a) w",
            "SELECT DISTINCT ON (k, n) k, n, v FROM a ORDER BY k, n, v DESC",
            "SELECT k, n, percentile_disc(0.5) WITHIN GROUP (ORDER BY v) FROM a GROUP BY k, n",
            "SELECT a.k, a.v, b.v FROM a JOIN b ON a.k = b.k AND a.n = b.n AND a.v < b.v - 30",
            "SELECT a.v, b.v FROM a LEFT JOIN b ON a.k = b.k AND a.n = b.n AND b.v = 3",
            "SELECT a.k, a.v, b.n, b.v FROM a FULL JOIN b ON a.k = b.k AND a.n = b.n AND a.v = b.v",
            "SELECT count(*), sum(a.v - b.v) FROM a JOIN b ON a.k IS NOT DISTINCT FROM b.k AND a.n = b.n",
            "SELECT k, v FROM b WHERE NOT EXISTS (SELECT 1 FROM a WHERE a.k = b.k AND a.n = b.n AND a.v > b.v)",
            "SELECT b.v, g.s FROM b JOIN (SELECT k, n, sum(v) AS s FROM a GROUP BY k, n) g ON g.k = b.k AND g.n = b.n",
            "SELECT sum(c) FROM (SELECT count(*) OVER (PARTITION BY a.k, a.n) AS c FROM a JOIN b ON a.k = b.k AND a.n = b.n AND b.v < 9) w",
            "SELECT k, n FROM a INTERSECT ALL SELECT k, n FROM b",
            "SELECT k, n, v / 10 FROM a EXCEPT ALL SELECT k, n, v / 10 FROM b",
            "SELECT k, n FROM a EXCEPT SELECT k, n FROM b",
            "SELECT count(*) FROM (SELECT k, n, count(*) FROM a GROUP BY k, n LIMIT 20) g");

    private static final String ON_KEY = " ON a.k = b.k AND a.n = b.n";

    /** Steps by the key over joins. Table c is small, and has another number of partitions. */
    static final List<String> OVER_JOINS = List.of(
            "SELECT b.k, a.n, sum(a.v * b.v) FROM a JOIN b" + ON_KEY + " GROUP BY 1, 2",
            "SELECT a.k, a.n, b.v % 2, count(*) FROM a LEFT JOIN b" + ON_KEY + " AND a.v < b.v GROUP BY 1, 2, 3",
            "SELECT b.k, b.n, count(*) FROM a LEFT JOIN b" + ON_KEY + " AND a.v < b.v GROUP BY 1, 2",
            "SELECT a.k, a.n, count(*) FROM a FULL JOIN b" + ON_KEY + " AND a.v < b.v GROUP BY 1, 2",
            "SELECT k, n, count(*) FROM a FULL JOIN b USING (k, n) GROUP BY k, n",
            "SELECT a.k, a.n, count(*) FROM a JOIN b ON a.k IS NOT DISTINCT FROM b.k AND a.n = b.n AND a.v = b.v GROUP BY 1, 2",
            "SELECT k, n, sum(v) FROM a WHERE (k, n) IN (SELECT k, n FROM b WHERE v < 20) GROUP BY k, n HAVING count(*) < 5",
            "SELECT k, v, rank() OVER (PARTITION BY k, n ORDER BY v) FROM a WHERE NOT EXISTS (SELECT 1 FROM b WHERE a.k = b.k AND a.n = b.n AND a.v < b.v)",
            "SELECT a.k, a.n, percentile_disc(0.5) WITHIN GROUP (ORDER BY b.v) FROM a JOIN b" + ON_KEY
                    + " GROUP BY 1, 2",
            "SELECT DISTINCT a.k, a.n, b.v / 10 FROM a JOIN b" + ON_KEY + " AND a.v < b.v",
            "SELECT a.k, a.n FROM a JOIN b" + ON_KEY + " AND a.v < b.v GROUP BY 1, 2 HAVING count(*) > 2",
            "SELECT a.k, a.n, sum(c.v) FROM a JOIN c ON a.k = c.k AND a.n = c.n GROUP BY 1, 2",
            "SELECT a.k, a.n, max(c.n) FROM a JOIN c ON c.v = a.v JOIN b" + ON_KEY + " AND b.v > c.n GROUP BY 1, 2",
            "SELECT * FROM (SELECT a.k, c.v, rank() OVER (PARTITION BY a.k, a.n ORDER BY c.v) AS r FROM a JOIN c ON c.v = a.v) w WHERE r = 1",
            "SELECT a.k, a.n, sum(b.v) FROM a JOIN b" + ON_KEY + " WHERE a.v < 4 GROUP BY 1, 2",
            "SELECT a.v, b.v FROM a JOIN b" + ON_KEY + " WHERE b.v < 4",
            "SELECT a.v, b.v FROM a JOIN b" + ON_KEY + " WHERE b.v * b.v < 9",
            "SELECT a.v, b.v FROM b LEFT JOIN a" + ON_KEY + " WHERE b.v * b.v < 9",
            "SELECT k, v FROM b WHERE v * v < 9 AND NOT EXISTS (SELECT 1 FROM a WHERE a.k = b.k AND a.n = b.n AND a.v < b.v + 9)",
            "SELECT k, v FROM a WHERE NOT EXISTS (SELECT 1 FROM b WHERE a.k = b.k AND a.n = b.n AND b.v * b.v < 9)",
            "SELECT k, n, sum(v) FROM (SELECT * FROM a WHERE v > 9 UNION ALL SELECT k, n, -v FROM b) u GROUP BY k, n",
            "SELECT k, v, rank() OVER (PARTITION BY k, n ORDER BY v) FROM (SELECT * FROM b UNION ALL SELECT * FROM a UNION ALL SELECT * FROM b) u",
            "SELECT a.v, u.v FROM a JOIN (SELECT * FROM b UNION SELECT * FROM a) u ON a.k = u.k AND a.n = u.n AND a.v < u.v - 30",
            "SELECT a.v, u.v FROM (SELECT * FROM b UNION ALL SELECT * FROM a) u LEFT JOIN a ON a.k = u.k AND a.n = u.n AND a.v < u.v - 30",
            "SELECT k, n, count(*) FROM (SELECT * FROM a UNION ALL SELECT * FROM c) u GROUP BY k, n",
            "SELECT k, n, count(*) FROM (SELECT k, n FROM a UNION ALL SELECT k, v % 3 FROM b) u GROUP BY k, n");

    /** Even keys; a few busy ones; and one, NULL, with half of the rows. */
    static List<KeyedRows> all(List<String> tables, List<String> queries) {
        return List.of(
                new KeyedRows(3, 0, tables, queries),
                new KeyedRows(8, 0.05, tables, queries),
                new KeyedRows(4, 0.5, tables, queries));
    }

    private final Dataset dataset = new Dataset();
    private final Map<String, List<List<Object>>> answers = new HashMap<>();

    private KeyedRows(int partitions, double nullShare, List<String> tables, List<String> queries) {
        SplittableRandom random = new SplittableRandom(partitions);
        List<Column> columns = List.of(
                new Column("k", Type.TEXT, true),
                new Column("n", Type.BIGINT, true),
                new Column("v", Type.BIGINT, true));
        try (Connection duckdb = DriverManager.getConnection("jdbc:duckdb:");
                java.sql.Statement statement = duckdb.createStatement()) {
            statement.execute("SET integer_division = true");
            for (String name : tables) {
                Table table =
                        new Table(name.hashCode(), name, columns, List.of(0, 1), name.equals("c") ? 2 : partitions);
                statement.execute("CREATE TABLE " + name + " (k TEXT, n BIGINT, v BIGINT)");
                for (int load = 0; load < (name.equals("a") ? 3 : 1); load++) {
                    List<List<Object>> rows = Stream.generate(() -> row(random, nullShare))
                            .limit(name.equals("c") ? 20 : 150)
                            .toList();
                    dataset.load(table, rows);
                    statement.execute("INSERT INTO " + name + " VALUES "
                            + rows.stream().map(KeyedRows::literal).collect(Collectors.joining(", ")));
                }
            }
            for (String sql : queries) {
                answers.put(sql, Workload.read(statement.executeQuery(sql)));
            }
        } catch (SQLException failure) {
            throw new IllegalStateException(failure);
        }
    }

    @Override
    public Dataset dataset() {
        return dataset;
    }

    @Override
    public Certificate certify(String sql, Snapshot snapshot, boolean allBarriers) {
        Plan plan = new Planner(Evaluator::fold)
                .plan(
                        (Statement.Query) Statements.parse(sql),
                        new Planner.Context(dataset::table, List.of(), Instant.EPOCH));
        return Certifier.certify(Rewriter.rewrite(plan, snapshot), snapshot, allBarriers);
    }

    @Override
    public List<List<Object>> answer(String sql) {
        return answers.get(sql);
    }

    private static List<Object> row(SplittableRandom random, double nullShare) {
        return random.nextDouble() < nullShare
                ? Arrays.asList(null, 0L, random.nextLong(50))
                : List.of("key " + random.nextInt(40), random.nextLong(3), random.nextLong(50));
    }

    private static String literal(List<Object> row) {
        return "(%s, %s, %s)".formatted(row.get(0) == null ? "NULL" : "'" + row.get(0) + "'", row.get(1), row.get(2));
    }
}
