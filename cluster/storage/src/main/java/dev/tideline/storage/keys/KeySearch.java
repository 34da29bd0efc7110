package dev.tideline.storage.keys;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.chunk.Chunk;
import dev.tideline.columns.chunk.RowMask;
import dev.tideline.columns.chunk.Slice;
import dev.tideline.columns.segment.QueryReads;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentUnavailableException;
import dev.tideline.columns.segment.StripeReader;
import dev.tideline.columns.table.RowSet;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.storage.disk.SegmentStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One thread's part in answering a {@link KeyQuestion} from this node's disks. */
final class KeySearch {
    /** What the threads of one question share. */
    static final class Progress {
        private final AtomicInteger nextPlace = new AtomicInteger();
        private final AtomicLong rowsRead = new AtomicLong();
        private final AtomicLong bytesRead = new AtomicLong();
        private volatile boolean isWithdrawn;

        void withdraw() {
            isWithdrawn = true;
        }
    }

    /** So many are read before anything is known of their size. */
    private static final int FIRST_ROWS = 256;

    private final KeyQuestion question;
    private final Progress progress;
    private final Table table;
    private final CatalogState state;
    private final SegmentStore store;
    private final SegmentKeysCache cache;
    private final List<SegmentKeysCache.Source> sources;
    private final long[] hashes;
    private final IntFunction<int[]> keysOfPartition;
    private final RowMask selection = new RowMask();
    private final Slice slice = new Slice(selection);
    private final Map<Long, Segment> listed = new HashMap<>();
    private final Set<Integer> listedPartitions = new HashSet<>();

    /** Of the values that are sought in one of the key's columns. Null until an index is searched. */
    private long @Nullable [] indexHashes;

    KeySearch(KeyQuestion question, Progress progress, CatalogState state, SegmentStore store, SegmentKeysCache cache) {
        this.question = question;
        this.progress = progress;
        this.table = question.table();
        this.state = state;
        this.store = store;
        this.cache = cache;
        this.sources = question.columns().stream()
                .map(column -> SegmentKeysCache.Source.of(table, column))
                .toList();
        this.hashes = RowHash.of(question.keys().columns(), question.keys().size());
        this.keysOfPartition = KeyQuestion.byPartition(table, question.columns(), question.keys());
    }

    /** For those segments that no other thread has taken. */
    KeyQuestion.Answer answer() {
        return QueryReads.attempt(question.mayGoElsewhere(), this::search);
    }

    private KeyQuestion.Answer search() {
        LongStream.Builder segments = LongStream.builder();
        LongStream.Builder positions = LongStream.builder();
        List<Batch> values = new ArrayList<>();
        List<Long> unreadable = new ArrayList<>();
        for (int next;
                (next = progress.nextPlace.getAndIncrement())
                        < question.places().size(); ) {
            KeyQuestion.Place place = question.places().get(next);
            if (progress.isWithdrawn) {
                unreadable.add(place.segment());
                continue;
            }
            try {
                int[] found = candidates(place);
                values.addAll(found.length == 0 ? List.of() : read(place, found));
                if (spareBytes() < 0) {
                    return KeyQuestion.Answer.TOO_LARGE;
                }
                for (int position : found) {
                    segments.add(place.segment());
                    positions.add(position);
                }
            } catch (SegmentUnavailableException _) {
                unreadable.add(place.segment());
            }
        }
        return new KeyQuestion.Answer(
                segments.build().toArray(),
                positions.build().toArray(),
                values.isEmpty() ? Optional.empty() : Optional.of(Batches.concatenate(values)),
                unreadable,
                false);
    }

    /** In rising order. */
    private int[] candidates(KeyQuestion.Place place) {
        int[] keys = keysOfPartition.apply(place.partition());
        IntStream.Builder found = IntStream.builder();
        SegmentKeys resident = cache.get(
                        new SegmentKeysCache.Name(place.segment(), place.checksum(), sources),
                        place.rows(),
                        () -> load(place))
                .filter(known -> known.deletedRows <= place.deletedRows())
                .orElse(null);
        if (resident == null) {
            searchFile(place, keys, found);
        } else {
            for (int key : keys) {
                resident.find(hashes[key], found);
            }
        }
        int[] positions = found.build().toArray();
        return positions.length == 0
                ? positions
                : Arrays.stream(positions)
                        .sorted()
                        .distinct()
                        .filter(deleted(place).inRisingOrder().negate())
                        .toArray();
    }

    /** Rows that the asker knows to be deleted, though perhaps not all. */
    private RowSet deleted(KeyQuestion.Place place) {
        if (place.deletedRows() > 0 && listedPartitions.add(place.partition())) {
            state.table(table.id())
                    .ifPresent(content ->
                            content.segments(place.partition()).forEach(segment -> listed.put(segment.id(), segment)));
        }
        Segment known = listed.get(place.segment());
        return known != null && known.deleted().count() <= place.deletedRows() ? known.deleted() : RowSet.EMPTY;
    }

