package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.SqlState;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.gateway.Tactic;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.Outbox;
import dev.tideline.dataflow.simulation.Client;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Patterns of loss and delay that once kept a query going for ever. */
class LostMessagesTest {
    private static final Sizes SHUFFLED = new Sizes(20, 1000, 10, 0, 0, 0, 20, 8 << 10, Memory.USUAL);
    private static final QueryOptions NO_HEDGING = new QueryOptions(false, false, 0, Duration.ofSeconds(3));
    private static final String SHUFFLE = "SELECT max(n) FROM (SELECT count(*) AS n FROM t GROUP BY x / 2) g";

    /** Each complaint brings every reducer a new list of pieces, which must not put off the poll that finds the first. */
    @Test
    void aNodeThatMissedItsJobIsFoundWhileAnotherComplainsOfAnOldList() {
        Trial trial = new Trial().table("t", 4000, 16).on(SHUFFLED);
        AtomicBoolean missed = new AtomicBoolean();
        trial.cluster.dropMessages((_, to, message) -> {
            if (message instanceof Message.Assign assign
                    && !assign.shuffled().inputs().isEmpty()
                    && !missed.getAndSet(true)) {
                byte[] complaint = Outbox.MESSAGES.encode(new Message.Stalled(assign.job(), List.of(-1L), false));
                LongStream.range(0, 200)
                        .forEach(turn -> trial.cluster.after(
                                turn * 110 * MILLISECOND,
                                () -> trial.cluster.node(0).engine().receive(to % 5 + 1, complaint)));
                return true;
            }
            return false;
        });

        Client client = trial.start(SHUFFLE, NO_HEDGING);
        trial.cluster.runUntil(client::isOver, 5 * SECOND);

        assertThat(missed).isTrue();
        assertThat(client.rows()).containsExactly(List.of(2L));
    }

    @Test
    void aRelayThatNeverHearsThatItMayProceedIsReplaced() {
        Trial trial = new Trial().table("t", 200_000, 400).onRing(SHUFFLED, 33, 1 << 30);
        Set<Integer> deaf = new HashSet<>();
        trial.cluster.dropMessages((_, to, message) ->
                message instanceof Message.Proceed && (deaf.isEmpty() ? deaf.add(to) : deaf.contains(to)));

        Client client = trial.start("SELECT x FROM t", QueryOptions.DEFAULT);
        trial.cluster.runUntil(client::isOver, 20 * SECOND);

        assertThat(deaf).hasSize(1);
        assertThat(client.isFinal()).isTrue();
        assertThat(client.rows().size()).isEqualTo(200_000);
    }

    /** No scheduler has a rule against this: every worker answers, and no split fails. */
    @ParameterizedTest
    @ValueSource(ints = {6, 33})
    void workThatIsRedoneWithoutEndStartsOverOnceAndThenFails(int nodes) {
        Trial trial = new Trial()
                .table("t", 6400, 64)
                .on(SHUFFLED, nodes, segment -> segment.partition() == 0 ? List.of(3, 4, 5) : List.of(1, 2, nodes - 1));
        trial.cluster.dropMessages(
                (from, _, message) -> from >= 3 && from <= 5 && message instanceof Message.Delivered);

        Client client = trial.start("SELECT sum(x) FROM t", NO_HEDGING);

        assertThat(trial.cluster.runUntil(client::isOver, 150 * SECOND)).isTrue();
        assertThat(client.error().state()).isEqualTo(SqlState.UNREACHABLE);
        assertThat(client.tactics()).contains(Tactic.START_OVER);
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 33})
    void aSlowAttemptIsLeftAloneThoughItsHedgesAreRefusedAllTheWhile(int nodes) {
        Trial trial = new Trial()
                .table("t", 6400, 64)
                .on(SHUFFLED, nodes, segment -> segment.partition() == 0 ? List.of(3, 4, 2) : List.of(1, nodes - 1));
        trial.cluster.node(3).slowDown(200_000);
        IntStream.of(2, 4).forEach(node -> trial.cluster.node(node).loseDisk());

        Client client = trial.start("SELECT max(x) FROM t", new QueryOptions(false, true, 0, Duration.ofSeconds(3)));
        trial.cluster.runUntil(client::isOver, 600 * SECOND);

        assertThat(client.rows()).containsExactly(List.of(6399L));
        assertThat(client.tactics()).doesNotContain(Tactic.START_OVER);
        assertThat(trial.cluster.now()).isGreaterThan(100 * SECOND);
    }

    /** Its line for the disk is longer than a reader's patience, and each reader that gave up would join it again. */
    @Test
    void readersWaitForAHolderThatIsServingOthers() {
        Sizes onDisk = SHUFFLED.with(new Memory(1 << 20, 0, 20_000, 300));
        Trial trial = new Trial().table("t", 8000, 1).on(onDisk, 16, _ -> List.of(1));
        AtomicInteger givenUp = new AtomicInteger();
        trial.cluster.dropMessages((_, _, message) -> {
            if (message instanceof Message.Fetch) {
                trial.cluster.node(1).slowDown(1000);
            }
            givenUp.addAndGet(message instanceof Message.Returned ? 1 : 0);
            return false;
        });

        Client client = trial.start(SHUFFLE, NO_HEDGING);
        trial.cluster.runUntil(client::isOver, 100 * SECOND);

        assertThat(client.rows()).containsExactly(List.of(2L));
        assertThat(givenUp).hasValue(0);
    }
}
