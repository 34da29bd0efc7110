package dev.tideline.server.gateway;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certify.Certifier;
import dev.tideline.plan.rewrite.Rewriter;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Plans a few queries while the node joins its cluster, so that the first client does not wait for classes to load. */
public final class WarmUp {
    private static final Table TABLE = new Table(
            1,
            "t",
            List.of(
                    new Column("k", Type.BIGINT, false),
                    new Column("s", Type.TEXT, true),
                    new Column("d", Type.DATE, true)),
            List.of(0),
            2);
    private static final List<String> QUERIES = List.of(
            "SELECT s, sum(k), count(DISTINCT d) FROM t WHERE d > DATE '2000-01-01' + INTERVAL '1' DAY GROUP BY s ORDER BY 2 LIMIT 1",
            "SELECT a.k FROM t a JOIN t b ON a.s = b.s WHERE a.k NOT IN (SELECT k FROM t) GROUP BY a.k HAVING max(b.k) > 1",
            "WITH RECURSIVE r(k) AS (SELECT k FROM t UNION SELECT t.k FROM r JOIN t ON t.k = r.k + 1) SELECT DISTINCT k FROM r");

    private WarmUp() {}

    public static void run() {
        Planner planner = new Planner(Evaluator::fold);
        Planner.Context context = new Planner.Context(_ -> Optional.of(TABLE), List.of(), Instant.now());
        Snapshot snapshot = new Snapshot(1, Map.of(TABLE.name(), new TableSnapshot(TABLE, List.of())));
        for (String query : QUERIES) {
            Plan plan = planner.plan((Statement.Query) Statements.parse(query), context);
            Certifier.certify(Rewriter.rewrite(plan, snapshot), snapshot, false);
        }
    }
}
