package dev.tideline.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One batch's texts, or their states, are more than a node's whole pool. */
class LongTextGroupsTest {
    private static final long POOL_BYTES = 16 << 20;

    private final Trial trial =
            new Trial().table("t", 4000, 1).onRing(Sizes.USUAL.with(Memory.of(POOL_BYTES, 1)), 4, POOL_BYTES);

    @Test
    void aRepeatedTextIsJoined() {
        assertThat(trial.answer("""
                SELECT count(*), sum(length(s))::bigint FROM (
                  SELECT string_agg(repeat('ab', 4000), ',') AS s FROM t GROUP BY x % 1000) g""")).containsExactly(List.of(1000L, 1000L * (4 * 8000 + 3)));
    }

    @Test
    void differentTextsAreJoinedInOrder() {
        assertThat(trial.answer("""
                SELECT count(*) FROM (
                  SELECT x % 2000 AS k, string_agg(lpad(x::text, 8000, 'é'), ',' ORDER BY x DESC) AS s FROM t GROUP BY 1) g
                WHERE s = lpad((k + 2000)::text, 8000, 'é') || ',' || lpad(k::text, 8000, 'é')""")).containsExactly(List.of(2000L));
    }

    @Test
    void oneGroupMayTakeAQuarterOfThePool() {
        assertThat(trial.answer("SELECT length(string_agg(lpad(x::text, 1000, '0'), ',')) FROM t"))
                .containsExactly(List.of(4000L * 1001 - 1));
    }
}
