package dev.tideline.dataflow.layout;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Sink;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.dataflow.gateway.Query;
import dev.tideline.dataflow.spill.ExternalSort;
import dev.tideline.operators.sort.Sorter;
import dev.tideline.plan.Plan;
import dev.tideline.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A sort that outlives the loss of what it spilled. Its order is total, so sorting the same input again gives the
 * same rows first, and those that have left are skipped. A digest confirms that they are the same.
 */
final class ResumingSort implements Sink {
    /** After this many losses the disk is not trusted again, and the rows must fit in memory. */
    private static final int MOST_LOSSES = 3;

    /** A generous guess, used only to tell a top few rows from a sort that may need the disk. */
    private static final int BYTES_PER_TOP_ROW = 256;

    private final Query query;
    private final Plan.Sort sort;
    private final Feed inputAgain;
    private final Sink out;
    private int losses;
    private long sentRows;
    private long sentDigest;
    private long rowsToSkip;
    private long skippedDigest;

    /** @param inputAgain lays the input out afresh each time that it is connected */
    ResumingSort(Query query, Plan.Sort sort, Feed inputAgain, Sink out) {
        this.query = query;
        this.sort = sort;
        this.inputAgain = inputAgain;
        this.out = out;
    }

    /** The same sort, but if it may spill, with its ties settled by all the other columns. */
    static Plan.Sort repeatable(Query query, Plan.Sort sort) {
        if (!maySpill(query, sort)) {
            return sort;
        }
        List<SortKey> keys = new ArrayList<>(sort.keys());
        for (int column = 0; column < sort.columns().size(); column++) {
            int next = column;
            if (keys.stream().noneMatch(key -> key.column() == next)) {
                keys.add(new SortKey(column, false, false));
            }
        }
        return new Plan.Sort(sort.input(), keys, sort.limit());
    }

    /** Where the unsorted rows go, for all of the sort or for the part that is left. */
    Sink sorter(Plan.Sort part) {
        if (!maySpill(query, part)) {
            return new Sorter(part, query.budget(), this);
        }
        return new ExternalSort(
                part,
                query.sizes().memory().mostGatewayBytes(),
                () -> losses < MOST_LOSSES ? Optional.of(query.newSpill()) : Optional.empty(),
                query.budget().child(),
                query::whenThereIsRoom,
                this::sortAgain,
                this);
    }

    @Override
    public void accept(Batch sorted) {
        int skipped = (int) Math.min(rowsToSkip, sorted.size());
        if (skipped > 0) {
            skippedDigest += digest(Batches.slice(sorted, 0, skipped));
            rowsToSkip -= skipped;
            if (rowsToSkip == 0 && skippedDigest != sentDigest) {
                throw cannotResume();
            }
        }
        if (skipped < sorted.size()) {
            Batch fresh = Batches.slice(sorted, skipped, sorted.size() - skipped);
            sentDigest += digest(fresh);
            sentRows += fresh.size();
            out.accept(fresh);
        }
    }

    @Override
    public void finish() {
        if (rowsToSkip > 0) {
            throw cannotResume();
        }
        out.finish();
    }

    private void sortAgain() {
        losses++;
        rowsToSkip = sentRows;
        skippedDigest = 0;
        query.start(() -> inputAgain.into(sorter(sort)));
    }

    private static boolean maySpill(Query query, Plan.Sort sort) {
        return sort.limit() >= Math.max(1, query.sizes().memory().mostGatewayBytes() / BYTES_PER_TOP_ROW);
    }

    private static long digest(Batch rows) {
        long sum = 0;
        for (long hash : RowHash.of(rows.columns(), rows.size())) {
            sum += hash;
        }
        return sum;
    }

    private static SqlException cannotResume() {
        return new SqlException(
                SqlState.UNREACHABLE,
                "This node's disk lost rows that were being sorted, and they came out differently when made again, "
                        + "as they may beneath a LIMIT with no ORDER BY. Run the query again, on another node if you can.");
    }
}
