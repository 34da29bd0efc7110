package dev.tideline.dataflow.gateway;

import dev.tideline.columns.Batch;
import dev.tideline.columns.CrowdedOutException;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.SpillFile;
import dev.tideline.columns.kept.Fingerprint;
import dev.tideline.dataflow.health.NodeHealth;
import dev.tideline.dataflow.host.Durations;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.measure.Analysis;
import dev.tideline.dataflow.outlook.PendingRows;
import dev.tideline.dataflow.protocol.Counts;
import dev.tideline.dataflow.protocol.Errors;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.QueryId;
import dev.tideline.dataflow.protocol.Setback;
import dev.tideline.dataflow.protocol.TaskOutput;
import dev.tideline.dataflow.schedule.Grid;
import dev.tideline.dataflow.schedule.JobRegistry;
import dev.tideline.dataflow.shuffle.FetchRequests;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** One query on its gateway. Stages are decided on the control thread, and operators run on the strand. */
public final class Query {
    /** Unwinds the operators of a query that has started over. */
    private static final class Superseded extends RuntimeException {}

    private static final int MOST_STRETCH = 4;
    private static final long STANDSTILL = 250 * Durations.MILLISECOND;
    private static final long LOOK_FOR_ROOM = 2 * Durations.MILLISECOND;

    /** Up to so many stages all run as soon as they can. */
    private static final int FEW_STAGES = 128;

    private final QueryId id;
    private final JobRegistry jobRegistry;
    private final QueryOptions options;
    private final MemoryBudget budget;
    private final Runnable whenOver;
    private final Strand strand;
    private final RunningQuery results;
    private final List<Stage> newStages = new ArrayList<>();
    private final List<Stage> stages = new ArrayList<>();
    private final QueryRecovery recovery = new QueryRecovery(this);
    private final QuerySchedulers schedulers;
    private final UnmergedRows unmerged;
    private final Turns turns = Turns.amongAllStages(this);
    private final StageMemory stageMemory = new StageMemory(this);
    private final FailedHolders failedHolders = new FailedHolders(this);
    private final ProductPacer products = new ProductPacer(this);
    private final RedoBudget redoBudget;
    private final UnfitNodes unfit;
    private final Watchdog watchdog;
    private final GatewayRoom gatewayRoom;
    private final Analysis analysis;
    private final long startedAt;
    private long progressedAt;
    private long stirredAt;
    private long stalledAt;
    private long relocations;
    private ReducerPlacement homes;
    private volatile boolean hasRounds;
    private boolean over;
    private volatile boolean superseded;

    public Query(
            QueryId id,
            JobRegistry jobRegistry,
            QueryOptions options,
            GatewayRoom gatewayRoom,
            RunningQuery results,
            Analysis analysis,
            Runnable whenOver) {
        this.id = id;
        this.jobRegistry = jobRegistry;
        this.options = options;
        this.gatewayRoom = gatewayRoom;
        this.budget = results.budget()
                .spillingTo(() -> newSpillFile(true), sizes().memory().mostStateBytes())
                .forQuery(id);
        this.schedulers = new QuerySchedulers(id, jobRegistry);
        this.unmerged = new UnmergedRows(this, budget, gatewayRoom);
        this.redoBudget = new RedoBudget(sizes().memory().mostReducerBytes());
        this.unfit = new UnfitNodes(host().self(), nodeCount());
        this.watchdog = new Watchdog(this);
        this.whenOver = whenOver;
        this.strand = new Strand(host(), results.gatewayMeter(host()), results::throwIfFailed, recovery::recoverOrFail);
        this.results = results;
        this.startedAt = host().nanos();
        this.progressedAt = startedAt;
        this.stirredAt = startedAt;
        this.stalledAt = startedAt;
        this.analysis = analysis;
        results.follow(analysis);
        results.onCancel(this::end);
    }

