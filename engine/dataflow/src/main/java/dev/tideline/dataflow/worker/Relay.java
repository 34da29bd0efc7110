package dev.tideline.dataflow.worker;

import dev.tideline.columns.Heap;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.RevocableMemory;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.dataflow.health.NodeHealth;
import dev.tideline.dataflow.host.Durations;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.host.Tempo;
import dev.tideline.dataflow.protocol.Counts;
import dev.tideline.dataflow.protocol.Delay;
import dev.tideline.dataflow.protocol.Errors;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.JobId;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.Outbox;
import dev.tideline.dataflow.protocol.OutputSpec;
import dev.tideline.dataflow.protocol.Setback;
import dev.tideline.dataflow.protocol.ShuffleInputs;
import dev.tideline.dataflow.protocol.SplitListing;
import dev.tideline.dataflow.protocol.TaskOutput;
import dev.tideline.dataflow.roster.SplitSource;
import dev.tideline.dataflow.schedule.Branching;
import dev.tideline.dataflow.schedule.JobRegistry;
import dev.tideline.dataflow.schedule.RelayTree;
import dev.tideline.dataflow.schedule.StageScheduler;
import dev.tideline.dataflow.shuffle.ShuffleStore;
import dev.tideline.plan.physical.OutputForm;
import dev.tideline.plan.physical.PlanFragment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The middle of the merge tree: has the splits of a cell, or of a few, done under a ledger of its own, and passes them up merged. */
final class Relay implements StageScheduler.Client {

    private static final long COMPLAIN_AGAIN = 100 * Durations.MILLISECOND;

    private static final long LONGEST_WAIT_FOR_STATES = 100 * Durations.MILLISECOND;
    private static final int PART_WORTH_A_WAIT = 64;
    private static final int MOST_TIMES_UNASKED = 8;

    private final Outbox post;
    private final Host host;
    private final NodeHealth health;
    private final Branching branching;
    private final Tempo tempo;
    private final JobId id;
    private final Job job;
    private final MemoryBudget budget;
    private final ShuffleStore store;
    /** For pieces that are gathered or being merged. They cannot spill, but can be passed up at any time. */
    private final RevocableMemory memory;

    private final StageScheduler coordinator;
    private final Runnable whenOver;
    private final long startedAt;
    private final long queryStartedAt;
    private final long leastPatienceNanos;
    private final Map<Long, Long> complainedAt = new HashMap<>();
    private final Set<Integer> shunned;
    private final Set<Integer> unfit;
    /** Made when the first states come to be held. */
    private Optional<CellStates> cellStates = Optional.empty();

    private ShuffleInputs shuffled;
    private List<TaskOutput> gathered = new ArrayList<>();
    private Counts counts = Counts.NONE;
    private List<Delay> delays = List.of();
    private long reroutedAt;
    private long passedUpAt;
    private long bytesSinceAsked;
    private long gatheredBytes;
    private int unreportedSplits;
    private long mergingBytes;
    private boolean sentRows;
    private boolean merging;
    private boolean complete;
    private boolean stopped;

    private Relay(
            JobRegistry jobRegistry,
            Message.Delegate delegate,
            Job job,
            SplitSource splits,
            MemoryBudget budget,
            ShuffleStore store,
            Runnable whenOver) {
        this.post = jobRegistry.post();
        this.host = post.host();
        this.health = jobRegistry.health();
        this.leastPatienceNanos = delegate.leastPatienceNanos();
        this.branching = delegate.isOfColumn() ? Branching.NONE : Branching.IF_SEVERAL_CELLS;
        this.tempo = Tempo.of(host, delegate.isCrowded());
        this.id = delegate.job();
        this.job = job;
        this.budget = budget;
        this.store = store;
        this.whenOver = whenOver;
        this.memory = budget.revocable(() -> post.decideSoon(id.query(), this::passUp));
        this.shuffled = delegate.shuffled();
        this.shunned = Set.copyOf(delegate.shunned());
        this.unfit = new HashSet<>(delegate.unfit());
        this.coordinator = jobRegistry.coordinate(id.query(), job, delegate.definition(), splits, this);
        this.startedAt = host.nanos();
        this.reroutedAt = startedAt;
        this.passedUpAt = startedAt;
        this.queryStartedAt = startedAt - delegate.queryAgeNanos();
    }

    /** Empty if this node lacks some of the splits' pages or the broadcasts' rows, which it then asks to be sent. */
    static Optional<Relay> of(
            JobRegistry jobRegistry,
            Message.Delegate delegate,
            MemoryBudget budget,
            ShuffleStore store,
            Runnable whenOver) {
        Job job = jobRegistry
                .broadcasts()
                .complete(Outbox.JOBS.decode(delegate.definition()))
                .orElse(null);
        if (job == null) {
            jobRegistry.post().reply(new Message.LacksRows(delegate.job()));
            return Optional.empty();
        }
        Snapshot snapshot = jobRegistry.host().latestSnapshot();
        IntFunction<Optional<TableSnapshot>> tableOfScan = scan -> job.fragment().subtree().stream()
                .filter(node -> node.id() == scan || scan == SplitListing.NamedPage.SOURCE)
                .findFirst()
                .flatMap(PlanFragment::table)
                .map(read -> snapshot.tables().get(read.name()));
        IntStream.Builder lacking = IntStream.builder();
        Optional<SplitSource> splits = SplitSource.read(delegate.splits(), tableOfScan, lacking);
        if (splits.isEmpty()) {
            jobRegistry
                    .post()
                    .reply(new Message.Lacking(delegate.job(), lacking.build().toArray()));
        }
        return splits.map(roster -> new Relay(jobRegistry, delegate, job, roster, budget, store, whenOver));
    }

