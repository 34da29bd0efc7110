package dev.tideline.server.gateway;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.Engine;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.gateway.RunningQuery;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certify.Certifier;
import dev.tideline.plan.rewrite.Rewriter;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;

/** Runs a few queries on made-up rows while the node joins its cluster, so that no client waits for classes to load. */
public final class WarmUp {
    private static final Snapshot NO_TABLES = new Snapshot(0, Map.of());
    private static final List<Column> COLUMNS = List.of(
            new Column("k", Type.BIGINT, false),
            new Column("s", Type.TEXT, true),
            new Column("d", Type.DATE, true),
            new Column("x", Type.DOUBLE, true));
    private static final List<String> QUERIES = List.of(
            "SELECT s, sum(k), avg(x), count(DISTINCT d) FROM t WHERE d > DATE '1970-01-01' + INTERVAL '1' DAY GROUP BY s ORDER BY 2 LIMIT 3",
            "SELECT a.k FROM t a JOIN t b ON a.k = b.k WHERE a.s NOT IN (SELECT s FROM t WHERE x < 1) GROUP BY a.k HAVING max(b.x) > 1",
            "WITH RECURSIVE r(k) AS (SELECT k FROM t WHERE s = '1' UNION SELECT t.k * 2 FROM r JOIN t ON t.k = r.k) SELECT DISTINCT k FROM r");

    private WarmUp() {}

    public static void run(Engine engine) {
        Table table = new Table(0, "t", COLUMNS, List.of(), 1);
        List<List<Object>> rows = LongStream.range(0, 1000)
                .mapToObj(k -> List.<Object>of(k, Long.toString(k % 10), k % 30, k / 2.0))
                .toList();
        Planner planner = new Planner(Evaluator::fold);
        Planner.Context context = new Planner.Context(_ -> Optional.of(table), List.of(), Instant.now());
        for (String query : QUERIES) {
            Plan plan = Plans.transformUp(
                    planner.plan((Statement.Query) Statements.parse(query), context),
                    step -> step instanceof Plan.Scan ? new Plan.Rows(COLUMNS, rows) : step);
            Certificate certificate = Certifier.certify(Rewriter.rewrite(plan, NO_TABLES), NO_TABLES, false);
            try (RunningQuery running = engine.start(certificate, NO_TABLES, QueryOptions.DEFAULT)) {
                while (running.next().isPresent()) {
                    // The rows mean nothing.
                }
            }
        }
        try {
            Statements.parse("SELECT FROM WHERE");
        } catch (SqlException _) {
            // The parser's first error loads classes of its own.
        }
    }
}
