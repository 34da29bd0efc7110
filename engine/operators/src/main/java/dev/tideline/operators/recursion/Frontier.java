package dev.tideline.operators.recursion;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Values;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.operators.key.GroupHashTable;
import dev.tideline.operators.state.Room;
import dev.tideline.plan.Plan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** The rows that a recursion has found but not yet followed. */
sealed interface Frontier permits Frontier.NewRows, NewNumbers, Frontier.BetterRows, Frontier.AllRows {
    void add(Batch batch);

    /** The oldest rows, or null if there are none. */
    Batch poll();

    long retainedBytes();

    /** For UNION. Rows are numbered as they first appear, so the queue is just the highest numbers. */
    final class NewRows implements Frontier {
        private final GroupHashTable seen;
        private int[] groups = Room.NO_INTS;
        private int followed;

        NewRows(List<Type> types) {
            seen = GroupHashTable.of(types);
        }

        int size() {
            return seen.size();
        }

        /** One column of all the rows seen. */
        Vector column(int column) {
            return seen.key(column, Room.sequence(0, size()), size());
        }

        @Override
        public void add(Batch batch) {
            groups = Room.ensure(groups, batch.size());
            seen.insert(batch.columns(), batch.size(), groups);
        }

        @Override
        public Batch poll() {
            int count = Math.min(Batch.USUAL_ROWS, seen.size() - followed);
            if (count == 0) {
                return null;
            }
            int[] next = Room.sequence(followed, count);
            followed += count;
            return new Batch(count, seen.keys(next, count));
        }

        @Override
        public long retainedBytes() {
            return seen.retainedBytes();
        }
    }

    /** For USING KEY. A key is queued when its value improves, and is followed with its best value by then. */
    final class BetterRows implements Frontier {
        /** A cycle of negative cost improves for ever. */
        private static final long MAX_IMPROVEMENTS = 20_000_000;

        private static final int BYTES_PER_KEY = 64;

        private final Plan.Recursion.Best best;
        private final Type valueType;
        private final GroupHashTable keys;
        private final List<Object> values = new ArrayList<>();
        private final Deque<Integer> queue = new ArrayDeque<>();
        private boolean[] queued = Room.NO_BOOLEANS;
        private int[] groups = Room.NO_INTS;
        private long improvements;

        BetterRows(List<Type> types, Plan.Recursion.Best best) {
            List<Type> keyTypes = new ArrayList<>(types);
            this.best = best;
            valueType = keyTypes.remove(best.column());
            if (valueType.layout() == Type.Layout.DOUBLE) {
                keyTypes.add(Type.DOUBLE);
            }
            keys = GroupHashTable.of(keyTypes);
        }

        @Override
        public void add(Batch batch) {
            List<Vector> keyColumns = new ArrayList<>(batch.columns());
            Vector offered = keyColumns.remove(best.column());
            if (offered instanceof DoubleVector doubles) {
                keyColumns.add(nonFinite(doubles));
            }
            groups = Room.ensure(groups, batch.size());
            keys.insert(keyColumns, batch.size(), groups);
            queued = Room.ensure(queued, keys.size());
            while (values.size() < keys.size()) {
                enqueue(values.size());
                values.add(null);
            }
            for (int row = 0; row < batch.size(); row++) {
                Object value = offered.get(row);
                Object known = values.get(groups[row]);
                if (value != null && (known == null || isBetter(value, known))) {
                    values.set(groups[row], value);
                    improvements += enqueue(groups[row]) ? 1 : 0;
                }
            }
            if (improvements > MAX_IMPROVEMENTS) {
                throw new SqlException(
                        SqlState.RESOURCE_LIMIT,
                        "The recursion improved its keys more than %,d times. Does going round a cycle make a value better?"
                                .formatted(MAX_IMPROVEMENTS));
            }
        }

        /** Zero for an ordinary value. As part of the key, it keeps NaN and each infinity from competing with other values. */
        private static Vector nonFinite(DoubleVector offered) {
            double[] kinds = new double[offered.size()];
            for (int row = 0; row < kinds.length; row++) {
                kinds[row] = offered.isNull(row) || Double.isFinite(offered.values()[row]) ? 0 : offered.values()[row];
            }
            return new DoubleVector(kinds, null, kinds.length);
        }

        /** As in MIN and MAX, minus zero is below zero, or whichever came first would stay. */
        private boolean isBetter(Object value, Object known) {
            int order =
                    value instanceof Double number ? number.compareTo((Double) known) : Values.compare(value, known);
            return best.least() ? order < 0 : order > 0;
        }

        private boolean enqueue(int key) {
            boolean isNew = !queued[key];
            queued[key] = true;
            return isNew && queue.add(key);
        }

        @Override
        public Batch poll() {
            int[] next = new int[Math.min(Batch.USUAL_ROWS, queue.size())];
            if (next.length == 0) {
                return null;
            }
            VectorBuilder bestValues = new VectorBuilder(valueType);
            for (int i = 0; i < next.length; i++) {
                next[i] = queue.remove();
                queued[next[i]] = false;
                bestValues.add(values.get(next[i]));
            }
            List<Vector> columns = keys.keys(next, next.length);
            if (valueType.layout() == Type.Layout.DOUBLE) {
                columns.removeLast();
            }
            columns.add(best.column(), bestValues.build());
            return new Batch(next.length, columns);
        }

        @Override
        public long retainedBytes() {
            return keys.retainedBytes() + (long) queued.length * BYTES_PER_KEY;
        }
    }

    /** For UNION ALL. */
    final class AllRows implements Frontier {
        private record Queued(Batch batch, long bytes) {}

        private final Deque<Queued> queue = new ArrayDeque<>();
        private long bytes;

        @Override
        public void add(Batch batch) {
            queue.add(new Queued(batch, Batches.bytes(batch)));
            bytes += queue.getLast().bytes;
        }

        @Override
        public Batch poll() {
            Queued oldest = queue.poll();
            if (oldest == null) {
                return null;
            }
            bytes -= oldest.bytes;
            return oldest.batch;
        }

        @Override
        public long retainedBytes() {
            return bytes;
        }
    }
}
