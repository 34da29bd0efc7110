package dev.tideline.dataflow.schedule;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.protocol.Counts;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.JobId;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.NodeLoad;
import dev.tideline.dataflow.protocol.Outbox;
import dev.tideline.dataflow.protocol.OutputSpec;
import dev.tideline.dataflow.protocol.QueryId;
import dev.tideline.dataflow.protocol.Setback;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.dataflow.protocol.TaskOutput;
import dev.tideline.dataflow.roster.SplitQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.ToIntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands a job's splits straight to their replicas. First attempts come from the {@link Backlog}.
 * Whatever fails, is refused by the {@link Ledger} or is owed by a slow node becomes "uncovered",
 * and is spread over the other replicas, so that each has little to redo.
 */
public final class Scheduler implements StageScheduler {
    private static final Logger LOG = LoggerFactory.getLogger(Scheduler.class);
    private static final int MOST_FAILURES = 500;
    private static final int RETRIES_IN_PLACE = 1;
    private static final int AGE_PER_WAIT_FOR_HOME = 10;

    private static final long LEAST_FAILING_NANOS = 50 * MILLISECOND;
    private static final long LONG_PAUSE = 400 * MILLISECOND;
    private static final long LEAST_WATCHED_AGE = 100 * MILLISECOND;

    /** One might be slow. */
    private static final int MOST_HURRIED = 2;

    private static final byte[] ALREADY_SENT = new byte[0];

    private final JobRegistry jobRegistry;
    private final FailureDetector suspicion;
    private final JobId id;
    private final Job job;
    private final byte[] definition;
    private final List<Split> splits;

    /** Here splits go by their place on the agenda. These are their numbers in the job. */
    private final int[] numbers;

    private final long[] weights;
    private final int[] failures;
    /** How often each was dropped for want of memory. That is no failure, but the next replica should be tried. */
    private final int[] crowdings;
    /** How often each was given up, since its input could not be fetched. */
    private final int[] unfetched;

    private final Client client;
    private final Ledger ledger;
    private final Backlog backlog;
    private final RangeAffinity affinity;
    private final Reachability reachability;
    private final Stragglers stragglers;

    /** In a tree, a small relay or gateway has its hands full, and whatever it scanned would hold up everyone. */
    private final boolean sparesCoordinators;

    private final Stalls stalls;
    private final Recalls recalls;
    private final AwakeClock clock;
    private final StoreFailures storeFailures;
    private final TreeMap<Integer, NodeProgress> assignees = new TreeMap<>();
    private final Outages outages = new Outages();
    private final BitSet uncovered = new BitSet();
    /** By node, the error of each that has neither room for the job nor a disk. */
    private final Map<Integer, String> shortages = new TreeMap<>();

    private final List<NodeProgress> justHedged = new ArrayList<>();
    private Set<Integer> stuttering = Set.of();

    /** The nodes that read their first key range by itself, so that the first rows leave soon. It costs each a scan. */
    private List<Integer> hurried = List.of();

    private long checkedAt;
    private boolean hasRunDry;
    private boolean rollCall;
    private boolean stopped;
    private byte[] encodedDefine;

    public Scheduler(
            JobRegistry jobRegistry, QueryId query, Job job, byte[] definition, SplitQueue agenda, Client client) {
        this.jobRegistry = jobRegistry;
        this.suspicion = jobRegistry.suspicion();
        this.id = jobRegistry.register(query, this);
        this.job = job;
        this.definition = definition;
        this.splits = new ArrayList<>(agenda.splits());
        this.numbers = agenda.numbers();
        this.splits.replaceAll(split -> split.asScheduledBy(jobRegistry.host().self(), query));
        this.weights = splits.stream()
                .mapToLong(split -> Math.max(1, split.work().weight()))
                .toArray();
        this.failures = new int[splits.size()];
        this.crowdings = new int[splits.size()];
        this.unfetched = new int[splits.size()];
        this.client = client;
        this.ledger = new Ledger(splits.size(), job.idempotent());
        this.affinity = new RangeAffinity(job, this.splits);
        this.backlog = new Backlog(this.splits, affinity, weights, job.prefersFirstReplica(), jobRegistry.host());
        this.clock = new AwakeClock(jobRegistry.host(), Reachability.mostCountedPause(job));
        this.reachability = new Reachability(jobRegistry, job, clock);
        this.stragglers = new Stragglers(jobRegistry, weights, client);
        this.sparesCoordinators = id.coordinator() != query.gateway()
                && jobRegistry.host().cores() <= 2
                && job.fragment().table().isPresent();
        this.stalls = new Stalls(suspicion, query, job.policy().hedging(), client);
        this.recalls = new Recalls(jobRegistry.post(), id, splits, affinity);
        this.storeFailures = new StoreFailures(job.policy().deadlineNanos());
    }

