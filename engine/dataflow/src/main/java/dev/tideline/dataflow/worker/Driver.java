package dev.tideline.dataflow.worker;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;

import dev.tideline.columns.Batch;
import dev.tideline.columns.KeyRange;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentUnavailableException;
import dev.tideline.columns.spill.SpillLostException;
import dev.tideline.columns.table.RowChanges;
import dev.tideline.columns.table.RowChecksum;
import dev.tideline.columns.table.Segment;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.measure.Gauges;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.Message.Returned.Reason;
import dev.tideline.dataflow.protocol.OutputSpec;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.dataflow.protocol.TaskOutput;
import dev.tideline.dataflow.reuse.Reuse;
import dev.tideline.dataflow.write.SegmentMaker;
import dev.tideline.dataflow.write.UnsentSegments;
import dev.tideline.operators.scan.Scanner;
import dev.tideline.operators.state.Reservation;
import dev.tideline.operators.state.SizeHint;
import dev.tideline.plan.physical.FileAccess;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.OutputForm;
import dev.tideline.plan.physical.PlanFragment;
import dev.tideline.plan.source.SourceSplit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One core's part in a job. It runs a task to the end before adding its rows to the draft, so a
 * failure costs that one split and never those that went before it.
 */
final class Driver {
    /** A piece is all or nothing, so this bounds the work that a lost one wastes. */
    private static final long OLDEST_DRAFT = 500 * MILLISECOND;

    /** A held piece is lost with its node anyway, so in a long job it may grow: larger ones are read in finer ranges. */
    private static final long OLDEST_HELD_DRAFT = 8 * SECOND;

    /** The first attempt at any of its splits may yet be delivered, and then this whole piece is refused. */
    private static final long OLDEST_SECOND_ATTEMPT = 50 * MILLISECOND;

    private static final long OLDEST_URGENT_LOOKUP = 200 * MILLISECOND;

    private static final int LEAST_ROWS_THAT_TELL = 4096;
    private static final int SCANNERS_PER_BUDGET = 48;
    private static final long MOST_SENT_ROWS = 1 << 18;
    private static final long MOST_HELD_ROWS = 1 << 21;

    private static final long MOST_EARLY_INTERVAL = 64 * MILLISECOND;

    private final TaskQueue taskQueue;
    private final Host host;
    private final Reservation scannerMemory;
    private final TaskGrant grant;
    private final MergePolicy merging = new MergePolicy();
    private final SizeHint sizeHints = new SizeHint();
    private Scanner scanner;
    private OutputBuffer first;
    private OutputBuffer apart;
    private SharedDraft shared;

    /** First rows leave at once. Later pieces wait ever longer, since larger ones merge more before they travel. */
    private long earlyInterval;

    /** Fresh segments come first and are seldom cached yet, which says nothing of the rest of their table. */
    private boolean readsFresh;

    private boolean isLookup;
    private boolean hasReused;

    Driver(TaskQueue taskQueue, Host host, boolean alone) {
        this.taskQueue = taskQueue;
        this.host = host;
        this.earlyInterval = taskQueue.firstEarlyNanos();
        this.grant = new TaskGrant(taskQueue.budget(), host, alone);
        this.scannerMemory = new Reservation(taskQueue.budget());
    }

    TaskGrant grant() {
        return grant;
    }

    /** Whether it should keep its core, since a turn lost to a heavy query's task would take longer than all its work. */
    boolean isYoungLookup() {
        return isLookup && taskQueue.ageNanos() < OLDEST_URGENT_LOOKUP;
    }

