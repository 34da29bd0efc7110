package dev.tideline.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.SqlState;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Work that cannot change the answer may be spared, but a partition's roll call may not. */
class SparedWorkTest {
    @Test
    void aJoinWithNothingIsNotFinalUntilEveryPartitionHasAnswered() {
        Trial trial = new Trial().table("big", 1000, 5).table("small", 10, 1).on(Trial.BROADCAST);
        String sql = "SELECT big.x FROM big JOIN (SELECT x FROM small WHERE x % 10 = 11) s ON s.x = big.x";
        assertThat(trial.answer(sql)).isEmpty();

        List.of(3, 4, 5).forEach(node -> trial.cluster.node(node).crash());
        Client client = trial.run(sql);
        assertThat(client.error()).isNotNull().hasMessageContaining("Table big, partition_id 2:");
        assertThat(client.error().state()).isEqualTo(SqlState.UNREACHABLE);
    }

    @Test
    void limitZeroEvaluatesNothing() {
        Trial trial = new Trial().table("t", 100, 5).on(Sizes.USUAL);
        assertThat(trial.answer("SELECT 1 / x FROM t LIMIT 0")).isEmpty();
        assertThat(trial.answer("SELECT sum(1 / x) FROM t ORDER BY 1 LIMIT 0")).isEmpty();
    }

    @Test
    void aLimitEndsAnEndlessRecursion() {
        assertThat(new Trial().table("t", 100, 5).on(Sizes.USUAL).answer("""
                WITH RECURSIVE n(x) AS (SELECT max(x) FROM t UNION ALL SELECT x + 1 FROM n)
                SELECT -x FROM n WHERE x % 2 = 0 LIMIT 2"""))
                .containsExactly(List.of(-100L), List.of(-102L));
    }
}
