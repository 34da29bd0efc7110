package dev.tideline.operators.recursion;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Type;
import dev.tideline.operators.state.Reservation;
import dev.tideline.plan.Plan;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The loop of a recursive query. There are no rounds: a row is certain as soon as it is derived, and
 * is queued to go both to the result and back into the step. The caller turns the loop with {@link
 * #advance}, and ends it once the queue is empty and every other input of the step is complete.
 */
public final class Fixpoint {
    private final Sink out;
    private final Reservation memory;
    private final Plan.Recursion recursion;
    /** Queued rows that have been taken out to be looked at. They go first. */
    private final Deque<Batch> ahead = new ArrayDeque<>();

    private long aheadBytes;
    private Worklist worklist;
    private Sink found;

    public Fixpoint(Plan.Recursion recursion, MemoryBudget budget, Sink out) {
        this.out = out;
        memory = new Reservation(budget);
        this.recursion = recursion;
        worklist = emptyFrontier();
    }

    /** Where the seed's rows go. Only queues them. */
    public Sink seed() {
        return new Entrance();
    }

    /** Where the step's rows go. Only queues them, so the step may call it during {@link #advance}. */
    public Sink derived() {
        return new Entrance();
    }

    /** Says where the step reads the rows found. Call this before {@link #advance}. */
    public void feed(Sink found) {
        this.found = found;
    }

    /** Pushes one batch of queued rows to the result and through the step. Returns false if there was none. */
    public boolean advance() {
        // Nothing else ends a UNION ALL over a cycle, which may need no memory to go on.
        Cancellation.checkBetweenBatches();
        Batch batch = ahead.isEmpty() ? worklist.poll() : ahead.remove();
        if (batch == null) {
            return false;
        }
        out.accept(batch);
        if (found != null) {
            found.accept(batch);
        }
        return true;
    }

    /** The rows that have been found, and have yet to go to the result. */
    public Collection<Batch> queued() {
        takeQueued().forEach(ahead::add);
        aheadBytes = ahead.stream().mapToLong(Batches::bytes).sum();
        memory.resizeTable(worklist.retainedBytes() + aheadBytes);
        return Collections.unmodifiableCollection(ahead);
    }

    /** Runs the loop until nothing is queued, then finishes the step's input and the result. */
    public void finish() {
        while (advance()) {
            // Each turn may queue more.
        }
        if (found != null) {
            found.finish();
        }
        if (worklist.poll() != null) {
            throw new IllegalStateException("The recursion's step held rows back until its input ended");
        }
        worklist = null;
        memory.resize(0);
        out.finish();
    }

    /** Pushes rows that were found elsewhere through the step, and not to the result. */
    public void follow(Batch rows) {
        found.accept(rows);
    }

    /** Takes out the rows that are queued, and forgets all that has been found. */
    public List<Batch> handOver() {
        List<Batch> queued = takeQueued().toList();
        worklist = emptyFrontier();
        memory.resize(0);
        return queued;
    }

    private Stream<Batch> takeQueued() {
        return Stream.generate(worklist::poll).takeWhile(Objects::nonNull);
    }

    private Worklist emptyFrontier() {
        return recursion.best().isPresent()
                ? new Worklist.BetterRows(recursion.types(), recursion.best().get())
                : recursion.distinct() ? newRows(recursion.types()) : new Worklist.AllRows();
    }

    private static Worklist newRows(List<Type> types) {
        return types.size() == 1 && types.getFirst().layout() == Type.Layout.LONG
                ? new NewNumbers(types.getFirst())
                : new Worklist.NewRows(types);
    }

    private final class Entrance implements Sink {
        @Override
        public void accept(Batch batch) {
            if (batch.size() == 0) {
                return;
            }
            worklist.add(batch);
            memory.resizeTable(worklist.retainedBytes() + (ahead.isEmpty() ? 0 : aheadBytes));
        }

        /** The step ends only after the loop does, so the end of an input says nothing here. */
        @Override
        public void finish() {}
    }
}