    /** Runs the wiring on the strand, and then starts the stages that it added. */
    public void start(Runnable wiring) {
        later(() -> {
            List<Stage> added = wire(wiring);
            decide(() -> {
                if (stages.isEmpty()) {
                    results.deadline.resume(this);
                }
                stages.addAll(added);
                added.forEach(Stage::start);
            });
        });
    }

    /** Call while wiring. The stages that this part of it adds start only once the returned task has run, which it may do often. */
    public Runnable wireForLater(Runnable wiring) {
        int first = newStages.size();
        wiring.run();
        List<Stage> added = newStages.subList(first, newStages.size());
        List<Stage> waiting = new ArrayList<>(added);
        added.clear();
        return () -> decide(() -> {
            List<Stage> due = List.copyOf(waiting);
            waiting.clear();
            stages.addAll(due);
            due.forEach(Stage::start);
        });
    }

    /** On the strand: ends this run of the query in favour of another, and does not return. */
    public void startOver(Runnable startOther) {
        note(Tactic.START_OVER);
        decide(() -> results.deadline.suspend(this));
        giveWay(startOther);
    }

    /** Likewise, for a run that has done nothing yet. */
    public void giveWay(Runnable startOther) {
        superseded = true;
        end();
        startOther.run();
        throw new Superseded();
    }

    /** Runs something on the control thread after a random part of this time, even though the query is over. */
    public void afterPause(long mostNanos, Runnable task) {
        host().controlAfter(Math.floorMod(host().random(), mostNanos), task);
    }

    /** Like {@link #later}, once the stages have done all that they can with the rows that they have. */
    public void whenStagesAreIdle(Runnable event) {
        decide(() -> {
            if (stages.stream().anyMatch(Stage::hasWork)) {
                host().controlAfter(LOOK_FOR_ROOM, () -> whenStagesAreIdle(event));
            } else {
                later(event);
            }
        });
    }

    /** Like {@link #later}, once the client has caught up. */
    public void whenThereIsRoom(Runnable event) {
        if (isCongested()) {
            host().controlAfter(LOOK_FOR_ROOM, () -> decide(() -> whenThereIsRoom(event)));
        } else {
            later(event);
        }
    }

    /** Likewise, however many rows wait for the operators. */
    void whenClientHasCaughtUp(Runnable event) {
        if (isTooMuchToWait(results.waitingBytes())) {
            decideAfter(LOOK_FOR_ROOM, () -> whenClientHasCaughtUp(event));
        } else {
            later(event);
        }
    }

    public ProductPacer products() {
        return products;
    }

    /** Whether more rows wait for the client than this node's memory could hold. */
    public boolean isClientFarBehind() {
        return results.waitingBytes() > budget.limitBytes();
    }

    public void note(Tactic tactic) {
        results.note(tactic);
    }

    public RunningQuery results() {
        return results;
    }

    /** Where the plan's last operator sends its rows. Finishing it is what makes the answer final. */
    public Sink client() {
        return Sink.of(results::add, () -> {
            results.complete();
            end();
        });
    }

    /** Call while wiring. */
    public void showOutlookOf(PendingRows pending) {
        results.outlookKeeper().follow(pending, this::later, this::nanos);
    }

    public QueryRecovery recovery() {
        return recovery;
    }

    QuerySchedulers schedulers() {
        return schedulers;
    }

    UnmergedRows unmerged() {
        return unmerged;
    }

    public StageMemory stageMemory() {
        return stageMemory;
    }

    public Analysis analysis() {
        return analysis;
    }

    public QueryOptions options() {
        return options;
    }

    public Sizes sizes() {
        return host().sizes();
    }

    public int nodeCount() {
        return host().nodeCount();
    }

    public MemoryBudget budget() {
        return budget;
    }

    /** For rows that another node still holds. Their third copy is not worth the memory that it takes while that is short. */
    MemoryBudget budgetForCopies() {
        return budget.spillingTo(
                () -> newSpillFile(!budget.isTight()), sizes().memory().mostStateBytes());
    }