    @Override
    public void start() {
        LOG.debug("Job {} of {} starts, with {} splits", id.number(), id.query(), splits.size());
        splits.forEach(this::enlistReplicas);
        suspicion.hedgeBudget().earn(splits.size());
        int[] ranks = new int[assignees.isEmpty() ? 0 : assignees.lastKey() + 1];
        assignees.forEach((node, nodeProgress) -> ranks[node] = rank(nodeProgress));
        IntFunction<IntUnaryOperator> firstRanks = affinity.firstRanks(node -> ranks[node], weights);
        for (int split = 0; split < splits.size(); split++) {
            uncovered.set(split, !backlog.deal(split, firstRanks.apply(split)));
        }
        if (affinity.applies() && job.output().route() instanceof OutputSpec.Route.Send(boolean early) && early) {
            hurried = backlog.leastBusy(MOST_HURRIED);
        }
        // Everyone gets a first portion before anyone may take over another's.
        assignees.values().forEach(nodeProgress -> feed(nodeProgress, false));
        scheduleTick();
        completeIfCounted();
    }

    @Override
    public void receive(int from, Message.ToCoordinator message) {
        NodeProgress nodeProgress = assignees.get(from);
        switch (message) {
            case Message.Progress progress -> {
                // One that takes the same splits again and again, only to refuse them, is getting nowhere.
                if (!reachability.hasRefusedAny(from) && !nodeProgress.crowdedOut) {
                    client.progressed();
                }
                nodeProgress.rivals = progress.rivals();
                suspicion.loads().note(from, progress.load().orElse(NodeLoad.NONE));
                if (progress.reusing() && backlog.noteReuse()) {
                    assignees.values().forEach(node -> feed(node, false));
                }
                if (progress.sequence() == nodeProgress.sequence) {
                    noteProgress(nodeProgress, progress.remainingWeight());
                    feed(nodeProgress, true);
                }
            }
            case Message.Delivered delivered -> {
                client.attempted(Counts.ofProcessor(delivered.processorNanos()));
                deliver(nodeProgress, delivered.piece());
            }
            case Message.Working working -> client.attempted(Counts.ofProcessor(working.processorNanos()));
            case Message.Returned returned -> takeBack(nodeProgress, returned);
            case Message.Recalled recalled -> takeBack(nodeProgress, recalled);
            case Message.Idle idle -> {
                if (idle.sequence() >= nodeProgress.workSequence) {
                    writeOff(nodeProgress);
                }
            }
            case Message.Stalled stalled -> {
                nodeProgress.stalled = true;
                nodeProgress.polledAt = clock.now();
                stalls.giveUpIfThrottled(stalled.pieces());
                if (stalls.report(stalled.pieces(), stalled.gone())) {
                    nodeProgress.restartTimer(clock.now());
                    nodeProgress.blocked(clock.now());
                }
            }
            case Message.Starved starved -> {
                long reducers = assignees.values().stream()
                        .filter(each -> !each.owed.isEmpty() && !each.straggling && each.node != starved.holder())
                        .count();
                stalls.starved(starved.holder(), starved.nanos() / Math.max(1, reducers));
            }
            case Message.SetBack(var _, Setback.Unreached cut) when cut.stillWaits() -> workAround(nodeProgress, cut);
            case Message.SetBack(var _, Setback setback) -> setBack(nodeProgress, setback);
            case Message.Failed failed -> fail(new SqlException(failed.state(), failed.message()));
            case Message.Relayed _, Message.Stranded _, Message.Unserved _, Message.Lacking _ ->
                throw new IllegalStateException("This job has no relays");
        }
        cover(nodeProgress);
    }

    @Override
    public void rollCall() {
        rollCall = true;
        rerouted();
    }

