package dev.tideline.dataflow.execution;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.spill.SpillLostException;
import dev.tideline.dataflow.gateway.Query;
import dev.tideline.dataflow.host.Durations;
import dev.tideline.operators.Filter;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.PhysicalNode;
import dev.tideline.plan.physical.PhysicalPlan;
import dev.tideline.plan.placement.HugeProducts;
import dev.tideline.plan.placement.LargeSteps;
import dev.tideline.plan.rewrite.DeferStepErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Starts a query over when a step outgrows the place that it was given, the gateway loses what it spilled, or other queries leave it no room. The new
 * plan knows which steps are large, and {@link SentRows} keeps it from repeating what the client already has. One of
 * these serves one run of the query, on its strand.
 */
public final class Replanning {
    /** What the earlier runs of a query have learnt, and sent. */
    public record Past(LargeSteps large, SentRows sent, ChosenRows chosen, int lostSpills, int crowdings) {
        public boolean hasSentRows() {
            return sent.count() > 0;
        }

        public static Past none() {
            return new Past(LargeSteps.NONE, new SentRows(), new ChosenRows(), 0, 0);
        }

        public Past knowing(LargeSteps more) {
            return new Past(hasSentRows() ? more.resuming(chosen.steps()) : more, sent, chosen, lostSpills, crowdings);
        }

        Past afterLostSpill() {
            return new Past(large, sent, chosen, lostSpills + 1, crowdings);
        }

        Past afterCrowding() {
            return new Past(large, sent, chosen, lostSpills, crowdings + 1);
        }
    }

    /** After this many losses the disk is not trusted again, and the rows must fit in memory. */
    private static final int MOST_LOST_SPILLS = 3;

    /** A query that others crowd out lets go of everything, and waits ever longer before it tries again. */
    private static final long FIRST_PAUSE = 20 * Durations.MILLISECOND;

    private static final int MOST_DOUBLINGS = 8;

    /** Each costs a run. After this many the rest are given up together, or a plan of hundreds of steps might run as often. */
    private static final int MOST_WRONG_HOPES = 16;

    private final Query query;
    private final Past past;
    private final Consumer<Past> runAgain;

    /** The nodes that may still outgrow the gateway, by id. While there are any, sent rows are remembered. */
    private final Map<Integer, PhysicalNode> growing = new TreeMap<>();

    private ResumePoint point;
    private PhysicalNode root;
    private SizeBounds bounds;
    private KeptForWorkers keptForWorkers;

    /** Whether a recursion runs on the workers. It could not spill if it were brought back to the gateway. */
    private boolean hasRounds;

    /** What to do while a {@link Fallback} can still resume. While there is one, sent rows are remembered. */
    private Optional<Runnable> resumeOnFallback = Optional.empty();

    private boolean holdsRowsBack;
    private Runnable fallBack = () -> {};

    /** Starts over with {@link DeferStepErrors}, if that would change anything. */
    private Runnable deferErrors = () -> {};

    public Replanning(Query query, Past past, Consumer<Past> runAgain) {
        this.query = query;
        this.past = past;
        this.runAgain = runAgain;
        query.recovery().ifSetBack(this::recover);
    }

    void follow(PhysicalPlan plan) {
        point = ResumePoint.of(plan, past.sent().kind());
        keptForWorkers = new KeptForWorkers(plan);
        if (!past.hasSentRows()) {
            // A fallback has other steps, which would not know what was chosen.
            past.chosen().reset(point.node().subtree(), keptForWorkers.isUnfinished() && resumeOnFallback.isEmpty());
        }
        point = point.repeating(past.chosen());
        root = plan.root();
        bounds = new SizeBounds(plan);
        hasRounds = plan.root().subtree().stream().anyMatch(node -> node.operation() instanceof Operation.Rounds);
        if (past.hasSentRows() && !point.isRepeatable()) {
            throw new SqlException(
                    SqlState.RESOURCE_LIMIT,
                    "The query had to start over after it had sent rows, and its new plan might give others. Give each "
                            + "LIMIT and each window an ORDER BY, or SET tideline.barriers = 'all'.");
        }
        // The gateway cannot watch what workers keep, so if one has no room, every hope about them is given up.
        query.recovery()
                .ifOutOfRoom(
                        () -> startOverIfNews(plan.root().subtree().stream().filter(node -> !node.isOnGateway())));
        query.recovery().ifOutOfRoom(this::keepRowsOnGateway);
    }

