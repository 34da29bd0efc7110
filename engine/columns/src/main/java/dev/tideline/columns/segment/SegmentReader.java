package dev.tideline.columns.segment;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Column;
import dev.tideline.columns.DiskWatch;
import dev.tideline.columns.Headroom;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.chunk.Chunk;
import dev.tideline.columns.chunk.ChunkFormat;
import dev.tideline.columns.chunk.Parts;
import dev.tideline.columns.chunk.RowMask;
import dev.tideline.columns.chunk.Slice;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.OlderRows;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.wire.MalformedException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one segment, verifying all that it reads, and throws {@link SegmentUnavailableException} if it is
 * damaged or missing. It holds nothing open, and is cheap to open again. Thread-safe.
 */
public final class SegmentReader implements StripeReader {
    /** Reading a head and then some blocks takes about as many pages of the disk as reading this much. */
    private static final int MOST_BYTES_ALWAYS_WHOLE = 8 << 10;

    /** No number takes so much. A column that does is most of what any query that wants it reads. */
    private static final int LEAST_HEAVY_BYTES_PER_ROW = 12;

    private final Content content;
    private final ChunkCache cache;
    private final ChunkCache.Shelf shelf;
    private final Runnable onDamage;

    private volatile Map<ChunkCache.Slot<Chunk>, Chunk> held = Map.of();

    private volatile List<SharedChunks.Loan> loans = List.of();
    private volatile long heldBytes;
    private volatile boolean readDisk;
    private volatile @Nullable Runnable beforeHeavyRead;

    private SegmentReader(Content content, ChunkCache.Key key, ChunkCache cache, Runnable onDamage) {
        this.content = content;
        this.cache = cache;
        this.onDamage = onDamage;
        ChunkCache.Shelf cached = cache.shelf(key);
        try {
            shelf = cached != null ? cached : cache.add(key, SegmentDirectory.read(content, key.checksum));
        } catch (IOException | MalformedException failure) {
            throw unavailable(failure);
        }
    }

    /** Runs {@code onDamage} on the reading thread whenever a read fails and the file is to blame. */
    public static SegmentReader open(Path file, long checksum, ChunkCache cache, Runnable onDamage) {
        return new SegmentReader(
                new Content.Watched(new Content.InFile(file)), new ChunkCache.Key(file, checksum), cache, onDamage);
    }

    public static SegmentReader open(
            ChunkCache.Key key, ReadGuard guard, DiskQueue queue, ChunkCache cache, Runnable onDamage) {
        return new SegmentReader(new Content.Watched(new Content.InFile(key.file), guard, queue), key, cache, onDamage);
    }

    /** For bytes that are read again and again. The key's file need not exist. */
    public static SegmentReader of(byte[] bytes, ChunkCache.Key key, ChunkCache cache, Runnable onDamage) {
        return new SegmentReader(new Content.InMemory(bytes), key, cache, onDamage);
    }

    public static SegmentReader of(byte[] bytes, long checksum) {
        return new SegmentReader(
                new Content.InMemory(bytes),
                new ChunkCache.Key(null, checksum),
                new ChunkCache(Long.MAX_VALUE),
                () -> {});
    }

    /** Whether every byte of the file is right, whatever is cached. */
    public static boolean verify(Path file, long checksum) throws NotReadException {
        return verify(file, checksum, ByteSink.NONE);
    }

    /** @param copy has had the very bytes that were verified, and all of them, if the answer is true */
    public static boolean verify(Path file, long checksum, ByteSink copy) throws NotReadException {
        return verify(file, checksum, copy, ReadGuard.NONE, new DiskQueue());
    }

    /** The guard runs each read by itself, so a large file needs no more patience than a small one. */
    public static boolean verify(Path file, long checksum, ByteSink copy, ReadGuard guard, DiskQueue queue)
            throws NotReadException {
        return SegmentVerifier.isSound(file, checksum, copy, guard, queue);
    }

    /** Some of a file's bytes, unverified, for upkeep. */
    public static byte[] partOf(Path file, int offset, int length, ReadGuard guard, DiskQueue queue)
            throws IOException {
        try (GuardedStream source = GuardedStream.open(file, guard, queue, QueryReads.UPKEEP)) {
            return source.readPart(offset, length);
        }
    }

