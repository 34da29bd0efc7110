package dev.tideline.catalog.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.FreePorts;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Entry;
import dev.tideline.catalog.state.Member;
import dev.tideline.transport.Address;
import dev.tideline.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** One branch of the tree: a voter, two of its children, and a child of the first. The test hands the voter its commits. */
class SpreadTest {
    private static final int SIZE = 46;
    private static final int ROOT = 0;
    private static final int INNER = 5;
    private static final int LEAF = 10;
    private static final int STAND_IN = 6;
    private static final int FAR = 45;
    private static final long PATIENCE_MILLIS = 60_000;
    private static final Spread.Pace NEVER_BY_THE_CLOCK = new Spread.Pace(Duration.ofMillis(1), Duration.ofDays(1));
    private static final Command ROUTINE = new Command.BeginUpload(ROOT);

    private record Node(Transport transport, LocalCatalog copy, CatchUp catchUp, Spread spread) {}

    private final Map<Integer, Address> addresses = Stream.of(ROOT, INNER, LEAF, STAND_IN, FAR)
            .collect(Collectors.toMap(Function.identity(), _ -> FreePorts.address()));
    private final List<Node> nodes = new ArrayList<>();

    @AfterEach
    void stop() {
        for (Node node : nodes) {
            node.transport().close();
            node.spread().close();
            node.catchUp().close();
        }
    }

    @Test
    void routineEntriesWaitForAnotherKindOrUntilTheyAreMany() throws Exception {
        start(NEVER_BY_THE_CLOCK);
        long known = commit(new Command.Nothing(), 1);
        assertReach(known, INNER, LEAF, FAR);

        commit(ROUTINE, Spread.MAX_HELD_BACK - 1);
        node(LEAF).catchUp().overheard(ROOT, node(ROOT).copy().history().tip());
        assertStayAt(known, INNER, LEAF, FAR);
        assertReach(commit(ROUTINE, 1), INNER, LEAF, FAR);

        commit(ROUTINE, 2);
        assertReach(commit(new Command.DropTable("t"), 1), INNER, LEAF, FAR);
    }

    @Test
    void aNodeThatFollowsCloselyGetsEachAndItsParentsSiblingsDoNot() throws Exception {
        start(NEVER_BY_THE_CLOCK);
        assertReach(commit(new Command.Nothing(), 1), INNER, LEAF, FAR);
        long heldBack = commit(ROUTINE, 2);

        node(FAR).spread().followClosely();
        assertReach(heldBack, INNER, LEAF, FAR);
        for (int round = 0; round < 5; round++) {
            assertReach(commit(ROUTINE, 1), FAR);
        }
        assertStayAt(heldBack, LEAF);
    }

    @Test
    void theLastRoutineEntryIsNotHeldBackForEver() throws Exception {
        start(new Spread.Pace(Duration.ofMillis(1), Duration.ofMillis(100)));
        for (int round = 0; round < 3; round++) {
            assertReach(commit(ROUTINE, 2), INNER, LEAF, FAR);
        }
    }

    @Test
    void gossipMakesUpForASilentParent() throws Exception {
        start(new Spread.Pace(Duration.ofMillis(1), Duration.ofMillis(100)));
        assertReach(commit(new Command.Nothing(), 1), INNER, LEAF, FAR);
        node(FAR).transport().ignore(sender -> sender == INNER);
        long version = commit(ROUTINE, 1);
        for (int round = 0; round < 600 && !node(FAR).copy().await(version, 100); round++) {
            node(FAR).catchUp().overheard(ROOT, node(ROOT).copy().history().tip());
        }
        assertReach(version, FAR);
    }

    @Test
    void aSlowParentPassesNothingOnAndItsChildFollowsAStandIn() throws Exception {
        start(NEVER_BY_THE_CLOCK);
        nodes.forEach(node -> node.spread().passOverAllBut(number -> number != INNER));
        long version = commit(new Command.Nothing(), 1);
        node(STAND_IN).catchUp().heard(ROOT, version);
        assertReach(version, INNER, STAND_IN);
        assertStayAt(version - 1, FAR);

        node(FAR).spread().followClosely();
        node(STAND_IN).catchUp().heard(ROOT, commit(ROUTINE, 1));
        assertReach(version + 1, FAR);
    }

    private void start(Spread.Pace pace) throws IOException {
        var members = IntStream.range(0, SIZE).mapToObj(node -> new Member(node, "host", node, node < 5));
        byte[] founding = entry(new Command.Found(1, members.toList()));
        for (int number : addresses.keySet()) {
            var transport = new Transport("spread", number, addresses.get(number));
            addresses.forEach(transport::addPeer);
            var copy = new LocalCatalog(Bookmark.NONE);
            copy.applyLogged(1, founding);
            var catchUp = new CatchUp(transport, copy);
            nodes.add(new Node(
                    transport, copy, catchUp, new Spread(transport, copy, catchUp, addresses::containsKey, pace)));
        }
    }

    private Node node(int number) {
        return nodes.stream()
                .filter(node -> node.transport().self() == number)
                .findAny()
                .orElseThrow();
    }

    private long commit(Command command, int times) {
        LocalCatalog root = node(ROOT).copy();
        for (int time = 0; time < times; time++) {
            root.applyLogged(root.version() + 1, entry(command));
        }
        return root.version();
    }

    private static byte[] entry(Command command) {
        return Entry.CODEC.encode(Entry.of(command, Entry.REPEATABLE).getFirst());
    }

    private void assertReach(long version, int... numbers) throws InterruptedException {
        for (int number : numbers) {
            assertThat(node(number).copy().await(version, PATIENCE_MILLIS))
                    .as("node %d", number)
                    .isTrue();
        }
    }

    private void assertStayAt(long version, int... numbers) throws InterruptedException {
        for (int number : numbers) {
            assertThat(node(number).copy().await(version + 1, 200))
                    .as("node %d", number)
                    .isFalse();
        }
    }
}
