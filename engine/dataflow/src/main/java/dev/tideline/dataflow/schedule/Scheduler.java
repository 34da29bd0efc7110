package dev.tideline.dataflow.schedule;

import dev.tideline.columns.SqlException;
import dev.tideline.dataflow.health.NodeHealth;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.host.Tempo;
import dev.tideline.dataflow.protocol.Counts;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.JobId;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.NodeLoad;
import dev.tideline.dataflow.protocol.Outbox;
import dev.tideline.dataflow.protocol.OutputSpec;
import dev.tideline.dataflow.protocol.PackedWork;
import dev.tideline.dataflow.protocol.QueryId;
import dev.tideline.dataflow.protocol.Setback;
import dev.tideline.dataflow.protocol.TaskOutput;
import dev.tideline.dataflow.roster.SplitQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands a job's splits straight to their replicas, which are one cell's or a few. It turns messages and ticks into changes
 * of its {@link Attempts}, and those into assignments. First attempts come from the {@link Backlog}. Whatever fails, is
 * refused by the {@link Ledger} or is uncovered by {@link Hedging} is spread over the other replicas, so that each has
 * little to redo. {@link Ranking} says who is given work, and {@link Deadlines} when to give up.
 */
public final class Scheduler implements StageScheduler {
    private static final Logger LOG = LoggerFactory.getLogger(Scheduler.class);
    /** About the best that two other replicas can do, with a core each. */
    private static final double READ_NANOS_PER_ROW = 1;

    private static final int RETRIES_IN_PLACE = 1;

    /** Two nodes read their first range early, in case one is slow. */
    private static final int MAX_HURRIED = 2;

    private static final byte[] ALREADY_SENT = new byte[0];

    final Deadlines deadlines;
    private final JobRegistry jobRegistry;
    private final NodeHealth health;
    private final JobId id;
    private final Job job;
    private final byte[] definition;

    /** Here splits go by their place on the agenda. These are their numbers in the job. */
    private final int[] numbers;

    private final Client client;
    private final Attempts attempts;
    private final Ledger ledger;
    private final Backlog backlog;
    private final RangeAffinity affinity;
    private final Ranking ranking;
    private final Hedging hedging;
    private final Stalls stalls;
    private final Recalls recalls;
    private final AwakeClock clock;

    /** The nodes that read their first key range by itself, so that the first rows leave soon. It costs each a scan. */
    private List<Integer> hurried = List.of();

    private long checkedAt;
    private boolean hasRunDry;
    private boolean rollCall;
    private boolean stopped;
    private byte @Nullable [] encodedDefine;

    /** Gathers the first assignments, if they are to be spread. */
    private @Nullable Spreading spreading;

    public Scheduler(
            JobRegistry jobRegistry, QueryId query, Job job, byte[] definition, SplitQueue agenda, Client client) {
        Host host = jobRegistry.host();
        this.jobRegistry = jobRegistry;
        this.health = jobRegistry.health();
        this.id = jobRegistry.register(query, this);
        this.job = job;
        this.definition = definition;
        this.numbers = agenda.numbers();
        this.client = client;
        this.attempts = new Attempts(
                agenda.splits().stream()
                        .map(split -> split.asScheduledBy(host.self(), query))
                        .toList(),
                job.idempotent());
        Tempo tempo = health.tempo();
        this.ledger = attempts.ledger;
        this.affinity = new RangeAffinity(job, attempts.splits);
        this.backlog = new Backlog(attempts, affinity, job.prefersFirstReplica(), host, tempo, health.speeds());
        this.clock = new AwakeClock(host, tempo, Reachability.mostCountedPause(job));
        this.deadlines = new Deadlines(jobRegistry, job, attempts, clock, this::fail);
        boolean sparesCoordinators = id.coordinator() != query.gateway()
                && host.cores() <= 2
                && tempo != Tempo.CROWDED
                && job.fragment().table().isPresent();
        this.ranking = new Ranking(
                id,
                job,
                attempts,
                health,
                deadlines,
                client,
                new Grid(host.nodeCount(), query.gateway()),
                sparesCoordinators);
        this.hedging = new Hedging(id, job, attempts, health, tempo, clock, client);
        this.stalls = new Stalls(jobRegistry, query, job.policy().hedging(), client);
        this.recalls = new Recalls(jobRegistry.post(), id, attempts, affinity, tempo);
    }