    /** The node's output, which ends any worry about its size when it finishes. */
    Sink untilFinished(PhysicalNode node, Sink out) {
        if (node.origin().thoughtSmall().isEmpty() && !(node.operation() instanceof Operation.Sort)) {
            return out;
        }
        if (!isStreamingProduct(node)
                || isTooMuch((long)
                        node.inputs().stream().mapToDouble(bounds::mostBytes).sum())) {
            growing.put(node.id(), node);
        }
        return Sink.of(isThoughtToGiveLittle(node) ? watchFanOut(node, out) : out::accept, () -> {
            growing.remove(node.id());
            out.finish();
        });
    }

    private static boolean isThoughtToGiveLittle(PhysicalNode node) {
        Plan step = node.origin().step().orElse(null);
        return node.operation() instanceof Operation.Join
                && node.origin().thoughtSmall().stream().anyMatch(small -> small == step);
    }

    /** A join that keeps little may still give far more rows than one thread should handle. */
    private Consumer<Batch> watchFanOut(PhysicalNode join, Sink out) {
        return whenTooMuch(() -> startOverIfLarge(join.origin().step().stream().toList()))
                .andThen(out::accept);
    }

    /** Applies a huge product's condition. If that proves to drop nearly all pairs, one thread is too few, and the workers take over. */
    Sink filterPairs(PhysicalNode product, Expression condition, Sink out) {
        growing.put(product.id(), product);
        AtomicLong tried = new AtomicLong();
        AtomicLong passed = new AtomicLong();
        Sink filter = new Filter(
                condition,
                Sink.of(
                        pairs -> {
                            passed.addAndGet(pairs.size());
                            out.accept(pairs);
                        },
                        out::finish));
        return Sink.of(
                pairs -> {
                    filter.accept(pairs);
                    if (HugeProducts.isSparse(tried.addAndGet(pairs.size()), passed.get())) {
                        startOverIfLarge(product.origin().step().stream().toList());
                    }
                },
                () -> {
                    growing.remove(product.id());
                    filter.finish();
                });
    }

    /** Adds up the bytes of batches, and reacts to each batch that leaves the total above the gateway's share. */
    private Consumer<Batch> whenTooMuch(Runnable react) {
        AtomicLong bytes = new AtomicLong();
        return batch -> {
            if (isTooMuch(bytes.addAndGet(Batches.bytes(batch)))) {
                react.run();
            }
        };
    }

    /** An operator's input, with a look at what it keeps after each batch. */
    Sink watchMemory(PhysicalNode node, MemoryBudget kept, Sink input) {
        return node.origin().thoughtSmall().isEmpty()
                ? input
                : Sink.of(
                        batch -> {
                            input.accept(batch);
                            if (kept.hasSpilled() || isTooMuch(kept.usedBytes())) {
                                startOverIfNews(Stream.of(node));
                            }
                        },
                        () -> {
                            // From now on it keeps no more, and on the workers its rows would be slow to leave.
                            if (isStreamingProduct(node)) {
                                growing.remove(node.id());
                            }
                            input.finish();
                        });
    }

    /** A join without keys, whose rows may be any number since they only pass through the gateway. */
    static boolean isStreamingProduct(PhysicalNode node) {
        return node.operation() instanceof Operation.Join(var join, var _)
                && join.hashableKeys().isEmpty()
                && !node.origin().thoughtSmall().isEmpty()
                && !isThoughtToGiveLittle(node);
    }

