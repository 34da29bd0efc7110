package dev.tideline.catalog.raft;

import dev.tideline.catalog.copy.LocalCatalog;
import dev.tideline.catalog.liveness.ClusterHealth;
import dev.tideline.catalog.liveness.Liveness;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Member;
import dev.tideline.transport.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader replaces a voter that has long been useless, or that {@link VoterChoice} finds misplaced or impaired: first in Raft, then in
 * the catalog's list, which reads go by. That list changes by one voter at a time. A voter leaves it only
 * after its successor has joined: any two of six may be down, but not of four.
 */
public final class Succession {
    private static final Logger LOG = LoggerFactory.getLogger(Succession.class);
    private static final Duration LATELY = Duration.ofSeconds(1);

    private final Voter voter;
    private final LocalCatalog copy;
    private final Liveness liveness;
    private final Duration patience;
    private final Consumer<Command> submit;
    private int lastCondemned = -1;

    /** Submitting must begin with a read, which puts the last change in three voters' hands before the next. */
    public Succession(Voter voter, LocalCatalog copy, Liveness liveness, Duration patience, Consumer<Command> submit) {
        this.voter = voter;
        this.copy = copy;
        this.liveness = liveness;
        this.patience = patience;
        this.submit = submit;
    }

    /** Call it now and then. It may block. */
    public void step() throws IOException {
        CatalogState state = copy.state();
        List<Integer> listed = state.voters();
        if (!(voter.run() instanceof RaftRun run) || !run.leads() || listed.isEmpty()) {
            return;
        }
        List<Map<Integer, Address>> groups = run.groups();
        if (groups.size() > 1) {
            return;
        }
        Set<Integer> actual = groups.getFirst().keySet();
        if (actual.equals(Set.copyOf(listed))) {
            replaceUnfit(run, groups.getFirst());
        } else if (listed.size() <= actual.size()) {
            submit.accept(new Command.ChangeVoter(
                    listed,
                    firstOutside(actual, listed),
                    true,
                    listed.stream().filter(node -> !actual.contains(node)).findFirst()));
        } else {
            submit.accept(new Command.ChangeVoter(listed, leaver(state, actual), false));
        }
    }

    /** If the catalog knows who replaces whom, it must be one of those two. */
    private static int leaver(CatalogState state, Set<Integer> actual) {
        return state.voters().stream()
                .min(Comparator.<Integer, Boolean>comparing(
                                node -> !state.members().get(node).changesSeat())
                        .thenComparing(node -> actual.contains(node)))
                .orElseThrow();
    }

    private static int firstOutside(Collection<Integer> nodes, Collection<Integer> others) {
        return nodes.stream().filter(node -> !others.contains(node)).findFirst().orElseThrow();
    }

    private void replaceUnfit(RaftRun run, Map<Integer, Address> voters) throws IOException {
        int self = RaftPeers.node(run.server().getId());
        // Writes are waiting for a voter in another rack, and a node there can take the seat.
        Duration allowed = new RackCheck(run, copy.state().members()).answersFromOneRackOnly()
                        && anotherRackIsUp(self, voters.keySet())
                ? RackCheck.SILENCE
                : patience;
        int condemned = voters.keySet().stream()
                .filter(node ->
                        node != self && run.appenders.get(node).uselessFor().compareTo(allowed) > 0)
                .findFirst()
                .orElse(-1);
        // Twice in a row, since after a long pause of this process every voter looks useless for a moment.
        boolean confirmed = condemned >= 0 && condemned == lastCondemned;
        lastCondemned = condemned;
        ClusterHealth health = liveness.health();
        VoterChoice seats = new VoterChoice(
                copy.state().members(),
                voters.keySet(),
                node -> liveness.isUp(node) && !health.isCut(self, node),
                health::staysImpaired);
        if (confirmed) {
            replace(run, voters, seats.members().get(condemned), seats);
        } else if (seats.misplaced().or(seats::ofImpairedMajority).orElse(null) instanceof Member leaver) {
            // A change that can wait is made only while all the other voters are well.
            List<Integer> staying = voters.keySet().stream()
                    .filter(node -> node != leaver.number())
                    .toList();
            if (staying.stream().allMatch(node -> node == self || isWell(run, liveness, node))) {
                if (leaver.number() == self) {
                    handOverLead();
                } else {
                    replace(run, voters, leaver, seats);
                }
            }
        }
    }

    private boolean anotherRackIsUp(int self, Set<Integer> voters) {
        List<Member> members = copy.state().members();
        return members.stream()
                .anyMatch(member -> member.isActive()
                        && !member.rack().equals(members.get(self).rack())
                        && !voters.contains(member.number())
                        && liveness.isUp(member.number()));
    }

    /** If this node leads, another does soon after this returns, with no wait for an election's timeout. */
    public void handOverLead() throws IOException {
        if (!(voter.run() instanceof RaftRun run) || !run.leads()) {
            return;
        }
        List<Member> members = copy.state().members();
        Optional<Integer> heir = run.groups().getFirst().keySet().stream()
                .filter(node -> isWell(run, liveness, node))
                .min(Comparator.<Integer, Boolean>comparing(
                                node -> !members.get(node).isActive())
                        .thenComparing(liveness.health()::isImpaired));
        if (heir.isPresent()) {
            run.handLeadTo(heir.get());
        }
    }

    static boolean isWell(RaftRun run, Liveness liveness, int node) {
        return liveness.isUp(node)
                && run.appenders.get(node) instanceof Appender appender
                && appender.uselessFor().compareTo(LATELY) < 0;
    }

    private void replace(RaftRun run, Map<Integer, Address> voters, Member leaver, VoterChoice seats)
            throws IOException {
        if (seats.successor(leaver).orElse(null) instanceof Member successor) {
            LOG.warn("Replacing voter {} with node {}", leaver.number(), successor.number());
            Map<Integer, Address> changed = new TreeMap<>(voters);
            changed.remove(leaver.number());
            changed.put(successor.number(), new Address(successor.host(), successor.port()));
            List<RaftPeer> peers = new ArrayList<>();
            changed.forEach((node, address) -> peers.add(RaftPeers.peer(node, address)));
            run.server()
                    .setConfiguration(new SetConfigurationRequest(
                            ClientId.randomId(), run.server().getId(), RaftPeers.GROUP, 0, peers));
        }
    }
}
