package dev.tideline.dataflow.schedule;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;

import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Cells;
import dev.tideline.dataflow.health.NodeHealth;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.host.Tempo;
import dev.tideline.dataflow.protocol.Counts;
import dev.tideline.dataflow.protocol.Delay;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.JobId;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.NodeLoad;
import dev.tideline.dataflow.protocol.Outage;
import dev.tideline.dataflow.protocol.Outbox;
import dev.tideline.dataflow.protocol.QueryId;
import dev.tideline.dataflow.protocol.Setback;
import dev.tideline.dataflow.protocol.ShuffleInputs;
import dev.tideline.dataflow.protocol.TaskOutput;
import dev.tideline.dataflow.roster.SplitSource;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * The merge tree. Each cell's splits go to a relay in that cell, which schedules them and merges their pieces. If the
 * cells are many, there is a further level of relays, each for a few cells. A relay that falls silent is doubled,
 * and if it recovers, one of the two is dismissed. journal/decisions/coordination/busy-relays.md has the trials.
 */
public final class RelayTree implements StageScheduler {
    private static final int MOST_RELAYS_TRIED = 3;
    private static final long SLACK = 10 * MILLISECOND;

    /** Another relay would need a connection too. */
    private static final long DIAL_PATIENCE = 500 * MILLISECOND;

    private static final int MOST_UNHEEDED = 16;

    /** A relay with many splits has more to do before it speaks, and its job loses less by a wait. Up to a second in all. */
    private static final long PATIENCE_PER_SPLIT_NANOS = 10_000;

    /** A doubled relay has recovered once it has spoken on time for so long. One that stutters never does. */
    private static final long RECOVERY_NANOS = 100 * MILLISECOND;

    private static final class Branch {
        final Branching.Limb limb;
        final int relay;
        final int attempt;
        final SplitSource splits;
        final long leastPatienceNanos;

        /** The first splits of the entries whose pages the relay lacks. */
        final BitSet lacking = new BitSet();

        final long startedAt;
        long heardAt;
        /** When it was last seen to be silent, down or deaf. */
        long suspectedAt;

        long oldestAttemptNanos;
        /** How often it has been told to proceed since it last did, and since when. */
        int unheeded;

        long unheededSince;
        List<Delay> delays = List.of();
        boolean lacksRows;
        boolean replaced;
        boolean stranded;
        /** Whether a later relay has had some of its splits counted, which it would do again. */
        boolean outrun;

        Branch(Branching.Limb limb, int relay, int attempt, SplitSource splits, long now) {
            this.limb = limb;
            this.relay = relay;
            this.attempt = attempt;
            this.splits = splits;
            this.leastPatienceNanos = Math.min(splits.size() * PATIENCE_PER_SPLIT_NANOS, SECOND);
            this.startedAt = now;
            this.heardAt = now;
        }
    }

    private final JobRegistry jobRegistry;
    private final QueryId query;
    private final Job job;
    private final byte[] definition;
    private final List<Branching.Limb> limbs;
    private final int splitCount;
    private final Client client;
    private final Ledger ledger;
    private final AwakeClock clock;
    private final int nodeCount;
    private final Tempo tempo;
    private final Map<JobId, Branch> branches = new LinkedHashMap<>();

    /** Gathers the first delegations, if they are to be spread. Otherwise null. */
    private Spreading spreading;

    private Optional<PartitionedBroadcast> partitioned = Optional.empty();
    private final Map<Integer, Long> nanosByCell = new TreeMap<>();
    /** Null until some relay lacks the broadcasts that the job names. */
    private byte[] withAllRows;

    private boolean rollCall;
    private boolean stopped;

    RelayTree(
            JobRegistry jobRegistry,
            QueryId query,
            Job job,
            byte[] definition,
            int splitCount,
            List<Branching.Limb> limbs,
            Client client) {
        this.jobRegistry = jobRegistry;
        this.query = query;
        this.job = job;
        this.definition = definition;
        this.limbs = limbs;
        this.client = client;
        this.splitCount = splitCount;
        this.ledger = new Ledger(splitCount, job.idempotent());
        this.tempo = jobRegistry.health().tempo();
        this.clock = new AwakeClock(jobRegistry.host(), tempo, 0);
        this.nodeCount = jobRegistry.host().nodeCount();
    }

    /** How often a relay of this age speaks, if only to show that it is awake. */
    public static long reportInterval(long ageNanos, Tempo tempo) {
        return Math.clamp(ageNanos / 8, tempo.reportNanos(), 200 * MILLISECOND);
    }