    /** The input of the barrier at which rows wait that the gateway is to store. */
    Sink watchRowsToStore(PhysicalNode barrier, Sink held) {
        long mostRows = query.sizes().mostRowsWrittenByGateway();
        AtomicLong rows = new AtomicLong();
        Runnable leaveGateway = () -> startOverIfNews(Stream.of(barrier));
        Consumer<Batch> countRows = batch -> {
            if (rows.addAndGet(batch.size()) > mostRows) {
                leaveGateway.run();
            }
        };
        return Sink.of(countRows.andThen(whenTooMuch(leaveGateway)).andThen(held::accept), held::finish);
    }

    /** The rows of an exchange that leaves the gateway, all of which are kept there. */
    Sink watchRows(PhysicalNode exchange, Sink workersSide) {
        Sink out = untilFinished(exchange, workersSide);
        return Sink.of(whenTooMuch(() -> startOverIfNews(Stream.of(exchange))).andThen(out::accept), () -> {
            keptForWorkers.finished(exchange);
            out.finish();
        });
    }

    /** Where the node's rows go. If it is the {@link ResumePoint}, those that an earlier run sent are dropped first. */
    Sink resuming(PhysicalNode node, Sink out) {
        if (node != point.node()) {
            return out;
        }
        MemoryBudget remembered = query.budget().child();
        Sink recording = Sink.of(
                batch -> {
                    if (!isRepeatable() && !past.hasSentRows() && batch.size() > 0) {
                        // A recursion cannot spill on the gateway, and this is its last chance to leave.
                        startOverIfNews(growing.values().stream().filter(this::isSafeInRounds));
                        giveUpRiskyHopes();
                    }
                    if (!point.isRepeatable() || !past.chosen().isEmpty()) {
                        deferErrorsWhileItCan();
                    }
                    if (!point.isOrdered()) {
                        keepOrForgetSentRows(remembered, batch);
                    }
                    past.sent().send(batch, point.kind(), out);
                },
                out::finish);
        return point.isOrdered()
                ? past.sent().skipInOrder(holdsRowsBack ? atTheEnd(recording) : recording)
                : past.sent().subtract(query.budget(), recording);
    }

    /**
     * Whether this is a recursion that has nothing to lose by moving. A LIMIT may get its rows late if a step on the workers lies
     * between, and with a step that chooses its rows, rounds cannot run ahead, and so take one for each hop.
     */
    private boolean isSafeInRounds(PhysicalNode node) {
        return node.origin().step().orElse(null) instanceof Plan.Recursion recursion
                && Plans.isRepeatable(recursion.step())
                && root.subtree().stream()
                        .filter(above -> above.operation() instanceof Operation.Limit)
                        .filter(limit -> beneathPromptSteps(limit.input()) != node)
                        .flatMap(limit -> limit.subtree().stream())
                        .noneMatch(beneath -> beneath == node);
    }

    /** Those pass on each round's rows at once, wherever the recursion runs. */
    private static PhysicalNode beneathPromptSteps(PhysicalNode node) {
        boolean isPrompt = switch (node.operation()) {
            case Operation.Filter _, Operation.Project _ -> true;
            case Operation.Aggregate grouping -> grouping.step().calls().isEmpty();
            default -> false;
        };
        return isPrompt ? beneathPromptSteps(node.input()) : node;
    }

    private Sink atTheEnd(Sink out) {
        List<Batch> held = new ArrayList<>();
        MemoryBudget memory = query.budget().child();
        return Sink.of(
                batch -> {
                    memory.reserve(Batches.bytes(batch));
                    held.add(batch);
                    if (isTooMuch(memory.usedBytes())) {
                        fallBack.run();
                    }
                },
                () -> {
                    memory.close();
                    held.forEach(out::accept);
                    out.finish();
                });
    }