    @Override
    public void rerouted() {
        for (NodeProgress nodeProgress : assignees.values()) {
            // One that was written off may still be fetching, and would complain for ever of a list that is out of
            // date.
            if (!stopped && (!nodeProgress.owed.isEmpty() || nodeProgress.stalled)) {
                assign(nodeProgress, List.of(), false);
            }
        }
    }

    @Override
    public long oldestAttemptNanos() {
        long now = clock.now();
        return assignees.values().stream()
                .mapToLong(each -> stopped ? 0 : each.oldestAttemptNanos(ledger::isCounted, now))
                .max()
                .orElse(0);
    }

    @Override
    public void stop() {
        if (stopped) {
            return;
        }
        stopped = true;
        encodedDefine = null;
        stalls.stop();
        jobRegistry.unregister(id);
        // The query may go on, and should not have to carry this job's join tables, or the rows piled for its key
        // ranges.
        boolean freeTables = !job.broadcasts().isEmpty() && job.output().route() instanceof OutputSpec.Route.Hold
                || affinity.applies();
        for (NodeProgress nodeProgress : assignees.values()) {
            if (!nodeProgress.owed.isEmpty() || (freeTables || job.policy().brief()) && nodeProgress.sequence > 0) {
                jobRegistry.post().send(nodeProgress.node, new Message.Withdraw(id));
            }
        }
    }

    private void deliver(NodeProgress sender, TaskOutput piece) {
        sender.crowdedOut = false;
        boolean turnedAway = client.congested() && client.isShortOfMemory()
                || !client.hasRoomFor(piece)
                || wouldBeMadeAgain(sender, piece);
        int[] counted = turnedAway ? new int[0] : ledger.offer(piece.splits());
        LOG.trace(
                "Job {} counts {} of {} splits from node {}",
                id.number(),
                counted.length,
                piece.splits().length,
                sender.node);
        client.attempted(new Counts(0, 0, 0, counted.length == 0 && !turnedAway ? piece.splits().length : 0));
        for (int split : piece.splits()) {
            sender.owed.clear(split);
            uncovered.set(split, !ledger.isCounted(split));
        }
        if (counted.length > 0) {
            storeFailures.succeeded();
            noteOvertaken(counted[0]);
            client.accepted(
                    piece.renumbered(numbers),
                    Arrays.stream(counted).map(split -> numbers[split]).toArray());
        }
        if (sender.owed.isEmpty() && !sender.straggling) {
            suspicion.keptPace(sender.node);
        }
        completeIfCounted();
        feedIfSettled(sender);
    }

    /** A throttled node may yet win the race with its hedges, but nobody could fetch its piece. */
    private boolean wouldBeMadeAgain(NodeProgress sender, TaskOutput piece) {
        return sender.straggling
                && stuttering.contains(sender.node)
                && piece.content() instanceof TaskOutput.Held
                && Arrays.stream(piece.splits())
                        .allMatch(split -> assignees.values().stream()
                                .anyMatch(other -> !other.straggling && other.owed.get(split)));
    }

    private void noteOvertaken(int split) {
        for (int node : splits.get(split).replicas()) {
            NodeProgress replica = assignees.get(node);
            if (replica.straggling && replica.owed.get(split)) {
                suspicion.overtaken(node);
                long excused = suspicion.isStandingStill(node)
                        ? LONG_PAUSE
                        : Math.max(LEAST_FAILING_NANOS, suspicion.excusedNanos(client.queryAgeNanos()));
                // A reducer may have been waiting for its input. If it is slow itself, that shows in what it serves.
                boolean isToBlame =
                        job.prefersFirstReplica() || client.shuffled().inputs().isEmpty();
                if (isToBlame && clock.now() - replica.wasDueAt > excused + client.queryAgeNanos() / 24) {
                    client.failing(node);
                }
            }
        }
    }