    @Override
    public void start() {
        Spreading together = new Spreading(jobRegistry.post(), definition);
        if (Spreading.suits(definition, jobRegistry.host())) {
            partitioned = PartitionedBroadcast.of(job);
            spreading = partitioned.isEmpty() ? together : null;
        }
        delegateFrom(0);
        spreading = null;
        together.send();
        scheduleTick();
    }

    /** A table may have so many pages that naming them all would be too long a decision. */
    private void delegateFrom(int first) {
        ShuffleInputs shuffled = client.shuffled();
        int pages = 0;
        for (int index = first; index < limbs.size() && !stopped; index++) {
            if (spreading == null && pages > jobRegistry.host().sizes().mostSplitsAtOnce()) {
                int next = index;
                jobRegistry.post().decideSoon(query, () -> delegateFrom(next));
                return;
            }
            Branching.Limb limb = limbs.get(index);
            delegate(limb, 0, limb.splits(), shuffled);
            pages += limb.splits().rangeCount();
        }
    }

    @Override
    public void receive(int from, Message.ToCoordinator message) {
        switch (message) {
            case Message.Relayed relayed -> receive(branches.get(message.job()), relayed);
            case Message.Unserved unserved -> client.unserved(unserved.pieces(), unserved.lost());
            case Message.SetBack(var _, Setback setback) -> client.setBack(setback);
            case Message.Lacking lacking -> {
                Branch branch = branches.get(lacking.job());
                IntStream.of(lacking.firstSplits()).forEach(branch.lacking::set);
                branch.heardAt = clock.now();
                send(lacking.job(), branch, client.shuffled());
            }
            case Message.LacksRows(JobId id) -> {
                Branch branch = branches.get(id);
                withAllRows = withAllRows == null ? Outbox.JOBS.encode(job) : withAllRows;
                branch.lacksRows = true;
                branch.heardAt = clock.now();
                send(id, branch, client.shuffled());
            }
            case Message.Stranded _ -> stranded(branches.get(message.job()));
            case Message.Failed failed
            when failed.state() == SqlState.UNREACHABLE && hasHopefulRival(branches.get(failed.job())) ->
                // It may be the relay that is cut off, and its rival has yet to say.
                remove(failed.job());
            case Message.Failed failed
            when failed.state() == SqlState.UNREACHABLE && canTakeOver(branches.get(failed.job())) ->
                takeOverOverdue(remove(failed.job()), failed.outages());
            case Message.Failed failed -> {
                stop();
                client.failed(failed.error());
            }
            default -> throw new IllegalStateException("Not a relay's message: " + message.getClass());
        }
    }

    @Override
    public void rollCall() {
        rollCall = true;
        branches.forEach((id, branch) -> jobRegistry.post().send(branch.relay, new Message.Proceed(id, true)));
    }

    @Override
    public void rerouted() {
        ShuffleInputs shuffled = client.shuffled();
        branches.forEach((id, branch) -> jobRegistry
                .post()
                .send(branch.relay, new Message.Reroute(id, shuffled.neededBy(branch.splits.spelledWork()), unfit())));
    }

    @Override
    public long oldestAttemptNanos() {
        return branches.values().stream()
                .filter(branch -> !branch.replaced || clock.now() - branch.heardAt < SECOND)
                .mapToLong(branch -> branch.oldestAttemptNanos)
                .max()
                .orElse(0);
    }

    @Override
    public void stop() {
        stopped = true;
        List.copyOf(branches.keySet()).forEach(this::dismiss);
    }

    private void dismiss(JobId id) {
        jobRegistry.post().send(remove(id).relay, new Message.Dismiss(id));
    }

    private void receive(Branch branch, Message.Relayed relayed) {
        branch.heardAt = clock.now();
        branch.oldestAttemptNanos = relayed.oldestAttemptNanos();
        jobRegistry
                .health()
                .cells()
                .note(cellOf(branch), branch.relay, relayed.usualLoad().orElse(NodeLoad.NONE));
        if (relayed.done() && !branch.limb.isColumn()) {
            jobRegistry.health().cells().noteLaggards(cellOf(branch), relayed.laggards());
        }
        client.attempted(relayed.counts());
        noteDelays(branch, relayed.delays());
        if (relayed.counts().tasks() > 0) {
            branch.stranded = false;
        }
        if (relayed.counts().tasks() > relayed.counts().retries()) {
            client.progressed();
        }
        if (!relayed.paused() || relayed.counts().tasks() > 0) {
            branch.unheeded = 0;
        }
        for (TaskOutput.Packed packed : relayed.pieces()) {
            TaskOutput piece = packed.unpacked(splitCount);
            jobRegistry.involved().noteHeld(query, piece);
            if (!client.hasRoomFor(piece)) {
                // Once the relay is done, another is given what is missing.
                continue;
            }
            int[] counted = ledger.offer(piece.splits());
            if (counted.length > 0) {
                noteLead(branch);
                client.accepted(piece, counted);
            } else {
                client.attempted(new Counts(0, 0, 0, piece.splits().length));
            }
        }
        if (relayed.done() || ledger.isComplete()) {
            finish(relayed.job(), branch);
        } else if (relayed.paused() && !client.congested()) {
            branch.unheededSince = branch.unheeded++ == 0 ? clock.now() : branch.unheededSince;
            jobRegistry.post().send(branch.relay, new Message.Proceed(relayed.job(), rollCall));
        }
    }