    /** @param scratch for this task alone */
    void run(Task task, MemoryBudget scratch) {
        Job job = taskQueue.fragment().job();
        try {
            Reuse.Slot slot =
                    taskQueue.isRollCall() ? Reuse.NO_SLOT : taskQueue.reuse().slot(task.work());
            hasReused |= slot.isQuick() && taskQueue.reuse().expectsHits();
            if (taskQueue.putsOff(task, slot.isQuick())) {
                return;
            }
            boolean together = slot.isQuick() || slot.isRepeat() || !merging.outgrowsCache(task, job.output());
            List<Task> sound = new ArrayList<>();
            for (Task part : task.parts()) {
                InjectedFailure injectedFailure =
                        InjectedFailure.draw(host, job.policy().failureRate());
                if (injectedFailure == InjectedFailure.NOWHERE && together) {
                    sound.add(part);
                } else {
                    run(part, part == task ? slot : Reuse.NO_SLOT, injectedFailure, scratch);
                }
            }
            if (sound.size() == task.parts().size()) {
                run(task, slot, InjectedFailure.NOWHERE, scratch);
            } else if (!sound.isEmpty()) {
                run(Task.of(sound), Reuse.NO_SLOT, InjectedFailure.NOWHERE, scratch);
            }
        } catch (SegmentUnavailableException missing) {
            taskQueue.lacksCopy(task, missing);
        }
    }

    private void run(Task task, Reuse.Slot slot, InjectedFailure injectedFailure, MemoryBudget scratch) {
        Job job = taskQueue.fragment().job();
        try {
            if (job.output().route() instanceof OutputSpec.Route.Store route
                    && route.folder().isPresent()) {
                export(task, route, injectedFailure, scratch);
            } else if (job.output().route() instanceof OutputSpec.Route.Store route) {
                write(task, route, injectedFailure, scratch);
            } else {
                collect(task, job, slot, injectedFailure, scratch);
            }
        } catch (InjectedFailure.Failure _) {
            taskQueue.reports().giveBack(task.split(), Reason.FAILED);
        } catch (SegmentUnavailableException missing) {
            taskQueue.lacksCopy(task, missing);
        }
    }

    /** Takes one step of a pass over a partition. */
    void pile(Task step, PartitionPass pass, MemoryBudget scratch) {
        long startedAt = host.nanos();
        Fragment fragment = taskQueue.fragment();
        SplitData.Scan morsels = (SplitData.Scan) step.work();
        PassInput input = fragment.passInputOf(morsels);
        try {
            FragmentRun run = new FragmentRun(
                    fragment, morsels, Map.of(), scratch, Gauges.OFF, new Reading(step, InjectedFailure.NOWHERE));
            pass.filtering().flatMap(how -> how.filterOf(input)).ifPresent(filter -> {
                scratch.reserve((long) Long.BYTES * filter.words().length);
                run.filter(input.steps(), List.of(filter));
            });
            run.run(input.steps(), false, input.into(pass.pilesOf(input), scratch));
            pass.filtering().ifPresent(how -> how.piled(input, pass.pilesOf(input), scratch));
            pass.finishStep(host.nanos() - startedAt);
        } catch (SegmentUnavailableException missing) {
            pass.fail(missing, taskQueue.readAhead());
        }
    }

    /** Nothing leaves this node until the attempt has made all its segments, so most failures leave no files. */
    private void write(Task task, OutputSpec.Route.Store route, InjectedFailure injectedFailure, MemoryBudget scratch) {
        long mostBytes = host.sizes().memory().mostDraftBytes();
        UnsentSegments segments = new UnsentSegments(taskQueue.budget(), mostBytes / 4);
        try {
            int turn = (int) (host.random() >>> 48);
            Sink maker = SegmentMaker.of(route.write(), turn, mostBytes, scratch, segments);
            attempt(
                    task,
                    injectedFailure,
                    scratch,
                    Gauges.of(taskQueue.fragment().job(), host::nanos),
                    maker);
            maker.finish();
        } catch (SpillLostException _) {
            segments.close();
            taskQueue.reports().giveBack(task.split(), Reason.FAILED);
            return;
        } catch (RuntimeException failure) {
            segments.close();
            throw failure;
        }
        if (injectedFailure == InjectedFailure.AFTER_DELIVERY) {
            taskQueue.reports().giveBack(task.split(), Reason.FAILED);
        }
        taskQueue.store(task.split(), route, segments);
    }

