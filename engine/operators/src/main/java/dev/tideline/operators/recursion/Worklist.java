package dev.tideline.operators.recursion;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.operators.key.GroupHashTable;
import dev.tideline.operators.state.Room;
import dev.tideline.plan.Plan;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The rows that a recursion has found but not yet followed. */
sealed interface Worklist permits Worklist.NewRows, NewNumbers, Worklist.BetterRows, Worklist.AllRows {
    void add(Batch batch);

    /** The oldest rows, or null if there are none. */
    Batch poll();

    long retainedBytes();

    /** For UNION. Rows are numbered as they first appear, so the queue is just the highest numbers. */
    final class NewRows implements Worklist {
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
    final class BetterRows implements Worklist {
        private static final int BYTES_PER_QUEUED_KEY = 24;

        private final GroupHashTable keys;
        private final BestValues values;
        private final Deque<Integer> queue = new ArrayDeque<>();
        private boolean[] queued = Room.NO_BOOLEANS;
        private int[] groups = Room.NO_INTS;

        BetterRows(List<Type> types, Plan.Recursion.Best best) {
            values = new BestValues(types, best);
            keys = GroupHashTable.of(values.keyTypes());
        }

        @Override
        public void add(Batch batch) {
            int known = keys.size();
            groups = Room.ensure(groups, batch.size());
            keys.insert(values.keysOf(batch), batch.size(), groups);
            queued = Room.ensure(queued, keys.size());
            values.makeRoom(keys.size());
            for (int key = known; key < keys.size(); key++) {
                enqueue(key);
            }
            Vector offered = values.of(batch);
            for (int row = 0; row < batch.size(); row++) {
                if (values.offer(groups[row], offered, row) > 0) {
                    enqueue(groups[row]);
                }
            }
        }

        private void enqueue(int key) {
            if (!queued[key]) {
                queued[key] = true;
                queue.add(key);
            }
        }

        @Override
        public Batch poll() {
            int[] next = new int[Math.min(Batch.USUAL_ROWS, queue.size())];
            if (next.length == 0) {
                return null;
            }
            for (int i = 0; i < next.length; i++) {
                next[i] = queue.remove();
                queued[next[i]] = false;
            }
            return values.rows(keys.keys(next, next.length), next, next.length);
        }

        @Override
        public long retainedBytes() {
            return keys.retainedBytes()
                    + values.retainedBytes()
                    + queued.length
                    + (long) queue.size() * BYTES_PER_QUEUED_KEY;
        }
    }

    /** For UNION ALL. */
    final class AllRows implements Worklist {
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
