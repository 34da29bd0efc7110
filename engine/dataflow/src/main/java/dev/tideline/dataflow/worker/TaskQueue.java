package dev.tideline.dataflow.worker;

import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.segment.DiskLoad;
import dev.tideline.columns.segment.SegmentSink;
import dev.tideline.columns.segment.SegmentSource;
import dev.tideline.columns.segment.SegmentUnavailableException;
import dev.tideline.columns.table.Cells;
import dev.tideline.dataflow.host.Durations;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.host.ProcessorMeter;
import dev.tideline.dataflow.host.Tempo;
import dev.tideline.dataflow.measure.JobTimeline;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.JobId;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.Message.Returned.Reason;
import dev.tideline.dataflow.protocol.Outbox;
import dev.tideline.dataflow.protocol.OutputSpec;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.dataflow.protocol.TaskOutput;
import dev.tideline.dataflow.reuse.KeptBroadcasts;
import dev.tideline.dataflow.reuse.Reuse;
import dev.tideline.dataflow.shuffle.FetchRequests;
import dev.tideline.dataflow.shuffle.ShuffleStore;
import dev.tideline.dataflow.write.UnsentSegments;
import dev.tideline.dataflow.write.WriteBehind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's queue of tasks for one job. The control thread adds to it, and drivers take from it. */
final class TaskQueue {

    private static final Logger LOG = LoggerFactory.getLogger(TaskQueue.class);

    /** A node is far behind if it has so many times what it has done still to do, when others have finished. */
    private static final int FAR_BEHIND_TIMES = 2;

    /** Longer work is evened out by recalls, which do not move all of it. */
    private static final long MOST_NANOS_HANDED_BACK = 100 * Durations.MILLISECOND;

    private final Outbox post;
    private final Host host;
    private final JobId id;
    private final byte[] definition;

    /** If this node schedules the job, its broadcasts are shared and not decoded. */
    private final Optional<Job> ownJob;

    private final ReadAhead readAhead;
    private final FreshReads fresh;
    private final MemoryBudget budget;
    private final ShuffleStore shuffleStore;
    private final IntFunction<IndexCache> indexes;
    private final Fetches fetches;
    private final PartitionPasses passes;
    private final WriteBehind writeBehind;
    private final Siblings siblings;
    private final JobReports reports;
    private final SharedDrafts sharedDrafts;
    private final DriverTurns turns;
    private final JobTimeline timeline;

    private final long startedAt;

    private final AtomicInteger running = new AtomicInteger();
    private final WaitingCrew building = new WaitingCrew();
    private final SegmentSource segments;
    private volatile Fragment fragment;
    private volatile Reuse reuse;
    private volatile boolean rollCall;
    private volatile boolean stopped;
    private volatile boolean holdsPiece;

    // Guarded by this.
    private final ArrayDeque<Task> queue = new ArrayDeque<>();
    private final ArrayDeque<Driver> idleDrivers = new ArrayDeque<>();
    private final HitsFirst hitsFirst = new HitsFirst();
    private int sequence;
    private long queuedWeight;
    private long reportBelowWeight;
    private long bytesSinceAsked;
    private long idleSince;
    private boolean isAtWork;
    private boolean hasLastPortion;
    private long takenWeight;
    private boolean hasAskedForWholeShare;
    private boolean isHeldBack;

    TaskQueue(
            FetchRequests requests,
            JobId id,
            byte[] definition,
            Optional<Job> ownJob,
            SegmentSource segments,
            SegmentSink sink,
            MemoryBudget budget,
            ShuffleStore shuffleStore,
            IntFunction<IndexCache> indexes,
            Siblings siblings) {
        this.siblings = siblings;
        this.segments = segments;
        this.post = requests.post();
        this.host = post.host();
        ProcessorMeter processor = new ProcessorMeter(host);
        this.id = id;
        this.definition = definition;
        this.ownJob = ownJob;
        this.readAhead = new ReadAhead(siblings.sharedPass(), siblings.reads(), budget);
        this.fresh = new FreshReads(host, segments);
        this.budget = budget;
        this.shuffleStore = shuffleStore;
        this.indexes = indexes;
        this.writeBehind = new WriteBehind(host, sink, budget);
        this.fetches = new Fetches(requests, id, this, siblings);
        this.passes = new PartitionPasses(host, budget, readAhead, work -> host.compute(() -> orFail(work)));
        this.sharedDrafts = new SharedDrafts(this, host);
        this.startedAt = host.nanos();
        this.idleSince = startedAt;
        this.reports = new JobReports(post, id, budget, siblings, processor);
        this.timeline = new JobTimeline(host, id.query());
        this.turns = new DriverTurns(
                this, host, siblings.seniority(), siblings.reads(), processor, timeline, readAhead, fresh, writeBehind);
        for (int core = 0; core < host.cores(); core++) {
            idleDrivers.add(new Driver(this, host, siblings.runAlone()));
        }
    }