    void start(boolean rollCall) {
        proceed(rollCall);
        coordinator.start();
        post.decideAfter(RelayTree.reportInterval(0, tempo), id.query(), this::tick);
    }

    void proceed(boolean rollCall) {
        bytesSinceAsked = 0;
        if (rollCall) {
            coordinator.rollCall();
        }
    }

    /** Most news is of other cells' pieces, and this cell's workers need not hear it. */
    void reroute(Message.Reroute news) {
        if (news.shuffled().equals(shuffled) && unfit.equals(Set.copyOf(news.unfit()))) {
            return;
        }
        unfit.clear();
        unfit.addAll(news.unfit());
        reroute(news.shuffled());
    }

    private void reroute(ShuffleInputs located) {
        shuffled = located;
        reroutedAt = host.nanos();
        coordinator.rerouted();
    }

    void stop() {
        forgetPieces();
        coordinator.stop();
    }

    /** Unless a merge is under way, what is held can be passed up at once. */
    @Override
    public boolean hasRoomFor(TaskOutput piece) {
        return !merging || sentBytes(piece) == 0 || memory.tryResize(heldBytes() + sentBytes(piece));
    }

    @Override
    public void accepted(TaskOutput piece, int[] counted) {
        gathered.add(piece);
        unreportedSplits += counted.length;
        gatheredBytes += sentBytes(piece);
        if (!memory.tryResize(heldBytes())) {
            memory.resize(heldBytes());
            passUp();
        }
        if (job.output().route() instanceof OutputSpec.Route.Send
                && piece.content().bytes() > 0) {
            bytesSinceAsked += piece.content().bytes();
            if (!sentRows && job.output().route().equals(new OutputSpec.Route.Send(true))) {
                sentRows = true;
                passUp();
            }
        }
    }

    @Override
    public void completed() {
        complete = true;
        passUp();
    }

    @Override
    public void failed(SqlException error) {
        forgetPieces();
        post.reply(Errors.report(id, error));
    }

    @Override
    public void stranded() {
        if (gathered.isEmpty() && !merging) {
            post.reply(new Message.Stranded(id));
        }
    }

    @Override
    public void attempted(Counts more) {
        counts = counts.plus(more);
    }

    @Override
    public void delayed(List<Delay> now) {
        delays = now;
    }

    @Override
    public boolean congested() {
        return bytesSinceAsked > host.sizes().mostBytesUnasked();
    }

    @Override
    public long leastPatienceNanos() {
        return leastPatienceNanos;
    }

    @Override
    public Branching branching() {
        return branching;
    }

    @Override
    public Set<Integer> shunned() {
        return shunned;
    }

    @Override
    public Set<Integer> unfit() {
        return unfit;
    }

    @Override
    public void setBack(Setback setback) {
        if (setback instanceof Setback.CannotSpill(int node, var _)) {
            unfit.add(node);
        }
        post.reply(new Message.SetBack(id, setback));
    }

    @Override
    public ShuffleInputs shuffled() {
        return shuffled;
    }

    /** Each reducer reports the same pieces, and the gateway need not hear it from all. */
    @Override
    public void unserved(List<Long> pieces, boolean lost) {
        long now = host.nanos();
        List<Long> news = pieces.stream()
                .filter(piece -> now - complainedAt.getOrDefault(piece, now - COMPLAIN_AGAIN) >= COMPLAIN_AGAIN)
                .toList();
        news.forEach(piece -> complainedAt.put(piece, now));
        if (!news.isEmpty()) {
            post.reply(new Message.Unserved(id, news, lost));
        }
    }

    /** The news that they are ready may have been lost, and reducers never give up on such pieces. */
    @Override
    public void awaited(List<Long> pieces) {
        if (host.nanos() - reroutedAt > 5 * Durations.SECOND) {
            unserved(pieces, false);
        }
    }

    @Override
    public void outdated() {
        if (host.nanos() - reroutedAt > COMPLAIN_AGAIN) {
            reroute(shuffled);
        }
    }

    @Override
    public long queryAgeNanos() {
        return host.nanos() - queryStartedAt;
    }

    private void tick() {
        if (stopped) {
            return;
        }
        if (merging || awaitsMoreStates()) {
            report(List.of(), false);
        } else {
            passUp();
        }
        post.decideAfter(RelayTree.reportInterval(host.nanos() - startedAt, tempo), id.query(), this::tick);
    }

