package dev.tideline.catalog.raft;

import dev.tideline.catalog.copy.LocalCatalog;
import dev.tideline.catalog.fence.Committed;
import dev.tideline.catalog.fence.Floor;
import dev.tideline.catalog.fence.Reports;
import dev.tideline.catalog.fence.VoterReport;
import dev.tideline.transport.Address;
import dev.tideline.transport.Calls;
import dev.tideline.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.ratis.protocol.exceptions.ServerNotReadyException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gathers the other voters' reports after a start, and sets the fence's floor once they are enough. */
final class Canvass {
    private static final Logger LOG = LoggerFactory.getLogger(Canvass.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final Duration WAIT_BEFORE_OVERRIDE = Duration.ofSeconds(3);
    private static final Duration FIRST_NAG = Duration.ofSeconds(3);
    private static final Duration NAG_EVERY = Duration.ofSeconds(10);

    /** The floor may name an entry that was never committed, and has since died with its only holder. */
    private static final Duration FLOOR_LIFE = Duration.ofSeconds(10);

    private static final String OVERRIDE = "To override, stop all nodes and start the voters that are left with"
            + " --trust-disk, which gives up any saved write that they lack.";
    private static final String SUPERSEDED = "holds the history of another override than the voters that it found"
            + " serving, and would replace theirs. To keep theirs, stop this node, move catalog/ aside, and start it again.";
    private static final String NO_VOTERS_LOG =
            "has heard of no voter with a log. Start one that has. If there is none,"
                    + " stop all nodes, copy catalog/raft from node %d in place of the catalog/ folder's contents on one of voters %s,"
                    + " and override again.";
    private static final String RIVALS =
            "is waiting for an operator to choose a history: the catalog has FORKED. Voters %s"
                    + " and voters %s have been through different overrides, and each side may have saved writes that the other"
                    + " lacks. Stop ALL nodes, move catalog/ aside on the side whose writes are to be given up and on the nodes"
                    + " that last served with it, keep what you move, and start them all as usual.";

    private final RaftRun run;
    private final Transport transport;
    private final LocalCatalog copy;
    private final OtherSeeds otherSeeds;
    private final Address address;
    private final Duration patienceForSeeds;

    private final Set<Integer> asking = ConcurrentHashMap.newKeySet();
    private final Map<Integer, Address> askers = new ConcurrentHashMap<>();

    /** Replaced for each round of questions, so that a late answer to an earlier round is not counted. */
    private Map<Integer, VoterReport> round = new ConcurrentHashMap<>();

    /** What it said on meeting rivals, or else null. */
    private String choiceNeeded;

    private long eraOfOverride;
    private Reports unconfirmed;
    private long beganNanos = System.nanoTime();
    private long insufficientNanos = beganNanos;
    private long nagNanos = beganNanos + FIRST_NAG.toNanos();
    private volatile boolean mayFound;
    private volatile boolean hasUnusedFloor;
    private volatile String waiting;
    private volatile Map<Integer, Address> asked = Map.of();

    Canvass(RaftRun run, Transport transport, Calls calls, LocalCatalog copy, VoterSettings settings) {
        this.run = run;
        this.transport = transport;
        this.copy = copy;
        this.otherSeeds = new OtherSeeds(calls, settings.seeds());
        this.address = settings.address();
        this.patienceForSeeds = settings.replaceVoterAfter();
    }

    /** For whom this voter waits, and what an operator can do about it. Null if it does not wait. */
    String waiting() {
        return run.fence.hasCaughtUp() ? null : waiting;
    }

    /** The leave is not kept on disk, so every new start with empty logs needs another init. */
    void allowFounding() {
        mayFound = true;
    }

    /** Call for each request of a leader or a candidate. */
    void useFloor() {
        hasUnusedFloor = false;
    }

    /** Whether it has set a floor, and no leader or candidate has asked anything of this node since. */
    boolean hasUnusedFloor() {
        return hasUnusedFloor;
    }

    boolean hasHeardRivals() {
        return choiceNeeded != null;
    }

    boolean hasOverridden() {
        return eraOfOverride != 0;
    }

    /** All that may be voters, by any log or bookmark that it has heard of. */
    Map<Integer, Address> asked() {
        return asked;
    }

    /**
     * A voter with no log knows only the founders, which may all be gone. Under the override, all whose logs name the
     * asker may be gone. Those that ask it know better.
     */
    void askedBy(int node, Address at) {
        askers.put(node, at);
    }

    /** Call it again and again until the voter has caught up. */
    void step(boolean override) throws IOException {
        if (!passed(beganNanos, Duration.ZERO)) {
            return;
        }
        Reports heard;
        try {
            heard = heard();
        } catch (ServerNotReadyException logIsChanging) {
            return;
        }
        if (decide(heard, override) instanceof Floor floor) {
            hasUnusedFloor = true;
            if (heard.voters().containsKey(transport.self())) {
                run.keepOldSeat(floor.term());
            }
            run.setFloor(floor, heard.catalog());
            beganNanos = System.nanoTime() + FLOOR_LIFE.toNanos();
            insufficientNanos = beganNanos;
            round = new ConcurrentHashMap<>();
            unconfirmed = null;
            waiting = null;
        } else {
            asked = whomToAsk(heard, override);
            asked.forEach(this::ask);
        }
    }

    private Reports heard() throws IOException {
        Map<Integer, VoterReport> others = Map.copyOf(round);
        Reports ofVoters = new Reports(transport.self(), run.report(Committed.NOTHING), others);
        return new Reports(
                transport.self(), run.report(otherSeeds.latest(ofVoters.catalog(), ofVoters.ancestry())), others);
    }

    /** Null if the voter must wait. */
    private Floor decide(Reports heard, boolean override) throws IOException {
        Reports.Evidence evidence = heard.evidence();
        boolean overriding = override && !heard.selfWasReplaced();
        if (heard.anotherOverrideIsServing()) {
            run.markSuperseded();
            return waitBecause(SUPERSEDED);
        }
        if (heard.needAChoice()) {
            Object[] sides = Stream.of(heard.rivals(), heard.inLatestEra())
                    .sorted(Comparator.comparing(List::getFirst))
                    .toArray();
            choiceNeeded = run.isSuperseded() ? SUPERSEDED : RIVALS.formatted(sides);
            return waitBecause(choiceNeeded);
        }
        if (heard.voters().size() == 1 && heard.logsAreEmpty() && !heard.showNoCluster()) {
            return waitBecause(
                    "has lost the only copy of its catalog. Put back its folder, or restore a backup into a new one.");
        }
        if (heard.showNoCluster() && !mayFound) {
            return waitBecause(noCatalog(heard));
        }
        if (evidence == Reports.Evidence.TOO_LITTLE && !overriding && !hasLostEveryLog(heard)) {
            insufficientNanos = System.nanoTime();
            return waitBecause(
                    run.isSuperseded() ? SUPERSEDED : choiceNeeded != null ? choiceNeeded : shortfall(heard));
        }
        if (heard.logsAreEmpty() && !heard.showNoCluster()) {
            return waitBecause("will not found a new catalog: no voter has a log, but a cluster is known to exist."
                    + " Put back the voters' disks, and start its other nodes. Only to give up all its data, stop them"
                    + " all, empty every node's folder, drained ones too, and install afresh.");
        }
        if (evidence == Reports.Evidence.THREE_CURRENT) {
            return heard.floor();
        }
        if (run.isSuperseded()) {
            return waitBecause(SUPERSEDED);
        }
        if (overriding && !heard.aloneWithALog().isEmpty()) {
            return waitBecause(NO_VOTERS_LOG.formatted(
                    heard.aloneWithALog().getFirst(), heard.voters().keySet()));
        }
        if (overriding) {
            return passed(beganNanos, WAIT_BEFORE_OVERRIDE) ? takeTheOperatorsWord(heard) : null;
        }
        if (run.hasMetFork()) {
            return waitBecause("stopped because the catalog had forked, and is waiting for an operator to choose a"
                    + " history, by starting its voters with --trust-disk.");
        }
        if (unconfirmed == null && heard.hasNoDiskToSpare() && !passed(insufficientNanos, patienceForSeeds)) {
            List<Integer> silent =
                    otherSeeds.askAllBut(transport.self(), heard.voters().keySet());
            if (!silent.isEmpty()) {
                return waitBecause(
                        "is waiting up to %d s for nodes %s: two voters have no log, and may have been replaced."
                                .formatted(patienceForSeeds.toSeconds(), silent));
            }
        }
        return confirmed(heard);
    }

    /**
     * At most two disks are bad at one moment, but reports come at different moments. Once every voter has answered
     * twice without starting again, all five were running between the rounds, and no disk has become worse since.
     */
    private Floor confirmed(Reports heard) {
        if (unconfirmed != null && heard.confirm(unconfirmed)) {
            return heard.floor();
        }
        unconfirmed = heard;
        round = new ConcurrentHashMap<>();
        return null;
    }

    private Floor takeTheOperatorsWord(Reports heard) throws IOException {
        LOG.warn(
                "Voting on the operator's word, having heard from {}",
                new TreeSet<>(heard.others().keySet()));
        if (!heard.aheadWithoutASeat().isEmpty()) {
            LOG.warn(
                    "Giving up what only the logs of nodes {} hold, which never became voters",
                    heard.aheadWithoutASeat());
        }
        Floor floor = heard.floorInNextEra(eraOfOverride);
        eraOfOverride = floor.era();
        run.raiseTerm(floor.term());
        return floor;
    }

    private static boolean hasLostEveryLog(Reports heard) {
        return heard.logsAreEmpty() && heard.silentVoters().isEmpty();
    }

    private static String noCatalog(Reports heard) {
        if (heard.voters().size() == 1) {
            return "has no catalog. " + Founding.ADVICE;
        }
        Set<Integer> silent = heard.silentVoters().keySet();
        return (silent.isEmpty()
                        ? "has no catalog, and nor has any other of the first five seeds. "
                        : "has no catalog, and is waiting for voters %s. ".formatted(silent))
                + Founding.ADVICE;
    }

    private static String shortfall(Reports heard) {
        Map<Integer, Address> silent = heard.silentVoters();
        if (heard.voters().size() == 1) {
            return "keeps the only copy of its catalog, which has lost saved writes. Restore a backup into a new folder, or"
                    + " start it with --trust-disk, which gives up the writes that it lacks.";
        }
        if (silent.isEmpty() && !heard.ofOtherCatalogs().isEmpty()) {
            return ("is waiting for a voter's disk to be put back: voters %s have the folders of another catalog, founded"
                            + " at the same addresses.")
                    .formatted(heard.ofOtherCatalogs());
        }
        if (silent.isEmpty() && heard.logsMayBeOutOfDate()) {
            return "is waiting for all the other nodes: a voter that it knows has served with no log, and may have been"
                    + " replaced. Start them. " + OVERRIDE;
        }
        if (silent.isEmpty()) {
            return "is waiting for a voter's disk to be put back: all the voters have answered, but %s. %s"
                    .formatted(
                            heard.logsAreOutOfDate()
                                    ? "no log holds all that is known to be committed"
                                    : "fewer than three disks look whole",
                            OVERRIDE);
        }
        return ("is waiting for voters %s. Any two disks may be old, so it must hear from three voters that are"
                        + " serving, or from all five. Start them. %s")
                .formatted(silent.keySet(), OVERRIDE);
    }

    private Floor waitBecause(String why) {
        waiting = "Node %d %s See docs/operate/restarts.md.".formatted(transport.self(), why);
        if (passed(nagNanos, Duration.ZERO) && passed(beganNanos, FIRST_NAG)) {
            nagNanos = System.nanoTime() + NAG_EVERY.toNanos();
            LOG.warn(
                    "{} Heard so far: {}",
                    waiting,
                    round.entrySet().stream()
                            .map(report ->
                                    report.getKey() + " " + report.getValue().standing())
                            .sorted()
                            .toList());
        }
        return null;
    }

    private Map<Integer, Address> whomToAsk(Reports heard, boolean override) {
        Map<Integer, Address> voters = new HashMap<>(copy.bookmark().voters());
        heard.own().groups().forEach(voters::putAll);
        voters.putAll(heard.voters());
        if (heard.logsAreEmpty() || override) {
            voters.putAll(askers);
        }
        if (heard.own().last().era() > 0) {
            // They may be serving from backups that were taken before this history replaced them.
            voters.putAll(run.founders());
        }
        return voters;
    }

    private void ask(int voter, Address at) {
        Map<Integer, VoterReport> askedIn = round;
        if (voter != transport.self() && asking.add(voter)) {
            transport.addPeer(voter, at);
            run.rpc
                    .send(voter, new RaftMessage.AskReport(run.start, address), TIMEOUT)
                    .thenApply(reply -> RaftMessage.REPORTS.decode(reply.body()))
                    .whenComplete((report, _) -> {
                        askedIn.compute(voter, (_, _) -> report);
                        asking.remove(voter);
                    });
        }
    }

    private static boolean passed(long sinceNanos, Duration duration) {
        return System.nanoTime() - sinceNanos >= duration.toNanos();
    }
}
