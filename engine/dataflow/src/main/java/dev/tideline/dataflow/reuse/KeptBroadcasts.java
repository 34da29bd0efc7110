package dev.tideline.dataflow.reuse;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Droppable;
import dev.tideline.columns.Vector;
import dev.tideline.columns.kept.Fingerprint;
import dev.tideline.dataflow.protocol.BroadcastName;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.QueryId;
import dev.tideline.operators.join.KeptTable;
import java.util.AbstractList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The broadcasts that this node has lately sent or received, so that a small table is not sent to every node for every
 * query that joins it. If a gateway keeps the very rows that it has gathered, the other nodes probably do
 * too, and it sends only their name. It need not gather those whose origin it knows. Thread-safe. journal/decisions/coordination/broadcasts-by-name.md has the figures.
 */
public final class KeptBroadcasts {
    private static final int PART_OF_MEMORY = 32;
    private static final long MOST_BYTES = 64 << 20;
    private static final int MOST_KEPT = 64;
    private static final int MOST_ORIGINS_EACH = 16;

    /** A job with all its rows, and the same without those that other nodes should have. */
    public record Named(Job job, Job toSend) {}

    /** Rows that are hashed at most once. */
    static final class Rows extends AbstractList<Batch> {
        private final List<Batch> batches;
        private final long count;
        private final long bytes;
        private final KeptTable table = new KeptTable();

        /** The scans that are known to give just these. Guarded by their keeper. */
        private final LinkedHashSet<Fingerprint> origins = new LinkedHashSet<>();

        private volatile @Nullable List<Long> hashes;

        private Rows(List<Batch> batches) {
            this.batches = batches;
            this.count = batches.stream().mapToLong(Batch::size).sum();
            this.bytes = batches.stream().mapToLong(Batches::bytes).sum();
        }

        @Override
        public Batch get(int index) {
            return batches.get(index);
        }

        @Override
        public int size() {
            return batches.size();
        }

        List<Long> hashes() {
            List<Long> known = hashes;
            if (known == null) {
                known = RowBags.hashes(batches);
                hashes = known;
            }
            return known;
        }

        private long keptBytes() {
            return bytes + table.bytes();
        }

        @SuppressWarnings("ReferenceEquality") // It only spares the hashing of rows that came from here.
        private boolean hasTheVeryBatches(List<Batch> others) {
            return size() == others.size() && IntStream.range(0, size()).allMatch(at -> get(at) == others.get(at));
        }

        private boolean isSameBagAs(Rows other) {
            return count == other.count && layouts().equals(other.layouts()) && hashes().equals(other.hashes());
        }

        private List<?> layouts() {
            return batches.stream()
                    .map(batch -> batch.columns().stream().map(Vector::layout).toList())
                    .distinct()
                    .toList();
        }
    }

    /** The latest to be used is last. Guarded by this. */
    private final Droppable<LinkedHashMap<BroadcastName, Rows>> kept = new Droppable<>();

    private final AtomicLong serial = new AtomicLong();
    private final long leastBytes;
    private final long mostBytes;

    /**
     * Keeps nothing yet.
     *
     * @param leastBytes fewer cost less to send than a node that lacks them would lose
     */
    public KeptBroadcasts(long leastBytes, long memoryBytes) {
        this.leastBytes = leastBytes;
        this.mostBytes = Math.min(MOST_BYTES, memoryBytes / PART_OF_MEMORY);
    }

    /** For a gateway. Rows that are kept take the place of the job's own, so that every node has them in one order. */
    public Named name(Job job, QueryId query) {
        Map<Integer, List<Batch>> all = new HashMap<>(job.broadcasts());
        Map<Integer, List<Batch>> sent = new HashMap<>(job.broadcasts());
        Map<Integer, BroadcastName> names = new TreeMap<>();
        Map<BroadcastName, Rows> known = copy();
        job.broadcasts().forEach((input, batches) -> {
            Rows own = known.values().stream()
                    .filter(rows -> rows.hasTheVeryBatches(batches))
                    .findFirst()
                    .orElseGet(() -> new Rows(batches));
            if (own.bytes < leastBytes || own.bytes > mostBytes / 2) {
                return;
            }
            Optional<BroadcastName> old = known.keySet().stream()
                    .sorted(BroadcastName.ORDER)
                    .filter(name -> own.isSameBagAs(known.getOrDefault(name, own)))
                    .findFirst();
            BroadcastName name = old.orElseGet(() -> new BroadcastName(query, serial.incrementAndGet()));
            names.put(input, name);
            all.put(
                    input,
                    keep(name, known.getOrDefault(name, own), job.origins().get(input)));
            old.ifPresent(_ -> sent.remove(input));
        });
        return names.isEmpty() ? new Named(job, job) : new Named(job.with(all, names), job.with(sent, names));
    }

    /** The job with all its rows, of which it keeps those that have names. Empty if some were neither sent nor kept. */
    public Optional<Job> complete(Job received) {
        if (received.names().isEmpty()) {
            return Optional.of(received);
        }
        Map<Integer, List<Batch>> all = new HashMap<>(received.broadcasts());
        Map<BroadcastName, Rows> known = copy();
        for (Map.Entry<Integer, BroadcastName> named : received.names().entrySet()) {
            List<Batch> sent = all.get(named.getKey());
            Rows rows = known.getOrDefault(named.getValue(), sent == null ? null : new Rows(sent));
            if (rows == null) {
                return Optional.empty();
            }
            all.put(
                    named.getKey(),
                    keep(named.getValue(), rows, received.origins().get(named.getKey())));
        }
        return Optional.of(received.with(all, received.names()));
    }

    /** The rows that this scan gave in an earlier query, if they are still kept. */
    public synchronized Optional<List<Batch>> rowsFrom(Fingerprint origin) {
        return kept.get(LinkedHashMap::new).values().stream()
                .filter(rows -> rows.origins.contains(origin))
                .findFirst()
                .map(rows -> rows.batches);
    }

    /** Where a join to one of a job's broadcasts may find its table, and leave it. */
    public static KeptTable tableOf(List<Batch> broadcast) {
        return broadcast instanceof Rows rows ? rows.table : new KeptTable();
    }

    /** What the rows take that the job did not bring with it. */
    public static long bytesAdded(Job received, Job complete) {
        return complete.broadcasts().entrySet().stream()
                .filter(input -> !received.broadcasts().containsKey(input.getKey()))
                .mapToLong(input -> input.getValue() instanceof Rows rows ? rows.bytes : 0)
                .sum();
    }

    private synchronized Map<BroadcastName, Rows> copy() {
        return new HashMap<>(kept.get(LinkedHashMap::new));
    }

    private synchronized Rows keep(BroadcastName name, Rows rows, @Nullable Fingerprint origin) {
        if (origin != null) {
            rows.origins.addLast(origin);
            if (rows.origins.size() > MOST_ORIGINS_EACH) {
                rows.origins.removeFirst();
            }
        }
        LinkedHashMap<BroadcastName, Rows> all = kept.get(LinkedHashMap::new);
        all.putLast(name, rows);
        while (all.size() > MOST_KEPT
                || all.values().stream().mapToLong(Rows::keptBytes).sum() > mostBytes) {
            all.pollFirstEntry();
        }
        return rows;
    }
}