    private void takeBack(NodeProgress sender, Message.Returned returned) {
        // It has read the partition of a key range, which any other node would have to do again.
        boolean staysBest = affinity.applies() && rank(sender) == Rank.GOOD;
        List<Integer> unstarted = new ArrayList<>();
        for (int split : returned.splits()) {
            if (!sender.owed.get(split)) {
                continue;
            }
            sender.owed.clear(split);
            switch (returned.reason()) {
                case NOT_STARTED -> {
                    if (staysBest) {
                        unstarted.add(split);
                    } else {
                        deal(split);
                    }
                }
                case NO_COPY -> {
                    reachability.refused(split, sender.node);
                    uncovered.set(split);
                }
                case NOT_STORED -> notStored(split, sender.node);
                case FAILED -> {
                    uncovered.set(split);
                    if (++failures[split] > MOST_FAILURES) {
                        fail(reachability.error(List.of(splits.get(split))));
                    } else if (staysBest && failures[split] == 1 && !ledger.isCounted(split)) {
                        client.attempted(new Counts(0, 1, 0, 0));
                        assign(sender, List.of(split), true);
                    }
                }
            }
        }
        backlog.putFirst(sender.node, unstarted);
        feedIfSettled(sender);
    }

    private void takeBack(NodeProgress sender, Message.Recalled recalled) {
        List<Integer> idle = idleNodes();
        int[] given = Arrays.stream(recalled.splits())
                .filter(sender.owed::get)
                .sorted()
                .distinct()
                .toArray();
        for (int split : given) {
            sender.owed.clear(split);
            boolean covered =
                    ledger.isCounted(split) || assignees.values().stream().anyMatch(other -> other.owed.get(split));
            if (covered) {
                uncovered.set(split);
            } else if (!backlog.deal(split, node -> idle.contains(node) ? Rank.GOOD : Rank.UNUSABLE)) {
                deal(split);
            }
        }
        sender.recalled(Arrays.stream(given).mapToLong(split -> weights[split]).sum(), recalled.remainingWeight());
        recalls.answered(sender, given.length > 0, clock.now());
        if (given.length > 0) {
            idle.forEach(node -> feed(assignees.get(node), true));
            feedIfSettled(sender);
        }
    }

    private List<Integer> idleNodes() {
        return assignees.values().stream()
                .filter(each -> each.owed.isEmpty() && !each.crawling && mayTakeOthersWork(each))
                .map(each -> each.node)
                .toList();
    }

    /** A node that has lost its disk is always idle, and would take the same splits from their other replicas for ever. */
    private boolean mayTakeOthersWork(NodeProgress nodeProgress) {
        return rank(nodeProgress) == Rank.GOOD && !reachability.hasRefusedAny(nodeProgress.node);
    }

    private void stealForIdle() {
        if (!stopped && !client.congested() && !job.prefersFirstReplica()) {
            recalls.forIdle(idleNodes(), assignees.values(), clock.now());
        }
    }

    private void notStored(int split, int node) {
        reachability.refused(split, node);
        storeFailures.failed(node, clock.now());
        uncovered.set(split);
        failures[split]++;
        List<Integer> live = splits.get(split).replicas().stream()
                .filter(replica -> !suspicion.isDown(replica))
                .toList();
        if (!ledger.isCounted(split) && storeFailures.isHopeless(live)) {
            fail(reachability.error(List.of(splits.get(split))));
        }
    }

    /** A dropped job is handed out again when a poll finds its node idle, which gives the node time to make room. */
    private void setBack(NodeProgress sender, Setback setback) {
        client.setBack(setback);
        switch (setback) {
            case Setback.CrowdedOut _ -> {
                sender.crowdedOut = true;
                sender.blocked(clock.now());
                sender.owed.stream().forEach(split -> crowdings[split]++);
            }
            case Setback.CannotSpill(int _, String shortage) -> {
                sender.blocked(clock.now());
                if (!shortage.isEmpty()) {
                    cannotSpill(sender, shortage);
                }
            }
            case Setback.Unreached(int split, int _, var _, boolean _) -> {
                if (++unfetched[split] > 1) {
                    addGateway(split);
                }
            }
        }
    }

    /** Only if both ends have kept answering this node is it the link that has failed. A pause is no reason to blame either. */
    private void workAround(NodeProgress reader, Setback.Unreached cut) {
        List<Integer> holders =
                cut.holders().stream().filter(suspicion::hasKeptAnswering).toList();
        if (holders.isEmpty() || !suspicion.hasKeptAnswering(reader.node)) {
            return;
        }
        client.setBack(new Setback.Unreached(cut.split(), reader.node, holders, true));
        if (client.unfit().contains(reader.node) && !reader.straggling && !reader.owed.isEmpty()) {
            hedge(reader);
        }
    }

