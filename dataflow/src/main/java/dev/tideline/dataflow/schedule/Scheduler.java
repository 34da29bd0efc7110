package dev.tideline.dataflow.schedule;

import dev.tideline.columns.SqlException;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.protocol.Counts;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.JobId;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.Output;
import dev.tideline.dataflow.protocol.Piece;
import dev.tideline.dataflow.protocol.Post;
import dev.tideline.dataflow.protocol.QueryId;
import dev.tideline.dataflow.protocol.Unit;
import dev.tideline.dataflow.protocol.Work;
import dev.tideline.dataflow.roster.Agenda;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.function.ToIntFunction;

/**
 * Hands a job's units straight to their replicas. First attempts come from the {@link Backlog}.
 * Whatever fails, is refused by the {@link Ledger} or is owed by a slow node becomes "uncovered",
 * and is spread over the other replicas, so that each has little to redo.
 */
public final class Scheduler implements Coordinator {
    private static final int MOST_FAILURES = 500;
    private static final byte[] ALREADY_SENT = new byte[0];

    private final Switchboard switchboard;
    private final Suspicion suspicion;
    private final JobId id;
    private final Job job;
    private final byte[] definition;
    private final List<Unit> units;

    /** Here units go by their place on the agenda. These are their numbers in the job. */
    private final int[] numbers;

    private final long[] weights;
    private final int[] failures;
    private final Client client;
    private final Ledger ledger;
    private final Backlog backlog;
    private final Reachability reachability;
    private final Stragglers stragglers;

    /** In a tree, a small relay or gateway has its hands full, and whatever it scanned would hold up everyone. */
    private final boolean sparesCoordinators;

    private final Stalls stalls;
    private final AwakeClock clock;
    private final TreeMap<Integer, Assignee> assignees = new TreeMap<>();
    private final BitSet uncovered = new BitSet();
    private long checkedAt;
    private boolean justHedged;
    private boolean rollCall;
    private boolean stopped;
    private byte[] encodedDefine;

    public Scheduler(Switchboard switchboard, QueryId query, Job job, byte[] definition, Agenda agenda, Client client) {
        this.switchboard = switchboard;
        this.suspicion = switchboard.suspicion();
        this.id = switchboard.register(query, this);
        this.job = job;
        this.definition = definition;
        this.units = new ArrayList<>(agenda.units());
        this.numbers = agenda.numbers();
        this.units.replaceAll(unit -> unit.asScheduledBy(switchboard.host().self(), query));
        this.weights = units.stream()
                .mapToLong(unit -> Math.max(1, unit.work().weight()))
                .toArray();
        this.failures = new int[units.size()];
        this.client = client;
        this.ledger = new Ledger(units.size(), job.idempotent());
        this.backlog = new Backlog(this.units, weights, switchboard.host());
        this.reachability = new Reachability(switchboard, job);
        this.stragglers = new Stragglers(switchboard);
        this.sparesCoordinators = id.coordinator() != query.gateway()
                && switchboard.host().cores() <= 2
                && job.source() instanceof Job.Source.Table;
        this.stalls = new Stalls(suspicion, job.policy().hedging(), client);
        this.clock = new AwakeClock(switchboard.host());
    }

    @Override
    public void start() {
        units.forEach(this::enlistReplicas);
        int[] ranks = new int[assignees.isEmpty() ? 0 : assignees.lastKey() + 1];
        assignees.forEach((node, assignee) -> ranks[node] = rank(assignee));
        for (int unit = 0; unit < units.size(); unit++) {
            uncovered.set(unit, !backlog.deal(unit, node -> ranks[node]));
        }
        // Everyone gets a first portion before anyone may take over another's.
        assignees.values().forEach(assignee -> feed(assignee, false));
        clock.scheduleTick(this::tick);
        completeIfCounted();
    }

    @Override
    public void receive(int from, Message.ToCoordinator message) {
        Assignee assignee = assignees.get(from);
        switch (message) {
            case Message.Progress progress -> {
                client.progressed();
                assignee.rivals = progress.rivals();
                if (progress.sequence() == assignee.sequence) {
                    assignee.reported(progress.remainingWeight(), clock.now());
                    feed(assignee, true);
                }
            }
            case Message.Delivered delivered -> deliver(assignee, delivered.piece());
            case Message.Returned returned -> takeBack(assignee, returned);
            case Message.Idle idle -> {
                if (idle.sequence() == assignee.sequence) {
                    writeOff(assignee);
                }
            }
            case Message.Stalled stalled -> {
                if (stalls.report(stalled)) {
                    assignee.restartTimer(clock.now());
                }
            }
            case Message.Failed failed -> fail(new SqlException(failed.state(), failed.message()));
            case Message.Relayed _, Message.Stranded _, Message.Unserved _, Message.Lacking _ ->
                throw new IllegalStateException("This job has no relays");
        }
        cover(assignee);
    }