    /** A step's input. If its result depends on their order, it begins with the rows that it took in earlier runs. */
    Sink choosingAsBefore(PhysicalNode node, Sink input) {
        Runnable moveWhileItCan = () -> {
            if (past.hasSentRows()) {
                startOverIfNews(growing.values().stream());
                giveUpRiskyHopes();
            }
        };
        return past.chosen().covers(node) ? past.chosen().feeding(node, input, query, moveWhileItCan) : input;
    }

    /** What is left of a LIMIT, once the rows that earlier runs gave it are taken into account. */
    Plan.Limit rest(PhysicalNode node, Plan.Limit limit) {
        long seen = node.input() == point.node() ? past.sent().count() : 0;
        long skipped = Math.min(seen, limit.offset());
        return new Plan.Limit(limit.input(), limit.offset() - skipped, Math.max(0, limit.count() - (seen - skipped)));
    }

    /** A window or percentile that is shuffled by hash has a key too large for one reducer. If it can, this starts over with ranges. */
    void foundHotKey(PhysicalNode window) {
        Plan step = window.origin().step().orElseThrow();
        if (!past.large().isSkewed(step) && canStartOver()) {
            startOver(past.knowing(past.large().plusSkewed(step)));
        }
    }

    /**
     * Call while wiring. An error may come from a value that USING KEY would have replaced, and the query then starts over
     * with {@link DeferStepErrors}. It does so at once if it may by then have sent too many rows to leave out.
     */
    public void deferErrorsIfNeeded(Plan steps, PhysicalPlan plan, Function<Plan, Consumer<Past>> prepare) {
        deferErrors = () -> DeferStepErrors.in(steps)
                .filter(_ -> canDeferErrors())
                .map(prepare)
                .ifPresent(run -> query.startOver(() -> run.accept(past)));
        query.recovery().ifValueFails(deferErrors);
        if (sendsDuringKeyedRounds(plan.root(), false)) {
            deferErrors.run();
        }
    }

    private static boolean sendsDuringKeyedRounds(PhysicalNode node, boolean besideOtherRows) {
        boolean beside = besideOtherRows || node.operation() instanceof Operation.Union;
        return node.operation() instanceof Operation.Rounds(var recursion, var _, boolean early)
                        && (early || beside)
                        && recursion.best().isPresent()
                || node.inputs().stream().anyMatch(input -> sendsDuringKeyedRounds(input, beside));
    }

    /** The next rows could not be left out of another run, so an error that USING KEY meets after them would stand. */
    private void deferErrorsWhileItCan() {
        if (canDeferErrors()
                && growing.values().stream()
                        .anyMatch(node -> node.operation() instanceof Operation.Recursion(var recursion)
                                && recursion.best().isPresent())) {
            deferErrors.run();
        }
    }

    /** Call while wiring. After an error in a value, the query starts over on the fallback's plan. */
    public void fallBackIfNeeded(Fallback fallback, Function<Plan, Consumer<Past>> prepare) {
        fallBack = () -> {
            if (!past.hasSentRows() || fallback.resumes() && canStartOver()) {
                fallback.plan().get().map(prepare).ifPresent(run -> query.startOver(() -> run.accept(past)));
                resumeOnFallback = Optional.empty();
            }
        };
        query.recovery().ifValueFails(fallBack);
        holdsRowsBack = fallback.earlyRows() == Fallback.EarlyRows.HELD_BACK;
        resumeOnFallback = switch (fallback.earlyRows()) {
            case NONE, HELD_BACK -> Optional.empty();
            case REMEMBERED -> Optional.of(fallBack);
            case REMEMBERED_WHILE_FEW -> Optional.of(() -> {});
        };
    }

    boolean trustsDisk() {
        return past.lostSpills() < MOST_LOST_SPILLS;
    }