    synchronized void add(Message.Assign assign) {
        List<SplitData> work = assign.allWork();
        rollCall |= assign.rollCall();
        if (assign.sequence() > sequence) {
            sequence = assign.sequence();
            hasLastPortion = assign.last();
            fetches.relocate(assign.shuffled());
        }
        List<Task> ready = new ArrayList<>();
        for (int i = 0; i < assign.splits().length; i++) {
            int split = assign.splits()[i];

            switch (work.get(i)) {
                case SplitData.Scan _, SplitData.Sourced _, SplitData.Inline _ ->
                    ready.add(new Task(split, work.get(i), assign.apart(), null));
                case SplitData.Buckets _, SplitData.Ranges _ -> {
                    queuedWeight += work.get(i).weight();
                    fetches.add(split, work.get(i), assign.apart());
                }
            }
        }
        for (Task task : Bundles.of(ready, assign.splitsPerTask(), host.sizes().mostJoinedRows(), this::diskOf)) {
            queuedWeight += task.work().weight();
            siblings.reads().expect(task.work().weight());
            enqueue(task);
        }
        // Asking early keeps the queue from running dry while the answer travels.
        reportBelowWeight = Math.max(queuedWeight / 3, weightToFetchAhead(work));
        bytesSinceAsked = 0;
        readAheadSoon();
    }

    private int diskOf(SplitData.Morsel morsel) {
        return segments.diskCount() == 1 ? 0 : segments.diskOf(morsel.segment(), morsel.checksum());
    }

    /** A large reduce split may be a whole portion. The next must be known while it runs, or no fetch would overlap it. */
    private long weightToFetchAhead(List<SplitData> work) {
        return !work.isEmpty()
                        && work.getLast().shuffled().orElse(null) instanceof SplitData.Buckets split
                        && split.weight() >= host.sizes().leastPortionRows()
                ? split.weight() * host.cores()
                : 0;
    }

    /**
     * Gives back splits from the end of the line. It keeps one for each free core, or a split could be passed round for ever.
     * Unless it is far behind, it also keeps those that it will read for another job anyway.
     */
    void recall(Message.Recall recall) {
        giveBack(recall, false);
    }

    /**
     * The node is full for the moment, so the end of a short scan had better be done by its other replicas. Returns whether
     * next to nothing is left here.
     *
     * @param usedNanos for how long the query has had the mean core
     */
    synchronized boolean handBack(long usedNanos) {
        boolean isShortScan = hasFragment()
                && hasLastPortion
                && fetches.isIdle()
                && fragment.job().policy().hedging()
                && !readAhead.isReading()
                && (double) usedNanos * queuedWeight <= (double) MOST_NANOS_HANDED_BACK * takenWeight
                && queue.stream()
                        .allMatch(task -> task.work() instanceof SplitData.Scan scan
                                && scan.keys().isEmpty());
        if (isShortScan && queuedWeight > host.sizes().leastPortionRows() && queue.size() > 1) {
            int[] all = queue.stream()
                    .filter(task -> !task.apart())
                    .map(Task::splits)
                    .flatMapToInt(IntStream::of)
                    .toArray();
            giveBack(new Message.Recall(id, all, true), true);
        }
        return isShortScan;
    }

