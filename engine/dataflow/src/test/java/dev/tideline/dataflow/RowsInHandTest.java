package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.MemoryBudget;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A gateway that is slower than its workers must count the pieces that it has taken, and take no more than its heap holds. */
class RowsInHandTest {
    private static final long POOL = 4 << 20;

    @Test
    void aPieceIsChargedWhileItsRowsWaitForTheDisk() {
        int rows = 20_000;
        Trial trial = new Trial().table("t", rows, 1).on(Sizes.USUAL, 2, POOL, _ -> List.of(1));
        SimulatedNode gateway = trial.cluster.node(0);
        gateway.occupy(POOL);
        List<Long> chargedAtWrites = new ArrayList<>();
        gateway.spills().beforeEachWrite(() -> chargedAtWrites.add(gateway.reservedBytes() - POOL));

        assertThat(trial.answer("SELECT x FROM t").size()).isEqualTo(rows);

        assertThat(chargedAtWrites).isNotEmpty().allMatch(bytes -> bytes >= (long) rows * Long.BYTES);
        assertThat(gateway.reservedBytes()).isEqualTo(POOL);
    }

    @Test
    void piecesDoNotTakeTheRoomThatStateHasGivenUpForACrowdedHeap() {
        int rows = 100_000;
        Trial trial =
                new Trial().table("t", rows, 40).on(Sizes.USUAL, 6, POOL, each -> List.of(1 + each.partition() % 5));
        SimulatedNode gateway = trial.cluster.node(0);
        gateway.slowDown(100);
        MemoryBudget others = gateway.occupy(POOL * 9 / 16);
        others.easeOff();
        List<Client> clients = IntStream.range(0, 8)
                .mapToObj(_ -> trial.start("SELECT x FROM t", QueryOptions.DEFAULT))
                .toList();

        LongSummaryStatistics held = new LongSummaryStatistics();
        trial.cluster.runUntil(
                () -> {
                    held.accept(gateway.reservedBytes());
                    return clients.stream().allMatch(Client::isOver);
                },
                60 * SECOND);

        assertThat(clients).allMatch(client -> client.isFinal() && client.rows().size() == rows);
        assertThat(held.getMax()).isBetween(POOL * 3 / 4, POOL * 15 / 16);
    }

    @Test
    void aQueryThatIsLongAtOnePieceDoesNotStopAnother() {
        assertThat(isAnsweredBesideAPieceInHand(20_000, 30 * SECOND)).isTrue();
    }

    @Test
    void aFewRowsDoNotWaitForAPieceInHand() {
        assertThat(isAnsweredBesideAPieceInHand(10, 500 * MILLISECOND)).isTrue();
    }

    @Test
    void manyRowsWaitForAPieceThatHasJustBeenTakenUp() {
        assertThat(isAnsweredBesideAPieceInHand(20_000, 500 * MILLISECOND)).isFalse();
    }

    /** The pool is full, and the simulation goes on from within another query's work on a large piece. */
    private static boolean isAnsweredBesideAPieceInHand(int rows, long withinNanos) {
        Trial trial =
                new Trial().table("large", 40_000, 1).table("other", rows, 1).on(Sizes.USUAL, 2, POOL, _ -> List.of(1));
        SimulatedNode gateway = trial.cluster.node(0);
        gateway.occupy(POOL);
        AtomicBoolean answered = new AtomicBoolean();
        gateway.spills().beforeEachWrite(() -> {
            gateway.spills().beforeEachWrite(() -> {});
            Client other = trial.start("SELECT x FROM other", QueryOptions.DEFAULT);
            trial.cluster.runUntil(other::isOver, withinNanos);
            answered.set(other.isFinal() && other.rows().size() == rows);
        });

        assertThat(trial.answer("SELECT x FROM large").size()).isEqualTo(40_000);
        return answered.get();
    }
}
