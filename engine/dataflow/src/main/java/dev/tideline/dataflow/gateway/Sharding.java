package dev.tideline.dataflow.gateway;

import dev.tideline.dataflow.protocol.ShuffleInputs.Indexed;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.dataflow.protocol.SplitData.Buckets;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.PlanFragment;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Cuts the passes of a stage in a recursion's circle into the same ranges of hashes, round after round, so that
 * workers can keep an index of each. There are more as the rows grow, in a few large steps, since each costs the indexes.
 */
final class Sharding {
    /** The splits of one pass: some of so many shards. It is kept for every round, and so holds no list of them. */
    record Cut(Indexed indexed, int count, BitSet shards, long weight) {
        List<Buckets> work() {
            int width = width(count);
            return shards.stream()
                    .mapToObj(
                            shard -> new Buckets(shard * width, (shard + 1) * width, SplitData.Share.WHOLE, weight, 2))
                    .toList();
        }
    }

    // A large recursion has enough shards for a lost node's to be shared evenly, which takes more on a small cluster.
    // It has no more, since each costs a fetch from every node in every round.
    private static final int PER_NODE = 8;
    private static final int IN_SMALL_CLUSTER = 128;

    private final Query query;
    private final Pipeline pipeline;
    private int count = 1;
    private int rounds;

    Sharding(Query query, Pipeline pipeline) {
        this.query = query;
        this.pipeline = pipeline;
    }

    /** Call for every pass, in order. Empty if this one is to use no indexes. */
    Optional<Cut> cut(int[] from, int[] to, Map<Integer, List<MapOutput>> inputs) {
        PlanFragment indexed = pipeline.fragment().indexedInput().orElse(null);
        if (indexed == null) {
            return Optional.empty();
        }
        boolean grows = indexed.operation() instanceof Operation.FoundRows;
        int round = grows ? ++rounds : 0;
        List<MapOutput> all = inputs.values().stream().flatMap(List::stream).toList();
        List<MapOutput> streamed = inputs.entrySet().stream()
                .filter(input -> input.getKey() != indexed.id())
                .flatMap(input -> input.getValue().stream())
                .toList();
        long bytes = all.stream().mapToLong(piece -> piece.held().bytes()).sum();
        divide(rowsOf(grows ? streamed : all), bytes);
        if (!grows && !coversAll(indexed.id(), from, to)
                || bytes / count > 2 * query.sizes().memory().mostReducerBytes()) {
            return Optional.empty();
        }
        return Optional.of(new Cut(
                new Indexed(indexed.id(), round, inputs.get(indexed.id()).size()),
                count,
                shards(streamed),
                Reducers.WEIGHT_PER_ROW * rowsOf(streamed) / count));
    }

    /** While a partition is late, passes cover only some of the edges. */
    private boolean coversAll(int id, int[] from, int[] to) {
        int at = pipeline.inputs().stream().map(Pipeline.Input::id).toList().indexOf(id);
        Pipeline.Input edges = pipeline.inputs().get(at);
        return edges.side().isComplete() && from[at] == 0 && to[at] == pipeline.parts(edges);
    }

    /**
     * The counts are powers of two, so that shards end where pages do.
     *
     * @param rows those that are worked on: the edges, or one round's derived rows
     */
    private void divide(long rows, long bytes) {
        int nodes = query.homes().size();
        int onePerCore = powerOfTwo(nodes * query.host().cores());
        int most = Math.max(2 * onePerCore, powerOfTwo(Math.max(IN_SMALL_CLUSTER, PER_NODE * nodes)));
        long least = query.sizes().leastReducerRows();
        while (count < onePerCore && rows / count >= 2 * least) {
            count *= 2;
        }
        while (count < most && bytes / count > query.sizes().memory().mostReducerBytes()) {
            count = Math.min(4 * count, most);
        }
        count = rows / onePerCore >= 4 * least ? most : count;
    }

    private static long rowsOf(List<MapOutput> pieces) {
        return pieces.stream().mapToLong(piece -> piece.held().rows()).sum();
    }

    private static int powerOfTwo(int least) {
        return Integer.highestOneBit(2 * least - 1);
    }

    private static int width(int count) {
        return (1 << Buckets.POSITION_BITS) / count;
    }

    /** Only those that these pieces may have rows for. */
    private BitSet shards(List<MapOutput> streamed) {
        BitSet occupied = new BitSet();
        streamed.forEach(piece -> piece.markBuckets(occupied));
        BitSet shards = new BitSet();
        for (int shard = 0; shard < count; shard++) {
            int start = shard * width(count);
            shards.set(
                    shard,
                    !occupied.get(start / Buckets.WIDTH, Math.ceilDiv(start + width(count), Buckets.WIDTH))
                            .isEmpty());
        }
        return shards;
    }
}
