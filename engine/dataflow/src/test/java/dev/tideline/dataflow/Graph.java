package dev.tideline.dataflow;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Cells;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.simulation.Dataset;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certify.Certifier;
import dev.tideline.plan.rewrite.Rewriter;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * A tangle of cycles with some NULL ends, and beside it a chain of free edges. It is stored twice: in
 * {@code edges} by number and in {@code named} by text. Answers are DuckDB's.
 */
final class Graph {
    static final long CHAIN_START = 1000;
    static final int CHAIN_HOPS = 600;
    static final Table EDGES = table(1, "edges", Type.BIGINT);
    private static final Table NAMED = table(2, "named", Type.TEXT);

    final Dataset dataset = new Dataset();
    private final List<List<Long>> rows = new ArrayList<>();
    private final Map<String, Map<List<Object>, Integer>> answers = new ConcurrentHashMap<>();

    Graph() {
        SplittableRandom random = new SplittableRandom(5);
        for (int edge = 0; edge < 900; edge++) {
            rows.add(Arrays.asList(vertex(random), vertex(random), random.nextLong(1, 10)));
        }
        for (long neighbour = 2; neighbour < 5; neighbour++) {
            rows.add(List.of(1L, neighbour, 1L));
        }
        for (long hop = 0; hop < CHAIN_HOPS; hop++) {
            rows.add(List.of(CHAIN_START + hop, CHAIN_START + hop + 1, 0L));
        }
        for (List<List<Long>> load : List.of(rows.subList(0, 400), rows.subList(400, rows.size()))) {
            dataset.load(EDGES, load);
        }
        dataset.load(
                NAMED,
                rows.stream()
                        .map(row -> Arrays.<Object>asList(name(row.get(0)), name(row.get(1)), row.get(2)))
                        .toList());
    }

    /** Three replicas in one cell. The segments of every fourth partition lie apart. */
    Snapshot place(long seed, int nodeCount) {
        return dataset.place(segment -> {
            SplittableRandom random = new SplittableRandom(
                    seed * 100_003 + (segment.partition() % 4 == 0 ? -segment.id() : segment.partition()));
            int cell = Cells.of(random.nextInt(nodeCount), nodeCount);
            int first = cell * Cells.NODES_PER_CELL;
            int end = cell == Cells.count(nodeCount) - 1 ? nodeCount : first + Cells.NODES_PER_CELL;
            return random.ints(first, end).distinct().limit(3).boxed().toList();
        });
    }

    Certificate certify(String sql, Snapshot snapshot, boolean allBarriers) {
        var plan = new Planner(Evaluator::fold)
                .plan(
                        (Statement.Query) Statements.parse(sql),
                        new Planner.Context(dataset::table, List.of(), Instant.EPOCH));
        return Certifier.certify(Rewriter.rewrite(plan, snapshot), snapshot, allBarriers);
    }

    Map<List<Object>, Integer> answer(String sql) {
        return answers.computeIfAbsent(sql, _ -> answer(sql, _ -> true));
    }

    Map<List<Object>, Integer> answer(String sql, Predicate<List<Long>> kept) {
        String values =
                rows.stream().filter(kept).toList().toString().replace('[', '(').replace(']', ')');
        try (Connection duckdb = DriverManager.getConnection("jdbc:duckdb:");
                var statement = duckdb.createStatement()) {
            statement.execute("CREATE TABLE edges (src BIGINT, dst BIGINT, cost BIGINT)");
            statement.execute("INSERT INTO edges VALUES " + values.substring(1, values.length() - 1));
            statement.execute("CREATE TABLE named AS SELECT 'v' || src AS src, 'v' || dst AS dst, cost FROM edges");
            ResultSet result = statement.executeQuery(sql);
            List<List<Object>> answer = new ArrayList<>();
            while (result.next()) {
                List<Object> row = new ArrayList<>();
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    Object value = result.getObject(column);
                    row.add(value instanceof Number number ? (Object) number.longValue() : value);
                }
                answer.add(row);
            }
            return Scenario.bag(answer);
        } catch (SQLException failure) {
            throw new IllegalStateException(failure);
        }
    }

    private static Long vertex(SplittableRandom random) {
        return random.nextInt(60) == 0 ? null : random.nextLong(300);
    }

    private static String name(Long vertex) {
        return vertex == null ? null : "v" + vertex;
    }

    private static Table table(long id, String name, Type ends) {
        List<Column> columns = List.of(
                new Column("src", ends, true), new Column("dst", ends, true), new Column("cost", Type.BIGINT, true));
        return new Table(id, name, columns, List.of(0), 80);
    }
}
