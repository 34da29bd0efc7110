package dev.tideline.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Wait;
import dev.tideline.plan.physical.PhysicalPlan;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Queries that tempt the planner into a mistake. With one of the planted faults, the first test shows that the checker
 * objects before anything runs, and the second, without assertions, that what runs instead is right.
 */
class PlannerMistakesTest {
    private static final String UNLIKE_COUNTS = "SELECT count(*) FROM a JOIN four ON a.x = four.x";
    private static final String WRONG_KEY = "SELECT count(*), max(pairs.x) FROM a JOIN pairs ON a.x = pairs.y";
    private static final String WAITS_BENEATH = "SELECT n + 1 FROM (SELECT count(*) AS n FROM a) totals";

    private final Trial trial = new Trial().table("a", 1000, 5).table("four", 300, 4);

    PlannerMistakesTest() {
        List<Column> columns = List.of(new Column("x", Type.BIGINT, true), new Column("y", Type.BIGINT, true));
        trial.dataset.load(
                new Table(7, "pairs", columns, List.of(0), 5),
                LongStream.range(0, 300).mapToObj(x -> List.of(x, x + 1)).toList());
        trial.on(Trial.BROADCAST);
    }

    @Test
    void theCheckerHasNoObjection() {
        for (String sql : List.of(UNLIKE_COUNTS, WRONG_KEY, WAITS_BENEATH)) {
            assertThat(trial.plan(trial.certify(sql)).overruling()).as(sql).isEmpty();
        }
    }

    @Test
    void theAnswersAndTheLabelAreRight() {
        assertThat(trial.answer(UNLIKE_COUNTS)).containsExactly(List.of(300L));
        assertThat(trial.answer(WRONG_KEY)).containsExactly(List.of(300L, 299L));
        Certificate certificate = trial.certify(WAITS_BENEATH);
        PhysicalPlan plan = trial.plan(certificate);
        assertThat(plan.waits(certificate)).isEqualTo(Wait.BARRIER);
    }
}