    private void noteLead(Branch leader) {
        for (Branch rival : branches.values()) {
            rival.outrun |= rival.limb == leader.limb && rival.attempt < leader.attempt;
        }
    }

    private void noteDelays(Branch branch, List<Delay> delays) {
        if (!delays.equals(branch.delays)) {
            branch.delays = delays;
            client.delayed(branches.values().stream()
                    .flatMap(each -> each.delays.stream())
                    .toList());
        }
    }

    /** A partition is unreachable only if the gateway cannot reach it either. */
    private void stranded(Branch branch) {
        branch.stranded = true;
        if (canTakeOver(branch)) {
            replace(branch);
        } else if (branches.values().stream().allMatch(other -> other.stranded || other.replaced)) {
            client.stranded();
        }
    }

    private boolean canTakeOver(Branch branch) {
        return !branch.replaced && branch.relay != jobRegistry.host().self();
    }

    /** A relay that has other work, or is held back, meets its deadline without ever being stranded. */
    private void takeOverOverdue(Branch branch, List<Outage> outages) {
        stranded(branch);
        for (Outage outage : outages) {
            new InheritedDeadline(jobRegistry, query, outage)
                    .watchWhile(() -> branches.values().stream().anyMatch(heir -> heir.limb == branch.limb));
        }
        noteDelays(branch, List.of());
    }

    private boolean hasHopefulRival(Branch branch) {
        return branch.replaced
                && branches.values().stream()
                        .noneMatch(rival -> rival.limb == branch.limb && rival.stranded && !rival.replaced);
    }

    private void finish(JobId id, Branch branch) {
        noteDelays(branch, List.of());
        remove(id);
        for (Branch rival : branches.values()) {
            if (rival.limb == branch.limb && rival.replaced && rival.attempt < branch.attempt) {
                jobRegistry.health().overtaken(rival.relay);
            }
        }
        nanosByCell.put(cellOf(branch), clock.now());
        if (ledger.isComplete()) {
            if (job.fragment().table().isPresent() && nanosByCell.size() > 1) {
                jobRegistry.health().cells().noteScan(nanosByCell);
            }
            stop();
            client.completed();
        } else if (!branch.replaced) {
            // Some of its pieces may have been lost, or refused for overlapping a rival's.
            replace(branch);
        }
    }

    private void scheduleTick() {
        clock.scheduleTick(() -> jobRegistry.post().decide(query, this::tick));
    }

    private void tick() {
        if (stopped) {
            return;
        }
        long now = clock.now();
        for (Branch branch : List.copyOf(branches.values())) {
            boolean gone = now - branch.heardAt > patience(branch, now)
                    || jobRegistry.health().isDown(branch.relay);
            boolean deaf = branch.unheeded > MOST_UNHEEDED
                    && now - branch.unheededSince > SECOND << Math.min(branch.attempt, 5);
            if (gone || deaf) {
                branch.suspectedAt = now;
                if (!branch.replaced) {
                    replace(branch);
                }
            }
        }
        branches.values().stream().filter(this::hasRecovered).findFirst().ifPresent(this::endRace);
        scheduleTick();
    }

    /** Not while some partition may be out of reach: then each relay has a say, and this node's keeps the deadline. */
    private boolean hasRecovered(Branch branch) {
        return branch.replaced
                && branch.heardAt - branch.suspectedAt > RECOVERY_NANOS
                && branches.values().stream()
                        .noneMatch(each -> each.limb == branch.limb
                                && (each.stranded
                                        || each.relay == jobRegistry.host().self()));
    }