    /** It is the client's error only once every node that could do a split has met it. */
    private void cannotSpill(NodeProgress sender, String shortage) {
        shortages.put(sender.node, shortage);
        for (int split : sender.owed.stream().toArray()) {
            reachability.refused(split, sender.node);
            if (shortages.keySet().containsAll(splits.get(split).replicas())) {
                addGateway(split);
            }
            if (!ledger.isCounted(split)
                    && shortages.keySet().containsAll(splits.get(split).replicas())) {
                fail(new SqlException(SqlState.RESOURCE_LIMIT, shortage));
            }
        }
        writeOff(sender);
    }

    private void addGateway(int split) {
        splits.set(split, splits.get(split).alsoOn(id.query().gateway()));
        enlistReplicas(splits.get(split));
    }

    /** Stops waiting for what a node owes. Should it deliver after all, the ledger decides. */
    private void writeOff(NodeProgress nodeProgress) {
        uncovered.or(nodeProgress.owed);
        nodeProgress.forgetDebts();
        nodeProgress.knowsJob = false;
        nodeProgress.straggling = false;
    }

    private void noteProgress(NodeProgress nodeProgress, long remainingWeight) {
        long now = clock.now();
        nodeProgress.reported(remainingWeight, now);
        nodeProgress.crawling =
                job.policy().hedging() && Lateness.of(assignees.values(), now).isCrawling(nodeProgress);
    }

    private void feedIfSettled(NodeProgress nodeProgress) {
        if (nodeProgress.owed.isEmpty()) {
            noteProgress(nodeProgress, 0);
            nodeProgress.hedgeRefusedAt = Long.MAX_VALUE;
            nodeProgress.straggling = false;
            feed(nodeProgress, true);
            stealForIdle();
        }
    }

    private void feed(NodeProgress nodeProgress, boolean mayTakeOver) {
        if (stopped || backlog.isEmpty() || client.congested() || rank(nodeProgress) == Rank.UNUSABLE) {
            return;
        }
        // More work would put off the time at which it is due, and so at which it is relieved.
        if (nodeProgress.crawling && !nodeProgress.owed.isEmpty()) {
            return;
        }
        List<Integer> portion = new ArrayList<>(backlog.takePortion(nodeProgress));
        if (portion.isEmpty() && mayTakeOver && !job.prefersFirstReplica() && mayTakeOthersWork(nodeProgress)) {
            portion.addAll(backlog.takeOver(nodeProgress));
        }
        // A returned split may meanwhile have been hedged, or even counted.
        portion.removeIf(split -> ledger.isCounted(split) || nodeProgress.owed.get(split));
        if (!portion.isEmpty()) {
            assign(nodeProgress, portion, false);
        }
    }

    private void cover(NodeProgress justFailed) {
        if (stopped || uncovered.isEmpty() || client.congested()) {
            return;
        }
        SecondAttempts attempts = new SecondAttempts(justFailed, suspicion.loads());
        for (int split : uncovered.stream().toArray()) {
            List<NodeProgress> replicas = new ArrayList<>();
            splits.get(split).replicas().forEach(node -> replicas.add(assignees.get(node)));
            // Among equals, each failure moves on to another, so that all get tried.
            boolean inOrder = job.prefersFirstReplica() && failures[split] <= RETRIES_IN_PLACE;
            Collections.rotate(replicas, inOrder ? 0 : -failures[split] - crowdings[split]);
            ToIntFunction<NodeProgress> rank = rankFor(split, replicas);
            uncovered.set(
                    split, !ledger.isCounted(split) && !attempts.place(split, weights[split], replicas, inOrder, rank));
        }
        client.attempted(attempts.counts());
        attempts.forEachPortion((node, portion) -> assign(assignees.get(node), portion, true));
    }