    /** All of a file's bytes, unverified. A query may be waiting to borrow them, so a small file's go first. */
    public static byte[] bytesOf(Path file, ReadGuard guard, DiskQueue queue) throws IOException {
        try (GuardedStream source = GuardedStream.open(file, guard, queue, new QueryReads())) {
            return source.readPart(0, Math.toIntExact(source.length()));
        } catch (ArithmeticException tooLarge) {
            throw new IOException(file + " is larger than any segment", tooLarge);
        }
    }

    public static boolean verify(byte[] bytes, long checksum) {
        return SegmentVerifier.isSound(bytes, checksum);
    }

    @Override
    public int rows() {
        return shelf.rows;
    }

    public int stripes() {
        return Math.ceilDiv(rows(), Chunk.MAX_ROWS);
    }

    @Override
    public TileIndex tiles() {
        return shelf.tiles;
    }

    /** Whether the file has each row's place in the order of arrival, from 0. With that, tiling can be undone. */
    public boolean isNumbered() {
        return shelf.directory.shape().numbered();
    }

    /** The table's, which a numbered file's numbers are not among. */
    public int columns() {
        return shelf.tableColumns;
    }

    /** As {@link #chunk(int, int)}, but the table may have gained the column after this was written. */
    public Chunk chunk(int stripe, int column, Table table) {
        if (column < columns()) {
            return chunk(stripe, column);
        }
        ChunkCache.Slot<Chunk> slot = cache.derived(shelf, table, stripe, column);
        Chunk chunk = slot.get();
        if (chunk == null) {
            chunk = Chunk.of(values(stripe, column, table));
            cache.offer(slot, chunk, chunk.bytes());
        }
        return chunk;
    }

    private Vector values(int stripe, int column, Table table) {
        return column < columns()
                ? Batches.concatenate(decode(stripe, chunk(stripe, column))).column(0)
                : OlderRows.values(
                        table, column, shelf.directory.stripeRows(stripe), earlier -> values(stripe, earlier, table));
    }

    /** One column of a stripe, the rows from {@code stripe * Chunk.MAX_ROWS}. */
    public Chunk chunk(int stripe, int column) {
        ChunkCache.Slot<Chunk> slot =
                column(Objects.checkIndex(column, columns())).slots().get(stripe);
        Chunk chunk = cached(slot);
        if (chunk == null) {
            warnIfHeavy(stripe, column);
            SharedChunks.Loan loan = borrow(slot, stripe, column, _ -> {});
            chunk = loan.chunk();
            loan.giveBack();
        }
        return chunk;
    }

    /** It runs once at most, on the reading thread, before that waits for a whole chunk of long values. */
    public void beforeHeavyRead(Runnable warning) {
        if (!(content instanceof Content.InMemory)) {
            beforeHeavyRead = warning;
        }
    }

    private void warnIfHeavy(int stripe, int column) {
        Runnable warning = beforeHeavyRead;
        if (warning != null
                && column(column).page().chunks().get(stripe).length()
                        >= (long) LEAST_HEAVY_BYTES_PER_ROW * shelf.directory.stripeRows(stripe)) {
            beforeHeavyRead = null;
            warning.run();
        }
    }

    private SharedChunks.Loan borrow(ChunkCache.Slot<Chunk> slot, int stripe, int column, LongConsumer beforeReading) {
        ColumnPage page = column(column).page();
        SharedChunks.Loan loan =
                cache.shared.borrow(slot, page.chunks().get(stripe).length(), () -> {
                    beforeReading.accept(page.bytesWhileDecoding(stripe));
                    Chunk chunk = load(stripe, column);
                    cache.offer(slot, chunk, chunk.bytes());
                    return chunk;
                });
        readDisk = !(content instanceof Content.InMemory);
        return loan;
    }

