package dev.tideline.operators.join;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Vector;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.operators.key.GroupHashTable;
import dev.tideline.operators.state.Room;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.List;

/**
 * The right input of a join, with each key's rows side by side: for a graph, its adjacency lists. That takes longer to
 * build than a {@link JoinTable}'s chains, but is smaller, and a probe misses the cache for each key and not for each
 * match. It is for a table that is probed in many rounds. For any kind of join but FULL and NOT IN.
 */
public final class JoinIndex {
    private final JoinShape shape;
    private final GroupHashTable keys;

    // Until it is finished.
    private final List<Batch> added = new ArrayList<>();
    private final List<int[]> addedGroups = new ArrayList<>();
    private long addedBytes;

    /** The rows of group {@code n} begin at {@code starts[n + 1]}. So ABSENT needs no test, and has none. */
    private int[] starts = Room.NO_INTS;

    private PackedRows rows;

    public JoinIndex(Plan.Join join) {
        if (join.kind() == JoinKind.FULL || join.kind() == JoinKind.NOT_IN) {
            throw new IllegalArgumentException("A join of this kind cannot be indexed: " + join.kind());
        }
        shape = JoinShape.of(join);
        keys = GroupHashTable.of(shape.keyTypes());
    }

    /** It keeps the batch until it is finished. */
    public void add(Batch right) {
        Batch batch = withoutNullKeys(right);
        int[] groups = new int[batch.size()];
        keys.insert(batch.columns(shape.right().keys()), batch.size(), groups);
        added.add(batch);
        addedGroups.add(groups);
        // Finishing takes as much again.
        addedBytes += 2 * (Batches.bytes(batch) + (long) Integer.BYTES * groups.length);
    }

    /** Sorts the rows by their groups, by counting. */
    public void finish() {
        int[] next = new int[keys.size() + 3];
        for (int[] groups : addedGroups) {
            for (int group : groups) {
                next[group + 3]++;
            }
        }
        for (int at = 1; at < next.length; at++) {
            next[at] += next[at - 1];
        }
        for (int[] groups : addedGroups) {
            for (int row = 0; row < groups.length; row++) {
                groups[row] = next[groups[row] + 2]++;
            }
        }
        starts = next;
        rows = new PackedRows(shape.right(), added, addedGroups);
        added.clear();
        addedGroups.clear();
        addedBytes = 0;
    }

    public long retainedBytes() {
        return keys.retainedBytes()
                + addedBytes
                + (long) Integer.BYTES * starts.length
                + (rows == null ? 0 : rows.retainedBytes());
    }

    /** Where left rows go, once it is finished. Each batch's results are emitted before {@code accept} returns. */
    public Sink probe(Sink out) {
        return new Probe(out);
    }

    private Batch withoutNullKeys(Batch batch) {
        Batch kept = batch;
        for (int column : shape.right().strictKeys()) {
            boolean[] nulls = kept.column(column).nulls();
            kept = nulls == null ? kept : where(kept, nulls, false);
        }
        return kept;
    }

    private static Batch where(Batch batch, boolean[] flags, boolean wanted) {
        int[] chosen = new int[batch.size()];
        int count = 0;
        for (int row = 0; row < chosen.length; row++) {
            chosen[count] = row;
            count += flags[row] == wanted ? 1 : 0;
        }
        return batch.gather(chosen, count);
    }

    private final class Probe implements Sink {
        private final Sink out;
        private final GroupHashTable.Finder finder = keys.finder();
        private final Evaluator residual = shape.residual() == null ? null : Evaluator.of(shape.residual());
        private final int[] leftRows = new int[Batch.USUAL_ROWS];
        private final int[] rightRows = new int[Batch.USUAL_ROWS];
        private int[] from = Room.NO_INTS;
        private int[] to = Room.NO_INTS;

        Probe(Sink out) {
            this.out = out;
        }

        @Override
        public void accept(Batch left) {
            int count = left.size();
            from = Room.ensure(from, count);
            to = Room.ensure(to, count);
            finder.find(left.columns(shape.left().keys()), count, from);
            for (int row = 0; row < count; row++) {
                to[row] = starts[from[row] + 2];
                from[row] = starts[from[row] + 1];
            }
            boolean[] matched = new boolean[count];
            if (shape.keysSuffice()) {
                for (int row = 0; row < count; row++) {
                    matched[row] = from[row] < to[row];
                }
            } else {
                pairUp(left, matched);
            }
            switch (shape.kind()) {
                case SEMI -> emit(where(left, matched, true));
                case ANTI -> emit(where(left, matched, false));
                case LEFT -> emit(padded(where(left, matched, false)));
                case INNER, FULL, NOT_IN -> {}
            }
        }

        @Override
        public void finish() {
            out.finish();
        }

        private void pairUp(Batch left, boolean[] matched) {
            int pairs = 0;
            for (int row = 0; row < left.size(); row++) {
                for (int match = from[row], end = to[row]; match < end; match++) {
                    leftRows[pairs] = row;
                    rightRows[pairs] = match;
                    if (++pairs == leftRows.length) {
                        test(left, pairs, matched);
                        pairs = 0;
                    }
                }
            }
            if (pairs > 0) {
                test(left, pairs, matched);
            }
        }

        /** Applies the residual to pairs whose keys are equal, and records and emits those that pass. */
        private void test(Batch left, int count, boolean[] matched) {
            Cancellation.check();
            List<Vector> own = left.gather(leftRows, count).columns();
            Batch pairs = JoinOutput.pair(count, shape.left(), own, rows.gather(rightRows, count, own));
            if (residual != null) {
                int[] passing = new int[count];
                pairs = pairs.gather(passing, residual.select(pairs, passing));
                for (int pair = 0; pair < pairs.size(); pair++) {
                    leftRows[pair] = leftRows[passing[pair]];
                }
            }
            for (int pair = 0; shape.kind() != JoinKind.INNER && pair < pairs.size(); pair++) {
                matched[leftRows[pair]] = true;
            }
            if (shape.kind().keepsRightColumns()) {
                emit(pairs);
            }
        }

        private Batch padded(Batch left) {
            List<Vector> nulls = shape.right().types().stream()
                    .map(type -> Batches.nulls(type, left.size()))
                    .toList();
            return JoinOutput.pair(left.size(), shape.left(), left.columns(), nulls);
        }

        private void emit(Batch batch) {
            if (batch.size() > 0) {
                out.accept(batch);
            }
        }
    }
}