    @Override
    public void start() {
        int count = attempts.splits.size();
        LOG.debug("Job {} of {} starts, with {} splits", id.number(), id.query(), count);
        health.hedgeBudget().earn(count);
        Map<Integer, Integer> ranks = new HashMap<>();
        attempts.assignees().forEach(node -> ranks.put(node.node, ranking.of(node)));
        IntFunction<IntUnaryOperator> firstRanks =
                affinity.firstRanks(node -> Objects.requireNonNull(ranks.get(node)), attempts.weights);
        for (int split = 0; split < count; split++) {
            if (!backlog.deal(split, firstRanks.apply(split))) {
                attempts.uncover(split);
            }
        }
        if (affinity.applies() && job.output().route() instanceof OutputSpec.Route.Send(boolean early) && early) {
            hurried = backlog.leastBusy(MAX_HURRIED);
        }
        // Everyone gets a first portion before anyone may take over another's.
        Spreading together = new Spreading(jobRegistry.post(), definition);
        // Spreading takes four copies, where a definition that is sent ahead takes one.
        boolean fits = definition.length <= jobRegistry.host().sizes().memory().mostGatewayBytes() / 4;
        spreading = fits && Spreading.suits(definition, jobRegistry.host()) ? together : null;
        Map<NodeProgress, List<Integer>> portions = new LinkedHashMap<>();
        attempts.assignees().forEach(node -> portions.put(node, nextPortion(node, false)));
        portions.values().removeIf(List::isEmpty);
        portions.forEach((node, portion) -> assign(node, portion, false));
        spreading = null;
        together.send();
        scheduleTick();
        completeIfCounted();
    }

    @Override
    public void receive(int from, Message.ToCoordinator message) {
        NodeProgress sender = attempts.of(from);
        sender.knowsJob |= sender.awaitsSpread;
        sender.awaitsSpread = false;
        switch (message) {
            case Message.Progress progress -> progress(sender, progress);
            case Message.Delivered delivered -> {
                client.attempted(Counts.ofProcessor(delivered.processorNanos()));
                deliver(sender, delivered.piece());
            }
            case Message.Working working -> client.attempted(Counts.ofProcessor(working.processorNanos()));
            case Message.Returned returned -> takeBack(sender, returned);
            case Message.Recalled recalled -> takeBack(sender, recalled);
            case Message.Idle idle -> {
                if (idle.sequence() >= sender.workSequence) {
                    attempts.writeOff(sender);
                }
            }
            case Message.Stalled stalled -> stalled(sender, stalled);
            case Message.Starved starved -> {
                long reducers = attempts.assignees().stream()
                        .filter(each -> !each.owed.isEmpty() && !each.straggling && each.node != starved.holder())
                        .count();
                stalls.starved(starved.holder(), starved.nanos() / Math.max(1, reducers));
            }
            case Message.SetBack(var _, Setback.Unreached cut) when cut.stillWaits() -> workAround(sender, cut);
            case Message.SetBack(var _, Setback setback) -> setBack(sender, setback);
            case Message.Failed failed -> fail(new SqlException(failed.state(), failed.message()));
            case Message.Relayed _, Message.Stranded _, Message.Unserved _, Message.Lacking _ ->
                throw new IllegalStateException("This job has no relays");
        }
        cover(sender);
    }

    @Override
    public void rollCall() {
        rollCall = true;
        rerouted();
    }

    @Override
    public void rerouted() {
        for (NodeProgress node : attempts.assignees()) {
            // One that was written off may still be fetching, and would complain for ever of a list that is out of
            // date.
            if (!stopped && (!node.owed.isEmpty() || node.stalled)) {
                assign(node, List.of(), false);
            }
        }
    }

    @Override
    public long oldestAttemptNanos() {
        long now = clock.now();
        return attempts.assignees().stream()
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
        boolean freeTables = (!job.broadcasts().isEmpty() && job.output().route() instanceof OutputSpec.Route.Hold)
                || affinity.applies();
        for (NodeProgress node : attempts.assignees()) {
            if (!node.owed.isEmpty() || ((freeTables || job.policy().brief()) && node.sequence > 0)) {
                jobRegistry.post().send(node.node, new Message.Withdraw(id));
            }
        }
    }

