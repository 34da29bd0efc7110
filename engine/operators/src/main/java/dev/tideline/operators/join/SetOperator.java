package dev.tideline.operators.join;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.operators.key.GroupHashTable;
import dev.tideline.operators.state.Reservation;
import dev.tideline.operators.state.Room;
import dev.tideline.plan.Plan;

/**
 * INTERSECT ALL and EXCEPT ALL. Each copy of a row cancels one copy from the other input. A
 * cancellation is final, so an intersection streams. What is left over waits for the right input.
 */
public final class SetOperator {
    private final boolean intersects;
    private final Reservation memory;
    private final Sink out;
    private final Side left = new Side(1);
    private final Side right = new Side(-1);
    private GroupHashTable table;
    private GroupHashTable.Finder finder;

    /** For each distinct row, its left copies less its right copies. */
    private long[] surplus = Room.NO_LONGS;

    private int[] groups = Room.NO_INTS;

    public SetOperator(Plan.SetOperation tally, MemoryBudget budget, Sink out) {
        this.out = out;
        intersects = tally.kind() == Plan.SetOperation.Kind.INTERSECT;
        memory = new Reservation(budget);
        table = GroupHashTable.of(tally.types());
    }

    public Sink left() {
        return left;
    }

    public Sink right() {
        return right;
    }

    private void emitSurplus() {
        int[] copies = new int[Batch.USUAL_ROWS];
        int count = 0;
        for (int group = 0; group < table.size(); group++) {
            for (; surplus[group] > 0; surplus[group]--) {
                copies[count++] = group;
                if (count == copies.length) {
                    emit(copies, count);
                    count = 0;
                }
            }
        }
        emit(copies, count);
    }

    private void emit(int[] chosen, int count) {
        if (count > 0) {
            out.accept(new Batch(count, table.keys(chosen, count)));
        }
    }

    private final class Side implements Sink {
        private final int sign;

        Side(int sign) {
            this.sign = sign;
        }

        @Override
        public void accept(Batch batch) {
            groups = Room.ensure(groups, batch.size());
            if (finder == null) {
                table.insert(batch.columns(), batch.size(), groups);
                surplus = Room.ensure(surplus, table.size());
                memory.resizeTable(table.retainedBytes() + 8L * surplus.length);
            } else {
                finder.find(batch.columns(), batch.size(), groups);
            }
            boolean emitsLeftovers = !intersects && this == left && finder != null;
            int[] rows = new int[batch.size()];
            int count = 0;
            for (int row = 0; row < rows.length; row++) {
                int group = groups[row];
                boolean cancels = group != GroupHashTable.ABSENT && surplus[group] * sign < 0;
                if (cancels || finder == null) {
                    surplus[group] += sign;
                }
                if (cancels ? intersects : emitsLeftovers) {
                    rows[count++] = row;
                }
            }
            if (count > 0) {
                out.accept(batch.gather(rows, count));
            }
        }

        @Override
        public void finish() {
            if (!intersects && this == right) {
                emitSurplus();
            }
            if (finder == null) {
                // From now on, a row that cancels nothing has no later row to wait for.
                finder = table.finder();
                return;
            }
            table = null;
            finder = null;
            surplus = null;
            memory.resize(0);
            out.finish();
        }
    }
}
