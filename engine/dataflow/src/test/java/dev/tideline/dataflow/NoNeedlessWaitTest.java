package dev.tideline.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.simulation.Dataset;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Prospect;
import dev.tideline.plan.certificate.Wait;
import dev.tideline.plan.certify.Certifier;
import dev.tideline.plan.rewrite.Rewriter;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import java.time.Instant;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Things that should have no bearing on when rows may leave. */
class NoNeedlessWaitTest {
    private final Table table = new Table(
            1,
            "t",
            ((Statement.CreateTable) Statements.parse("CREATE TABLE t (depot BIGINT, day BIGINT, x BIGINT, r REAL)"))
                    .columns(),
            List.of(),
            2);
    private final Dataset data = new Dataset();

    NoNeedlessWaitTest() {
        for (int segment = 0; segment < 8; segment++) {
            long day = segment / 2;
            data.addSegment(
                    table,
                    segment % 2,
                    LongStream.range(0, 500)
                            .mapToObj(row -> List.<Object>of(row % 50, day, row - 9, row / 4.0))
                            .toList());
        }
    }

    /** Its segment has a narrow range in every column, which must not pass for an order in the table. */
    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "SELECT depot, day, count(*) FROM t GROUP BY depot, day; RANGES; 1",
                "SELECT depot, min(day) FROM t GROUP BY depot; VALUES; -1",
                "SELECT depot FROM t GROUP BY depot HAVING sum(x) > 100; VALUES; -1"
            })
    void oneInsertedRow(String sql, Prospect.Kind kind, int ordinal) {
        assertThat(groupingOf(certify(sql)).release().prospect()).isEqualTo(new Prospect(kind, ordinal));
        data.addSegment(table, 0, List.of(List.<Object>of(7L, 3L, 1L, 1.0)));
        assertThat(groupingOf(certify(sql)).release().prospect()).isEqualTo(new Prospect(kind, ordinal));
    }

    @ParameterizedTest
    @ValueSource(strings = {"max(r) > 1.5 AND count(*) > 2", "min(r) < 3 OR count(*) > 9", "sum(r) > 100"})
    void theWidthOfAFloat(String condition) {
        assertThat(certify("SELECT depot FROM t GROUP BY depot HAVING " + condition)
                        .waits())
                .isEqualTo(Wait.STREAMS);
    }

    @Test
    void aValueThatDoublesAtEveryStepIsNotWrittenOut() {
        String doubling = "(SELECT x + x - x AS x FROM ".repeat(40) + "t" + ") t".repeat(40);
        assertThat(certify("SELECT max(x) FROM " + doubling).waits()).isEqualTo(Wait.BARRIER);
    }

    private Certificate certify(String sql) {
        Snapshot snapshot = data.place(_ -> List.of(0));
        Plan plan = new Planner(Evaluator::fold)
                .plan(
                        (Statement.Query) Statements.parse(sql),
                        new Planner.Context(data::table, List.of(), Instant.EPOCH));
        return Certifier.certify(Rewriter.rewrite(plan, snapshot), snapshot, false);
    }

    private static Certificate groupingOf(Certificate step) {
        return step.plan() instanceof Plan.Grouped
                ? step
                : groupingOf(step.inputs().getFirst());
    }
}