    private void progress(NodeProgress sender, Message.Progress progress) {
        // One that takes the same splits again and again, only to refuse them, is getting nowhere.
        if (!deadlines.reachability.hasRefusedAny(sender.node) && !sender.crowdedOut) {
            client.progressed();
        }

        sender.rivals = progress.rivals();

        health.loads().note(sender.node, progress.load().orElse(NodeLoad.NONE));
        if (progress.reusing() && backlog.noteReuse()) {
            attempts.assignees().forEach(node -> feed(node, false));
        }
        if (progress.sequence() == sender.sequence) {
            notePace(sender, progress.remainingWeight());
            feed(sender, true);
        }
    }

    private void deliver(NodeProgress sender, TaskOutput piece) {
        sender.crowdedOut = false;
        jobRegistry.involved().noteHeld(id.query(), piece);
        boolean turnedAway = (client.congested() && client.isShortOfMemory())
                || !client.hasRoomFor(piece)
                || hedging.wouldBeMadeAgain(sender, piece);
        int[] counted = turnedAway ? new int[0] : ledger.offer(piece.splits());
        LOG.trace(
                "Job {} counts {} of {} splits from node {}",
                id.number(),
                counted.length,
                piece.splits().length,
                sender.node);
        client.attempted(new Counts(0, 0, 0, counted.length == 0 && !turnedAway ? piece.splits().length : 0));
        attempts.settle(sender, piece.splits());
        if (counted.length > 0) {
            deadlines.storeFailures.succeeded();
            hedging.noteCounted(counted[0]);
            client.accepted(
                    piece.renumbered(numbers),
                    Arrays.stream(counted).map(split -> numbers[split]).toArray());
        }
        if (sender.owed.isEmpty() && !sender.straggling) {
            sender.finishedAt = Math.min(sender.finishedAt, clock.now());
            health.keptPace(sender.node);
        }
        completeIfCounted();
        feedIfSettled(sender);
    }

    private void stalled(NodeProgress reader, Message.Stalled stalled) {
        reader.stalled = true;
        reader.polledAt = clock.now();
        stalls.giveUpIfThrottled(stalled.pieces());
        if (stalls.report(stalled.pieces(), stalled.gone())) {
            reader.restartTimer(clock.now());
            reader.blocked(clock.now());
        }
    }

