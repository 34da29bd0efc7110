package dev.tideline.dataflow.soundness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.text.ValueText;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Dataset;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certify.Certifier;
import dev.tideline.plan.rewrite.Rewriter;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random rows seldom do their worst, so a margin that is a little too small passes on them. Here every late value is the
 * worst and has the same key, whose sum they bring back exactly to the threshold. Another key is safe by one.
 */
class TightMarginTest {
    private static final int LATE_ROWS = 100;
    private static final long UNDONE = 1;
    private static final long SAFE = 2;

    @ParameterizedTest
    @ValueSource(strings = {"INTEGER", "BIGINT", "DOUBLE PRECISION", "DECIMAL(9,2)", "DECIMAL(30,2)"})
    void onlyTheKeyThatTheLateRowsCannotUndoLeavesEarly(String type) {
        Statement.CreateTable create =
                (Statement.CreateTable) Statements.parse("CREATE TABLE t (k BIGINT, v " + type + ")");
        Table table = new Table(1, "t", create.columns(), List.of(), 2);
        check(table, 1, "SELECT k FROM t GROUP BY k HAVING sum(v) > 0");
        check(table, -1, "SELECT k FROM t GROUP BY k HAVING sum(v) < 0");
    }

    private static void check(Table table, int sign, String sql) {
        Dataset dataset = new Dataset();
        dataset.addSegment(
                table, 0, List.of(row(table, UNDONE, sign * LATE_ROWS), row(table, SAFE, sign * (LATE_ROWS + 1))));
        List<List<Object>> late = new ArrayList<>(Collections.nCopies(LATE_ROWS, row(table, UNDONE, -sign)));
        // Without this row, the range of the late keys would release the safe one, and no margin would be tried.
        late.add(Arrays.asList(SAFE, null));
        dataset.addSegment(table, 1, late);
        Snapshot snapshot = dataset.place(segment -> List.of(segment.partition() + 1));
        Planner.Context context = new Planner.Context(dataset::table, List.of(), Instant.EPOCH);
        Plan plan = new Planner(Evaluator::fold).plan((Statement.Query) Statements.parse(sql), context);
        Certificate certificate = Certifier.certify(Rewriter.rewrite(plan, snapshot), snapshot, false);
        // The first layout merges on the gateway, and the second on reducers.
        for (Sizes sizes : Arrival.LAYOUTS.subList(0, 2)) {
            Arrival arrival = Arrival.of(certificate, dataset, snapshot, List.of(1, 2), sizes, 1);
            assertThat(arrival.early()).as(sql).containsExactly(List.of(SAFE));
            assertThat(arrival.client().isFinal()).as(sql).isTrue();
            assertThat(arrival.client().rows()).as(sql).containsExactly(List.of(SAFE));
        }
    }

    private static List<Object> row(Table table, long key, int value) {
        return List.of(key, ValueText.parse(table.columns().getLast().type(), Integer.toString(value)));
    }
}