    private void export(
            Task task, OutputSpec.Route.Store route, InjectedFailure injectedFailure, MemoryBudget scratch) {
        try (FileAccess.Writing files = host.files()
                .create(route.folder().orElseThrow(), route.write().table().columns(), scratch)) {
            attempt(
                    task,
                    injectedFailure,
                    scratch,
                    Gauges.OFF,
                    Sink.of(
                            rows -> {
                                if (rows.size() > 0) {
                                    files.write(rows);
                                }
                            },
                            () -> {}));
            TaskOutput.Written written =
                    new TaskOutput.Written(List.of(), RowChecksum.EMPTY, RowChanges.Totals.NONE, files.finish());
            if (injectedFailure == InjectedFailure.AFTER_DELIVERY) {
                taskQueue.reports().giveBack(task.split(), Reason.FAILED);
            }
            taskQueue.reports().deliver(task.split(), written);
        } catch (SpillLostException _) {
            taskQueue.reports().giveBack(task.split(), Reason.FAILED);
        }
    }

    private void collect(Task task, Job job, Reuse.Slot slot, InjectedFailure injectedFailure, MemoryBudget scratch) {
        try (AttemptOutput result =
                new AttemptOutput(job, taskQueue.shuffleStore(), scratch, Gauges.of(job, host::nanos), host.sizes())) {
            try {
                if (slot.find().orElse(null) instanceof Reuse.State kept) {
                    reuse(task, kept, injectedFailure, result);
                } else if (attempt(task, injectedFailure, scratch, result.gauges(), untilEnough(task, result))) {
                    slot.offer(result.rowsInHand(), result::state);
                } else {
                    result.close();
                }
            } catch (AttemptOutput.Enough _) {
                confirmData(task);
            } catch (SpillLostException | ShardIndex.LostException _) {
                // A loss after this point would be a draft's, and so is the whole job's.
                task.parts().forEach(part -> taskQueue.reports().giveBack(part.split(), Reason.FAILED));
                return;
            }
            if (injectedFailure == InjectedFailure.AFTER_DELIVERY) {
                taskQueue.reports().giveBack(task.split(), Reason.FAILED);
                OutputBuffer alone = newDraft();
                alone.add(task.splits(), result);
                taskQueue.deliver(alone);
            } else if (task.apart()) {
                apart = apart == null ? newDraft() : apart;
                apart.add(task.splits(), result);
            } else if (!share(task, result)) {
                if (first != null && !task.bundled().isEmpty() && first.hasAny(task.splits())) {
                    // Its other splits may be new.
                    taskQueue.deliver(first);
                    first = null;
                }
                first = first == null ? newDraft() : first;
                first.add(task.splits(), result);
                merging.note(task, job.output(), taskQueue.fragment().joins(), result.rows(), first.rows());
            }
        }
    }

    /** False if the result is for this driver's own draft. */
    private boolean share(Task task, AttemptOutput result) {
        OptionalLong groups = taskQueue.sharedDrafts().groupsIfShared(task, result);
        if (groups.isEmpty()) {
            return false;
        }
        shared = shared == null ? taskQueue.sharedDrafts().join() : shared;
        Fragment fragment = taskQueue.fragment();
        merging.note(task, fragment.job().output(), fragment.joins(), result.rows(), groups.getAsLong());
        // A lone split that is there already is simply dropped.
        return shared.add(task.splits(), result) || task.bundled().isEmpty();
    }

    private void reuse(Task task, Reuse.State kept, InjectedFailure injectedFailure, AttemptOutput result) {
        List.of(InjectedFailure.BEFORE_READING, InjectedFailure.MIDWAY, InjectedFailure.BEFORE_DELIVERY)
                .forEach(injectedFailure::failAt);
        result.restore(kept);
        result.gauges().reused(task.work().weight());
    }

