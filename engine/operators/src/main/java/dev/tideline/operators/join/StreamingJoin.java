package dev.tideline.operators.join;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.operators.key.GroupHashTable;
import dev.tideline.operators.state.Reservation;
import dev.tideline.operators.state.Room;
import dev.tideline.operators.state.SizeHint;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;

/**
 * A join whose inputs arrive in any order. A match is certain as soon as both its rows are here, so
 * it leaves at once. Only the absence of a match waits, and only for the other input. An input's rows
 * are kept just as long as the other input is unfinished. It never spills, and so never holds a certain
 * row back, as the step of a recursion requires. Everything else should use {@link HashJoin}.
 */
public final class StreamingJoin {
    private final JoinShape shape;
    private final Sink out;
    private final Matcher matcher;
    private final LongConsumer onResize;
    private final Side left;
    private final Side right;
    private GroupHashTable table;
    private int[] groups = Room.NO_INTS;

    public StreamingJoin(Plan.Join join, MemoryBudget budget, Sink out) {
        this(join, JoinParts.ALL, SizeHint.NONE, new Reservation(budget), null, out);
    }

    /** @param onResize told the bytes held whenever they may have changed; null to reserve them */
    StreamingJoin(Plan.Join join, JoinParts parts, SizeHint hint, Reservation memory, LongConsumer onResize, Sink out) {
        Sink nowhere = Sink.of(_ -> {}, () -> {});
        this.out = out;
        shape = JoinShape.of(join);
        this.onResize = onResize == null ? memory::resizeTable : onResize;
        matcher = new Matcher(new JoinOutput(shape, parts.matches() ? out : nowhere), memory);
        table = GroupHashTable.of(shape.keyTypes(), hint.part(0));
        left = new Side(shape.left(), new JoinOutput(shape, parts.lefts() ? out : nowhere), hint.part(1));
        right = new Side(shape.right(), new JoinOutput(shape, parts.rights() ? out : nowhere), hint.part(2));
    }

    public Sink left() {
        return left;
    }

    public Sink right() {
        return right;
    }

    /** Gives the rows of one input that have had no match, and meet a condition which says that they never will. */
    void releaseUnmatched(boolean isLeft, Expression settled) {
        Side side = isLeft ? left : right;
        if (side.kept != null && side.input.emitsUnmatched() && !settled.equals(Expression.FALSE)) {
            side.kept.emitUnmatched(side.unmatchedOut, side.other().sightings, Evaluator.of(settled));
        }
    }

    Sightings sightings(boolean isLeft) {
        return (isLeft ? left : right).sightings;
    }

    GroupHashTable keys() {
        return table;
    }

    /** Gives back the rows of one input that are still kept, with whether each has had a match. */
    void export(boolean isLeft, BiConsumer<Batch, boolean[]> rows) {
        BuildSide kept = (isLeft ? left : right).kept;
        if (kept != null && kept.size() > 0) {
            kept.export(table, rows);
        }
    }

    private final class Side implements Sink {
        private final JoinShape.Input input;
        private final Sightings sightings;
        private final JoinOutput unmatchedOut;

        /** Until the other side finishes, this side's rows are kept. From then on they only probe. */
        private BuildSide kept;

        private Prober prober;

        Side(JoinShape.Input input, JoinOutput unmatchedOut, SizeHint hint) {
            this.input = input;
            this.unmatchedOut = unmatchedOut;
            sightings = new Sightings(input);
            kept = new BuildSide(shape, input, hint);
        }

        @Override
        public void accept(Batch batch) {
            sightings.note(batch);
            if (prober != null) {
                prober.accept(batch);
                return;
            }
            BuildSide others = other().kept;
            groups = Room.ensure(groups, batch.size());
            table.insert(batch.columns(input.keys()), batch.size(), groups);
            kept.ensureGroups(table.size());
            if (others.size() > 0) {
                others.ensureGroups(table.size());
            }
            keep(batch, matcher.match(batch, groups, others));
            onResize.accept(table.retainedBytes() + kept.retainedBytes() + others.retainedBytes());
        }

        @Override
        public void finish() {
            Side other = other();
            if (other.input.emitsUnmatched()) {
                other.kept.emitUnmatched(other.unmatchedOut, sightings);
            }
            other.kept = null;
            if (prober == null) {
                other.prober = new Prober(other.input, kept, sightings, table, matcher, other.unmatchedOut);
                onResize.accept(table.retainedBytes() + kept.retainedBytes());
            } else {
                prober = null;
                table = null;
                onResize.accept(0);
                out.finish();
            }
        }

        private Side other() {
            return this == left ? right : left;
        }

        private void keep(Batch batch, boolean[] matched) {
            if (this == right || shape.kind().keepsRightColumns()) {
                kept.add(batch, groups, matched);
                return;
            }
            // In a semi or anti join, one match settles a left row for good.
            int unmatched = 0;
            for (int row = 0; row < batch.size(); row++) {
                groups[unmatched] = groups[row];
                unmatched += matched[row] ? 0 : 1;
            }
            kept.add(JoinOutput.where(batch, matched, false), groups, null);
        }
    }
}
