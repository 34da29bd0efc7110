package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.simulation.Client;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** An old query bears with a late node for long, and so has no use for news of it every few milliseconds. */
class QuietWaitingTest {
    private static final Sizes IN_ROUNDS =
            new Sizes(200, 1000, 1000, 0, 0, 0, 20, 20_000, new Memory(1 << 20, 1 << 20, 1 << 20, 1));

    @Test
    void anOldQuerySendsFewPingsAndComplaints() {
        Trial trial = new Trial().table("t", 400, 5).on(IN_ROUNDS);
        SplittableRandom random = new SplittableRandom(1);
        Map<Class<?>, Integer> sent = new HashMap<>();
        trial.cluster.dropMessages((_, _, message) -> {
            sent.merge(message.getClass(), 1, Integer::sum);
            return message instanceof Message.Fetched && random.nextInt(20) == 0;
        });
        Client client = trial.start("""
                WITH RECURSIVE r(n, hops) AS (
                  SELECT x, 0 FROM t UNION SELECT x, hops + 1 FROM r JOIN t ON x = (n + 1) % 400)
                SELECT count(*) FROM r""", QueryOptions.DEFAULT);
        trial.cluster.runUntil(client::isOver, 20 * SECOND);
        sent.clear();

        assertThat(trial.cluster.runUntil(client::isOver, 10 * SECOND)).isFalse();
        int fetches = sent.get(Message.Fetch.class);
        assertThat(fetches).isGreaterThan(1000);
        assertThat(sent.get(Message.Ping.class)).isLessThan(fetches / 2);
        assertThat(sent.get(Message.Starved.class)).isLessThan(fetches / 10);
        assertThat(sent.get(Message.Stalled.class)).isLessThan(fetches / 9);
    }
}