    /** A join may make billions of rows from one batch, so beneath a LIMIT it is stopped as soon as it has given enough. */
    private Sink untilEnough(Task task, AttemptOutput result) {
        Sink sink = result.sink(
                merging.mergesAtOnce(task, taskQueue.fragment().job().output()));
        OptionalLong wanted = result.mostRowsWanted();
        if (wanted.isEmpty() || !taskQueue.fragment().joins() || task.claim() != null) {
            return sink;
        }
        return Sink.of(
                rows -> {
                    sink.accept(rows);
                    if (result.rows() >= wanted.getAsLong()) {
                        throw new AttemptOutput.Enough();
                    }
                },
                sink::finish);
    }

    /** A split counts only where all its data is, even if some of it is not needed. */
    private void confirmData(Task task) {
        if (task.work() instanceof SplitData.Scan scan) {
            scan.allMorsels().forEach(taskQueue.readAhead()::open);
        }
    }

    /** Delivers the drafts that are due, given the task that comes next, if any. */
    void deliverDue(@Nullable Task next) {
        keepScannerIfCheap(next);
        if (apart != null
                && (next == null
                        || !next.apart()
                        || host.nanos() - apart.startedAt() > OLDEST_SECOND_ATTEMPT
                        || isDue(apart))) {
            taskQueue.deliver(apart);
            apart = null;
        }
        // Were this node hedged while it reads, whatever it had not delivered would be read by another.
        boolean endsHits = hasReused && taskQueue.hasOnlyMisses();
        hasReused &= !endsHits;
        if (shared != null && (shared.isDue(host.nanos(), oldestHeldNanos()) || next == null || endsHits)) {
            if (shared.leave()) {
                taskQueue.deliver(shared);
            }
            shared = null;
        }
        if (first != null && (next == null || endsHits || isDue(first))) {
            taskQueue.deliver(first);
            first = null;
            earlyInterval = Math.clamp(3 * earlyInterval, taskQueue.tempo().earlyNanos(), MOST_EARLY_INTERVAL);
        }
    }

    /** Its arrays only save time. Nobody says when a job is over, and a query may have hundreds. */
    private void keepScannerIfCheap(Task next) {
        MemoryBudget budget = taskQueue.budget();
        if (scanner != null
                && (next == null && host.computeBacklog() > 0
                        || scanner.retainedBytes() > budget.limitBytes() / SCANNERS_PER_BUDGET
                        || budget.isTight())) {
            scanner = null;
        }
        scannerMemory.resize(scanner == null ? 0 : scanner.retainedBytes());
    }

    private boolean isDue(OutputBuffer outputBuffer) {
        long age = host.nanos() - outputBuffer.startedAt();
        return outputBuffer.isLarge(host.sizes().memory().mostDraftBytes())
                || switch (taskQueue.fragment().job().output().route()) {
                    case OutputSpec.Route.Send(boolean early) ->
                        age > OLDEST_DRAFT
                                || outputBuffer.rows() >= MOST_SENT_ROWS
                                || early && outputBuffer.rows() > 0 && age >= earlyInterval;
                    case OutputSpec.Route.Store _, OutputSpec.Route.InTurn _ -> true;
                    case OutputSpec.Route.Hold _ -> age > oldestHeldNanos() || outputBuffer.rows() >= MOST_HELD_ROWS;
                };
    }

    private long oldestHeldNanos() {
        return Math.clamp(taskQueue.ageNanos() / 8, OLDEST_DRAFT, OLDEST_HELD_DRAFT);
    }

