package dev.tideline.dataflow.gateway;

import dev.tideline.columns.Batch;
import dev.tideline.columns.table.Cells;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.OutputSpec;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.dataflow.protocol.SplitData.Buckets;
import dev.tideline.dataflow.schedule.Branching;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.OutputForm;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Chooses a shuffle's reducers from its actual size: enough that each one's input fits, and more for a hot key. But
 * there are never so many that they would read one another's pages, or swamp the scheduler. Past that point each takes
 * more than fits, and cuts it again on its own disk.
 */
final class Reducers {
    /** Fetching and hashing a row costs about as much as scanning this many. */
    static final long WEIGHT_PER_ROW = 8;

    private static final long LEAST_ROWS_PER_FETCH = 400;
    private static final int FINER_ON_LARGE_NODES = 2;
    private static final int USUAL_ROW_BYTES = 24;
    private static final int HOT_TIMES_USUAL = 8;
    private static final int LEAST_WRITERS_PER_CORE = 8;

    /** More would only add messages, since a reducer cuts a larger input to fit the cache by itself. */
    private static final int MOST_SMALL_SPLITS_PER_CORE = 8;

    /** A reducer and two stand-ins. */
    private static final int LEAST_SEATS = 3;

    private static final int MOST_SPLITS_PER_CORE = 16;
    private static final int MOST_SPLITS_ANYWAY = 4096;

    /** A split of fewer pages than this from each run must end where pages do. */
    private static final int FEW_PAGES = 8;

    private final Query query;
    private final Map<Integer, List<MapOutput>> inputs;
    private final Set<Integer> divisible;
    private final Map<Integer, double[]> bytesByBucket = new TreeMap<>();
    private final BitSet occupied = new BitSet();
    private final long mostRanges;

    /** Fewer are not worth another reducer. */
    private final long leastRows;

    private long rows;
    private long bytes;

    Reducers(Query query, Map<Integer, List<MapOutput>> inputs, Set<Integer> divisible, double rowCost) {
        long usual = Math.ceilDiv(query.sizes().leastReducerRows(), query.host().isLarge() ? FINER_ON_LARGE_NODES : 1);
        this.leastRows = Math.min(
                usual,
                Math.max(
                        (long) (usual / rowCost),
                        LEAST_ROWS_PER_FETCH * query.host().nodeCount()));
        this.query = query;
        this.inputs = inputs;
        this.divisible = divisible;
        this.mostRanges = Volume.of(
                        inputs.values().stream().flatMap(List::stream).toList())
                .mostRanges();
        inputs.forEach((input, holdings) -> {
            holdings.forEach(piece ->
                    occupied.set(piece.held().fromBucket(), piece.held().toBucket()));
            Volume volume = Volume.of(holdings);
            rows += volume.rows();
            bytes += volume.bytes();
            bytesByBucket.put(input, volume.bytesByBucket());
        });
    }

    /** Empty unless the inputs are already cut into so many stripes on the grid, and fit its seats. */
    Optional<List<Split>> onGrid(OutputSpec output, int stripes, boolean ofStates) {
        GridSeats grid = new GridSeats(query, query.grid(), stripes);
        if (stripes == 0 || markedTiles(output).isPresent() || bytes / grid.size() > mostBytesEach(output)) {
            return Optional.empty();
        }
        long worthwhile = bytes / query.grid().districts() / Combiners.leastFetchBytes(query, ofStates);
        long cores = Math.clamp(
                worthwhile,
                stripes,
                Math.max(stripes, (long) grid.size() * query.host().cores()));
        List<Buckets> work = cut((int) cores, stripes, mostBytesEach(output));
        return work.size() > 1 ? Optional.of(withRows(grid.reducers(work))) : Optional.empty();
    }

    /** For partial states that were not combined. Empty unless they are so few that the relays may have held them all. */
    Optional<List<Split>> onRelays(OutputSpec output) {
        int cells = Cells.count(query.nodeCount());
        if (query.nodeCount() <= Cells.MOST_DIRECT_HOLDERS
                || cells > Branching.MAX_DIRECT_SPLITS
                || markedTiles(output).isPresent()
                || rows
                        > query.sizes().leastReducerRows()
                                * query.nodeCount()
                                / query.host().cores()) {
            return Optional.empty();
        }
        ReducerPlacement seats = ReducerPlacement.onRelays(query);
        return seats.nodes().size() < LEAST_SEATS || bytes / seats.size() > mostBytesEach(output)
                ? Optional.empty()
                : Optional.of(withRows(seats.place(cut(seats.size(), 1, mostBytesEach(output)))));
    }