    /** Two relays that are both well only halve each other's speed. The earlier stays, unless it has been outrun. */
    private void endRace(Branch recovered) {
        for (JobId id : List.copyOf(branches.keySet())) {
            Branch branch = branches.get(id);
            boolean isLater = branch.limb == recovered.limb && branch.attempt > recovered.attempt;
            if (recovered.outrun ? branch == recovered : isLater) {
                noteDelays(branch, List.of());
                dismiss(id);
            }
        }
        recovered.replaced = false;
    }

    private long patience(Branch branch, long now) {
        long usual = job.policy().hedging()
                ? (2 * reportInterval(now - branch.startedAt, tempo) + SLACK) << Math.min(branch.attempt, 5)
                : jobRegistry.health().silenceOfTheDead(branch.relay);
        // A job's broadcast rows go to each relay in turn, and from there to each node, before anyone has more to say.
        long sending = 2 * Spreading.nanosToSend(branch.lacksRows ? withAllRows : definition);
        long connecting = jobRegistry.health().isBeingDialled(branch.relay) ? DIAL_PATIENCE : 0;
        return Math.max(Math.max(usual, branch.leastPatienceNanos), client.leastPatienceNanos())
                + sending
                + connecting
                + jobRegistry.health().cells().extraPatience(cellOf(branch));
    }

    private void replace(Branch branch) {
        branch.replaced = true;
        SplitSource missing = branch.splits.without(ledger.counted());
        if (missing.size() > 0) {
            boolean hedge = job.policy().hedging() && branches.containsValue(branch);
            client.attempted(new Counts(0, hedge ? 0 : 1, hedge ? 1 : 0, 0));
            delegate(
                    branch.limb,
                    Math.max(branch.attempt + 1, branch.stranded ? MOST_RELAYS_TRIED : 0),
                    missing,
                    client.shuffled());
        }
    }

    private void delegate(Branching.Limb limb, int attempt, SplitSource theirs, ShuffleInputs shuffled) {
        JobId id = jobRegistry.register(query, this);
        Branch branch = new Branch(limb, chooseRelay(limb, attempt), attempt, theirs, clock.now());
        branches.put(id, branch);
        send(id, branch, shuffled);
    }

    private void send(JobId id, Branch branch, ShuffleInputs shuffled) {
        if (!jobRegistry.involved().add(branch.relay, query)) {
            return;
        }
        Message.Delegate delegate = new Message.Delegate(
                id,
                spreading == null ? definitionFor(branch) : new byte[0],
                branch.splits.listing(branch.lacking::get),
                shuffled.neededBy(branch.splits.spelledWork()),
                branch.limb.isColumn(),
                tempo == Tempo.CROWDED,
                rollCall,
                client.queryAgeNanos(),
                client.leastPatienceNanos(),
                List.copyOf(new TreeSet<>(client.shunned())),
                unfit());
        if (spreading == null) {
            jobRegistry.post().send(branch.relay, delegate);
        } else {
            spreading.add(branch.relay, delegate);
        }
    }

    private byte[] definitionFor(Branch branch) {
        if (branch.lacksRows) {
            return withAllRows;
        }
        return partitioned
                .map(rows -> Outbox.JOBS.encode(rows.forSplits(branch.splits)))
                .orElse(definition);
    }

    private List<Integer> unfit() {
        return List.copyOf(new TreeSet<>(client.unfit()));
    }

    /** If three fail it, this node does the job itself. Otherwise no node relays to itself. */
    private int chooseRelay(Branching.Limb limb, int attempt) {
        NodeHealth health = jobRegistry.health();
        Host host = jobRegistry.host();
        if (attempt >= MOST_RELAYS_TRIED) {
            return host.self();
        }
        List<Integer> candidates =
                attempt == 0 && !limb.isColumn() ? health.orTheirHelpers(limb.relays()) : limb.relays();
        return candidates.stream()
                .filter(node -> node != host.self())
                .skip(attempt)
                .filter(node -> !host.takesNoWork(node)
                        && !health.isDown(node)
                        && !health.isSlow(node)
                        && !client.shunned().contains(node)
                        && !client.unfit().contains(node)
                        && branches.values().stream()
                                .noneMatch(rival -> rival.relay == node && (attempt > 0 || limb.isColumn())))
                .limit(MOST_RELAYS_TRIED)
                .min(Comparator.comparing(health::isLaggard))
                .orElse(host.self());
    }

    private int cellOf(Branch branch) {
        return Cells.of(branch.limb.relays().getFirst(), nodeCount);
    }

    private Branch remove(JobId id) {
        jobRegistry.unregister(id);
        return branches.remove(id);
    }
}