    /** Runs something on the strand, after what is already there. */
    public void later(Runnable event) {
        strand.post(event);
    }

    /** Likewise, but no sooner than this. It first waits its turn among scans, which the strand would go ahead of. */
    public void after(long nanos, Runnable event) {
        host().controlAfter(nanos, () -> host().compute(() -> later(event)));
    }

    public long nanos() {
        return host().nanos();
    }

    /** Runs something on the control thread, unless the query is over by then. */
    public void decide(Runnable decision) {
        host().control(() -> {
            try {
                if (!over) {
                    decision.run();
                }
            } catch (RuntimeException | Error failure) {
                abort(failure);
            }
        });
    }

    /** Call on the control thread, when a decision has been left half made. Nothing decided after it can make the answer final. */
    public void abort(Throwable failure) {
        if (failure instanceof CrowdedOutException noRoom) {
            recovery.fail(noRoom);
        } else {
            failNow(failure);
        }
    }

    /** Like {@link #decide}, after so long. */
    public void decideAfter(long nanos, Runnable decision) {
        host().controlAfter(nanos, () -> decide(decision));
    }

    void add(Stage stage) {
        newStages.add(stage);
    }

    Stream<Stage> readersOf(Side side) {
        return stages.stream().filter(stage -> stage.sides().anyMatch(side::equals));
    }

    Optional<Turns> turnsIfManyStages() {
        return stages.size() > FEW_STAGES ? Optional.of(turns) : Optional.empty();
    }

    Host host() {
        return jobRegistry.host();
    }

    NodeHealth health() {
        return jobRegistry.health();
    }

    Grid grid() {
        return new Grid(nodeCount(), host().self());
    }

    /** Grows whenever a held piece begins to be made again, or has been. */
    long relocations() {
        return relocations;
    }

    void relocated() {
        relocations++;
    }

    RedoBudget redoBudget() {
        return redoBudget;
    }

    UnfitNodes unfit() {
        return unfit;
    }

    GatewayRoom gatewayRoom() {
        return gatewayRoom;
    }

    FailedHolders failedHolders() {
        return failedHolders;
    }

    /** Where buckets that are kept in place belong. It is chosen once, so that they stay put. */
    ReducerPlacement homes() {
        homes = homes == null ? ReducerPlacement.homes(this) : homes;
        return homes;
    }

    /** Call while wiring. Rows that the reachable partitions prove may then take longer to find than the deadline. */
    void noteRounds() {
        hasRounds = true;
    }

    boolean hasRounds() {
        return hasRounds;
    }

    /** The rows that this scan gave for an earlier query's broadcast, if this node still keeps them. */
    public Optional<List<Batch>> keptRowsFrom(Fingerprint origin) {
        return jobs().broadcasts().rowsFrom(origin);
    }

    JobRegistry jobs() {
        return jobRegistry;
    }

    FetchRequests fetchRequests() {
        return jobRegistry.fetchRequests();
    }

    QueryId id() {
        return id;
    }

    /** In the whole cluster, if its nodes are like this one. */
    public int cores() {
        // A node warms up before it knows of any members.
        return Math.max(1, nodeCount()) * host().cores();
    }

    Job.Policy policy() {
        return new Job.Policy(
                options.hedging(),
                options.taskFailureRate(),
                options.partitionDeadline().toNanos(),
                false,
                options.measured(),
                options.reuse());
    }

    /** Whether to take a piece now. One that is refused is made again, which is no sign of a fault. */
    boolean hasRoomFor(TaskOutput piece) {
        if (piece.content() instanceof TaskOutput.Sent sent
                && sent.bytes() > 0
                && !gatewayRoom.hasRoomForPiece(this, sent.bytes())) {
            watchdog.forgive();
            return false;
        }
        return true;
    }

    /** Whether it waits for its client or its own operators, and not for its workers. */
    boolean hasRowsInHand() {
        return unmerged.bytes() > 0 || isCongested();
    }