    private void takeBack(NodeProgress sender, Message.Returned returned) {
        // It has read the partition of a key range, which any other node would have to do again.
        boolean staysBest = affinity.applies() && ranking.of(sender) == Rank.GOOD;
        List<Integer> unstarted = new ArrayList<>();
        for (int split : returned.splits()) {
            if (!attempts.release(sender, split)) {
                continue;
            }
            switch (returned.reason()) {
                case NOT_STARTED -> {
                    if (staysBest) {
                        unstarted.add(split);
                    } else {
                        deal(split);
                    }
                }
                case NO_COPY -> {
                    attempts.uncover(split);
                    deadlines.reachability.refused(split, sender.node);
                }
                case NOT_STORED -> {
                    attempts.uncover(split);
                    deadlines.notStored(split, sender.node);
                }
                case FAILED -> {
                    attempts.uncover(split);
                    if (deadlines.failed(split)
                            && staysBest
                            && attempts.failures[split] == 1
                            && !ledger.isCounted(split)) {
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
        long weight = 0;
        for (int split : Arrays.stream(recalled.splits()).sorted().toArray()) {
            if (!attempts.release(sender, split)) {
                continue;
            }
            weight += attempts.weights[split];
            if (ledger.isCounted(split) || attempts.isOwedBy(split, _ -> true)) {
                attempts.uncover(split);
            } else if (!backlog.deal(split, node -> idle.contains(node) ? Rank.GOOD : Rank.UNUSABLE)) {
                deal(split);
            }
        }
        sender.recalled(weight, recalled.remainingWeight());
        recalls.answered(sender, weight > 0, clock.now());
        if (weight > 0) {
            idle.forEach(node -> feed(attempts.of(node), true));
            feedIfSettled(sender);
        }
    }

    /** A dropped job is handed out again when a poll finds its node idle, which gives the node time to make room. */
    private void setBack(NodeProgress sender, Setback setback) {
        client.setBack(setback);
        int gateway = id.query().gateway();
        switch (setback) {
            case Setback.CrowdedOut _ -> {
                sender.crowdedOut = true;
                sender.blocked(clock.now());
                sender.owed.stream().forEach(split -> attempts.crowdings[split]++);
            }
            case Setback.CannotSpill(int _, String shortage) -> {
                sender.blocked(clock.now());
                if (!shortage.isEmpty()) {
                    deadlines.cannotSpill(sender, shortage, gateway);
                    attempts.writeOff(sender);
                }
            }
            case Setback.Unreached(int split, int _, var _, boolean _) -> {
                if (++attempts.unfetched[split] > 1) {
                    attempts.widen(split, attempts.splits.get(split).alsoOn(gateway));
                }
            }
        }
    }

    /** Only if both ends have kept answering this node is it the link that has failed. A pause is no reason to blame either. */
    private void workAround(NodeProgress reader, Setback.Unreached cut) {
        List<Integer> holders =
                cut.holders().stream().filter(health::hasKeptAnswering).toList();
        if (holders.isEmpty() || !health.hasKeptAnswering(reader.node)) {
            return;
        }
        client.setBack(new Setback.Unreached(cut.split(), reader.node, holders, true));
        if (client.unfit().contains(reader.node) && !reader.straggling && !reader.owed.isEmpty()) {
            hedging.hedge(reader);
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
            hedging.findStragglers(
                    backlog.isEmpty(),
                    backlog.isReusing()
                            ? READ_NANOS_PER_ROW / jobRegistry.host().cores()
                            : 0);
            if (hedging.findThrottled() && isWriting()) {
                // Workers may be waiting for it to store their files.
                rerouted();
            }
            hedging.relieveShunned();
        }
        attempts.assignees().forEach(node -> lookAfter(node, now));
        cover(null);
        stealForIdle();
        List<NodeProgress> hedged = hedging.takeJustHedged();
        hedged.forEach(straggler -> recalls.fromStraggler(straggler, now));
        boolean isCheckDue = clock.elapsed() - checkedAt > deadlines.reachability.checkInterval();
        if (isCheckDue || !hedged.isEmpty()) {
            client.delayed(
                    new Delays(attempts.splits, ledger, attempts.assignees(), health).find(attempts.uncovered(), now));
        }
        if (isCheckDue || hasJustRunDry()) {
            checkedAt = clock.elapsed();
            if (deadlines.check(client.congested())) {
                client.stranded();
            }
        }
        scheduleTick();
    }

    private void lookAfter(NodeProgress node, long now) {
        if (health.isDown(node.node)) {
            attempts.writeOff(node);
            backlog.takeWholeShare(node.node).forEach(this::deal);
            hedging.reportUseless(node);
        } else if (node.owed.isEmpty()) {
            feed(node, true);
        } else if (node.isDuePoll(now) && hedging.isTimeToJudge()) {
            node.polledAt = now;
            jobRegistry.post().send(node.node, new Message.Poll(id, node.sequence));
        }
        boolean isNewlyUnfit = !node.unfit && client.unfit().contains(node.node);
        node.unfit |= isNewlyUnfit;
        if (node.straggling || isNewlyUnfit) {
            backlog.takeWholeShare(node.node).forEach(this::deal);
        }
    }

    /** Whether for the first time no node can be given any of the splits that are left. Other jobs may wait to hear it. */
    private boolean hasJustRunDry() {
        boolean isNews = !hasRunDry
                && id.coordinator() == id.query().gateway()
                && !client.congested()
                && attempts.areAllUncovered();
        hasRunDry |= isNews;
        return isNews;
    }

    private void notePace(NodeProgress node, long remainingWeight) {
        long now = clock.now();
        node.reported(remainingWeight, now);
        node.crawling =
                job.policy().hedging() && Lateness.of(attempts.assignees(), now).isCrawling(node);
    }

    private void feedIfSettled(NodeProgress node) {
        if (node.owed.isEmpty()) {
            notePace(node, 0);
            node.hedgeRefusedAt = Long.MAX_VALUE;
            node.straggling = false;
            feed(node, true);
            stealForIdle();
        }
    }

    private void feed(NodeProgress node, boolean mayTakeOver) {
        List<Integer> portion = nextPortion(node, mayTakeOver);
        if (!portion.isEmpty()) {
            assign(node, portion, false);
        }
    }

    private List<Integer> nextPortion(NodeProgress node, boolean mayTakeOver) {
        if (stopped || backlog.isEmpty() || client.congested() || ranking.of(node) == Rank.UNUSABLE) {
            return List.of();
        }
        // More work would put off the time at which it is due, and so at which it is relieved.
        if (node.crawling && !node.owed.isEmpty()) {
            return List.of();
        }
        List<Integer> portion = new ArrayList<>(backlog.takePortion(node));
        if (portion.isEmpty() && mayTakeOver && !job.prefersFirstReplica() && ranking.mayTakeOthersWork(node)) {
            portion.addAll(backlog.takeOver(node));
        }
        // A returned split may meanwhile have been hedged, or even counted.
        portion.removeIf(split -> ledger.isCounted(split) || node.owed.get(split));
        return portion;
    }

    private void stealForIdle() {
        if (!stopped && !client.congested() && !job.prefersFirstReplica() && hedging.isTimeToJudge()) {
            recalls.forIdle(idleNodes(), clock.now());
        }
    }

    private List<Integer> idleNodes() {
        return attempts.assignees().stream()
                .filter(each -> each.owed.isEmpty() && !each.crawling && ranking.mayTakeOthersWork(each))
                .map(each -> each.node)
                .toList();
    }

    private void deal(int split) {
        if (!backlog.deal(split, node -> ranking.of(attempts.of(node)))) {
            attempts.uncover(split);
        }
    }

    private void cover(@Nullable NodeProgress justFailed) {
        if (stopped || attempts.uncovered().isEmpty() || client.congested()) {
            return;
        }
        SecondAttempts round = new SecondAttempts(justFailed, health.loads());
        for (int split : attempts.uncovered().stream().toArray()) {
            List<NodeProgress> replicas = new ArrayList<>();
            attempts.replicas(split).forEach(node -> replicas.add(attempts.of(node)));
            // Among equals, each failure moves on to another, so that all get tried.
            boolean inOrder = job.prefersFirstReplica() && attempts.failures[split] <= RETRIES_IN_PLACE;
            Collections.rotate(replicas, inOrder ? 0 : -attempts.failures[split] - attempts.crowdings[split]);
            if (ledger.isCounted(split)
                    || round.place(
                            split, attempts.weights[split], replicas, inOrder, ranking.forRetry(split, replicas))) {
                attempts.covered(split);
            }
        }
        client.attempted(round.counts());
        round.forEachPortion((node, portion) -> assign(attempts.of(node), portion, true));
    }

    private void assign(NodeProgress node, List<Integer> portion, boolean apart) {
        PackedWork work = PackedWork.of(affinity.work(
                portion,
                apart ? List.of() : backlog.shareOf(node.node),
                !apart && node.sequence == 0 && hurried.contains(node.node)));
        node.give(portion, attempts.weights, affinity.newPassWeight(portion, node.given), clock.now());
        LOG.trace("Job {} assigns {} splits to node {}, apart: {}", id.number(), portion.size(), node.node, apart);
        client.attempted(new Counts(portion.size(), 0, 0, 0));
        defineAheadIfLarge(node);
        Message.Assign assign = new Message.Assign(
                id,
                node.sequence,
                node.knowsJob || spreading != null ? ALREADY_SENT : definition,
                portion.stream().mapToInt(Integer::intValue).toArray(),
                work.spelled(),
                apart,
                client.shuffled()
                        .neededBy(node.given.stream()
                                .mapToObj(split -> attempts.splits.get(split).work())),
                rollCall,
                isWriting() ? List.copyOf(hedging.stuttering()) : List.of(),
                work.ranges(),
                backlog.isEmpty());
        if (!jobRegistry.involved().add(node.node, id.query())) {
            return;
        }
        if (spreading == null) {
            jobRegistry.post().send(node.node, assign);
            node.knowsJob = true;
        } else {
            // Later messages take another way, and may be there first.
            spreading.add(node.node, assign);
            node.polledAt += Spreading.nanosToSend(definition);
            node.awaitsSpread = true;
        }
    }

    private void defineAheadIfLarge(NodeProgress node) {
        Host host = jobRegistry.host();
        if (spreading == null
                && !node.knowsJob
                && node.node != host.self()
                && !job.broadcasts().isEmpty()
                && definition.length > host.sizes().memory().mostGatewayBytes() / 16) {
            encodedDefine =
                    encodedDefine == null ? Outbox.MESSAGES.encode(new Message.Define(id, definition)) : encodedDefine;
            host.send(node.node, encodedDefine);
            node.knowsJob = true;
        }
    }

    private boolean isWriting() {
        return job.output().route() instanceof OutputSpec.Route.Store;
    }

    private void completeIfCounted() {
        if (!stopped && ledger.isComplete()) {
            LOG.debug("Job {} is complete", id.number());
            if (backlog.showsSpeeds() && job.fragment().table().isPresent()) {
                health.speeds().note(attempts.nanosByNode(clock.now()), health.tempo());
            }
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