    private synchronized void giveBack(Message.Recall recall, boolean isFull) {
        Set<Integer> wanted = IntStream.of(recall.splits()).boxed().collect(Collectors.toSet());
        int unstarted = queue.size() + fetches.count();
        int most =
                Math.min(recall.all() ? unstarted : fairToGive(unstarted), unstarted - (host.cores() - running.get()));
        List<Task> dropped = new ArrayList<>(fetches.dropLast(most, wanted));
        List<Task> remnants = new ArrayList<>();
        int left = most - dropped.size();
        boolean keepsShared = !recall.all() && queuedWeight < FAR_BEHIND_TIMES * takenWeight;
        readAhead.sortByProgress(queue);
        for (Iterator<Task> tail = queue.descendingIterator(); left > 0 && tail.hasNext(); ) {
            Task last = tail.next();
            List<Task> parts = last.parts();
            List<Task> kept = parts.stream()
                    .filter(part -> !wanted.contains(part.split()))
                    .toList();
            if (kept.size() < parts.size() && !(keepsShared && readAhead.isShared(last))) {
                tail.remove();
                readAhead.release(last);
                left--;
                List<Task> given = parts.stream()
                        .filter(part -> wanted.contains(part.split()))
                        .toList();
                given.forEach(this::release);
                dropped.addAll(given);
                if (!kept.isEmpty()) {
                    remnants.add(Task.of(kept));
                }
            }
        }
        queue.addAll(remnants.reversed());
        hitsFirst.noteNewTask();
        dropped.forEach(task -> queuedWeight -= task.work().weight());
        post.reply(
                new Message.Recalled(id, dropped.stream().mapToInt(Task::split).toArray(), queuedWeight, isFull));
    }

    /** Half, or more if its disk has got through under half, since each further recall would take as long as a read. */
    private int fairToGive(int unstarted) {
        double part = readAhead.isReading() ? (double) queuedWeight / Math.max(1, queuedWeight + takenWeight) : 0;
        return (int) Math.ceil(unstarted * Math.max(0.5, part));
    }

    /** Since when some core has had no task of this job. The future, if all have one. */
    synchronized long idleSince() {
        return idleDrivers.isEmpty() ? Long.MAX_VALUE : idleSince;
    }

    Tempo tempo() {
        return siblings.tempo();
    }

    /** For how long its first early rows may wait. Among many cells, the gateway's own are enough to show the client some. */
    long firstEarlyNanos() {
        boolean isNear =
                Cells.of(host.self(), host.nodeCount()) == Cells.of(id.query().gateway(), host.nodeCount());
        return isNear || id.coordinator() == id.query().gateway() ? 0 : tempo().earlyNanos();
    }

    long ageNanos() {
        return host.nanos() - startedAt;
    }

    DiskLoad diskLoad() {
        return segments.diskLoad();
    }

    ShuffleStore shuffleStore() {
        return shuffleStore;
    }

    IndexCache indexes(int input) {
        return indexes.apply(input);
    }

    /** For a split whose input could not be fetched. */
    synchronized void giveUp(int split, SplitData work) {
        queuedWeight -= work.weight();
        reports.giveBack(split, Reason.FAILED);
    }

    synchronized boolean isIdle() {
        return fetches.isIdle() && writeBehind.isIdle() && idleDrivers.size() == host.cores();
    }

    int inputsInHand() {
        return fetches.inHand();
    }

    /** If the report of its error was lost, the job is started afresh and meets it again. */
    boolean isStopped() {
        return stopped;
    }

    void stop() {
        stopped = true;
        timeline.end(fragment == null ? -1 : fragment.job().fragment().id(), fetches.hasHadAny(), takenWeight);
        noteWhetherAtWork();
        fetches.stop();
        readAhead.forgetAll();
        budget.close();
    }

    /** The same sink, which throws once the job has been stopped. */
    Sink untilStopped(Sink sink) {
        return Sink.of(
                rows -> {
                    if (stopped) {
                        throw new SqlException(SqlState.CANCELLED, "The query has ended.");
                    }
                    sink.accept(rows);
                },
                sink::finish);
    }

    /** Built by the first driver to need it, with the help of any others that do, off the control thread. */
    Fragment fragment() {
        if (fragment == null) {
            building.lead(this::hasFragment, () -> {
                // Broadcast rows stay here both encoded and decoded.
                budget.reserve((ownJob.isPresent() ? 1L : 2L) * definition.length);
                Job received = ownJob.orElseGet(() -> Outbox.JOBS.decode(definition));
                Job job = siblings.broadcasts().complete(received).orElseThrow(MissingBroadcastException::new);
                budget.reserve(KeptBroadcasts.bytesAdded(received, job));
                readAhead.begin(job, host);
                reuse = new Reuse(job, segments);
                fragment = new Fragment(job, budget, building);
            });
        }
        return fragment;
    }

