package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import java.util.List;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

/** Finite recursions that get 53200 while the disks have room. Each test is skipped for as long as its bug shows. */
class OpenRecursionSizesTest {
    private static final long BUDGET = 4 << 20;

    @Test
    void aRecursionMayHaveAnyNumberOfRounds() {
        Trial trial = new Trial().table("t", 1000, 1).on(sizes(4096), 4, BUDGET, _ -> List.of(1, 2, 3));
        Client client = trial.start("""
                WITH RECURSIVE r(n, d) AS (
                  SELECT x, x FROM t UNION SELECT n, d + (SELECT x * 0 + 1 FROM t LIMIT 1) FROM r WHERE n = 0 AND d < 1000)
                SELECT count(*) FROM r""", QueryOptions.DEFAULT);
        trial.cluster.runUntil(client::isOver, 600 * SECOND);

        assertStillShows("finite-recursion-gets-53200", client);
    }

    /** The seed's LIMIT runs on the workers, so no run can follow the first row. The step's keeps it from moving before that. */
    @Test
    void oneThatCannotMoveMayOutgrowTheGateway() {
        Trial trial = new Trial().table("t", 150, 10).on(sizes(1 << 19), 4, BUDGET, _ -> List.of(1, 2, 3));
        Client client = trial.run("""
                WITH RECURSIVE r(n, note) AS (
                  SELECT 0 * min(x), '' FROM (SELECT x FROM t LIMIT 150) s
                  UNION SELECT n + (SELECT x * 0 + 1 FROM t LIMIT 1), repeat(md5(n::text), 100) FROM r WHERE n < 1999)
                SELECT n FROM r""");

        assertStillShows("unforeseen-sizes-get-53200", client);
    }

    private static Sizes sizes(long mostGatewayBytes) {
        Memory memory = new Memory(1 << 20, 1 << 20, 1 << 20, mostGatewayBytes);
        return new Sizes(200, 1000, 1000, 8, 2000, 10, 2000, 20_000, memory);
    }

    private static void assertStillShows(String issue, Client client) {
        assertThat(client.error())
                .as("%s no longer shows. Assert the answer, and remove its line in the known issues.", issue)
                .isNotNull()
                .hasMessageContaining("that a node has for queries");
        Assumptions.abort("Known issue " + issue + ": " + client.error().getMessage());
    }
}
