package dev.tideline.operators.join;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.operators.key.GroupHashTable;
import dev.tideline.operators.state.Reservation;
import dev.tideline.operators.state.Room;
import dev.tideline.plan.Plan;

/**
 * A join whose inputs arrive in any order. A match is certain as soon as both its rows are here, so
 * it leaves at once. Only the absence of a match waits, and only for the other input. An input's rows
 * are kept just as long as the other input is unfinished.
 */
public final class StreamingJoin {
    private final JoinShape shape;
    private final Sink out;
    private final Matcher matcher;
    private final Reservation memory;
    private final Side left;
    private final Side right;
    private GroupHashTable table;
    private int[] groups = Room.NO_INTS;

    public StreamingJoin(Plan.Join join, MemoryBudget budget, Sink out) {
        this(join, true, true, true, budget, out);
    }

    /** An outer join that gives only some of its three kinds of row: matches, unmatched left rows, and right ones. */
    public StreamingJoin(
            Plan.Join join, boolean matches, boolean lefts, boolean rights, MemoryBudget budget, Sink out) {
        Sink nowhere = Sink.of(_ -> {}, () -> {});
        this.out = out;
        shape = JoinShape.of(join);
        memory = new Reservation(budget);
        matcher = new Matcher(new JoinOutput(shape, matches ? out : nowhere), memory);
        table = GroupHashTable.of(shape.keyTypes());
        left = new Side(shape.left(), new JoinOutput(shape, lefts ? out : nowhere));
        right = new Side(shape.right(), new JoinOutput(shape, rights ? out : nowhere));
    }

    public Sink left() {
        return left;
    }

    public Sink right() {
        return right;
    }

    private final class Side implements Sink {
        private final JoinShape.Input input;
        private final Sightings sightings;
        private final JoinOutput unmatchedOut;

        /** Until the other side finishes, this side's rows are kept. From then on they only probe. */
        private BuildSide kept;

        private Prober prober;

        Side(JoinShape.Input input, JoinOutput unmatchedOut) {
            this.input = input;
            this.unmatchedOut = unmatchedOut;
            sightings = new Sightings(input);
            kept = new BuildSide(shape, input);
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
            others.ensureGroups(table.size());
            keep(batch, matcher.match(batch, groups, others));
            memory.resizeTable(table.retainedBytes() + kept.retainedBytes() + others.retainedBytes());
        }

        @Override
        public void finish() {
            Side other = other();
            if (other.input.emitsUnmatched()) {
                emitUnmatched(other.kept);
            }
            other.kept = null;
            if (prober == null) {
                other.prober = new Prober(other.input, kept, sightings, table, matcher, other.unmatchedOut);
                memory.resizeTable(table.retainedBytes() + kept.retainedBytes());
            } else {
                prober = null;
                table = null;
                memory.resize(0);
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

        private void emitUnmatched(BuildSide others) {
            int[] rows = new int[Math.min(Batch.USUAL_ROWS, others.size())];
            for (int row = 0; row < others.size(); ) {
                int count = 0;
                for (; row < others.size() && count < rows.length; row++) {
                    if (!others.isMatched(row)) {
                        rows[count++] = row;
                    }
                }
                other().unmatchedOut.unmatched(others.gather(rows, count), sightings);
            }
        }
    }
}