    @Override
    public void fetch(int stripe, int[] columns, Table table, RowMask wanted, Chunk[] chunks) {
        List<SparseRead.Wanted> sparse = new ArrayList<>();
        long sparseBytes = 0;
        for (int column : columns) {
            if (chunks[column] != null) {
                continue;
            }
            Cancellation.check();
            if (column >= columns() || isCachedOrReadWhole(stripe, column, table, wanted)) {
                chunks[column] = chunk(stripe, column, table);
            } else {
                ColumnPage page = column(column).page();
                sparse.add(new SparseRead.Wanted(
                        column, layout(column), page.chunks().get(stripe)));
                sparseBytes += page.chunks().get(stripe).length() + page.decodedBytes(stripe);
            }
        }
        if (sparse.isEmpty()) {
            return;
        }
        readDisk = !(content instanceof Content.InMemory);
        int rows = shelf.directory.stripeRows(stripe);
        try {
            Headroom.call(
                            sparseBytes * wanted.countOccupiedBlocks() / Math.ceilDiv(rows, Chunk.BLOCK_ROWS),
                            () -> SparseRead.read(content, sparse, rows, wanted))
                    .forEach((column, chunk) -> chunks[column] = chunk);
        } catch (IOException | MalformedException failure) {
            throw unavailable(failure);
        }
    }

    @Override
    public void peek(int stripe, int[] columns, Chunk[] chunks) {
        int stored = columns();
        for (int column : columns) {
            chunks[column] = column < stored ? shelf.cached(stripe, column) : null;
        }
    }

    private boolean isCachedOrReadWhole(int stripe, int column, Table table, RowMask wanted) {
        ChunkCache.CachedColumn known = column(column);
        if (cached(known.slots().get(stripe)) != null) {
            return true;
        }
        cache.noteUse(table.id(), column);
        return isReadWhole(stripe, wanted)
                || known.page().chunks().get(stripe).length() <= MOST_BYTES_ALWAYS_WHOLE
                || cache.isWorthKeeping(known.slots().get(stripe), known.page().decodedBytes(stripe));
    }

    @Override
    public boolean isReadWhole(int stripe, RowMask wanted) {
        int blocks = Math.ceilDiv(shelf.directory.stripeRows(stripe), Chunk.BLOCK_ROWS);
        return !shelf.directory.inBlocks() || wanted.countOccupiedBlocks() * 4 >= blocks * 3;
    }

    @Override
    public @Nullable ColumnStatistics statistics(int stripe, int column) {
        return column < columns() && shelf.directory.inBlocks()
                ? column(column).page().statistics().get(stripe)
                : null;
    }

    @Override
    public Optional<Matches> search(int column, int row, long[] hashes) {
        List<SegmentDirectory.Section> sections = shelf.directory.sections();
        for (int number = 0; number < sections.size(); number++) {
            SegmentDirectory.Section section = sections.get(number);
            int toRow = section.fromRow() + section.rows();
            if (section.kind() == BlockIndex.KIND
                    && section.column() == column
                    && section.fromRow() <= row
                    && row < toRow) {
                try {
                    BitSet blocks = BlockIndex.find(section(number), section.rows(), hashes);
                    return Optional.of(new Matches(section.fromRow(), toRow, blocks));
                } catch (IOException | MalformedException failure) {
                    throw unavailable(failure);
                }
            }
        }
        return Optional.empty();
    }

    /**
     * Fetches some columns for these rows, and keeps them for as long as this reader lives, even if the cache will not. Other
     * readers get them without reading, until one call of {@link #stopSharing}.
     *
     * @param columns for each stripe
     * @param beforeReading is told how much memory a chunk will take while it is unpacked, and may refuse by throwing
     */
    public SegmentReader holding(
            int fromRow, int toRow, IntFunction<List<Integer>> columns, LongConsumer beforeReading) {
        Map<ChunkCache.Slot<Chunk>, Chunk> fetched = new HashMap<>();
        List<SharedChunks.Loan> borrowed = new ArrayList<>();
        long cachedBytes = 0;
        loans = borrowed;
        try {
            for (Place place : places(fromRow, toRow, columns).toList()) {
                ChunkCache.Slot<Chunk> slot = column(place.column()).slots().get(place.stripe());
                Chunk chunk = slot.get();
                if (chunk == null) {
                    borrowed.add(borrow(slot, place.stripe(), place.column(), beforeReading));
                    chunk = borrowed.getLast().chunk();
                } else {
                    cachedBytes += chunk.bytes();
                }
                fetched.put(slot, chunk);
            }
        } catch (RuntimeException | Error failure) {
            stopSharing();
            throw failure;
        }
        heldBytes = cachedBytes
                + borrowed.stream().mapToLong(SharedChunks.Loan::shareOfBytes).sum();
        held = fetched;
        return this;
    }

