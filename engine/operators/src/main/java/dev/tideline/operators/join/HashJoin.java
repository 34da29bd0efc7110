package dev.tideline.operators.join;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.RevocableMemory;
import dev.tideline.columns.Sink;
import dev.tideline.operators.state.Reservation;
import dev.tideline.operators.state.SizeHint;
import dev.tideline.plan.Expression;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import java.util.Optional;

/**
 * A join of any kind and size, whose inputs arrive in any order. It is a {@link StreamingJoin} for as long as that is
 * given room, and then a {@link GraceJoin}, which gives rows only when it is flushed, or both inputs have ended. Finishing one
 * input before starting the other makes it a plain build and probe. It keeps none of the batches' arrays.
 */
public final class HashJoin {
    private final Plan.Join join;
    private final JoinParts parts;
    private final MemoryBudget budget;
    private final RevocableMemory memory;
    private final Sink out;
    private final Side left = new Side(true);
    private final Side right = new Side(false);
    private final SettledRows settled = new SettledRows();
    private boolean isBehind;
    private long tableBytes;
    private int finishedInputs;

    // Exactly one of these is null.
    private StreamingJoin inMemory;
    private ResumedJoin onDisk;

    public HashJoin(Plan.Join join, MemoryBudget budget, Sink out) {
        this(join, JoinParts.ALL, budget, out);
    }

    public HashJoin(Plan.Join join, JoinParts parts, MemoryBudget budget, Sink out) {
        this(join, parts, SizeHint.NONE, budget, out);
    }

    public HashJoin(Plan.Join join, JoinParts parts, SizeHint hint, MemoryBudget budget, Sink out) {
        this.join = join;
        this.parts = parts;
        this.budget = budget;
        this.memory = budget.revocable();
        this.out = out;
        Sink unfinished = Sink.of(out::accept, () -> {});
        this.inMemory = new StreamingJoin(
                join,
                parts,
                hint,
                new Reservation(budget),
                bytes -> tableBytes = Reservation.withRoomToDouble(bytes),
                out.keepsBatches() ? unfinished : Sink.keepingNothing(unfinished));
    }

    public Sink left() {
        return left;
    }

    public Sink right() {
        return right;
    }

    /** The values so far, other than NULL, of a key that is held in a long. Empty if they have been spilled. */
    public Optional<long[]> keys(int keyIndex) {
        return Optional.ofNullable(inMemory).map(table -> JoinTable.keys(table.keys(), keyIndex));
    }

    /**
     * Gives an input's rows that have had no match, and meet a condition which says that they never will. If it has spilled,
     * they wait for the next {@link #flush}.
     */
    public void releaseUnmatched(int input, Expression condition) {
        boolean isNews = settled.seal(input == 0, condition);
        if (hasSpilled()) {
            isBehind |= isNews && finishedInputs < 2 && join.kind() != JoinKind.INNER && join.kind() != JoinKind.SEMI;
        } else {
            inMemory.releaseUnmatched(input == 0, condition);
        }
    }

    /** Whether rows that are certain by now may be waiting on disk. */
    public boolean isBehind() {
        return isBehind;
    }

    /** Gives the rows that would have left by now, had none been spilled. */
    public void flush() {
        if (isBehind) {
            isBehind = false;
            onDisk.catchUp(settled);
        }
    }

    public boolean hasSpilled() {
        return inMemory == null;
    }

    private void spillIfFull() {
        if (!memory.tryResize(tableBytes)) {
            onDisk = new ResumedJoin(join, parts, inMemory, budget, out);
            inMemory = null;
            isBehind = true;
            memory.resize(0);
        }
    }

    private final class Side implements Sink {
        private final boolean isLeft;

        Side(boolean isLeft) {
            this.isLeft = isLeft;
        }

        @Override
        public void accept(Batch batch) {
            if (inMemory == null) {
                onDisk.add(isLeft, batch);
                isBehind = true;
            } else {
                inlet().accept(batch);
                spillIfFull();
            }
        }

        @Override
        public void finish() {
            if (inMemory != null) {
                inlet().finish();
                memory.resize(tableBytes);
            }
            settled.ended(isLeft);
            isBehind = ++finishedInputs < 2 && hasSpilled();
            if (finishedInputs == 2) {
                if (onDisk != null) {
                    onDisk.finish();
                }
                out.finish();
            }
        }

        private Sink inlet() {
            return isLeft ? inMemory.left() : inMemory.right();
        }
    }
}
