package dev.tideline.dataflow.gateway;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.kept.Fingerprint;
import dev.tideline.dataflow.frontier.Frontier;
import dev.tideline.dataflow.frontier.LazyFrontier;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitData;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** Rows that the gateway keeps for workers: to broadcast as one side of a join, or to scatter as a stage's source. */
public final class GatewayRows extends Side {
    /** The rows, the job that holds them encoded, the message that holds that, and a buffer on the way. */
    private static final int BROADCAST_COPIES = 4;

    private final Query query;
    private final MemoryBudget budget;
    private final int copies;
    private final List<Batch> batches = new ArrayList<>();

    /** Null unless rows that have been scattered may leave memory. */
    private SpilledSplits spilled;

    private Optional<Fingerprint> origin = Optional.empty();
    private LazyFrontier pending = LazyFrontier.UNKNOWN;

    /** The same, as the strand last told it. */
    private Frontier expected = Frontier.UNKNOWN;

    public GatewayRows(Query query, boolean broadcast) {
        this.query = query;
        // The last of the pool is left to queries that have sent rows, which may be unable to start over.
        this.budget = query.budget().givingWay();
        this.copies = broadcast ? BROADCAST_COPIES : 1;
    }

    /** For rows without end, each of which is scattered by one pass and read by no other. */
    static GatewayRows scatteredOnce(Query query) {
        GatewayRows rows = new GatewayRows(query, false);
        rows.spilled = new SpilledSplits(query);
        return rows;
    }

    /** Call while wiring, if the inlet will get all that a scan gives, and nothing else. */
    public void comeFrom(Fingerprint scan) {
        origin = Optional.of(scan);
    }

    /** Empty unless these of its entries are all that it will have. */
    Optional<Fingerprint> originOf(List<Batch> entries) {
        return origin.filter(_ -> isComplete() && entries.size() == batches.size());
    }

    public Sink inlet() {
        return Sink.of(
                batch -> {
                    long bytes = copies * Batches.bytes(batch);
                    if (copies > 1 && !query.gatewayRoom().addBroadcast(query, bytes)) {
                        query.recovery().startOverIfPossible();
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

    /** Where the splits of a pass that has ended should go, if anywhere. */
    Optional<SpilledSplits> spillSpace() {
        return Optional.ofNullable(spilled)
                .filter(_ -> budget.usedBytes() > query.sizes().memory().mostGatewayBytes() / 2);
    }

    /** Lets go of rows whose splits have been spilled. */
    void forget(int from, int to) {
        List<Batch> gone = batches.subList(from, to);
        budget.reserve(-copies * gone.stream().mapToLong(Batches::bytes).sum());
        Collections.fill(gone, null);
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
