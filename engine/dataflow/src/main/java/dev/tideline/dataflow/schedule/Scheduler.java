package dev.tideline.dataflow.schedule;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.segment.DiskLoad;
import dev.tideline.dataflow.health.NodeHealth;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.host.Tempo;
import dev.tideline.dataflow.protocol.Counts;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.JobId;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.NodeLoad;
import dev.tideline.dataflow.protocol.QueryId;
import dev.tideline.dataflow.protocol.Setback;
import dev.tideline.dataflow.protocol.TaskOutput;
import dev.tideline.dataflow.roster.Agenda;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands a job's splits straight to their replicas, which are one cell's or a few. It turns messages and ticks into changes
 * of its {@link Attempts}. {@link Hedging} finds slow nodes, the {@link SplitAssigner} says who does what, and {@link Deadlines} when to give up.
 */
public final class Scheduler implements StageScheduler {
    private static final Logger LOG = LoggerFactory.getLogger(Scheduler.class);
    /** About the best that two other replicas can do, with a core each. */
    private static final double READ_NANOS_PER_ROW = 1;

    final Deadlines deadlines;
    private final JobRegistry jobRegistry;
    private final NodeHealth health;
    private final JobId id;
    private final Job job;

    private final Client client;
    private final Attempts attempts;
    private final Ledger ledger;
    private final Backlog backlog;
    private final Hedging hedging;
    private final Stalls stalls;
    private final AssignmentSender assignments;
    private final SplitDrawer drawer;
    private final SplitAssigner assigner;
    private final AwakeClock clock;

    private long checkedAt;
    private boolean hasRunDry;
    private boolean stopped;

    public Scheduler(JobRegistry jobRegistry, QueryId query, Job job, byte[] definition, Agenda agenda, Client client) {
        Host host = jobRegistry.host();
        this.jobRegistry = jobRegistry;
        this.health = jobRegistry.health();
        this.id = jobRegistry.register(query, this);
        this.job = job;

        this.client = client;
        this.attempts = new Attempts(
                agenda,
                split -> split.asScheduledBy(host.self(), query),
                job.idempotent(),
                host.sizes().mostSplitsAtOnce());
        Tempo tempo = health.tempo();
        this.ledger = attempts.ledger;
        RangeAffinity affinity = new RangeAffinity(job, attempts.splits);
        this.backlog = new Backlog(attempts, affinity, job, host, tempo, health.speeds());
        this.clock = new AwakeClock(host, tempo, Reachability.mostCountedPause(job));
        this.deadlines = new Deadlines(jobRegistry, job, id.query().gateway(), attempts, clock, this::fail);
        this.hedging = new Hedging(id, job, attempts, health, tempo, clock, client);
        this.stalls = new Stalls(jobRegistry, query, job.policy().hedging(), client);
        ScheduledJob scheduled = new ScheduledJob(jobRegistry, id, job, attempts, affinity, backlog, clock, client);
        this.assignments = new AssignmentSender(scheduled, definition, hedging);
        Ranking ranking = Ranking.of(scheduled, deadlines);
        this.drawer = new SplitDrawer(scheduled, ranking);
        this.assigner = new SplitAssigner(scheduled, deadlines, hedging, ranking, drawer, assignments);
    }

    @Override
    public void start() {
        int count = ledger.missing();
        LOG.debug("Job {} of {} starts, with {} splits", id.number(), id.query(), count);
        health.hedgeBudget().earn(count);
        if (job.fragment().table().isPresent()) {
            attempts.excuse(jobRegistry.disks.excusedNanos(jobRegistry.host().nanos()));
        }
        drawer.beginDecision();
        assigner.start();
        scheduleTick();
        completeIfCounted();
    }

