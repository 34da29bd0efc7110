package dev.tideline.dataflow.worker;

import dev.tideline.columns.Batches;
import dev.tideline.columns.CrowdedOutException;
import dev.tideline.columns.FullHeapException;
import dev.tideline.columns.Heap;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.MemoryShortageException;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.segment.DiskLoad;
import dev.tideline.columns.spill.SpillLostException;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.host.ProcessorMeter;
import dev.tideline.dataflow.protocol.Errors;
import dev.tideline.dataflow.protocol.JobId;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.Message.Returned.Reason;
import dev.tideline.dataflow.protocol.Outbox;
import dev.tideline.dataflow.protocol.Readings;
import dev.tideline.dataflow.protocol.Setback;
import dev.tideline.dataflow.protocol.TaskOutput;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells a job's coordinator what has come of its splits on this node. Thread-safe. */
final class JobReports {
    private static final Logger LOG = LoggerFactory.getLogger(JobReports.class);

    private final Outbox post;
    private final Host host;
    private final JobId id;
    private final MemoryBudget budget;
    private final Siblings siblings;
    private final ProcessorMeter processor;
    private final boolean alone;
    /** A job that halts this node fails its query, or it would halt the other replicas in turn. Made while there is room. */
    private final Consumer<SqlException> lastWords;

    /** Consecutive, so that the gateway can name all that this node holds for the job as one range. */
    private final AtomicLong nextPieceId;

    private volatile boolean lackedCopy;

    JobReports(Outbox post, JobId id, MemoryBudget budget, Siblings siblings, ProcessorMeter processor) {
        this.post = post;
        this.host = post.host();
        this.id = id;
        this.budget = budget;
        this.siblings = siblings;
        this.processor = processor;
        this.alone = siblings.runAlone();
        this.lastWords = error ->
                post.reply(new Message.Failed(id, error.state(), String.valueOf(error.getMessage()), List.of()));
        this.nextPieceId = new AtomicLong(host.random() >>> 1);
    }

    TaskOutput deliver(Draft draft) {
        TaskOutput piece = draft.finish(host.self(), nextPieceId::getAndIncrement);
        if (id.coordinator() == host.self() && piece.content() instanceof TaskOutput.Sent sent) {
            // Encoding does this for other nodes. The gateway's one thread for the query would otherwise have to.
            TaskOutput.Sent trimmed = new TaskOutput.Sent(
                    sent.batches().stream().map(Batches::trimmed).toList());
            piece = new TaskOutput(piece.splits(), trimmed, piece.readings());
        }
        post.reply(new Message.Delivered(id, piece, processor.takeOwnNanos()));
        siblings.delivered();
        return piece;
    }

    void deliver(int split, TaskOutput.Written written) {
        post.reply(new Message.Delivered(
                id, new TaskOutput(new int[] {split}, written, Readings.NONE), processor.takeNanos()));
    }

    /** A task may run for hours before it delivers, and its user is charged meanwhile. */
    void reportWork(DiskLoad disks) {
        long nanos = processor.takeNanos();
        if (nanos > 0 || disks.bytesPerSecond() > 0) {
            post.reply(new Message.Working(id, nanos, disks.unlessIdle()));
        }
    }

    void giveBack(int split, Reason reason) {
        post.reply(new Message.Returned(id, new int[] {split}, reason));
    }

    /** Only the first is logged, since a failed disk has thousands. */
    void lacksCopy(int split, String why) {
        if (!lackedCopy) {
            lackedCopy = true;
            LOG.info("{} must read from another replica: {}", id.query(), why);
        }
        giveBack(split, Reason.NO_COPY);
    }

    void fail(Throwable failure) {
        Throwable error = failure instanceof OutOfMemoryError fullHeap ? Heap.survive(fullHeap, lastWords) : failure;
        boolean ranShort = error instanceof MemoryShortageException
                && (!alone || (error instanceof FullHeapException && budget.hasCompany() && siblings.excuse()));
        List<Setback> setbacks = setbacksOf(error);
        if (error instanceof MissingBroadcastException) {
            post.reply(new Message.LacksRows(id));
        } else if (ranShort || !setbacks.isEmpty() || error instanceof SpillLostException) {
            // To its scheduler this is a node that lost the job, and so the splits are handed out again.
            post.decideSoon(id.query(), () -> {
                siblings.dropped(ranShort);
                setbacks.forEach(setback -> post.reply(new Message.SetBack(id, setback)));
            });
        } else {
            post.reply(Errors.report(id, error));
        }
    }

    private List<Setback> setbacksOf(Throwable error) {
        List<Setback> setbacks = new ArrayList<>();
        boolean isShortage = error instanceof MemoryShortageException;
        if ((isShortage || error instanceof CrowdedOutException) && budget.hasFailingDisk()) {
            setbacks.add(new Setback.CannotSpill(host.self(), isShortage && alone ? error.getMessage() : ""));
        }
        if (error instanceof CrowdedOutException) {
            setbacks.add(new Setback.CrowdedOut());
        }
        return setbacks;
    }
}
