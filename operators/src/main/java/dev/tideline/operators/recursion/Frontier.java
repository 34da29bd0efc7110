package dev.tideline.operators.recursion;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Type;
import dev.tideline.operators.key.KeyTable;
import dev.tideline.operators.state.Room;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The rows that a recursion has found but not yet followed. */
sealed interface Frontier {
    void add(Batch batch);

    /** The oldest rows, or null if there are none. */
    Batch poll();

    long retainedBytes();

    /** For UNION. Rows are numbered as they first appear, so the queue is just the highest numbers. */
    final class NewRows implements Frontier {
        private final KeyTable seen;
        private int[] groups = Room.NO_INTS;
        private int followed;

        NewRows(List<Type> types) {
            seen = KeyTable.of(types);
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
