package dev.tideline.dataflow.worker;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.spill.Spill;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.Outbox;
import dev.tideline.dataflow.protocol.SplitData.Buckets;
import dev.tideline.dataflow.protocol.TaskOutput;
import dev.tideline.operators.state.Room;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The pieces that this node holds for one query's reducers. They stay until it ends, so any reducer can be
 * redone. When memory is short they go to disk, and one that cannot be read back is simply lost, and made again.
 */
final class ShuffleStore {
    private sealed interface Piled {
        List<Integer> keys();
    }

    private record InMemory(List<Integer> keys, Bucketed rows) implements Piled {}

    /** Each block has an equal range of buckets, and is null if they are empty. */
    private record OnDisk(List<Integer> keys, Spill.Block[] blocks) implements Piled {}

    private static final Logger LOG = LoggerFactory.getLogger(ShuffleStore.class);
    private static final int CROWDED_TIMES_SHARE = 4;
    private static final int LEAST_SHARE_ROWS = 2;
    private static final int BYTES_PER_BLOCK = 32;
    private static final int MOST_QUICK_ROWS = 40_000;
    private static final int LEAST_BLOCK_ROWS = 64;

    private final Outbox post;
    private final Host host;
    private final MemoryBudget budget;
    private final Spill spill;
    private final Map<Long, Piled> pieces = new ConcurrentHashMap<>();
    private final Set<Message.Fetch> beingRead = ConcurrentHashMap.newKeySet();

    ShuffleStore(Outbox post, MemoryBudget budget) {
        this.post = post;
        this.host = post.host();
        this.budget = budget;
        this.spill = new Spill(budget);
    }

    TaskOutput.Held hold(List<Batch> batches, List<Integer> keys) {
        long id = host.random();
        if (batches.isEmpty()) {
            return new TaskOutput.Held(host.self(), id, 0, 0, 0, 0, Room.NO_INTS);
        }
        Bucketed rows = new Bucketed(batches, keys);
        pieces.put(id, keep(new InMemory(keys, rows), rows.bytes()));
        int from = 0;
        int to = Buckets.COUNT;
        while (from < to && rows.rowsIn(from, from + 1) == 0) {
            from++;
        }
        while (from < to && rows.rowsIn(to - 1, to) == 0) {
            to--;
        }
        return new TaskOutput.Held(
                host.self(), id, rows.rows(), rows.bytes(), from, to, rowsByBucketIfUneven(rows, from, to));
    }

    /** Call on the control thread, which must not wait for a disk or a long copy, or this node would look silent. */
    void serve(int reducer, Message.Fetch fetch) {
        if (isQuick(fetch)) {
            post.send(reducer, answer(fetch));
        } else if (beingRead.add(fetch)) {
            host.computeFirst(() -> {
                try {
                    post.send(reducer, answer(fetch));
                } finally {
                    beingRead.remove(fetch);
                }
            });
        }
    }

    void close() {
        pieces.clear();
        spill.close();
    }

    private boolean isQuick(Message.Fetch fetch) {
        long rows = 0;
        for (long id : fetch.pieces()) {
            switch (pieces.get(id)) {
                case OnDisk _ -> {
                    return false;
                }
                case InMemory held ->
                    rows += held.rows().rowsIn(fetch.from() / Buckets.WIDTH, Math.ceilDiv(fetch.to(), Buckets.WIDTH));
                case null -> {}
            }
        }
        return rows <= MOST_QUICK_ROWS;
    }

    private Piled keep(InMemory piece, long bytes) {
        if (budget.isTight()
                || budget.usedBytes() + bytes > host.sizes().memory().mostShelvedBytes()) {
            try {
                int count = Math.clamp(Integer.highestOneBit(piece.rows().rows() / LEAST_BLOCK_ROWS), 1, Buckets.COUNT);
                Spill.Block[] blocks = new Spill.Block[count];
                for (int block = 0; block < count; block++) {
                    List<Batch> rows =
                            piece.rows().slice(block * Buckets.COUNT / count, (block + 1) * Buckets.COUNT / count);
                    blocks[block] = rows.isEmpty() ? null : spill.write(Batches.concatenate(rows));
                }
                budget.reserve((long) BYTES_PER_BLOCK * count);
                return new OnDisk(piece.keys(), blocks);
            } catch (IOException failure) {
                LOG.debug("A piece stays in memory, if it fits, since {}", failure.getMessage());
            }
        }
        budget.reserve(bytes);
        return piece;
    }

    SqlException explain(SqlException error) {
        return spill.explain(error);
    }

    private Message.Fetched answer(Message.Fetch fetch) {
        Map<Long, List<Batch>> slices = new HashMap<>();
        List<Long> missing = new ArrayList<>();
        for (long id : fetch.pieces()) {
            Piled piece = pieces.get(id);
            if (piece == null) {
                missing.add(id);
                continue;
            }
            try {
                slices.put(id, slice(piece, fetch.from(), fetch.to()));
            } catch (IOException failure) {
                LOG.warn("A spilled piece will be made again, since {}", failure.getMessage());
                pieces.remove(id);
                missing.add(id);
            }
        }
        return new Message.Fetched(fetch.query(), fetch.request(), slices, missing);
    }

    private List<Batch> slice(Piled piece, int from, int to) throws IOException {
        int width = Buckets.WIDTH * (piece instanceof OnDisk held ? Buckets.COUNT / held.blocks().length : 1);
        int first = from / width;
        int end = Math.ceilDiv(to, width);
        List<Batch> slice = new ArrayList<>();
        switch (piece) {
            case InMemory held -> slice.addAll(held.rows().slice(first, end));
            case OnDisk held -> {
                for (int block = first; block < end; block++) {
                    if (held.blocks()[block] != null) {
                        slice.add(spill.read(held.blocks()[block]));
                    }
                }
            }
        }
        if (from % width != 0 || to % width != 0) {
            slice.replaceAll(rows -> within(rows, piece.keys(), from, to));
        }
        slice.removeIf(rows -> rows.size() == 0);
        return slice;
    }

    private static Batch within(Batch rows, List<Integer> keys, int from, int to) {
        long[] hashes = RowHash.of(rows.columns(keys), rows.size());
        int[] chosen = new int[rows.size()];
        int count = 0;
        for (int row = 0; row < rows.size(); row++) {
            int position = Buckets.position(hashes[row]);
            chosen[count] = row;
            count += position >= from && position < to ? 1 : 0;
        }
        return rows.gather(chosen, count);
    }

    private static int[] rowsByBucketIfUneven(Bucketed piece, int from, int to) {
        int[] rows = new int[to - from];
        Arrays.setAll(rows, bucket -> piece.rowsIn(from + bucket, from + bucket + 1));
        int most = CROWDED_TIMES_SHARE * Math.max(LEAST_SHARE_ROWS, piece.rows() / Math.max(1, to - from));
        return Arrays.stream(rows).anyMatch(count -> count > most) ? rows : Room.NO_INTS;
    }
}