    private ToIntFunction<NodeProgress> rankFor(int split, List<NodeProgress> replicas) {
        // The gateway reaches every holder that it has heard from. If it gives up too, the trouble is not a cut link.
        if (unfetched[split] > 0
                && unfetched[split] % 2 == 0
                && assignees.get(id.query().gateway()) instanceof NodeProgress gateway
                && replicas.contains(gateway)
                && rank(gateway) < Rank.UNFIT) {
            return replica -> replica == gateway ? Rank.GOOD : Rank.UNUSABLE;
        }
        if (!reachability.refusedSplits().get(split)) {
            return this::rank;
        }
        // Replicas take turns at a split that has been refused, or two slow refusers would keep it from the third.
        long turn = replicas.stream()
                .filter(replica -> rank(replica) != Rank.UNUSABLE)
                .mapToLong(replica -> reachability.refusedAt(split, replica.node))
                .min()
                .orElse(Long.MIN_VALUE);
        return replica ->
                reachability.refusedLately(split, replica.node) || reachability.refusedAt(split, replica.node) > turn
                        ? Rank.UNUSABLE
                        : rank(replica);
    }

    private void assign(NodeProgress nodeProgress, List<Integer> portion, boolean apart) {
        int[] places = portion.stream().mapToInt(Integer::intValue).toArray();
        List<SplitData> work = affinity.work(
                portion,
                apart ? List.of() : backlog.shareOf(nodeProgress.node),
                !apart && nodeProgress.sequence == 0 && hurried.contains(nodeProgress.node));
        long passWeight = affinity.newPassWeight(portion, nodeProgress.given);
        long weight = 0;
        for (int split : portion) {
            weight += weights[split];
            nodeProgress.give(split, clock.now());
        }
        nodeProgress.sequence++;
        nodeProgress.workSequence = portion.isEmpty() ? nodeProgress.workSequence : nodeProgress.sequence;
        nodeProgress.stalled = false;
        nodeProgress.assigned(weight, clock.now());
        nodeProgress.allowFor(passWeight);
        LOG.trace(
                "Job {} assigns {} splits to node {}, apart: {}",
                id.number(),
                portion.size(),
                nodeProgress.node,
                apart);
        client.attempted(new Counts(portion.size(), 0, 0, 0));
        defineAheadIfLarge(nodeProgress);
        jobRegistry.involve(
                nodeProgress.node,
                id.query(),
                new Message.Assign(
                        id,
                        nodeProgress.sequence,
                        nodeProgress.knowsJob ? ALREADY_SENT : definition,
                        places,
                        work,
                        apart,
                        client.shuffled()
                                .neededBy(nodeProgress.given.stream()
                                        .mapToObj(split -> splits.get(split).work())),
                        rollCall,
                        isWriting() ? List.copyOf(stuttering) : List.of()));
        nodeProgress.knowsJob = true;
    }

    private void defineAheadIfLarge(NodeProgress nodeProgress) {
        Host host = jobRegistry.host();
        if (!nodeProgress.knowsJob
                && nodeProgress.node != host.self()
                && !job.broadcasts().isEmpty()
                && definition.length > host.sizes().memory().mostGatewayBytes() / 16) {
            encodedDefine =
                    encodedDefine == null ? Outbox.MESSAGES.encode(new Message.Define(id, definition)) : encodedDefine;
            host.send(nodeProgress.node, encodedDefine);
            nodeProgress.knowsJob = true;
        }
    }

    private void scheduleTick() {
        clock.scheduleTick(() -> jobRegistry.post().decide(id.query(), this::tick));
    }

    private void tick() {
        if (stopped) {
            return;
        }
        long now = clock.now();
        if (job.policy().hedging()) {
            stragglers.find(
                    assignees.values(),
                    backlog.isEmpty(),
                    now,
                    job.prefersFirstReplica() ? this::giveUpIfVeryLate : this::hedgeIfAffordable);
            watchForStutter();
            relieveShunned();
        }
        for (NodeProgress nodeProgress : assignees.values()) {
            if (suspicion.isDown(nodeProgress.node)) {
                writeOff(nodeProgress);
                backlog.takeWholeShare(nodeProgress.node).forEach(this::deal);
                report(nodeProgress);
            } else if (nodeProgress.owed.isEmpty()) {
                feed(nodeProgress, true);
            } else if (nodeProgress.isDuePoll(now)) {
                nodeProgress.polledAt = now;
                jobRegistry.post().send(nodeProgress.node, new Message.Poll(id, nodeProgress.sequence));
            }
            boolean isNewlyUnfit = !nodeProgress.unfit && client.unfit().contains(nodeProgress.node);
            nodeProgress.unfit |= isNewlyUnfit;
            if (nodeProgress.straggling || isNewlyUnfit) {
                backlog.takeWholeShare(nodeProgress.node).forEach(this::deal);
            }
        }
        cover(null);
        stealForIdle();
        justHedged.forEach(straggler -> recalls.fromStraggler(straggler, assignees.values(), now));
        if (!justHedged.isEmpty() || clock.elapsed() - checkedAt > reachability.checkInterval()) {
            justHedged.clear();
            client.delayed(new Delays(splits, ledger, assignees.values(), suspicion).find(uncovered, now));
        }
        if (clock.elapsed() - checkedAt > reachability.checkInterval() || hasJustRunDry()) {
            checkedAt = clock.elapsed();
            checkDeadline();
        }
        scheduleTick();
    }