    /** @param stripes how the inputs are already cut, so that no reducer need lie across two stripes */
    List<Split> splits(OutputSpec output, int stripes, boolean atHomes) {
        ReducerPlacement seats = atHomes ? query.homes() : ReducerPlacement.inCluster(query, rows);
        int cores = seats.size() * query.host().cores();
        List<Buckets> work = markedTiles(output)
                .map(tiles -> cutBetween(tiles, cores, query.sizes().memory().mostReducerBytes()))
                .orElseGet(() -> cut(cores, stripes, mostBytesEach(output)));
        return atHomes ? seats.atHomes(work) : withRows(seats.place(work));
    }

    /** Every node's result may reach the gateway at the same moment. */
    private long mostBytesEach(OutputSpec output) {
        boolean sendsRows = output.route() instanceof OutputSpec.Route.Send && output.form() instanceof OutputForm.Rows;
        return query.sizes().memory().mostReducerBytes() / (sendsRows ? 3 : 1);
    }

    /** One key, or none, leaves most ranges without a row. */
    private List<Split> withRows(List<Split> splits) {
        return splits.size() == 1
                ? splits
                : splits.stream()
                        .filter(split -> mayHaveRows((Buckets) split.work()))
                        .toList();
    }

    private static Optional<Operation.Tile> markedTiles(OutputSpec output) {
        return output.route() instanceof OutputSpec.Route.Store store
                ? store.write().tiles().filter(Operation.Tile::isMarked)
                : Optional.empty();
    }

    /**
     * Gives each writer the same number of whole tiles. Their weights are true, since a node that has drawn large tiles
     * must not look slow: a second attempt at a write fills three more disks.
     */
    private List<Buckets> cutBetween(Operation.Tile tiles, int cores, long mostBytes) {
        int places = Buckets.MARKS / tiles.spacing();
        long needed = Math.max(Math.ceilDiv(bytes, mostBytes), (long) LEAST_WRITERS_PER_CORE * cores);
        long wanted = Math.min(places, Math.ceilDiv(needed * places, tiles.count()));
        int count = (int) Long.highestOneBit(2 * fittedToPages(wanted, cores) - 1);
        int width = (1 << Buckets.POSITION_BITS) / count;
        List<Buckets> work = new ArrayList<>();
        for (int from = 0; work.size() < count; from += width) {
            double itsBytes = IntStream.range(from / Buckets.WIDTH, Math.ceilDiv(from + width, Buckets.WIDTH))
                            .mapToDouble(this::bytesIn)
                            .sum()
                    / Math.max(1, count / Buckets.COUNT);
            long weight = 1 + (long) (WEIGHT_PER_ROW * rows * itsBytes / Math.max(1, bytes));
            work.add(new Buckets(from, from + width, SplitData.Share.WHOLE, weight, (int) (itsBytes / mostBytes) + 2));
        }
        return work;
    }