    @Override
    public void rollCall() {
        rollCall = true;
        rerouted();
    }

    @Override
    public void rerouted() {
        for (Assignee assignee : assignees.values()) {
            if (!stopped && !assignee.owed.isEmpty()) {
                assign(assignee, List.of(), false);
            }
        }
    }

    @Override
    public void stop() {
        if (stopped) {
            return;
        }
        stopped = true;
        encodedDefine = null;
        stalls.stop();
        switchboard.unregister(id);
        // A shuffle's query goes on, and should not have to carry this job's join tables.
        boolean freeTables = !job.broadcasts().isEmpty() && job.output().route() instanceof Output.Route.Hold;
        for (Assignee assignee : assignees.values()) {
            if (!assignee.owed.isEmpty() || (freeTables || job.policy().brief()) && assignee.sequence > 0) {
                switchboard.post().send(assignee.node, new Message.Withdraw(id));
            }
        }
    }

    private void deliver(Assignee sender, Piece piece) {
        boolean turnedAway = client.congested() && client.isShortOfMemory();
        int[] counted = turnedAway ? new int[0] : ledger.offer(piece.units());
        client.attempted(new Counts(0, 0, 0, counted.length == 0 && !turnedAway ? piece.units().length : 0));
        for (int unit : piece.units()) {
            sender.owed.clear(unit);
            uncovered.set(unit, !ledger.isCounted(unit));
        }
        if (counted.length > 0) {
            noteOvertaken(counted[0]);
            client.accepted(
                    piece.renumbered(numbers),
                    Arrays.stream(counted).map(unit -> numbers[unit]).toArray());
        }
        if (sender.owed.isEmpty() && !sender.straggling) {
            suspicion.keptPace(sender.node);
        }
        completeIfCounted();
        feedIfSettled(sender);
    }

    private void noteOvertaken(int unit) {
        for (int node : units.get(unit).replicas()) {
            if (assignees.get(node).straggling && assignees.get(node).owed.get(unit)) {
                suspicion.overtaken(node);
            }
        }
    }

    private void takeBack(Assignee sender, Message.Returned returned) {
        for (int unit : returned.units()) {
            if (!sender.owed.get(unit)) {
                continue;
            }
            sender.owed.clear(unit);
            switch (returned.reason()) {
                case NOT_STARTED -> deal(unit);
                case NO_COPY -> {
                    reachability.refused(unit, sender.node, clock.now());
                    uncovered.set(unit);
                }
                case FAILED -> {
                    uncovered.set(unit);
                    if (++failures[unit] > MOST_FAILURES) {
                        fail(reachability.error(List.of(units.get(unit))));
                    }
                }
            }
        }
        feedIfSettled(sender);
    }

    /** Stops waiting for what a node owes. Should it deliver after all, the ledger decides. */
    private void writeOff(Assignee assignee) {
        uncovered.or(assignee.owed);
        assignee.forgetDebts();
        assignee.knowsJob = false;
        assignee.straggling = false;
    }

    private void feedIfSettled(Assignee assignee) {
        if (assignee.owed.isEmpty()) {
            assignee.reported(0, clock.now());
            assignee.straggling = false;
            feed(assignee, true);
        }
    }

    private void feed(Assignee assignee, boolean mayTakeOver) {
        if (stopped || backlog.isEmpty() || client.congested() || rank(assignee) == Rank.UNUSABLE) {
            return;
        }
        List<Integer> portion = new ArrayList<>(backlog.takePortion(assignee));
        if (portion.isEmpty() && mayTakeOver && rank(assignee) == Rank.GOOD) {
            portion = backlog.takeOver(assignee);
        }
        // A returned unit may meanwhile have been hedged, or even counted.
        portion.removeIf(unit -> ledger.isCounted(unit) || assignee.owed.get(unit));
        if (!portion.isEmpty()) {
            assign(assignee, portion, false);
        }
    }

    private void cover(Assignee justFailed) {
        if (stopped || uncovered.isEmpty() || client.congested()) {
            return;
        }
        SecondAttempts attempts = new SecondAttempts(justFailed);
        long now = clock.now();
        for (int unit : uncovered.stream().toArray()) {
            List<Assignee> replicas = new ArrayList<>();
            units.get(unit).replicas().forEach(node -> replicas.add(assignees.get(node)));
            // Among equals, each failure moves on to another, so that all get tried.
            Collections.rotate(replicas, -failures[unit]);
            ToIntFunction<Assignee> rank =
                    replica -> reachability.refusedLately(unit, replica.node, now) ? Rank.UNUSABLE : rank(replica);
            uncovered.set(unit, !ledger.isCounted(unit) && !attempts.place(unit, weights[unit], replicas, rank));
        }
        client.attempted(attempts.counts());
        attempts.forEachPortion((node, portion) -> assign(assignees.get(node), portion, true));
    }

