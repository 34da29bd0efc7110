package dev.tideline.catalog.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.catalog.FreePorts;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Entry;
import dev.tideline.catalog.state.Member;
import dev.tideline.transport.Address;
import dev.tideline.transport.Channel;
import dev.tideline.transport.Transport;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Isolated;

/** Five voters and two other nodes with no Raft at all: the test hands out commits, to whom it likes. */
@Isolated("One test weighs the heap")
class QuorumReadsTest {
    private static final List<Integer> VOTERS = List.of(0, 1, 2, 3, 4);

    private record Node(Transport transport, LocalCatalog copy, CatchUp catchUp, QuorumReads reads) {}

    private final List<Node> nodes = new ArrayList<>();
    private final List<byte[]> log = new ArrayList<>();

    @BeforeEach
    void start() throws IOException {
        List<Address> addresses =
                IntStream.range(0, 7).mapToObj(_ -> FreePorts.address()).toList();
        for (int node = 0; node < 7; node++) {
            var transport = new Transport("reads", node, addresses.get(node));
            IntStream.range(0, 7).forEach(peer -> transport.addPeer(peer, addresses.get(peer)));
            var copy = new LocalCatalog(Bookmark.NONE);
            var catchUp = new CatchUp(transport, copy);
            nodes.add(new Node(transport, copy, catchUp, new QuorumReads(transport, copy, catchUp, VOTERS)));
        }
        var members = IntStream.range(0, 7).mapToObj(node -> new Member(node, "host", node, node < 5));
        commit(new Command.Found(1, members.toList()), 0, 1, 2, 3, 4, 5, 6);
    }

    @AfterEach
    void stop() {
        for (Node node : nodes) {
            node.transport().close();
            node.reads().close();
            node.catchUp().close();
        }
    }

    private long commit(Command command, int... knownTo) {
        Entry.of(command, Entry.REPEATABLE).forEach(entry -> log.add(Entry.CODEC.encode(entry)));
        for (int node : knownTo) {
            for (int entry = 0; entry < log.size(); entry++) {
                nodes.get(node).copy().applyLogged(entry + 1, log.get(entry));
            }
        }
        return log.size();
    }

    private void vouch(int... voters) {
        IntStream.of(voters).forEach(voter -> nodes.get(voter).reads().vouch());
    }

    private void silence(Integer... silent) {
        nodes.forEach(node -> node.transport().ignore(Set.of(silent)::contains));
    }

    private long read(int node) throws Exception {
        return nodes.get(node).reads().read().get().version();
    }

    private void assertCannotRead(int node) {
        var read = nodes.get(node).reads().read();
        assertThatThrownBy(() -> read.get(500, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);
        read.cancel(false);
    }

    /** The copy's lock stands for an entry that takes long, or a thread that gets no processor. */
    @Test
    @Timeout(120)
    void aReaderThatIsSlowToApplyEntriesDoesNotHoardThem() throws Exception {
        vouch(0, 1, 2, 3, 4);
        long version = commit(new Command.DropTable("x".repeat(100_000)), 0, 1, 2, 3, 4);
        Node reader = nodes.get(5);
        long before = usedHeap();
        List<CompletableFuture<CatalogState>> reads;
        synchronized (reader.copy()) {
            reads = Stream.generate(reader.reads()::read).limit(20).toList();
            while (reader.transport().traffic().bytes() < 150 << 20) {
                Thread.sleep(10);
            }
            assertThat(usedHeap() - before).isLessThan(75 << 20);
        }
        for (var read : reads) {
            assertThat(read.get().version()).isEqualTo(version);
        }
    }

    @Test
    @Timeout(120)
    void aVoterDoesNotQueueTheSameEntriesForEachQuestionOfAReaderThatHasStalled() throws Exception {
        vouch(0, 1, 2, 3, 4);
        silence(3, 4);
        read(5);
        long version = commit(new Command.DropTable("x".repeat(100_000)), 0, 1, 2);
        Node reader = nodes.get(5);
        Transport voter = nodes.getFirst().transport();
        var asking = new CompletableFuture<Void>();
        var stall = new CompletableFuture<Void>();
        reader.transport().execute(asking::join);
        var reads = Stream.generate(reader.reads()::read).limit(300).toList();
        reader.transport().execute(stall::join);
        try {
            long answered = voter.traffic().messages() + 2L * reads.size();
            asking.complete(null);
            for (int naps = 0; naps < 200 && voter.traffic().messages() < answered; naps++) {
                Thread.sleep(10);
            }
            assertThat(voter.queuedBytes(5, Channel.urgent(10))).isLessThan(2 << 20);
        } finally {
            stall.complete(null);
        }
        for (var read : reads) {
            assertThat(read.get().version()).isEqualTo(version);
        }
    }

    private static long usedHeap() {
        System.gc();
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getType() == MemoryType.HEAP)
                .mapToLong(pool -> pool.getCollectionUsage().getUsed())
                .sum();
    }