    /** Whether it keeps anything, here or on workers, that only its end would free. */
    boolean holdsMemory() {
        return budget.usedBytes() > 0 || redoBudget.hasEarned();
    }

    void attempted(Counts counts) {
        results.count(counts);
        if (counts.retries() > 0) {
            watchdog.setBack();
        }
    }

    void setBack(Setback setback) {
        boolean isNews = switch (setback) {
            case Setback.CrowdedOut _ -> {
                watchdog.crowdedOut();
                yield false;
            }
            case Setback.CannotSpill(int node, var _) -> unfit.cannotSpill(node);
            case Setback.Unreached(int _, int reader, List<Integer> holders, boolean isProved) ->
                unfit.unreached(
                        reader,
                        holders.stream()
                                .filter(holder -> !health().isDown(holder))
                                .toList(),
                        isProved);
        };
        if (isNews) {
            schedulers.tellRelaysWhoIsUnfit();
        }
    }

    /** A piece has been made again and again on nodes that are cut off, and stays on this one. */
    void mustHold(int holder) {
        if (unfit.mustHold(holder)) {
            schedulers.tellRelaysWhoIsUnfit();
        }
    }

    /** While this holds no more work is handed out, so a slow client slows only its own query. */
    boolean isCongested() {
        return isTooMuchToWait(unmerged.bytes() + products.waitingBytes() + results.waitingBytes());
    }

    private boolean isTooMuchToWait(long bytes) {
        return bytes > 4 * sizes().mostBytesUnasked();
    }

    boolean isOver() {
        return over;
    }

    /** It has come nearer to its end, as it can only so often: a piece is accepted or given, or a pass launched. */
    void progressed() {
        progressedAt = host().nanos();
        stirredAt = progressedAt;
        stalledAt = progressedAt;
        watchdog.forgive();
        results.markStranded(false);
    }

    /** Told again and again while a job has only splits left that no replica can do. Other jobs may still be at work. */
    void stranded() {
        results.markStranded(stillNanos() > STANDSTILL && schedulers.oldestAttemptNanos() < STANDSTILL);
    }

    /** Some work is under way, though it may come to nothing. */
    void stirred() {
        stirredAt = host().nanos();
        stalledAt = stirredAt;
    }

    /** Notes work that only a standstill has brought about, and that so does not end it. */
    void withinStandstill(Runnable noting) {
        long before = stalledAt;
        noting.run();
        stalledAt = before;
    }

    /** Like {@link #stillNanos}, but it goes on counting once the passes that the standstill began have all ended. */
    long stalledNanos() {
        return stages.stream().anyMatch(Stage::isFillingStandstill) ? stillNanos() : host().nanos() - stalledAt;
    }

    /** For how long no more rows have seemed to be coming. Work that comes to nothing may stretch the wait, but not without end. */
    long quietNanos() {
        return Math.max(stillNanos(), (host().nanos() - progressedAt) / MOST_STRETCH);
    }

    long stillNanos() {
        return host().nanos() - stirredAt;
    }

    public long ageNanos() {
        return host().nanos() - startedAt;
    }

    private synchronized List<Stage> wire(Runnable wiring) {
        wiring.run();
        List<Stage> added = List.copyOf(newStages);
        newStages.clear();
        return added;
    }

    private SpillFile newSpillFile(boolean mirrored) throws IOException {
        note(Tactic.SPILL);
        return mirrored ? host().newMirroredSpillFile() : host().newSpillFile();
    }

    void failNow(Throwable failure) {
        if (!superseded) {
            results.fail(Errors.forClient(id.toString(), failure));
            end();
        }
    }

    private void end() {
        strand.stop();
        results.outlookKeeper().stop();
        decide(() -> {
            over = true;
            unmerged.close();
            schedulers.stop();
            budget.close();
            gatewayRoom.release(this, superseded);
            whenOver.run();
        });
    }
}