    @Override
    public void receive(int from, Message.ToCoordinator message) {
        drawer.beginDecision();
        NodeProgress sender = attempts.of(from);
        sender.knowsJob |= sender.awaitsSpread;
        sender.awaitsSpread = false;
        switch (message) {
            case Message.Progress progress -> progress(sender, progress);
            case Message.Delivered delivered -> {
                client.attempted(Counts.ofProcessor(delivered.processorNanos()));
                deliver(sender, delivered.piece());
            }
            case Message.Working working -> {
                client.attempted(Counts.ofProcessor(working.processorNanos()));
                noteDisks(sender, working.disks().orElse(DiskLoad.IDLE));
            }
            case Message.Returned returned -> assigner.takeBack(sender, returned);
            case Message.Recalled recalled -> assigner.takeBack(sender, recalled);
            case Message.Idle idle -> {
                if (idle.sequence() >= sender.workSequence) {
                    attempts.writeOff(sender);
                }
            }
            case Message.LacksRows _ -> assignments.sendAgainWithRows(sender);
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
        assigner.cover(sender);
    }

    @Override
    public void rollCall() {
        assignments.beginRollCall();
        rerouted();
    }

    @Override
    public void rerouted() {
        for (NodeProgress node : attempts.assignees()) {
            // One that was written off may still be fetching, and would complain for ever of a list that is out of
            // date.
            if (!stopped && (!node.owed.isEmpty() || node.stalled)) {
                assignments.send(node, List.of(), false);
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

    Job job() {
        return job;
    }

    @Override
    public void stop() {
        if (stopped) {
            return;
        }
        stopped = true;
        assigner.stop();
        stalls.stop();
        jobRegistry.unregister(id);
        assignments.withdraw();
    }

    private void progress(NodeProgress sender, Message.Progress progress) {
        // One that takes the same splits again and again, only to refuse them, is getting nowhere.
        if (!deadlines.reachability.hasRefusedAny(sender.node) && !sender.crowdedOut) {
            client.progressed();
        }

        sender.rivals = progress.rivals();
        sender.readsDisk = progress.readsDisk();
        noteDisks(sender, progress.disks().orElse(DiskLoad.IDLE));

        health.noteLoad(sender.node, progress.load().orElse(NodeLoad.NONE));
        if (progress.reusing() && backlog.noteReuse()) {
            attempts.assignees().forEach(node -> assigner.feed(node, false));
        }
        if (progress.sequence() == sender.sequence) {
            assigner.notePace(sender, progress.remainingWeight());
            assigner.feed(sender, true);
        }
    }

    private void noteDisks(NodeProgress sender, DiskLoad disks) {
        long now = jobRegistry.host().nanos();
        jobRegistry.disks.note(sender.node, disks, now);
        long usual = disks.bytesPerSecond() == 0 ? 0 : jobRegistry.disks.usualBytesPerSecond(now);
        if (disks.isSlowBeside(usual)) {
            jobRegistry.post().send(sender.node, new Message.SlowDisk(id, usual));
        }
    }

    private void deliver(NodeProgress sender, TaskOutput piece) {
        sender.crowdedOut = false;
        jobRegistry.involved().noteHeld(id.query(), piece);
        boolean turnedAway = (client.congested() && client.isShortOfMemory())
                || !client.hasRoomFor(piece)
                || hedging.wouldBeMadeAgain(sender, piece);
        // One that repeats a forgotten split could not be renumbered, even if its merge is idempotent.
        int[] counted = turnedAway || attempts.splits.hasForgottenAny(piece.splits())
                ? new int[0]
                : ledger.offer(piece.splits());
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
            TaskOutput renumbered =
                    new TaskOutput(attempts.splits.numbers(piece.splits()), piece.content(), piece.readings());
            int[] numbers = attempts.splits.numbers(counted);
            attempts.splits.counted(counted);
            client.accepted(renumbered, numbers);
        }
        if (sender.owed.isEmpty() && !sender.straggling) {
            sender.finishedAt = Math.min(sender.finishedAt, clock.now());
            health.keptPace(sender.node);
        }
        completeIfCounted();
        assigner.feedIfSettled(sender);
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

    /** A dropped job is handed out again when a poll finds its node idle, which gives the node time to make room. */
    private void setBack(NodeProgress sender, Setback setback) {
        client.setBack(setback);
        int gateway = id.query().gateway();
        switch (setback) {
            case Setback.CrowdedOut _ -> {
                sender.crowdedOut = true;
                sender.blocked(clock.now());
                sender.owed.stream().forEach(split -> attempts.crowdings.addOne(split));
            }
            case Setback.CannotSpill(int _, String shortage) -> {
                sender.blocked(clock.now());
                if (!shortage.isEmpty()) {
                    deadlines.cannotSpill(sender, shortage);
                    attempts.writeOff(sender);
                }
            }
            case Setback.Unreached(int split, int _, var _, boolean _) -> {
                if (attempts.unfetched.addOne(split) > 1) {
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
            if (hedging.findThrottled() && assignments.isWriting()) {
                // Workers may be waiting for it to store their files.
                rerouted();
            }
            hedging.relieveShunned();
        }
        drawer.beginDecision();
        drawer.drawOrphans();
        attempts.assignees().forEach(node -> lookAfter(node, now));
        assigner.cover(null);
        assigner.stealForIdle();
        List<NodeProgress> hedged = hedging.takeJustHedged();
        hedged.forEach(assigner::recallFrom);
        boolean isCheckDue = clock.elapsed() - checkedAt > deadlines.reachability.checkInterval();
        if (isCheckDue || !hedged.isEmpty()) {
            client.delayed(
                    new Delays(attempts.splits, ledger, attempts.assignees(), health).find(attempts.uncovered(), now));
        }
        if (isCheckDue || hasJustRunDry()) {
            checkedAt = clock.elapsed();
            if (deadlines.check(client.congested()) && drawer.hasOnlyOrphans()) {
                client.stranded();
            }
        }
        scheduleTick();
    }

    private void lookAfter(NodeProgress node, long now) {
        if (health.isDown(node.node)) {
            attempts.writeOff(node);
            assigner.dealShareAgain(node);
            hedging.reportUseless(node);
        } else if (node.owed.isEmpty()) {
            assigner.feed(node, true);
        } else if (node.isDuePoll(now) && hedging.isTimeToJudge()) {
            node.polledAt = now;
            jobRegistry.post().send(node.node, new Message.Poll(id, node.sequence));
        }
        boolean isNewlyUnfit = !node.unfit && client.unfit().contains(node.node);
        node.unfit |= isNewlyUnfit;
        if (node.straggling || isNewlyUnfit) {
            assigner.dealShareAgain(node);
        }
    }

    /** Whether for the first time no node can be given any of the splits that are left. Other jobs may wait to hear it. */
    private boolean hasJustRunDry() {
        boolean isNews = !hasRunDry
                && id.coordinator() == id.query().gateway()
                && !client.congested()
                && attempts.areAllUncovered()
                && drawer.hasOnlyOrphans();
        hasRunDry |= isNews;
        return isNews;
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
