package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.wire.Codec;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.protocol.JobId;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.Outbox;
import dev.tideline.dataflow.protocol.ShuffleInputs;
import dev.tideline.dataflow.protocol.SplitListing;
import dev.tideline.dataflow.protocol.TaskOutput;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.SimulatedCluster;
import dev.tideline.dataflow.simulation.SimulatedCluster.Network;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A job's message that an earlier build cannot read would be sent again for ever, so it must fail the query. */
class MixedBuildsTest {
    private static final Workload WORKLOAD = new Workload(5, 60);
    private static final String SQL = "SELECT count(*), sum(v), min(v) FROM facts";

    /** Messages as a later build might write them. */
    sealed interface Later {
        Codec<Later> CODEC = Codec.of(Later.class);

        record Assign(JobId job, int sequence, byte[] definition, int[] splits, List<Work> work) implements Later {}

        record Delivered(JobId job, TaskOutput piece, long processorNanos, boolean novelty) implements Later {}

        record Delegate(
                JobId job,
                byte[] definition,
                SplitListing splits,
                ShuffleInputs shuffled,
                boolean isOfColumn,
                boolean isCrowded,
                boolean rollCall,
                long queryAgeNanos,
                long leastPatienceNanos,
                List<Integer> shunned,
                List<Integer> unfit,
                boolean novelty)
                implements Later {}
    }

    sealed interface Work {
        record Novel() implements Work {}
    }

    @Test
    void aWorkerThatCannotReadItsSplitsSaysSo() {
        assertRefused(
                8,
                Message.Assign.class,
                it -> new Later.Assign(
                        it.job(), it.sequence(), it.definition(), it.splits(), List.of(new Work.Novel())));
    }

    @Test
    void soDoesAGatewayThatCannotReadTheirOutput() {
        assertRefused(8, Message.Delivered.class, it -> new Later.Delivered(it.job(), it.piece(), 0, true));
    }

    @Test
    void andARelayThatCannotReadItsShare() {
        assertRefused(
                32,
                Message.Delegate.class,
                it -> new Later.Delegate(
                        it.job(),
                        it.definition(),
                        it.splits(),
                        it.shuffled(),
                        false,
                        false,
                        false,
                        0,
                        0,
                        it.shunned(),
                        it.unfit(),
                        true));
    }

    private static <M extends Message> void assertRefused(int nodes, Class<M> kind, Function<M, Later> grown) {
        Snapshot snapshot = WORKLOAD.place(1, nodes, false);
        Sizes sizes = new Sizes(20, 1000, 10, 0, 0, 0, 20, 1 << 20, Sizes.USUAL.memory());
        SimulatedCluster cluster = new SimulatedCluster(1, nodes, WORKLOAD.dataset, snapshot, sizes, Network.RELIABLE);
        cluster.rewriteMessages(bytes -> {
            Message message = Outbox.MESSAGES.decode(bytes);
            return kind.isInstance(message) ? Later.CODEC.encode(grown.apply(kind.cast(message))) : bytes;
        });
        Client client =
                new Client(cluster, 0, WORKLOAD.certify(SQL, snapshot, false), QueryOptions.DEFAULT, MILLISECOND);

        assertThat(cluster.runUntil(client::isOver, SECOND)).isTrue();
        assertThat(client.error().state()).isEqualTo(SqlState.NOT_SUPPORTED);
        assertThat(client.error()).hasMessageContaining("too old a build");
    }
}