    private List<Buckets> cut(int cores, int stripes, long mostBytes) {
        long needed = Math.ceilDiv(bytes, mostBytes);
        long wanted = needed > cores
                ? Math.ceilDiv(needed, cores) * cores
                : Math.clamp(work() / leastRows, Math.max(1, needed), cores);
        wanted = Math.max(wanted, stripes);
        wanted -= wanted > stripes && wanted - wanted % stripes >= needed ? wanted % stripes : 0;
        double fairBytes = (double) bytes / wanted;
        double usualBucket = IntStream.range(0, Buckets.COUNT)
                .mapToDouble(this::bytesIn)
                .sorted()
                .toArray()[Buckets.COUNT / 2];
        long mostSmall = Math.min(Buckets.COUNT, (long) MOST_SMALL_SPLITS_PER_CORE * cores);
        wanted *= stripes > 1 ? 1 : Math.clamp(rows / wanted / cachedRows(cores), 1, Math.max(1, mostSmall / wanted));
        wanted = fittedToPages(wanted, cores);
        int parts = (int) Math.max(1, wanted / Buckets.COUNT);
        long weight = WEIGHT_PER_ROW * rows / wanted;
        int slices = (int) Math.ceilDiv(needed, wanted) + 1;
        List<Buckets> work = new ArrayList<>();
        int from = 0;
        for (int bucket = 0; bucket < Buckets.COUNT; bucket++) {
            List<SplitData.Share> shares = shares(bucket, usualBucket, fairBytes);
            boolean staysWhole = shares.size() == 1 && isHot(bucket, usualBucket, fairBytes);
            if ((shares.size() > 1 || staysWhole) && from < bucket) {
                work.add(new Buckets(
                        from * Buckets.WIDTH, bucket * Buckets.WIDTH, SplitData.Share.WHOLE, weight, slices));
                from = bucket;
            }
            if (staysWhole) {
                // With the usual weight it would look slow, and be fetched and spilled by one node after another.
                long itsWeight = (long) (WEIGHT_PER_ROW * rows * bytesIn(bucket) / bytes);
                work.add(new Buckets(
                        bucket * Buckets.WIDTH,
                        (bucket + 1) * Buckets.WIDTH,
                        SplitData.Share.WHOLE,
                        itsWeight,
                        slices * parts));
                from = bucket + 1;
            } else if (shares.size() > 1 || (bucket + 1) * wanted / Buckets.COUNT > bucket * wanted / Buckets.COUNT) {
                int start = from * Buckets.WIDTH;
                long width = (long) (bucket + 1 - from) * Buckets.WIDTH;
                // A hot bucket among empty ones is one key, which finer hashes would not divide.
                int pieces = usualBucket == 0 && shares.size() > 1 ? 1 : parts;
                for (int part = 0; part < pieces; part++) {
                    for (SplitData.Share share : shares) {
                        work.add(new Buckets(
                                start + (int) (part * width / pieces),
                                start + (int) ((part + 1) * width / pieces),
                                share,
                                weight,
                                slices));
                    }
                }
                from = bucket + 1;
            }
        }
        return work;
    }

    /** In rows. Long ones count for more, where there are cores to spare. */
    private long work() {
        return query.host().isLarge() ? Math.max(rows, bytes / USUAL_ROW_BYTES) : rows;
    }

    /** Whether nearly all of a bucket is a key's or two, which make it far more than a split. */
    private boolean isHot(int bucket, double usualBytes, double fairBytes) {
        return usualBytes > 0 && bytesIn(bucket) > Math.max(HOT_TIMES_USUAL * usualBytes, 2 * fairBytes);
    }

    /** Goes by the first and last bucket of each piece, which are exact, as its sizes are not. */
    private boolean mayHaveRows(Buckets range) {
        int next = occupied.nextSetBit(range.from() / Buckets.WIDTH);
        return next >= 0 && next < Math.ceilDiv(range.to(), Buckets.WIDTH);
    }

    /** Many splits are made equal, and a power of two. Every core still gets one, whatever that costs the disks. */
    private long fittedToPages(long wanted, int cores) {
        if (wanted <= cores || wanted <= Math.min(Buckets.COUNT / 2, mostRanges / FEW_PAGES)) {
            return wanted;
        }
        long most = Math.min(mostRanges, Math.max(MOST_SPLITS_ANYWAY, (long) MOST_SPLITS_PER_CORE * cores));
        return Long.highestOneBit(2 * Math.min(wanted, Math.max(most, cores)) - 1);
    }

    /** Several small splits are quicker than one whose tables leave the cache, so long as each fetch is worth its message. */
    private long cachedRows(int cores) {
        return Math.max(2 * query.sizes().leastReducerRows(), (long) cores * Batch.USUAL_ROWS);
    }

    /** What a bucket has beyond the usual is a few keys' rows, so only cutting up an input can spread it. */
    private List<SplitData.Share> shares(int bucket, double usualBytes, double fairBytes) {
        int input = inputs.keySet().stream()
                .filter(divisible::contains)
                .max(Comparator.comparingDouble(candidate -> bytesByBucket.get(candidate)[bucket]))
                .orElse(Job.UNPLANNED);
        double excess = divisible.isEmpty() ? 0 : bytesByBucket.get(input)[bucket] - usualBytes;
        if (excess <= fairBytes) {
            return List.of(SplitData.Share.WHOLE);
        }
        int count =
                (int) Math.min(Math.ceil(excess / fairBytes), inputs.get(input).size());
        return IntStream.range(0, count)
                .mapToObj(number -> new SplitData.Share(input, number, count))
                .toList();
    }

    private double bytesIn(int bucket) {
        double sum = 0;
        for (double[] input : bytesByBucket.values()) {
            sum += input[bucket];
        }
        return sum;
    }
}
