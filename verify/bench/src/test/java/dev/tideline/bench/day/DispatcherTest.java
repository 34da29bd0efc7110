package dev.tideline.bench.day;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.tideline.bench.day.RequestResult.Outcome;
import dev.tideline.bench.run.FakeNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Node 0 misbehaves and node 1 answers. Each has one analyst. */
class DispatcherTest {
    private static final String QUERY = "SELECT 42";
    private static final Optional<List<String>> ANSWER = Optional.of(List.of("42"));

    @Test
    void aSilentNodesQueriesAreCutOffAndHoldUpNoOthers() throws Exception {
        assertThat(run(sql -> sql.startsWith(QUERY) ? Optional.empty() : ANSWER, Set.of(), 0, 0, 1))
                .extracting(RequestResult::outcome, RequestResult::tries, RequestResult::error)
                .containsExactly(
                        tuple(Outcome.CUT_OFF, 1, ""), tuple(Outcome.CUT_OFF, 0, ""), tuple(Outcome.DONE, 1, ""));
    }

    @Test
    void theWaitForAConnectionCounts() throws Exception {
        List<RequestResult> results = run(_ -> ANSWER, Set.of(), 0, 0);
        assertThat(results.get(1).sent()).isGreaterThan(results.get(0).ended());
        assertThat(results.get(1).millis()).isGreaterThan(results.get(0).millis());
    }

    @Test
    void aClientMovesOnlyIfItsNodeWasKilled() throws Exception {
        FakeNode.Script hangsUp = _ -> {
            throw new IOException("Hanging up.");
        };
        assertThat(run(hangsUp, Set.of(0), 0))
                .extracting(RequestResult::outcome, RequestResult::ownClient)
                .containsExactly(tuple(Outcome.DONE, true));
        assertThat(run(hangsUp, Set.of(), 0)).extracting(RequestResult::outcome).containsExactly(Outcome.FAILED);
    }

    /** Plans a query through each of these nodes, all at once. */
    private static List<RequestResult> run(FakeNode.Script first, Set<Integer> killed, int... nodes) throws Exception {
        try (FakeNode bad = new FakeNode(first);
                FakeNode good = new FakeNode(_ -> ANSWER);
                ClientPool clients = new ClientPool(
                        Stream.of(bad, good)
                                .map(node -> "postgresql://tideline@" + node.host() + "/tideline")
                                .toList(),
                        2,
                        "")) {
            clients.expectDeathOf(killed);
            List<Arrival> arrivals = IntStream.of(nodes)
                    .mapToObj(node -> new Arrival(0, node, new DayRequest(RequestClass.LOOKUP, 0, 0), QUERY))
                    .toList();
            return new Dispatcher(clients, Duration.ofSeconds(5))
                    .openLoop("test", arrivals, Duration.ZERO, killed, () -> {}).stream()
                            .map(job -> job.result.join())
                            .toList();
        }
    }
}