    private SegmentKeys load(KeyQuestion.Place place) {
        SegmentReader reader = store.open(place.segment(), place.checksum());
        long[] all = new long[reader.rows()];
        for (int stripe = 0, at = 0; stripe < reader.stripes(); stripe++) {
            selection.selectFirst(rowsOf(stripe, place));
            for (Batch keys : readSelected(reader, stripe, question.columns())) {
                System.arraycopy(RowHash.of(keys.columns(), keys.size()), 0, all, at, keys.size());
                at += keys.size();
            }
        }
        return new SegmentKeys(all, deleted(place));
    }

    /** Reads only the blocks that the index of one of the key's columns names. */
    private void searchFile(KeyQuestion.Place place, int[] keys, IntConsumer found) {
        SegmentReader reader = store.open(place.segment(), place.checksum());
        SegmentKeys sought = new SegmentKeys(
                Arrays.stream(keys).mapToLong(key -> hashes[key]).toArray(), RowSet.EMPTY);
        StripeReader.Matches matches = null;
        for (int stripe = 0; stripe < reader.stripes(); stripe++) {
            int first = stripe * Chunk.MAX_ROWS;
            if (keys.length < place.rows() / Chunk.BLOCK_ROWS && (matches == null || first >= matches.toRow())) {
                matches = searchIndex(reader, first, keys).orElse(null);
            }
            selection.selectFirst(rowsOf(stripe, place));
            if (matches != null) {
                selection.keepBlocks(matches.blocks(), (first - matches.fromRow()) / Chunk.BLOCK_ROWS);
            }
            Chunk[] chunks = fetch(reader, stripe, question.columns());
            for (slice.rewind(); slice.next(); ) {
                long[] stored = RowHash.of(readSlice(chunks, question.columns()).columns(), slice.size());
                for (int row = 0; row < stored.length; row++) {
                    int index = row;
                    sought.find(stored[row], _ -> found.accept(first + slice.rows()[index]));
                }
            }
        }
    }

    /** The partition key's index is the likeliest to tell keys apart. */
    private Optional<StripeReader.Matches> searchIndex(SegmentReader reader, int row, int[] keys) {
        int column = question.columns().stream()
                .filter(table.partitionKey()::contains)
                .findFirst()
                .orElse(question.columns().getFirst());
        if (indexHashes == null) {
            indexHashes =
                    RowHash.of(List.of(question.keys().column(question.columns().indexOf(column))), hashes.length);
        }
        long[] all = indexHashes;
        return reader.search(
                column, row, Arrays.stream(keys).mapToLong(key -> all[key]).toArray());
    }

    /** It stops early if the answer is too large. */
    private List<Batch> read(KeyQuestion.Place place, int[] positions) {
        SegmentReader reader = store.open(place.segment(), place.checksum());
        List<Batch> values = new ArrayList<>();
        for (int from = 0, to = 0; from < positions.length && spareBytes() >= 0; from = to) {
            int stripe = positions[from] / Chunk.MAX_ROWS;
            long rowsRead = progress.rowsRead.get();
            long rowsThatFit =
                    rowsRead == 0 ? 0 : spareBytes() / question.threads() / (1 + progress.bytesRead.get() / rowsRead);
            while (to < positions.length
                    && to - from < Math.max(FIRST_ROWS / question.threads(), rowsThatFit)
                    && positions[to] / Chunk.MAX_ROWS == stripe) {
                to++;
            }
            selection.selectEach(positions, from, to, rowsOf(stripe, place));
            for (Batch rows : readSelected(reader, stripe, question.wanted())) {
                progress.bytesRead.addAndGet(Batches.writtenOutBytes(rows));
                progress.rowsRead.addAndGet(rows.size());
                values.add(Batches.trimmed(rows));
            }
        }
        return values;
    }

    private long spareBytes() {
        return question.maxBytes() - progress.bytesRead.get();
    }

    private List<Batch> readSelected(SegmentReader reader, int stripe, List<Integer> columns) {
        Chunk[] chunks = fetch(reader, stripe, columns);
        List<Batch> batches = new ArrayList<>();
        for (slice.rewind(); slice.next(); ) {
            batches.add(readSlice(chunks, columns));
        }
        return batches;
    }

    private Chunk[] fetch(SegmentReader reader, int stripe, List<Integer> columns) {
        Chunk[] chunks = new Chunk[table.columns().size()];
        if (selection.count() > 0) {
            reader.fetch(stripe, columns.stream().mapToInt(Integer::intValue).toArray(), table, selection, chunks);
        }
        return chunks;
    }

    private Batch readSlice(Chunk[] chunks, List<Integer> columns) {
        return new Batch(
                slice.size(),
                columns.stream().map(column -> chunks[column].read(slice)).toList());
    }

    private static int rowsOf(int stripe, KeyQuestion.Place place) {
        return Math.min(Chunk.MAX_ROWS, place.rows() - stripe * Chunk.MAX_ROWS);
    }
}
