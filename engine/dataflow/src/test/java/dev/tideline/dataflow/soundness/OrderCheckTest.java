package dev.tideline.dataflow.soundness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.text.ValueText;
import dev.tideline.dataflow.simulation.Dataset;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Release;
import dev.tideline.plan.certify.Certifier;
import dev.tideline.plan.check.Checker;
import dev.tideline.plan.rewrite.Rewriter;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The checker accepts a claim about order only where it holds, whatever the planner says. */
class OrderCheckTest {

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            count(*) / 2 > 1             | true
            count(*) / -2 > -1           | false
            count(*) / -2 < -1           | true
            9 / count(*) > 1             | false
            round(max(x), 1) * 2 > 1     | true
            max(x) * -2 < 1              | false
            max(x) * 0 > 1               | false
            1 - max(x) < 1               | false
            max(x) + max(x) > 1          | false
            round(9.9, CAST(count(*) AS INTEGER)) > 1 | false
            coalesce(max(x), 9) > 1      | false
            max(finite) * -2 < 1         | true
            max(finite) + max(finite) > 1 | true
            """)
    void thresholds(String condition, boolean accepted) {
        Snapshot snapshot = snapshot("2026-01-01");
        Certificate keys = grouping("SELECT t FROM e GROUP BY t HAVING " + condition, snapshot);
        assertThat(keys.release() instanceof Release.AtOnce).isEqualTo(accepted);
        assertThat(accepts(keys, new Release.AtOnce(), snapshot)).isEqualTo(accepted);
    }

    private static boolean accepts(Certificate step, Release claim, Snapshot snapshot) {
        Certificate claimed = new Certificate(step.plan(), step.inputs(), claim, step.delay(), step.type(), "");
        return Checker.objection(claimed, snapshot).isEmpty();
    }

    private static Certificate grouping(String sql, Snapshot snapshot) {
        Planner.Context context = new Planner.Context(
                name -> Optional.of(snapshot.tables().get(name).table()), List.of(), Instant.EPOCH);
        Plan plan = new Planner(Evaluator::fold).plan((Statement.Query) Statements.parse(sql), context);
        Certificate step = Certifier.certify(Rewriter.rewrite(plan, snapshot), snapshot, false);
        while (!(step.plan() instanceof Plan.Grouped)) {
            step = step.inputs().getFirst();
        }
        return step;
    }

    private static Snapshot snapshot(String time) {
        List<Column> columns = List.of(
                new Column("t", Type.TIMESTAMP, true),
                new Column("x", Type.DOUBLE, true),
                new Column("finite", Type.DOUBLE, true));
        Dataset dataset = new Dataset();
        dataset.addSegment(
                new Table(1, "e", columns, List.of(), 1),
                0,
                List.of(
                        List.of(ValueText.parse(Type.TIMESTAMP, time), 1.0, 1.0),
                        List.of(ValueText.parse(Type.TIMESTAMP, time), Double.NaN, 2.0)));
        return dataset.place(_ -> List.of(1));
    }
}