    /** Finishes the sink after each slice of a shuffle. Returns false if a roll call has cut the attempt short. */
    private boolean attempt(
            Task task, InjectedFailure injectedFailure, MemoryBudget scratch, Gauges gauges, Sink result) {
        injectedFailure.failAt(InjectedFailure.BEFORE_READING);
        // Earlier splits' rows have been merged into groups, which keep none of the scanned arrays.
        if (scanner != null && taskQueue.fragment().job().output().form() instanceof OutputForm.Partials) {
            scanner.recycle();
        }

        readsFresh = task.work() instanceof SplitData.Scan read && read.partition() == Segment.FRESH;
        PartitionPass pass = taskQueue.isRollCall() ? null : taskQueue.passes().of(task);
        Sink out = Sink.of(
                batch -> {
                    result.accept(batch);
                    injectedFailure.failAt(InjectedFailure.MIDWAY);
                },
                pass == null ? result::finish : () -> {});
        Fragment fragment =
                task.work() instanceof SplitData.Scan scan && !scan.partners().isEmpty()
                        ? taskQueue.fragment().with(scan.partners(), scratch)
                        : taskQueue.fragment();
        if (task.work() instanceof SplitData.Scan scan && !scan.neighbours().isEmpty() && pass == null) {
            // A join may skip one side.
            confirmData(task);
        }
        SplitData work = task.work() instanceof SplitData.Scan scan && pass == null
                ? taskQueue.withFreshRows(scan)
                : task.work();
        BiConsumer<Map<Integer, Iterable<Batch>>, ShardIndex> run = (slice, index) -> {
            Map<Integer, Iterable<Batch>> inputs = new TreeMap<>(slice);
            inputs.replaceAll((_, rows) -> host.asArrived(rows));
            try (MemoryBudget operators = scratch.child()) {
                new FragmentRun(fragment, work, inputs, operators, gauges, new Reading(task, injectedFailure))
                        .run(
                                index,
                                result.keepsBatches() ? gauges.leaving(out) : Sink.keepingNothing(gauges.leaving(out)));
            } catch (SpillLostException lost) {
                if (pass != null) {
                    pass.fail(lost, taskQueue.readAhead());
                }
                throw lost;
            }
        };
        if (task.claim() == null || !runWithIndex(task, run)) {
            for (Map<Integer, Iterable<Batch>> slice :
                    pass == null ? task.slices(taskQueue.fragment().hashesRows()) : slices(task, pass, gauges)) {
                run.accept(slice, null);
                if (taskQueue.isRollCall()) {
                    break;
                }
            }
        }
        if (taskQueue.isRollCall()) {
            return false;
        }
        injectedFailure.failAt(InjectedFailure.BEFORE_DELIVERY);
        return true;
    }

    /** A key range's rows, and its part of the readings of the pass that piled them. */
    private List<Map<Integer, Iterable<Batch>>> slices(Task task, PartitionPass pass, Gauges gauges) {
        SplitData.Scan split = (SplitData.Scan) task.work();
        Fragment fragment = taskQueue.fragment();
        for (PassInput input : fragment.passInputs()) {
            PlanFragment scan = input.node().source();
            long stored = fragment.morsels(scan, split).stream()
                    .mapToLong(morsel -> morsel.toRow() - morsel.fromRow())
                    .sum();
            gauges.scanned(scan, split.range().shareOf(stored), (long)
                    ((double) pass.nanosFor(split.range()) * stored / split.storedRows()));
        }
        return pass.slices(split.range(), fragment.passInputs());
    }

    /** The index is all the state there is, so the rows need not be taken a slice at a time. False if there is none. */
    private boolean runWithIndex(Task task, BiConsumer<Map<Integer, Iterable<Batch>>, ShardIndex> run) {
        IndexCache.Claim claim = task.claim();
        int input = claim.wanted().input();
        Operation reader = taskQueue
                .fragment()
                .job()
                .fragment()
                .readerOf(input)
                .orElseThrow()
                .operation();
        Map<Integer, Iterable<Batch>> rows = task.fetched().whole();
        return claim.cache().lend(claim, reader, host.asArrived(rows.get(input)), index -> run.accept(rows, index));
    }

    /** Reads an attempt's morsels. */
    private final class Reading implements FragmentRun.Context {
        private final Task task;
        private final InjectedFailure injectedFailure;

        /** For the rest of a scan that the job does not read ahead: one in its first task, or with a scanner of its own. */
        private @Nullable ReadAhead ofScan;

        Reading(Task task, InjectedFailure injectedFailure) {
            this.task = task;
            this.injectedFailure = injectedFailure;
        }

        @Override
        public boolean isRollCall() {
            return taskQueue.isRollCall();
        }

