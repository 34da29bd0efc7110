package dev.tideline.dataflow.worker;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.RowHash;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.Piece;
import dev.tideline.dataflow.protocol.Work.Buckets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The pieces that this node holds for one query's reducers. They stay until it ends, so any reducer can be redone. */
final class Shelf {
    /** Row numbers in bucket order; bucket {@code b} starts at {@code starts[b]}. */
    private record Bucketed(Batch rows, int[] order, int[] starts) {}

    private final Host host;
    private final MemoryBudget budget;
    private final Map<Long, Bucketed> pieces = new ConcurrentHashMap<>();

    Shelf(Host host, MemoryBudget budget) {
        this.host = host;
        this.budget = budget;
    }

    Piece.Held hold(List<Batch> batches, List<Integer> keys) {
        long id = host.random();
        if (batches.isEmpty()) {
            return new Piece.Held(host.self(), id, 0);
        }
        Batch rows = batches.size() == 1 ? batches.getFirst() : Batches.concatenate(batches);
        budget.reserve(Batches.bytes(rows) + (long) Integer.BYTES * rows.size());
        pieces.put(id, bucket(rows, RowHash.of(rows.columns(keys), rows.size())));
        return new Piece.Held(host.self(), id, rows.size());
    }

    Message.Fetched serve(Message.Fetch fetch) {
        Map<Long, List<Batch>> slices = new HashMap<>();
        List<Long> missing = new ArrayList<>();
        for (long id : fetch.pieces()) {
            Bucketed piece = pieces.get(id);
            if (piece == null) {
                missing.add(id);
                continue;
            }
            int[] rows = Arrays.copyOfRange(
                    piece.order(), piece.starts()[fetch.fromBucket()], piece.starts()[fetch.toBucket()]);
            slices.put(id, rows.length == 0 ? List.of() : List.of(piece.rows().gather(rows, rows.length)));
        }
        return new Message.Fetched(fetch.query(), fetch.request(), slices, missing);
    }

    private static Bucketed bucket(Batch rows, long[] hashes) {
        int[] starts = new int[Buckets.COUNT + 1];
        for (int row = 0; row < rows.size(); row++) {
            starts[bucketOf(hashes[row]) + 1]++;
        }
        for (int bucket = 0; bucket < Buckets.COUNT; bucket++) {
            starts[bucket + 1] += starts[bucket];
        }
        int[] next = starts.clone();
        int[] order = new int[rows.size()];
        for (int row = 0; row < rows.size(); row++) {
            order[next[bucketOf(hashes[row])]++] = row;
        }
        return new Bucketed(rows, order, starts);
    }

    private static int bucketOf(long hash) {
        return (int) (hash >>> (Long.SIZE - Buckets.BITS));
    }
}
