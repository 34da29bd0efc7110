package dev.tideline.dataflow.shuffle;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.RadixPartitioner;
import dev.tideline.dataflow.protocol.Selection;
import java.util.List;
import java.util.function.UnaryOperator;

/** Finds selected rows among those of one run. It deals in row numbers, and knows nothing of where rows are stored. */
interface RowIndex {
    /** @param order puts the rows in the order that their index needs, or is null if they have it already */
    record Indexed(List<Batch> batches, RadixPartitioner order, RowIndex index) {
        Batch inOrder() {
            return order == null ? Batches.concatenate(batches) : order.deal(batches);
        }
    }

    /** @param filter picks the selected rows, or is null if all are */
    record Span(int from, int to, UnaryOperator<Batch> filter) {}

    /** In rising order. */
    List<Span> find(Selection selection);

    /** The rows at which selections are likely to begin, from zero up, and then the number of rows. Pages break there. */
    int[] boundaries();

    /** A range that holds the hashes of these rows, of which there is at least one. */
    default Selection.Hashes hashesOf(int fromRow, int toRow) {
        return Selection.Hashes.ALL;
    }

    long retainedBytes();

    /** For rows that are read whole, in the order in which they were made. */
    record InOrder(int rows) implements RowIndex {
        static Indexed of(List<Batch> batches) {
            return new Indexed(
                    batches,
                    null,
                    new InOrder(Math.toIntExact(
                            batches.stream().mapToLong(Batch::size).sum())));
        }

        @Override
        public List<Span> find(Selection selection) {
            return List.of(new Span(0, rows, null));
        }

        @Override
        public int[] boundaries() {
            return new int[] {0, rows};
        }

        @Override
        public long retainedBytes() {
            return 0;
        }
    }
}
