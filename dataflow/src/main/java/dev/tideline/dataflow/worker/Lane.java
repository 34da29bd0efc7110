package dev.tideline.dataflow.worker;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentUnavailableException;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.measure.Gauges;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.Message.Returned.Reason;
import dev.tideline.dataflow.protocol.Output;
import dev.tideline.dataflow.protocol.Work;
import dev.tideline.operators.scan.Scanner;
import dev.tideline.operators.state.Reservation;
import java.util.List;
import java.util.Map;

/**
 * One core's part in a job. It runs a task to the end before adding its rows to the draft, so a
 * failure costs that one unit and never those that went before it.
 */
final class Lane {
    /** A piece is all or nothing, so this bounds the work that a lost one wastes. */
    private static final long OLDEST_DRAFT = 500 * MILLISECOND;

    private static final int SCANNERS_PER_BUDGET = 48;
    private static final long MOST_SENT_ROWS = 1 << 18;
    private static final long MOST_HELD_ROWS = 1 << 21;

    private static final long MOST_EARLY_INTERVAL = 64 * MILLISECOND;

    private final Assignment assignment;
    private final Host host;
    private final Reservation scannerMemory;
    private Scanner scanner;
    private Draft first;
    private Draft apart;

    /** First rows leave at once. Later pieces wait ever longer, since larger ones merge more before they travel. */
    private long earlyInterval;

    Lane(Assignment assignment, Host host) {
        this.assignment = assignment;
        this.host = host;
        this.scannerMemory = new Reservation(assignment.budget());
    }

    void run(Task task) {
        Job job = assignment.fragment().job();
        Drill drill = Drill.draw(host, job.policy().failureRate());
        try (MemoryBudget scratch = assignment.budget().child()) {
            Harvest result = attempt(task, drill, scratch);
            if (drill == Drill.AFTER_DELIVERY) {
                assignment.giveBack(task.unit(), Reason.FAILED);
                Draft alone = newDraft();
                alone.add(task.unit(), result);
                assignment.deliver(alone);
            } else if (task.apart()) {
                apart = apart == null ? newDraft() : apart;
                apart.add(task.unit(), result);
            } else {
                first = first == null ? newDraft() : first;
                first.add(task.unit(), result);
            }
        } catch (Drill.Failure _) {
            assignment.giveBack(task.unit(), Reason.FAILED);
        } catch (SegmentUnavailableException missing) {
            assignment.lacksCopy(task.unit(), missing.getMessage());
        }
    }

    /** Delivers the drafts that are due, given the task that comes next, if any. */
    void deliverDue(Task next) {
        keepScannerIfCheap(next);
        if (apart != null && (next == null || !next.apart() || isDue(apart))) {
            assignment.deliver(apart);
            apart = null;
        }
        if (first != null && (next == null || isDue(first))) {
            assignment.deliver(first);
            first = null;
            earlyInterval = Math.clamp(3 * earlyInterval, 4 * MILLISECOND, MOST_EARLY_INTERVAL);
        }
    }

    /** Its arrays only save time. Nobody says when a job is over, and a query may have hundreds. */
    private void keepScannerIfCheap(Task next) {
        MemoryBudget budget = assignment.budget();
        if (scanner != null
                && (next == null && host.computeBacklog() > 0
                        || scanner.retainedBytes() > budget.limitBytes() / SCANNERS_PER_BUDGET
                        || budget.isTight())) {
            scanner = null;
        }
        scannerMemory.resize(scanner == null ? 0 : scanner.retainedBytes());
    }

    private boolean isDue(Draft draft) {
        long age = host.nanos() - draft.startedAt();
        return age > OLDEST_DRAFT
                || draft.isLarge(host.sizes().memory().mostDraftBytes())
                || switch (assignment.fragment().job().output().route()) {
                    case Output.Route.Send(boolean early) ->
                        draft.rows() >= MOST_SENT_ROWS || early && draft.rows() > 0 && age >= earlyInterval;
                    case Output.Route.Hold _ -> draft.rows() >= MOST_HELD_ROWS;
                };
    }

    private Harvest attempt(Task task, Drill drill, MemoryBudget scratch) {
        drill.failAt(Drill.BEFORE_READING);
        // Earlier units' rows have been merged into groups, which keep none of the scanned arrays.
        if (scanner != null && assignment.fragment().job().output().form() instanceof Output.Form.Partials) {
            scanner.recycle();
        }
        Gauges gauges = Gauges.of(assignment.fragment().job(), host::nanos);
        Harvest result = new Harvest(
                assignment.fragment().job().output().form(),
                scratch,
                gauges,
                4 * host.sizes().mostBytesUnasked());
        Sink out = Sink.of(
                batch -> {
                    result.add(batch);

                    drill.failAt(Drill.MIDWAY);
                },
                () -> {});
        Fragment fragment = assignment.fragment();
        if (task.work() instanceof Work.Scan scan && !scan.partners().isEmpty()) {
            fragment = fragment.with(scan.partners(), scratch);
            scanner = fragment.newScanner();
        }
        Runnable finish = feed(fragment, task, scratch, gauges, gauges.leaving(out));
        drill.failAt(Drill.MIDWAY);
        // A roll call that began midway has left the unit's groups incomplete.
        if (assignment.isRollCall()) {
            result.discard();
            return result;
        }
        finish.run();
        drill.failAt(Drill.BEFORE_DELIVERY);
        return result;
    }

    /** Puts the unit's rows through the chain, and returns what is left to do. */
    private Runnable feed(Fragment fragment, Task task, MemoryBudget scratch, Gauges gauges, Sink out) {
        if (fragment.hasNeighbours()) {
            new PartitionJoins(assignment, (Work.Scan) task.work(), scratch, gauges).run(out);
            return () -> {};
        }
        Map<Integer, List<Batch>> shuffled = fragment.job().source() instanceof Job.Source.Closing closing
                ? NewlyClosed.pick(closing, task.shuffled())
                : task.shuffled();
        Sink in = fragment.open(shuffled, scratch, gauges, out);
        switch (task.work()) {
            case Work.Scan scan ->
                scan.morsels().forEach(morsel -> gauges.scanning(fragment.job(), morsel, () -> scan(morsel, in)));
            case Work.Buckets _ -> shuffled.get(Job.SOURCE).forEach(in::accept);
        }
        return in::finish;
    }

    private void scan(Work.Morsel morsel, Sink in) {
        SegmentReader reader = assignment.readAhead().open(morsel);
        if (assignment.isRollCall()) {
            return;
        }
        scanner = scanner == null ? assignment.fragment().newScanner() : scanner;
        Sink next = assignment.fragment().hasGrouping() ? scanner.recycling(in) : in;
        scanner.scan(morsel.segment(), reader, morsel.fromRow(), morsel.toRow(), assignment.untilStopped(next));
        if (reader.hasReadDisk()) {
            assignment.readAhead().neededDisk(scanner.fetchedOrdinals());
        }
    }

    private Draft newDraft() {
        return new Draft(assignment.fragment().job().output(), assignment.budget(), host.nanos());
    }
}