    /** Roughly what {@link #holding} would hold. Only the directory is needed to tell. */
    public long decodedBytes(int fromRow, int toRow, IntFunction<List<Integer>> columns) {
        return places(fromRow, toRow, columns)
                .mapToLong(place -> column(place.column()).page().decodedBytes(place.stripe()))
                .sum();
    }

    /** Of a chunk that several readers hold, each counts its part. */
    public long heldBytes() {
        return heldBytes;
    }

    /** It still holds its own chunks, but other readers may no longer find them. */
    public void stopSharing() {
        List<SharedChunks.Loan> given = loans;
        loans = List.of();
        given.forEach(SharedChunks.Loan::giveBack);
    }

    /** Whether this reader has wanted a chunk that was not cached. */
    public boolean hasReadDisk() {
        return readDisk;
    }

    /** Reads some columns of one stripe into the cache's spare room, with their sections that begin there. */
    public void preload(int stripe, IntPredicate columns) {
        for (int column = 0; column < columns(); column++) {
            if (columns.test(column)
                    && column(column).slots().get(stripe).isEmpty()
                    && cache.hasRoomFor(column(column).page().decodedBytes(stripe))) {
                Chunk chunk = load(stripe, column);
                cache.offerUnasked(column(column).slots().get(stripe), chunk, chunk.bytes());
            }
        }
        List<SegmentDirectory.Section> sections = shelf.directory.sections();
        try {
            for (int number = 0; number < sections.size(); number++) {
                SegmentDirectory.Section section = sections.get(number);
                if (section.fromRow() / Chunk.MAX_ROWS == stripe
                        && columns.test(section.column())
                        && shelf.sections.get(number).isEmpty()
                        && cache.hasRoomFor(section.extent().length())) {
                    cache.offerUnasked(
                            shelf.sections.get(number),
                            loadWhole(section.extent()),
                            section.extent().length());
                }
            }
        } catch (IOException | MalformedException failure) {
            throw unavailable(failure);
        }
    }

    /** Every row, in order. */
    public List<Batch> readAll() {
        return IntStream.range(0, stripes())
                .boxed()
                .flatMap(stripe -> readStripe(stripe).stream())
                .toList();
    }

    /** A segment of its own with the rows at these positions, which must rise. The table must have all of this one's columns. */
    public EncodedSegment slice(Table table, int[] positions) {
        RowMask selection = new RowMask();
        Slice slice = new Slice(selection);
        List<Batch> batches = new ArrayList<>();
        for (int from = 0, to = 0; from < positions.length; from = to) {
            int stripe = positions[from] / Chunk.MAX_ROWS;
            while (to < positions.length && positions[to] / Chunk.MAX_ROWS == stripe) {
                to++;
            }
            selection.selectEach(positions, from, to, shelf.directory.stripeRows(stripe));
            List<Chunk> chunks = IntStream.range(0, columns())
                    .mapToObj(column -> chunk(stripe, column))
                    .toList();
            for (slice.rewind(); slice.next(); ) {
                batches.add(Batches.trimmed(new Batch(
                        slice.size(),
                        chunks.stream().map(chunk -> chunk.read(slice)).toList())));
            }
        }
        return SegmentWriter.encode(
                table.columns().subList(0, columns()).stream().map(Column::type).toList(), batches);
    }

    /** This is for rewriting a segment, so it leaves the cache alone. */
    public List<Batch> readStripe(int stripe) {
        return read(stripe, 0, columns());
    }

    /** As {@link #readStripe}, with the rows' numbers as one more column. Without any, a row's place stands for its number. */
    public List<Batch> readNumbered(int stripe) {
        if (isNumbered()) {
            return read(stripe, 0, storedColumns());
        }
        List<Batch> batches = new ArrayList<>();
        long first = (long) stripe * Chunk.MAX_ROWS;
        for (Batch batch : readStripe(stripe)) {
            List<Vector> columns = new ArrayList<>(batch.columns());
            columns.add(
                    new LongVector(LongStream.range(first, first + batch.size()).toArray(), null, batch.size()));
            batches.add(new Batch(batch.size(), columns));
            first += batch.size();
        }
        return batches;
    }