    boolean hasFragment() {
        return fragment != null;
    }

    /** Once the {@link #fragment} has been built. */
    Reuse reuse() {
        return reuse;
    }

    /** True if the task has gone back to the end of the queue, since others may find their states kept. */
    boolean putsOff(Task task, boolean isHit) {
        if (!reuse.expectsHits()) {
            return false;
        }
        synchronized (this) {
            if (isHit) {
                hitsFirst.hit(task);
                return false;
            }
            hitsFirst.missed(task);
            if (task.apart() || rollCall || !hitsFirst.mayHitAny(queue)) {
                return false;
            }
            queue.addLast(task);
            queuedWeight += task.work().weight();
            return true;
        }
    }

    synchronized boolean hasOnlyMisses() {
        return !hitsFirst.mayHitAny(queue);
    }

    ReadAhead readAhead() {
        return readAhead;
    }

    /** A split of a partition, with all that it reads. Throws {@link SegmentUnavailableException} if its fresh rows are not here. */
    SplitData.Scan withFreshRows(SplitData.Scan split) {
        return fresh.addedTo(split, fragment().job());
    }

    PartitionPasses passes() {
        return passes;
    }

    MemoryBudget budget() {
        return budget;
    }

    boolean isRollCall() {
        return rollCall;
    }

    JobReports reports() {
        return reports;
    }

    /** A bundle's splits are tried again one by one, to find which it is. */
    void lacksCopy(Task task, SegmentUnavailableException missing) {
        if (task.bundled().isEmpty() && missing.isOnlySlow()) {
            readAhead.noteRefusal(task);
            reports.giveBack(task.split(), Reason.SLOW_DISK);
            return;
        }
        if (task.bundled().isEmpty()) {
            fresh.tryAgainSoon();
            if (task.work() instanceof SplitData.Scan scan) {
                scan.allMorsels().forEach(morsel -> segments.recall(morsel.segment(), morsel.checksum()));
            }
            reports.lacksCopy(task.split(), missing.getMessage());
            return;
        }
        synchronized (this) {
            queuedWeight += task.work().weight();
            task.bundled().forEach(this::enqueue);
        }
    }

    /** A query may have hundreds of jobs, each with its drafts, and no grant covers those. So they get little slack. */
    MemoryBudget budgetForDraft() {
        return budget.withSlack(budget.isTight() ? 0 : host.sizes().memory().slackBytes() / 4);
    }

    SharedDrafts sharedDrafts() {
        return sharedDrafts;
    }

    /** Roughly, since later portions are not known here. */
    synchronized long weightToCome() {
        return hasLastPortion ? queuedWeight : 2 * queuedWeight;
    }

    /** A node that holds a piece must be fetched from anyway. */
    long mostSentStates() {
        return holdsPiece ? 0 : CellStates.mostSent(id, fragment().job(), ageNanos(), host);
    }

    void deliver(Draft draft) {
        TaskOutput piece = reports.deliver(draft);
        if (piece.content() instanceof TaskOutput.Held held && held.rows() > 0) {
            holdsPiece = true;
        }
        if (fragment().job().output().route() instanceof OutputSpec.Route.Send) {
            countSent(piece.content().bytes());
        }
    }

    /** A node that cannot store a split's rows may only be cut off from the others, so the scheduler tries another. */
    void store(int split, OutputSpec.Route.Store route, UnsentSegments segments) {
        writeBehind.store(route, segments, written -> reports.deliver(split, written), failure -> {
            if (!stopped) {
                LOG.info("{} must be written by another node: {}", id.query(), failure.getMessage());
                reports.giveBack(split, Reason.NOT_STORED);
            }
        });
    }

