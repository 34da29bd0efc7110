package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.RowChanges;
import dev.tideline.columns.table.RowChecksum;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.Outbox;
import dev.tideline.dataflow.protocol.TaskOutput;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.SimulatedNode;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** An exception on the control thread fails its query. It must not cost the query a piece, or its deadline. */
class FailedDecisionTest {
    @Test
    void aPieceThatIsCountedAndThenLostIsNeverLeftOutOfAFinalAnswer() {
        Trial trial = new Trial().table("t", 1000, 10).on(Trial.BROADCAST);
        AtomicBoolean spoilt = new AtomicBoolean();
        trial.cluster.rewriteMessages(bytes ->
                Outbox.MESSAGES.decode(bytes) instanceof Message.Delivered(var job, var piece, long nanos)
                                && !spoilt.getAndSet(true)
                        ? Outbox.MESSAGES.encode(new Message.Delivered(
                                job,
                                new TaskOutput(
                                        piece.splits(),
                                        new TaskOutput.Written(List.of(), RowChecksum.EMPTY, RowChanges.Totals.NONE),
                                        piece.readings()),
                                nanos))
                        : bytes);

        assertInternalError(trial, trial.run("SELECT sum(x) FROM t"));
    }

    @Test
    void aTickThatThrowsFailsTheQuery() {
        Trial trial = new Trial().table("t", 1000, 10).on(Trial.BROADCAST);
        trial.cluster.nodes().forEach(SimulatedNode::loseDisk);
        trial.cluster.node(0).breakCatalog();

        assertInternalError(trial, trial.run("SELECT sum(x) FROM t"));
    }

    @Test
    void soDoesARelayThatThrows() {
        Trial trial = new Trial().table("t", 6400, 64).onRing(Trial.BROADCAST, 33, 1 << 30);
        trial.cluster.nodes().stream().skip(1).forEach(SimulatedNode::breakCatalog);

        assertInternalError(trial, trial.run("SELECT sum(x) FROM t"));
    }

    private static void assertInternalError(Trial trial, Client client) {
        assertThat(client.isFinal()).isFalse();
        assertThat(client.error().state()).isEqualTo(SqlState.INTERNAL);
        trial.cluster.runUntil(() -> false, 10 * SECOND);
        assertThat(trial.cluster.nodes()).allMatch(node -> node.reservedBytes() == 0);
    }
}