    /** As {@link #readStripe}, for one column. In a numbered file, the one after the table's has the numbers. */
    public List<Batch> readColumn(int stripe, int column) {
        return read(stripe, Objects.checkIndex(column, storedColumns()), 1);
    }

    private List<Batch> read(int stripe, int firstColumn, int count) {
        return decode(stripe, loadPastCache(stripe, firstColumn, count));
    }

    Chunk[] loadPastCache(int stripe, int firstColumn, int count) {
        Chunk[] chunks = new Chunk[count];
        Arrays.setAll(chunks, column -> load(stripe, firstColumn + column));
        return chunks;
    }

    private List<Batch> decode(int stripe, Chunk... chunks) {
        RowMask selection = new RowMask();
        Slice slice = new Slice(selection);
        selection.selectFirst(shelf.directory.stripeRows(stripe));
        List<Batch> batches = new ArrayList<>();
        for (slice.rewind(); slice.next(); ) {
            List<Vector> columns = new ArrayList<>(chunks.length);
            for (Chunk chunk : chunks) {
                columns.add(chunk.read(slice));
            }
            batches.add(new Batch(slice.size(), columns));
        }
        return batches;
    }

    private record Place(int stripe, int column) {}

    private Stream<Place> places(int fromRow, int toRow, IntFunction<List<Integer>> columns) {
        return IntStream.range(fromRow / Chunk.MAX_ROWS, Math.ceilDiv(toRow, Chunk.MAX_ROWS))
                .boxed()
                .flatMap(stripe -> columns.apply(stripe).stream()
                        .filter(column -> column < columns())
                        .map(column -> new Place(stripe, column)));
    }

    private int storedColumns() {
        return shelf.directory.columns();
    }

    private @Nullable Chunk cached(ChunkCache.Slot<Chunk> slot) {
        Chunk chunk = slot.get();
        return chunk != null ? chunk : held.get(slot);
    }

    private ChunkCache.CachedColumn column(int column) {
        try {
            return shelf.columns.get(column) instanceof ChunkCache.CachedColumn known
                    ? known
                    : cache.add(shelf, column, shelf.directory.pages().read(content, column));
        } catch (IOException | MalformedException failure) {
            throw unavailable(failure);
        }
    }

    private Parts section(int number) throws IOException {
        ChunkCache.Slot<Parts> slot = shelf.sections.get(number);
        Extent extent = shelf.directory.sections().get(number).extent();
        Parts parts = slot.get();
        if (parts == null) {
            if (!cache.isWorthKeeping(slot, extent.length())) {
                return extent.readHead(content);
            }
            parts = loadWhole(extent);
            cache.offer(slot, parts, extent.length());
        }
        return parts;
    }

    private Parts loadWhole(Extent extent) throws IOException {
        return Headroom.call(extent.length(), () -> extent.readWhole(content));
    }

    private Type.Layout layout(int column) {
        return shelf.directory.shape().layouts().get(column);
    }

    private Chunk load(int stripe, int column) {
        ColumnPage page = column(column).page();
        Extent extent = page.chunks().get(stripe);
        int rows = shelf.directory.stripeRows(stripe);
        try {
            return Headroom.call(
                    page.bytesWhileDecoding(stripe),
                    () -> shelf.directory.inBlocks()
                            ? ChunkFormat.decode(extent.readWhole(content), layout(column), rows, null)
                            : Chunk.decode(extent.read(content), layout(column), rows));
        } catch (IOException | MalformedException failure) {
            throw unavailable(failure);
        }
    }

    private SegmentUnavailableException unavailable(Exception cause) {
        content.forget();
        if (!(cause instanceof DiskWatch.HungException || cause instanceof NotReadException)) {
            onDamage.run();
        }
        return new SegmentUnavailableException(content + " cannot be read: " + cause.getMessage(), cause);
    }
}
