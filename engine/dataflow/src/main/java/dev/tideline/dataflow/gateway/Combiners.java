package dev.tideline.dataflow.gateway;

import dev.tideline.columns.table.Cells;
import dev.tideline.dataflow.host.Tempo;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.OutputSpec;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.dataflow.protocol.SplitData.Buckets;
import dev.tideline.dataflow.schedule.Grid;
import dev.tideline.plan.physical.Distribution;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.OutputForm;
import dev.tideline.plan.physical.PlanFragment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;

/**
 * The first hop of a wide shuffle. If every reducer fetched from every holder, messages would cost more than rows.
 * So neighbouring holders form a district, whose combiners each gather one stripe of its buckets, and merge them if
 * they are states. A reducer then fetches from one node in each district. Both hops touch about √n nodes.
 *
 * @param stripes how many combiners each district has, or zero if they are not on the grid
 * @param lotOfHolder which combiners take a node's pieces
 */
record Combiners(List<Split> splits, int stripes, IntUnaryOperator lotOfHolder) {
    /** Plain rows do not shrink on the way. In larger slices than this, sending them twice costs more than it saves. */
    private static final long MOST_SLICE_BYTES = 64 << 10;

    /** A fetch should bring this much for each row that makes a reducer worthwhile, or its messages cost more than its rows. */
    private static final int FETCH_BYTES_PER_REDUCER_ROW = 2;

    /** There, no core is idle, so more reducers save no time. */
    private static final int TIMES_IN_A_CROWD = 4;

    /** States are sent in about a quarter of the bytes that they take in memory. */
    private static final int TIMES_FOR_STATES = 4;

    static long leastFetchBytes(Query query, boolean ofStates) {
        return FETCH_BYTES_PER_REDUCER_ROW
                * query.sizes().leastReducerRows()
                * (ofStates ? TIMES_FOR_STATES : 1)
                * (query.health().tempo() == Tempo.CROWDED ? TIMES_IN_A_CROWD : 1);
    }

    /** Into how many stripes these pieces' bytes are worth cutting. Zero if reducers are better off fetching them as they are. */
    static int stripesFor(Query query, List<MapOutput> holdings, OutputForm form) {
        BitSet nodes = new BitSet();
        long bytes = 0;
        for (MapOutput holding : holdings) {
            nodes.set(holding.held().node());
            bytes += holding.held().bytes();
        }
        int holders = nodes.cardinality();
        if (holders <= Cells.MOST_DIRECT_HOLDERS
                || !(form instanceof OutputForm.Partials) && bytes / holders / holders > MOST_SLICE_BYTES) {
            return 0;
        }
        Grid grid = query.grid();
        long districts = nodes.stream().map(grid::districtOf).distinct().count();
        int seats = grid.seatsPerDistrict();
        long needed =
                Math.ceilDiv(bytes * 5 / 4 / districts, query.sizes().memory().mostReducerBytes());
        long worthwhile = bytes / holders / leastFetchBytes(query, form instanceof OutputForm.Partials);
        long wanted = needed > seats
                ? Math.ceilDiv(needed, seats) * seats
                : Math.clamp(worthwhile, Math.max(1, needed), seats);
        return (int) Math.min(wanted, Buckets.COUNT);
    }

    /** Empty if some stripe would not fit. */
    static Optional<Combiners> of(Query query, List<MapOutput> holdings, int stripes) {
        GridSeats seats = new GridSeats(query, query.grid(), stripes);
        Map<Integer, List<MapOutput>> districts = new TreeMap<>();
        holdings.forEach(holding -> districts
                .computeIfAbsent(seats.grid().districtOf(holding.held().node()), _ -> new ArrayList<>())
                .add(holding));
        long mostBytes = query.sizes().memory().mostReducerBytes();
        List<Split> splits = new ArrayList<>();
        for (Map.Entry<Integer, List<MapOutput>> district : districts.entrySet()) {
            Volume volume = Volume.of(district.getValue());
            SplitData.Share share = new SplitData.Share(Job.UNPLANNED, district.getKey(), query.nodeCount());
            for (int stripe = 0; stripe < stripes; stripe++) {
                int from = Math.ceilDiv(stripe * Buckets.COUNT, stripes);
                int to = Math.ceilDiv((stripe + 1) * Buckets.COUNT, stripes);
                if (volume.bytesIn(from, to) > 2 * mostBytes) {
                    // A hot key, or more than a district can hold, which only reducers know how to split.
                    return Optional.empty();
                }
                long weight = Reducers.WEIGHT_PER_ROW * volume.rows() / stripes;
                SplitData work = new Buckets(from * Buckets.WIDTH, to * Buckets.WIDTH, share, weight, 2);
                splits.add(new Split(work, seats.combiner(district.getKey(), stripe)));
            }
        }
        return Optional.of(new Combiners(splits, stripes, seats.grid()::districtOf));
    }

    /**
     * For a narrow round of a recursion. Each node gathers the rows of all its shards at one go, so that they do not each
     * ask every holder for a few rows. Empty if that would save little.
     */
    static Optional<Combiners> atHomes(Query query, List<MapOutput> holdings, List<Buckets> shards) {
        ReducerPlacement homes = query.homes();
        long bytes =
                holdings.stream().mapToLong(holding -> holding.held().bytes()).sum();
        if (shards.size() <= 2 * homes.size() || bytes / shards.size() / homes.size() > MOST_SLICE_BYTES / 2) {
            return Optional.empty();
        }
        Map<Integer, Buckets> stretches = new TreeMap<>();
        shards.forEach(shard -> stretches.merge(
                homes.seatOf(shard),
                shard,
                (first, next) ->
                        new Buckets(first.from(), next.to(), first.share(), first.weight() + next.weight(), 2)));
        return Optional.of(new Combiners(
                homes.atHomes(List.copyOf(stretches.values())), 0, node -> Cells.of(node, query.nodeCount())));
    }

    /** What combiners do with pieces that were made in this way. */
    static Job job(OutputSpec madeAs, Job.Policy policy) {
        OutputForm form = madeAs.form() instanceof OutputForm.Partials(var grouping)
                ? new OutputForm.States(grouping)
                : madeAs.form();
        Operation rows = new Operation.Exchange(Distribution.ARBITRARY, form, false, List.of());
        PlanFragment unchanged = new PlanFragment(Job.UNPLANNED, rows, List.of());
        return new Job(unchanged, Job.Increment.PLAIN, Map.of(), new OutputSpec(form, madeAs.route()), policy);
    }
}