        @Override
        public void scan(
                List<SplitData.Morsel> rest, KeyRange keys, Supplier<Scanner> scanners, boolean keepsRows, Sink sink) {
            SplitData.Morsel morsel = rest.getFirst();
            SegmentReader reader = (ofScan == null ? taskQueue.readAhead() : ofScan).open(morsel);
            if (isRollCall()) {
                return;
            }
            Scanner used = scanners.get();
            Sink next = taskQueue.untilStopped(keepsRows ? sink : used.recycling(sink));
            used.numberRowsFrom(morsel.leftOut());
            isLookup = used.isLookup();
            // Other disks, and jobs that want the same chunks, need not wait until that read is over.
            reader.beforeHeavyRead(() -> noteMiss(rest, keys, used, reader, true));
            used.scan(morsel.segment(), reader, morsel.fromRow(), morsel.toRow(), morsel.deleted(), keys, next);
            if (reader.hasReadDisk()) {
                taskQueue.reuse().noteDiskRead();
                noteMiss(rest, keys, used, reader, rest.size() > 1);
            } else {
                taskQueue.readAhead().foundCached();
                if (ofScan != null) {
                    ofScan.foundCached();
                }
            }
        }

        /** @param staysBusy this driver will not be back at the queue soon */
        private void noteMiss(
                List<SplitData.Morsel> rest, KeyRange keys, Scanner used, SegmentReader reader, boolean staysBusy) {
            boolean wasReading = taskQueue.readAhead().isReading();
            if (used == scanner && !readsFresh && !isYoungLookup()) {
                taskQueue.readAhead().neededDisk(used.forecast(), isLookup, reader, rest.getFirst());
            }
            if (!isLookup && rest.size() > 1) {
                readRestAhead(rest, keys, used, reader);
            } else if (ofScan != null) {
                ofScan.foundCached();
            }
            if (!wasReading && staysBusy) {
                taskQueue.readAheadSoon();
            }
        }

        /** A partition's few fresh rows are seldom cached yet, which says nothing of the others. */
        private void readRestAhead(List<SplitData.Morsel> rest, KeyRange keys, Scanner used, SegmentReader reader) {
            SplitData.Morsel last = rest.getFirst();
            if (ofScan != null) {
                ofScan.neededDisk(used.forecast(), false, reader, last);
            } else if (!readsFresh
                    && last.toRow() - last.fromRow() >= LEAST_ROWS_THAT_TELL
                    && !taskQueue.readAhead().covers(rest.get(1))) {
                ofScan = taskQueue.readAhead().another();
                ofScan.neededDisk(used.forecast(), false, reader, last);
                ofScan.follow(task.reading(rest.subList(1, rest.size()), keys));
            }
        }

        @Override
        public void endScan() {
            if (ofScan != null) {
                ofScan.forgetAll();
                ofScan = null;
            }
        }

        @Override
        public void scan(List<SourceSplit> rest, Supplier<Scanner> scanners, boolean keepsRows, Sink sink) {
            Scanner used = scanners.get();
            Sink next = taskQueue.untilStopped(keepsRows ? sink : used.recycling(sink));
            taskQueue
                    .readAhead()
                    .files()
                    .read(
                            rest,
                            part -> used.scan(
                                    part.id(), part.rows(), 0, part.rows().rows(), part.deleted(), KeyRange.ALL, next));
        }

        @Override
        public Scanner keptScanner(Supplier<Scanner> fresh) {
            scanner = scanner == null ? fresh.get() : scanner;
            return scanner;
        }

        @Override
        public SizeHint sizeHint(PlanFragment node) {
            return taskQueue.budget().isTight() ? SizeHint.NONE : sizeHints.part(node.id());
        }

        @Override
        public void beforeFinishing() {
            injectedFailure.failAt(InjectedFailure.MIDWAY);
        }
    }

    private OutputBuffer newDraft() {
        return new OutputBuffer(
                taskQueue.fragment().job(),
                taskQueue.shuffleStore(),
                taskQueue.budgetForDraft(),
                host.nanos(),
                taskQueue.mostSentStates());
    }
}