    private void assign(Assignee assignee, List<Integer> portion, boolean apart) {
        int[] places = new int[portion.size()];
        List<Work> work = new ArrayList<>(portion.size());
        long weight = 0;
        for (int unit : portion) {
            places[work.size()] = unit;
            work.add(units.get(unit).work());
            weight += weights[unit];
            assignee.owed.set(unit);
            assignee.given.set(unit);
        }
        assignee.assigned(weight, clock.now());
        client.attempted(new Counts(portion.size(), 0, 0, 0));
        defineAheadIfLarge(assignee);
        switchboard.involve(
                assignee.node,
                id.query(),
                new Message.Assign(
                        id,
                        ++assignee.sequence,
                        assignee.knowsJob ? ALREADY_SENT : definition,
                        places,
                        work,
                        apart,
                        client.shuffled()
                                .neededBy(assignee.given.stream()
                                        .mapToObj(unit -> units.get(unit).work())),
                        rollCall));
        assignee.knowsJob = true;
    }

    private void defineAheadIfLarge(Assignee assignee) {
        Host host = switchboard.host();
        if (!assignee.knowsJob
                && assignee.node != host.self()
                && !job.broadcasts().isEmpty()
                && definition.length > host.sizes().memory().mostGatewayBytes() / 16) {
            encodedDefine =
                    encodedDefine == null ? Post.MESSAGES.encode(new Message.Define(id, definition)) : encodedDefine;
            host.send(assignee.node, encodedDefine);
            assignee.knowsJob = true;
        }
    }

    private void tick() {
        if (stopped) {
            return;
        }
        long now = clock.now();
        if (job.policy().hedging()) {
            stragglers.find(assignees.values(), backlog.isEmpty(), now, this::hedge);
        }
        for (Assignee assignee : assignees.values()) {
            if (suspicion.isDown(assignee.node)) {
                writeOff(assignee);
                backlog.takeWholeShare(assignee.node).forEach(this::deal);
            } else if (assignee.owed.isEmpty()) {
                feed(assignee, true);
            } else if (assignee.isDuePoll(now)) {
                assignee.polledAt = now;
                switchboard.post().send(assignee.node, new Message.Poll(id, assignee.sequence));
            }
            if (assignee.straggling) {
                backlog.takeWholeShare(assignee.node).forEach(this::deal);
            }
        }
        cover(null);
        if (justHedged || now - checkedAt > reachability.checkInterval()) {
            justHedged = false;
            client.delayed(new Delays(units, ledger, assignees.values(), suspicion).find(uncovered, now));
        }
        if (now - checkedAt > reachability.checkInterval()) {
            checkedAt = now;
            checkDeadline(now);
        }
        clock.scheduleTick(this::tick);
    }

    private void hedge(Assignee straggler) {
        straggler.straggling = true;
        justHedged = true;
        uncovered.or(straggler.owed);
    }

    private void checkDeadline(long now) {
        assignees.keySet().forEach(node -> reachability.check(node, now));
        if (uncovered.isEmpty() || client.congested()) {
            return;
        }
        MovedCopies moved = new MovedCopies(job, switchboard.host().latestSnapshot());
        List<Unit> unreachable = new ArrayList<>();
        boolean pastDeadline = false;
        for (int number : uncovered.stream().toArray()) {
            Unit unit = moved.widen(units.get(number));
            units.set(number, unit);
            enlistReplicas(unit);
            pastDeadline |= unit.replicas().stream().allMatch(node -> reachability.isPastDeadline(number, node, now));
            if (unit.replicas().stream()
                    .allMatch(node -> suspicion.isDown(node) || reachability.refusedLately(number, node, now))) {
                unreachable.add(unit);
            }
        }
        if (pastDeadline) {
            fail(reachability.error(unreachable));
        } else if (unreachable.size() == ledger.missing()) {
            client.stranded();
        }
    }

    private void deal(int unit) {
        if (!backlog.deal(unit, node -> rank(assignees.get(node)))) {
            uncovered.set(unit);
        }
    }

    private int rank(Assignee assignee) {
        if (assignee.straggling || suspicion.isDown(assignee.node)) {
            return Rank.UNUSABLE;
        }
        boolean slow = job.policy().hedging() && suspicion.isSlow(assignee.node);
        boolean spared = sparesCoordinators
                && (assignee.node == id.coordinator()
                        || assignee.node == id.query().gateway());
        return slow || spared || client.shunned().contains(assignee.node) ? Rank.LAST_RESORT : Rank.GOOD;
    }

    private void enlistReplicas(Unit unit) {
        unit.replicas().forEach(node -> assignees.computeIfAbsent(node, Assignee::new));
    }

    private void completeIfCounted() {
        if (!stopped && ledger.isComplete()) {
            stop();
            client.completed();
        }
    }

    private void fail(SqlException error) {
        if (!stopped) {
            stop();
            client.failed(error);
        }
    }
}
