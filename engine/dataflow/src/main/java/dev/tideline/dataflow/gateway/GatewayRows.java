package dev.tideline.dataflow.gateway;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.dataflow.frontier.Frontier;
import dev.tideline.dataflow.frontier.LazyFrontier;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitData;
import java.util.ArrayList;
import java.util.List;

/** Rows that the gateway keeps for workers: to broadcast as one side of a join, or to scatter as a stage's source. */
public final class GatewayRows extends Side {
    /** The rows, the job that holds them encoded, the message that holds that, and a buffer on the way. */
    private static final int BROADCAST_COPIES = 4;

    private final Query query;
    private final MemoryBudget budget;
    private final int copies;
    private final List<Batch> batches = new ArrayList<>();

    private LazyFrontier pending = LazyFrontier.UNKNOWN;

    /** The same, as the strand last told it. */
    private Frontier expected = Frontier.UNKNOWN;

    public GatewayRows(Query query, boolean broadcast) {
        this.query = query;
        // The last of the pool is left to queries that have sent rows, which may be unable to start over.
        this.budget = query.budget().givingWay();
        this.copies = broadcast ? BROADCAST_COPIES : 1;
    }

    public Sink inlet() {
        return Sink.of(
                batch -> {
                    long bytes = copies * Batches.bytes(batch);
                    if (copies > 1 && !query.gatewayRoom().addBroadcast(query, bytes)) {
                        query.startOverIfPossible();
                    }
                    budget.reserve(bytes);
                    query.decide(() -> batches.add(batch));
                },
                () -> query.decide(this::markComplete));
    }

    /** Call on the strand, with the rows that can still follow those that the inlet has had. */
    public void expect(Frontier rest) {
        // The inlet's end is what says that there are none.
        if (!rest.hasEnded() && !rest.equals(expected)) {
            expected = rest;
            query.decide(() -> pending = LazyFrontier.of(rest));
        }
    }

    @Override
    List<LazyFrontier> stillToCome() {
        return List.of(pending);
    }

    /** For rows that are on the control thread already, and never end. */
    void add(List<Batch> rows) {
        budget.reserve(copies * rows.stream().mapToLong(Batches::bytes).sum());
        batches.addAll(rows);
    }

    @Override
    int entries() {
        return batches.size();
    }

    List<Batch> batches(int from, int to) {
        return List.copyOf(batches.subList(from, to));
    }

    /** Splits that carry these rows with them.  */
    List<Split> scattered(int from, int to) {
        List<List<Batch>> chunks = new ArrayList<>();
        long rowsInLast = Long.MAX_VALUE;
        for (Batch batch : batches.subList(from, to)) {
            if (rowsInLast >= query.sizes().leastReducerRows()) {
                chunks.add(new ArrayList<>());
                rowsInLast = 0;
            }
            chunks.getLast().add(batch);
            rowsInLast += batch.size();
        }
        return ReducerPlacement.anywhere(
                query, 0, chunks.stream().map(SplitData.Inline::new).toList());
    }
}