    /** Whether for the first time no node can be given any of the splits that are left. Other jobs may wait to hear it. */
    private boolean hasJustRunDry() {
        boolean isNews = !hasRunDry
                && id.coordinator() == id.query().gateway()
                && !client.congested()
                && uncovered.cardinality() == ledger.missing()
                && assignees.values().stream().allMatch(each -> each.owed.isEmpty());
        hasRunDry |= isNews;
        return isNews;
    }

    /** Finds a throttled node while the others still have work, so that nobody need stand idle to find it out. */
    private void watchForStutter() {
        if (client.queryAgeNanos() < LEAST_WATCHED_AGE) {
            return;
        }
        assignees.values().stream()
                .filter(each -> each.sequence > 0 && each.node != id.coordinator())
                .forEach(each -> suspicion.watch(each.node, client.queryAgeNanos()));
        Set<Integer> known = stuttering;
        stuttering = suspicion.stuttering();
        for (int node : stuttering) {
            suspicion.watch(node, client.queryAgeNanos());
            if (assignees.containsKey(node)) {
                relieve(assignees.get(node));
            }
        }
        // Nobody waits for its pieces yet, so it is worth being sure: two collections in a row look like throttling.
        suspicion.throttledFor(client.queryAgeNanos()).stream()
                .filter(suspicion::admitsStops)
                .filter(assignees::containsKey)
                .forEach(node -> report(assignees.get(node)));
        if (isWriting() && !known.containsAll(stuttering)) {
            // Workers may be waiting for it to store their files.
            rerouted();
        }
    }

    private void report(NodeProgress useless) {
        if (!useless.reported && useless.sequence > 0) {
            useless.reported = true;
            client.writtenOff(useless.node);
        }
    }

    private boolean isWriting() {
        return job.output().route() instanceof OutputSpec.Route.Store;
    }

    /** A node that has been too slow to deliver its held pieces will be no quicker with its splits. */
    private void relieveShunned() {
        for (int node : client.shunned()) {
            NodeProgress shunned = assignees.get(node);
            if (shunned != null && node != id.coordinator()) {
                relieve(shunned);
            }
        }
    }

    private void relieve(NodeProgress nodeProgress) {
        if (!nodeProgress.relieved && !nodeProgress.owed.isEmpty()) {
            nodeProgress.relieved = true;
            hedge(nodeProgress);
        }
    }

    /** A shard can move only with all that its home has made, which is worth a wait in proportion to the query's age. */
    private void giveUpIfVeryLate(NodeProgress home) {
        long now = clock.now();
        long late = now - Lateness.of(assignees.values(), now).dueAt(home);
        long age = client.queryAgeNanos();
        if (late > Math.max(LEAST_FAILING_NANOS, suspicion.excusedNanos(age)) + age / AGE_PER_WAIT_FOR_HOME) {
            client.failing(home.node);
            hedge(home);
        }
    }

    private void hedgeIfAffordable(NodeProgress late) {
        long now = clock.now();
        late.hedgeRefusedAt = Math.min(late.hedgeRefusedAt, now);
        HedgeBudget.Suspect suspect = new HedgeBudget.Suspect(
                late.node,
                late.owed.cardinality(),
                suspicion.silence(late.node),
                now - late.hedgeRefusedAt,
                late.hedgeRefusedAt);
        if (suspicion
                .hedgeBudget()
                .trySpend(suspect, () -> late.owed.stream().allMatch(split -> hasIdleReplica(split, late)))) {
            hedge(late);
        }
    }