    private synchronized void countSent(long bytes) {
        bytesSinceAsked += bytes;
        if (bytesSinceAsked > host.sizes().mostBytesUnasked() && !queue.isEmpty()) {
            post.reply(new Message.Returned(
                    id,
                    queue.stream().map(Task::splits).flatMapToInt(IntStream::of).toArray(),
                    Reason.NOT_STARTED));
            queue.forEach(this::release);
            queue.forEach(task -> queuedWeight -= task.work().weight());
            queue.clear();
            isHeldBack = true;
        }
    }

    synchronized void enqueue(Task task) {
        hitsFirst.noteNewTask();
        // Second attempts are already late.
        if (task.apart()) {
            queue.addFirst(task);
        } else {
            queue.addLast(task);
        }
        readAhead.noteNewTask();
        // Every core can help with a pass over a partition, however few tasks wait for it.
        for (int wanted = passes.add(task) ? host.cores() : 1; wanted > 0 && !idleDrivers.isEmpty(); wanted--) {
            turns.wake(idleDrivers.remove());
        }
        noteWhetherAtWork();
    }

    private synchronized void noteWhetherAtWork() {
        boolean now = !stopped && idleDrivers.size() < host.cores();
        if (now != isAtWork) {
            isAtWork = now;
            siblings.atWork(now);
        }
    }

    void orFail(Runnable work) {
        try {
            work.run();
        } catch (RuntimeException | Error failure) {
            fail(failure);
        }
    }

    void fail(Throwable failure) {
        // Work that was told to stop may give up with an error, which is no news to the gateway.
        if (!stopped) {
            stopped = true;
            reports.fail(failure);
        }
    }

    /** Frees what was fetched, read or piled for it. */
    void release(Task task) {
        fetches.release(task);
        readAhead.release(task);
        passes.release(task);
    }

    void taskEnded() {
        running.decrementAndGet();
    }

    /** Null if there is none, or another driver has just taken the last that was ready. */
    synchronized Task take() {
        boolean lacksFreshRows = hasFragment() && fresh.awaited(fragment.job(), queue.peek()) != null;
        Task task = !lacksFreshRows && awaitedPass() == null && awaitedRead() == null ? queue.poll() : null;
        if (task != null) {
            running.incrementAndGet();
            readAhead.begins(task);
            takenWeight += task.work().weight();
            if (queuedWeight <= reportBelowWeight) {
                askForMore();
            }
            queuedWeight -= task.work().weight();
        }
        return task;
    }

    private void askForMore() {
        reportBelowWeight = 0;
        post.sendWithin(
                hasLastPortion ? tempo().rideNanos() : 0,
                id.coordinator(),
                new Message.Progress(
                        id,
                        sequence,
                        queuedWeight,
                        host.computeBacklog(),
                        siblings.load(),
                        hitsFirst.areMostHits(),
                        wantsWholeShare(),
                        segments.diskLoad().unlessIdle()));
    }

    /** Not if its rows are so many that it would only have to give that back. */
    private boolean wantsWholeShare() {
        return readAhead.wantsWholeShare() && !isHeldBack;
    }

    /** Every driver may be in a task that waits for a disk. Other disks, and other jobs' reads, should not wait for those. */
    void readAheadSoon() {
        if (readAhead.isReading() && running.get() > 0) {
            host.compute(() -> orFail(() -> {
                var _ = awaitedRead();
            }));
        }
    }

    synchronized CompletableFuture<?> awaitedRead() {
        if (!hasAskedForWholeShare && !hasLastPortion && !queue.isEmpty() && wantsWholeShare()) {
            hasAskedForWholeShare = true;
            askForMore();
        }
        if (awaitedPass() instanceof PartitionPass pass) {
            return pass.prepare(readAhead);
        }
        boolean mayHit = reuse != null && reuse.expectsHits() && !hasOnlyMisses();
        return rollCall || mayHit ? null : readAhead.prepare(queue);
    }

    PartitionPass awaitedPass() {
        if (rollCall || !passes.hasHadAny()) {
            return null;
        }
        synchronized (this) {
            return passes.awaitedBy(queue.peek());
        }
    }

    synchronized Task peek() {
        return queue.peek();
    }

    synchronized boolean retire(Driver driver) {
        idleSince = idleDrivers.isEmpty() ? host.nanos() : idleSince;
        boolean retired = queue.isEmpty() && idleDrivers.add(driver);
        noteWhetherAtWork();
        return retired;
    }
}
