package dev.tideline.operators.join;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.operators.spill.SpillingTable;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * INTERSECT ALL and EXCEPT ALL. Each copy of a row cancels one copy from the other input. A
 * cancellation is final, so an intersection streams. What is left over waits for the right input.
 * Copies that were spilled before they met cancel at the next flush, or the end.
 */
public final class SetOperator {
    private final boolean intersects;
    private final Sink out;
    private final SpillingTable<Surplus> surplus;
    private final Side left = new Side(Surplus.LEFT);
    private final Side right = new Side(Surplus.RIGHT);
    private Expression settled = Expression.FALSE;
    private boolean isBehind;

    public SetOperator(Plan.SetOperation operation, MemoryBudget budget, Sink out) {
        this.out = out;
        intersects = operation.kind() == Plan.SetOperation.Kind.INTERSECT;
        Supplier<Surplus> empty = () -> new Surplus(operation.types(), intersects, out);
        surplus = new SpillingTable<>(operation.types().size(), empty.get(), empty, budget);
    }

    public Sink left() {
        return left;
    }

    public Sink right() {
        return right;
    }

    /** Gives the rows that would have left by now, had none been spilled. */
    public void flush() {
        if (isBehind) {
            isBehind = false;
            surplus.visit(right.finished ? this::emitLeftovers : emittingSettled());
        }
    }

    /**
     * Gives the leftovers of an EXCEPT that meet a condition which says that nothing can cancel them. If it has spilled, they
     * wait for the next {@link #flush}.
     */
    public void release(Expression condition) {
        if (intersects || right.finished || condition.equals(Expression.FALSE)) {
            return;
        }
        isBehind |= surplus.hasSpilled() && !condition.equals(settled);
        settled = condition;
        if (!surplus.hasSpilled()) {
            emittingSettled().accept(surplus.current());
        }
    }

    /** Whether rows that are certain by now may be waiting on disk. */
    public boolean isBehind() {
        return isBehind;
    }

    private Consumer<Surplus> emittingSettled() {
        if (settled.equals(Expression.FALSE)) {
            return _ -> {};
        }
        Evaluator test = Evaluator.of(settled);
        return table -> table.emitLeftCopies(test);
    }

    private void emitLeftovers(Surplus table) {
        if (!intersects) {
            table.emitLeftCopies();
        }
    }

    private final class Side implements Sink {
        private final int sign;
        private boolean finished;

        Side(int sign) {
            this.sign = sign;
        }

        @Override
        public void accept(Batch batch) {
            if ((left.finished || right.finished) && !surplus.hasSpilled()) {
                surplus.current().cancel(batch, sign);
            } else {
                surplus.current().add(batch, sign);
            }
            surplus.spillIfFull();
            isBehind = surplus.hasSpilled();
        }

        @Override
        public void finish() {
            finished = true;
            isBehind = surplus.hasSpilled() && !(left.finished && right.finished);
            if (!left.finished || !right.finished) {
                if (this == right && !surplus.hasSpilled()) {
                    emitLeftovers(surplus.current());
                }
                return;
            }
            surplus.drain(SetOperator.this::emitLeftovers);
            out.finish();
        }
    }
}