    private boolean hasIdleReplica(int split, NodeProgress besides) {
        return splits.get(split).replicas().stream()
                .anyMatch(node -> node != besides.node && suspicion.loads().hasSpareTime(node));
    }

    private void hedge(NodeProgress straggler) {
        LOG.debug(
                "Job {} gives node {}'s {} splits to others too",
                id.number(),
                straggler.node,
                straggler.owed.cardinality());
        straggler.straggling = true;
        straggler.wasDueAt = Math.min(
                clock.now(), Lateness.of(assignees.values(), clock.now()).dueAt(straggler));
        justHedged.add(straggler);
        uncovered.or(straggler.owed);
    }

    private void checkDeadline() {
        assignees.keySet().forEach(reachability::check);
        // A refused split may never be seen uncovered, if each replica takes a while to refuse it.
        BitSet doubtful = (BitSet) uncovered.clone();
        reachability.refusedSplits().stream()
                .filter(split -> !ledger.isCounted(split))
                .forEach(doubtful::set);
        if (doubtful.isEmpty()) {
            outages.update(List.of(), clock.elapsed());
            return;
        }
        MovedCopies moved = new MovedCopies(job, jobRegistry.host().latestSnapshot());
        List<Split> unreachable = new ArrayList<>();
        Split overdue = null;
        for (int number : doubtful.stream().toArray()) {
            Split split = moved.widen(splits.get(number));
            splits.set(number, split);
            enlistReplicas(split);
            if (split.replicas().stream().allMatch(node -> reachability.isPastDeadline(number, node))) {
                overdue = split;
            }
            if (split == overdue
                    || split.replicas().stream()
                            .allMatch(node -> suspicion.isDown(node) || reachability.hasRefused(number, node))) {
                unreachable.add(split);
            }
        }
        outages.update(unreachable, clock.elapsed());
        if (client.congested()) {
            // Nothing is tried again meanwhile, so the wait counts, but is not judged.
            return;
        }
        if (overdue != null) {
            fail(overdue.replicas().stream()
                    .filter(shortages::containsKey)
                    .findFirst()
                    .map(node -> new SqlException(SqlState.RESOURCE_LIMIT, shortages.get(node)))
                    .orElseGet(() -> reachability.error(unreachable)));
        } else if (outages.isAnyOutOfTime()) {
            fail(reachability.error(unreachable));
        } else if (unreachable.size() == ledger.missing()) {
            client.stranded();
        }
    }

    /** For how long it has been waiting for the partitions that are out of reach, by their holders. */
    Map<Set<Integer>, Long> outOfReachNanos() {
        return outages.nanos(clock.elapsed());
    }

    /** An earlier run of the query has used up the rest of these holders' deadline. */
    void giveUpIfOutOfReach(Set<Integer> holders) {
        outages.runOutOfTime(holders);
    }

    private void deal(int split) {
        if (!backlog.deal(split, node -> rank(assignees.get(node)))) {
            uncovered.set(split);
        }
    }

    private int rank(NodeProgress nodeProgress) {
        if (nodeProgress.straggling || suspicion.isDown(nodeProgress.node)) {
            return Rank.UNUSABLE;
        }
        if (client.unfit().contains(nodeProgress.node)) {
            return Rank.UNFIT;
        }
        boolean slow = job.policy().hedging()
                && suspicion.isSlow(nodeProgress.node)
                && (!job.prefersFirstReplica() || suspicion.isStandingStill(nodeProgress.node));
        boolean spared = sparesCoordinators
                && (nodeProgress.node == id.coordinator()
                        || nodeProgress.node == id.query().gateway());
        return slow
                        || spared
                        || nodeProgress.crowdedOut
                        || storeFailures.hasFailed(nodeProgress.node)
                        || client.shunned().contains(nodeProgress.node)
                ? Rank.LAST_RESORT
                : Rank.GOOD;
    }

    private void enlistReplicas(Split split) {
        split.replicas().forEach(node -> assignees.computeIfAbsent(node, NodeProgress::new));
    }

    private void completeIfCounted() {
        if (!stopped && ledger.isComplete()) {
            LOG.debug("Job {} is complete", id.number());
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