    /** Most nodes have the same groups, so each report would bring the gateway all of them again. Many are worth a wait. */
    private boolean awaitsMoreStates() {
        long unasked = host.sizes().mostBytesUnasked();
        return job.output().form() instanceof OutputForm.Partials
                && gatheredBytes > unasked / PART_WORTH_A_WAIT
                && gatheredBytes < MOST_TIMES_UNASKED * unasked
                && host.nanos() - passedUpAt < LONGEST_WAIT_FOR_STATES;
    }

    private void passUp() {
        if (merging || stopped) {
            return;
        }
        if (job.output().route() instanceof OutputSpec.Route.Hold) {
            if (gathered.stream().anyMatch(Relay::isSent)) {
                holdStates();
            } else {
                passUpHeld();
            }
            return;
        }
        passedUpAt = gathered.isEmpty() ? passedUpAt : host.nanos();
        List<TaskOutput> pieces = gathered;
        boolean last = complete;
        gathered = new ArrayList<>();
        mergingBytes = gatheredBytes;
        gatheredBytes = 0;
        if (pieces.size() < 2 || !pieces.stream().allMatch(Relay::isSent)) {
            reportTaken(pieces, last);
            return;
        }
        merging = true;
        host.computeFirst(() -> {
            List<TaskOutput> merged = mergeOrBypass(pieces);
            post.decideSoon(id.query(), () -> {
                merging = false;
                reportTaken(merged, last);
                if (complete) {
                    passUp();
                }
            });
        });
    }

    private void holdStates() {
        CellStates states =
                cellStates.orElseGet(() -> new CellStates(store, job.output().route(), host.random()));
        cellStates = Optional.of(states);
        List<TaskOutput> pieces = gathered.stream().filter(Relay::isSent).toList();
        gathered.removeIf(Relay::isSent);
        mergingBytes = gatheredBytes;
        gatheredBytes = 0;
        merging = true;
        host.computeFirst(() -> {
            Optional<TaskOutput> held = states.hold(pieces.size() < 2 ? pieces : mergeOrBypass(pieces));
            post.decideSoon(id.query(), () -> {
                merging = false;
                mergingBytes = 0;
                memory.resize(heldBytes());
                if (!stopped) {
                    held.ifPresent(gathered::add);
                    passUpHeld();
                    if (complete) {
                        passUp();
                    }
                }
            });
        });
    }

    /** Ever less often, so that a long job's pieces reach the gateway as a few ranges for each holder. */
    private void passUpHeld() {
        long now = host.nanos();
        if (complete
                || unreportedSplits > host.sizes().mostSplitsAtOnce()
                || now - passedUpAt >= (now - startedAt) / 8
                || now - startedAt < Durations.SECOND) {
            passedUpAt = now;
            unreportedSplits = 0;
            List<TaskOutput> held =
                    gathered.stream().filter(piece -> !isSent(piece)).toList();
            gathered.removeIf(piece -> !isSent(piece));
            report(TaskOutput.joined(held, 0, 0), complete && gathered.isEmpty());
        } else {
            report(List.of(), false);
        }
    }

    /** Merging here only saves the gateway work, so if it fails the pieces go up as they are. */
    private List<TaskOutput> mergeOrBypass(List<TaskOutput> pieces) {
        if (InjectedFailure.draw(host, job.policy().failureRate()) != InjectedFailure.NOWHERE) {
            return pieces;
        }
        try (MemoryBudget scratch = budget.child()) {
            Collector collector = Collector.of(job.output().form(), scratch);
            pieces.forEach(
                    piece -> ((TaskOutput.Sent) piece.content()).batches().forEach(collector::merge));
            return List.of(TaskOutput.together(pieces, new TaskOutput.Sent(collector.drain())));
        } catch (RuntimeException _) {
            return pieces;
        } catch (OutOfMemoryError failure) {
            Heap.survive(failure);
            return pieces;
        }
    }

    private static boolean isSent(TaskOutput piece) {
        return piece.content() instanceof TaskOutput.Sent;
    }

    private static long sentBytes(TaskOutput piece) {
        return piece.content() instanceof TaskOutput.Sent sent ? sent.bytes() : 0;
    }

    private long heldBytes() {
        return gatheredBytes + mergingBytes;
    }

    private void end() {
        if (!stopped) {
            stopped = true;
            whenOver.run();
        }
    }

    private void forgetPieces() {
        end();
        gathered = new ArrayList<>();
        gatheredBytes = 0;
        memory.resize(heldBytes());
    }

    private void reportTaken(List<TaskOutput> pieces, boolean last) {
        report(pieces, last);
        mergingBytes = 0;
        memory.resize(heldBytes());
    }

    private void report(List<TaskOutput> pieces, boolean last) {
        post.reply(new Message.Relayed(
                id,
                pieces.stream().map(TaskOutput::packed).toList(),
                counts,
                delays,
                coordinator.oldestAttemptNanos(),
                health.loads().ofMost().unlessLight(),
                last ? health.laggards() : List.of(),
                congested(),
                last));
        counts = Counts.NONE;
        if (last) {
            end();
        }
    }
}