    /**
     * The rows that are about to leave will keep the query from starting over. So it does that now, with a safer plan, if
     * the rows that the gateway keeps for workers could still prove too many.
     */
    private void giveUpRiskyHopes() {
        long mostBytes = query.sizes().memory().mostGatewayBytes();
        List<PhysicalNode> risky = keptForWorkers.thatMayOutgrow(mostBytes);
        startOverIfNews(risky.stream());
        if (!risky.isEmpty() && !hasRounds) {
            keepRowsOnGateway();
        }
    }

    private void keepRowsOnGateway() {
        if (!keptForWorkers.isEmpty() && !past.large().overflowedGateway() && canStartOver()) {
            startOver(past.knowing(past.large().overflowingGateway()));
        }
    }

    private void recover(RuntimeException setback) {
        if (setback instanceof SpillLostException) {
            if (!canStartOver()) {
                throw SentRows.cannotResume();
            }
            startOver(past.afterLostSpill());
        } else if (canStartOver()) {
            long pause = FIRST_PAUSE << Math.min(past.crowdings(), MOST_DOUBLINGS);
            query.startOver(() -> query.afterPause(pause, () -> runAgain.accept(past.afterCrowding())));
        }
    }

    /** A client that gets this many rows loses little by a safer plan, and without one they could not be remembered. */
    private void keepOrForgetSentRows(MemoryBudget remembered, Batch next) {
        if (!past.sent().areRemembered()) {
            return;
        }
        long bytes = past.sent().bytes() + Batches.bytes(next);
        if (isTooMuch(bytes) || !isRepeatable()) {
            // An error would come too late from here on, and timing must not decide whether there is one.
            resumeOnFallback.ifPresent(Runnable::run);
        }
        if (isTooMuch(bytes)) {
            startOverIfNews(growing.values().stream());
            giveUpRiskyHopes();
        }
        // Each round reserves memory here, so other queries can crowd a recursion out until its end.
        boolean mayStartOver =
                hasRounds || !growing.isEmpty() || resumeOnFallback.isPresent() || keptForWorkers.isUnfinished();
        if (!mayStartOver || !isRepeatable() || isTooMuch(bytes)) {
            deferErrorsWhileItCan();
            past.sent().forget();
            remembered.close();
        } else {
            remembered.reserve(bytes - remembered.usedBytes());
        }
    }

    private boolean isTooMuch(long bytes) {
        return bytes > query.sizes().memory().mostGatewayBytes();
    }

    /** If it is news that the steps behind these nodes are large, starts over if it can, and then does not return. */
    private void startOverIfNews(Stream<PhysicalNode> nodes) {
        startOverIfLarge(
                nodes.flatMap(node -> node.origin().thoughtSmall().stream()).toList());
    }

    void startOverIfLarge(List<Plan> steps) {
        if (!steps.stream().allMatch(past.large()::contains) && canStartOver()) {
            LargeSteps large = past.large().plus(steps);
            boolean givesUp = past.large().count() >= MOST_WRONG_HOPES && !past.hasSentRows();
            startOver(past.knowing(givesUp ? large.plus(hopesLeft()) : large));
        }
    }

    private List<Plan> hopesLeft() {
        return growing.values().stream()
                .flatMap(node -> node.origin().thoughtSmall().stream())
                .toList();
    }

    private void startOver(Past more) {
        query.startOver(() -> runAgain.accept(more));
    }

    /** That plan has other steps, which would not know what the LIMITs and windows chose. */
    private boolean canDeferErrors() {
        return canStartOver() && (!past.hasSentRows() || past.chosen().isEmpty());
    }

    private boolean isRepeatable() {
        return point.isRepeatable() && past.chosen().areRemembered();
    }

    private boolean canStartOver() {
        // A run that is still being planned has changed nothing.
        return point == null
                || past.sent().count() == 0
                || isRepeatable() && past.sent().canBeLeftOut();
    }
}