    @Test
    void whatOneReaderSawFromTheLeaderAloneTheNextSeesWithoutIt() throws Exception {
        vouch(0, 1, 2, 3, 4);
        for (String name : List.of("small", "large".repeat(200_000))) {
            long version = commit(new Command.DropTable(name), 0);
            silence(3, 4, 6);
            assertThat(read(5)).isEqualTo(version);
            silence(0, 1, 5);
            assertThat(read(6)).isEqualTo(version);
        }
    }

    /** Their answers are lost, so nothing but the first question can have told them. */
    @Test
    @Timeout(60)
    void theQuestionAfterACommitBringsItToTheVoters() throws Exception {
        vouch(0, 1, 2, 3, 4);
        long version = commit(new Command.DropTable("t"), 5);
        nodes.get(5).transport().ignore(_ -> true);
        var read = nodes.get(5).reads().readBringing(version - 1);
        for (int voter : VOTERS) {
            assertThat(nodes.get(voter).copy().await(version, 30_000)).isTrue();
        }
        silence();
        assertThat(read.get().version()).isEqualTo(version);
    }

    @Test
    void aReadFromFewTurnsToTheOthersAndMissesNothing() throws Exception {
        vouch(0, 1, 2, 3, 4);
        silence(3, 4);
        read(5);
        long version = commit(new Command.DropTable("t"), 0, 1, 4);
        silence(0, 1);
        assertThat(nodes.get(5).reads().readFromFew().get().version()).isEqualTo(version);
    }

    @Test
    void slowVotersAreAskedAtOnceOnlyIfTheOthersAreTooFew() {
        assertThat(firstQuestions(5, Set.of(3, 4))).isEqualTo(3);
        assertThat(firstQuestions(6, Set.of(2, 3, 4))).isEqualTo(5);
    }

    private long firstQuestions(int node, Set<Integer> slow) {
        Node reader = nodes.get(node);
        reader.reads().spare(slow::contains, voter -> !slow.contains(voter));
        reader.transport().ignore(_ -> true);
        var sent = new CompletableFuture<Long>();
        // Both are queued in one turn of the thread, so that no retry comes between them.
        reader.transport().execute(() -> {
            var _ = reader.reads().read();
            reader.transport()
                    .execute(() -> sent.complete(reader.transport().traffic().messages()));
        });
        return sent.join();
    }

    @Test
    void aVoterThatDoesNotVouchIsNotCounted() throws Exception {
        vouch(0, 1);
        assertCannotRead(5);
        assertCannotRead(2);
        vouch(2);
        assertThat(read(5)).isEqualTo(1);
    }

    @Test
    void threeOfSixVotersAreNotEnough() throws Exception {
        vouch(0, 1, 2, 3, 4, 5);
        commit(new Command.ChangeVoter(VOTERS, 5, true), 0, 1, 2, 3, 4, 5, 6);
        long version = commit(new Command.ChangeVoter(List.of(0, 1, 2, 3, 4, 5), 4, false), 0, 1, 5);

        silence(0, 1, 5);
        assertCannotRead(6);
        silence(0, 1);
        assertThat(read(6)).isEqualTo(version);
    }

    @Test
    void threeOfSixAreEnoughOnlyIfAllThreeStay() throws Exception {
        vouch(0, 1, 2, 3, 4, 5);
        long version = commit(new Command.ChangeVoter(VOTERS, 5, true, Optional.of(4)), 0, 1, 2, 3, 4, 5, 6);

        silence(0, 1, 5);
        assertCannotRead(6);
        silence(0, 1, 4);
        assertCannotRead(6);
        silence(0, 4, 5);
        assertThat(read(6)).isEqualTo(version);
    }

    @Test
    void aReaderThatSleptThroughAChangeOfVotersIsNotSatisfiedByTheOldOnes() throws Exception {
        vouch(0, 1, 2, 3, 4, 5);
        commit(new Command.ChangeVoter(VOTERS, 4, false), 0, 1, 2);
        commit(new Command.ChangeVoter(List.of(0, 1, 2, 3), 5, true), 0, 1, 5);
        long version = commit(new Command.Nothing(), 0, 1, 5);

        silence(0, 1, 5);
        assertCannotRead(6);
        silence(0, 1);
        nodes.get(6).catchUp().heard(5, version);
        assertThat(read(6)).isEqualTo(version);
    }
}
