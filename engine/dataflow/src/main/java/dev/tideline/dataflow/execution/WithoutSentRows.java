package dev.tideline.dataflow.execution;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Sink;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Passes on all but one copy of each row that an earlier run has sent. It looks those up where they lie, since a table of
 * its own would more than double their memory, and it lets go of them once all have come again.
 */
final class WithoutSentRows implements Sink {
    private final MemoryBudget memory;
    private final Sink out;
    private @Nullable Index index;

    WithoutSentRows(List<Batch> sent, MemoryBudget budget, Sink out) {
        this.memory = budget.child();
        this.out = out;
        this.index = new Index(sent.stream().filter(batch -> batch.size() > 0).toList(), memory);
    }

    @Override
    public void accept(Batch batch) {
        Batch rest = batch;
        if (index != null) {
            rest = index.cancel(batch);
            if (index.unmatched == 0) {
                release();
            }
        }
        if (rest.size() > 0) {
            out.accept(rest);
        }
    }

    @Override
    public void finish() {
        release();
        out.finish();
    }

    private void release() {
        index = null;
        memory.close();
    }

    /** The rows are numbered through all their batches, and the first of equal ones stands for the others. */
    private static final class Index {
        private static final int NONE = -1;

        private final List<Batch> batches;
        private final int[] starts;
        private final int[] slots;
        private final int[] tags;
        private final int[] copies;
        private int unmatched;

        Index(List<Batch> batches, MemoryBudget memory) {
            int rows = Math.toIntExact(batches.stream().mapToLong(Batch::size).sum());
            int slotCount = Math.toIntExact(2L * rows + 1);
            memory.reserve(batches.stream().mapToLong(Batches::bytes).sum() + Integer.BYTES * (2L * rows + slotCount));
            this.batches = batches;
            this.starts = new int[batches.size()];
            this.slots = new int[slotCount];
            this.tags = new int[rows];
            this.copies = new int[rows];
            Arrays.fill(slots, NONE);
            for (int next = 1; next < starts.length; next++) {
                starts[next] = starts[next - 1] + batches.get(next - 1).size();
            }
            batches.forEach(this::add);
        }

        private void add(Batch batch) {
            Cancellation.check();
            long[] hashes = RowHash.of(batch.columns(), batch.size());
            for (int row = 0; row < batch.size(); row++, unmatched++) {
                int slot = slotOf(batch, row, hashes[row]);
                if (slots[slot] == NONE) {
                    slots[slot] = unmatched;
                    tags[unmatched] = (int) hashes[row];
                }
                copies[slots[slot]]++;
            }
        }

        Batch cancel(Batch batch) {
            long[] hashes = RowHash.of(batch.columns(), batch.size());
            int[] rest = new int[batch.size()];
            int count = 0;
            for (int row = 0; row < batch.size(); row++) {
                int sent = slots[slotOf(batch, row, hashes[row])];
                if (sent != NONE && copies[sent] > 0) {
                    copies[sent]--;
                    unmatched--;
                } else {
                    rest[count++] = row;
                }
            }
            return count == batch.size() ? batch : batch.gather(rest, count);
        }

        /** That of an equal row, or else a free one. */
        private int slotOf(Batch batch, int row, long hash) {
            int slot = Math.floorMod(hash, slots.length);
            while (slots[slot] != NONE && !(tags[slots[slot]] == (int) hash && isSame(slots[slot], batch, row))) {
                slot = slot + 1 == slots.length ? 0 : slot + 1;
            }
            return slot;
        }

        private boolean isSame(int sent, Batch batch, int row) {
            int found = Arrays.binarySearch(starts, sent);
            int holder = found >= 0 ? found : -found - 2;
            for (int column = 0; column < batch.columns().size(); column++) {
                if (!isSameValue(
                        batches.get(holder).column(column), sent - starts[holder], batch.column(column), row)) {
                    return false;
                }
            }
            return true;
        }

        private static boolean isSameValue(Vector one, int row, Vector other, int otherRow) {
            if (one instanceof TextVector text
                    && other instanceof TextVector otherText
                    && !one.isNull(row)
                    && !other.isNull(otherRow)) {
                return text.dictionary()
                                .compare(
                                        text.codes()[row],
                                        otherText.dictionary(),
                                        otherText.codes()[otherRow])
                        == 0;
            }
            // Boxed doubles tell the two zeros apart, as a client does.
            return Objects.equals(one.get(row), other.get(otherRow));
        }
    }
}
