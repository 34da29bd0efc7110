package dev.tideline.catalog.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.FreePorts;
import dev.tideline.catalog.fence.Position;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Entry;
import dev.tideline.catalog.state.Member;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.transport.Address;
import dev.tideline.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A far node and its parent, which stands for all the voters. The test hands out commits. */
@Timeout(120)
class SharedReadsTest {
    private static final Tree TREE = new Tree(List.of(0, 1, 2, 3, 4), 46);
    private static final int FAR = 45;
    private static final int PARENT = TREE.uplink(FAR, 0, _ -> true);

    private static final int STAND_IN = TREE.uplink(FAR, 1, _ -> true);

    private final Map<Integer, Address> addresses =
            Map.of(FAR, FreePorts.address(), PARENT, FreePorts.address(), STAND_IN, FreePorts.address());

    @Test
    void aNodeLeftRunningAcrossAnOverrideDoesNotTakeItsOwnVersionForTheOneOfThatNumber() throws Exception {
        try (Node parent = new Node(PARENT);
                Node far = new Node(FAR)) {
            var members =
                    IntStream.range(0, TREE.size()).mapToObj(node -> new Member(node, "host", node, node == PARENT));
            commit(new Command.Found(1, members.toList()), 1, parent, far);
            parent.reads.vouch();
            assertThat(far.shared.read(Duration.ofMinutes(1))).isNotNull();

            commit(new Command.DropTable("lost"), 1, far);
            commit(new Command.Nothing(), 1_000_000, parent);
            assertThat(far.shared.read(Duration.ofMillis(500))).isNull();
        }
    }

    @Test
    void aQuestionThatTheParentLeavesUnansweredIsAlsoPutToAStandIn() throws Exception {
        try (Node parent = new Node(PARENT);
                Node standIn = new Node(STAND_IN);
                Node far = new Node(FAR)) {
            found(standIn, standIn, far);
            parent.transport.ignore(_ -> true);
            // Its patience is over by the time that the first question fails, so no second try can give the answer.
            CatalogState state = null;
            while (state == null) {
                state = far.shared.read(Duration.ofSeconds(2));
            }
            assertThat(state.version()).isOne();
        }
    }

    @Test
    void aSlowNodeAppliesOthersEntriesOnlyAsFarAsTheLastDefinition() throws Exception {
        try (Node parent = new Node(PARENT);
                Node far = new Node(FAR)) {
            found(parent, parent, far);
            commit(new Command.BeginUpload(PARENT), 1, parent);
            assertThat(far.shared.readDefinitions(Duration.ofMinutes(1)).version())
                    .isOne();

            commit(new Command.CreateTable("t", List.of(new Column("k", Type.BIGINT, true)), List.of(), 1), 1, parent);
            commit(new Command.BeginUpload(PARENT), 1, parent);
            assertThat(far.shared.readDefinitions(Duration.ofMinutes(1)).table("t"))
                    .isPresent();
        }
    }

    @Test
    void aSlowNodeHasItsOwnCommitConfirmedWithoutApplyingLaterOnes() throws Exception {
        try (Node parent = new Node(PARENT);
                Node far = new Node(FAR)) {
            found(parent, parent, far);
            commit(new Command.DropTable("t"), 1, parent);
            assertThat(far.shared.confirmCopy(Duration.ofMinutes(1)).version()).isOne();
        }
    }

    private static void found(Node voter, Node... knownTo) {
        var members = IntStream.range(0, TREE.size())
                .mapToObj(node -> new Member(node, "host", node, node == voter.transport.self()));
        commit(new Command.Found(1, members.toList()), 1, knownTo);
        voter.reads.vouch();
    }

    private static void commit(Command command, long term, Node... knownTo) {
        var stamp = new Entry.Stamp(term, new Position(term, 0));
        byte[] entry = Entry.CODEC.encode(
                Entry.of(command, Entry.REPEATABLE).getFirst().stamped(0, stamp));
        for (Node node : knownTo) {
            node.copy.applyLogged(node.copy.version() + 1, entry);
        }
    }

    private final class Node implements AutoCloseable {
        final LocalCatalog copy = new LocalCatalog(Bookmark.NONE);
        final Transport transport;
        final CatchUp catchUp;
        final QuorumReads reads;
        final SharedReads shared;

        Node(int number) throws IOException {
            transport = new Transport("reads", number, addresses.get(number));
            addresses.forEach(transport::addPeer);
            catchUp = new CatchUp(transport, copy);
            reads = new QuorumReads(transport, copy, catchUp, TREE.voters());
            shared = new SharedReads(transport, copy, catchUp, reads, () -> TREE, _ -> true);
        }

        @Override
        public void close() {
            transport.close();
            reads.close();
            catchUp.close();
        }
    }
}
