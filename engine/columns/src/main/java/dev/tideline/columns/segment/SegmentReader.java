package dev.tideline.columns.segment;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.DiskWatch;
import dev.tideline.columns.Headroom;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Vector;
import dev.tideline.columns.chunk.Chunk;
import dev.tideline.columns.chunk.RowMask;
import dev.tideline.columns.chunk.Slice;
import dev.tideline.columns.table.OlderRows;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.wire.MalformedException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Reads one segment, verifying all that it reads, and throws {@link SegmentUnavailableException} if it is
 * damaged or missing. It holds nothing open, and is cheap to open again. Thread-safe.
 */
public final class SegmentReader {
    /** A chunk's stored bytes are alive until it has been made from them. */
    public static final int COPIES_WHILE_DECODING = 2;

    private final Content content;
    private final ChunkCache cache;
    private final ChunkCache.Shelf shelf;
    private final Runnable onDamage;

    /** By their places in the file. */
    private volatile Map<Integer, Chunk> held = Map.of();

    private volatile boolean readDisk;

    private SegmentReader(Content content, ChunkCache.Key key, ChunkCache cache, Runnable onDamage) {
        this.content = content;
        this.cache = cache;
        this.onDamage = onDamage;
        ChunkCache.Shelf cached = cache.shelf(key);
        try {
            shelf = cached != null ? cached : cache.add(key, Directory.read(content, key.checksum()));
        } catch (IOException | MalformedException failure) {
            throw unavailable(failure);
        }
    }

    /** Runs {@code onDamage} on the reading thread whenever a read fails and the file is to blame. */
    public static SegmentReader open(Path file, long checksum, ChunkCache cache, Runnable onDamage) {
        return new SegmentReader(
                new Content.Watched(new Content.InFile(file)), new ChunkCache.Key(file, checksum), cache, onDamage);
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
        return verify(file, checksum, _ -> {});
    }

    /** @param afterRead hears the size of each read */
    public static boolean verify(Path file, long checksum, LongConsumer afterRead) throws NotReadException {
        Exception flaw = findFlaw(new Content.InFile(file), checksum, afterRead);
        if (flaw instanceof NotReadException notRead) {
            throw notRead;
        }
        return flaw == null;
    }

    /** All of a file's bytes, unverified. */
    public static byte[] bytesOf(Path file) throws IOException {
        Content content = new Content.InFile(file);
        return content.read(0, content.length());
    }

    public static boolean verify(byte[] bytes, long checksum) {
        return findFlaw(new Content.InMemory(bytes), checksum, _ -> {}) == null;
    }

    public int rows() {
        return shelf.directory.rows();
    }

    public int stripes() {
        return Math.ceilDiv(rows(), Chunk.MAX_ROWS);
    }

    public TileIndex tiles() {
        return shelf.directory.tiles();
    }

    /** Whether the file has each row's place in the order of arrival, from 0. With that, tiling can be undone. */
    public boolean isNumbered() {
        return shelf.directory.numbered();
    }

    /** The table's, which a numbered file's numbers are not among. */
    public int columns() {
        return storedColumns() - (isNumbered() ? 1 : 0);
    }

    /** As {@link #chunk(int, int)}, but the table may have gained the column after this was written. */
    public Chunk chunk(int stripe, int column, Table table) {
        if (column < columns()) {
            return chunk(stripe, column);
        }
        Vector values = values(stripe, column, table);
        return Chunk.decode(Chunk.encode(values), values.layout(), values.size());
    }

    private Vector values(int stripe, int column, Table table) {
        return column < columns()
                ? Batches.concatenate(decode(stripe, chunk(stripe, column))).column(0)
                : OlderRows.values(
                        table, column, shelf.directory.stripeRows(stripe), earlier -> values(stripe, earlier, table));
    }

    /** One column of a stripe, the rows from {@code stripe * Chunk.MAX_ROWS}. */
    public Chunk chunk(int stripe, int column) {
        int index = stripe * storedColumns() + Objects.checkIndex(column, columns());
        Chunk chunk = shelf.slots[index].get();
        chunk = chunk != null ? chunk : held.get(index);
        if (chunk == null) {
            chunk = load(index);
            readDisk = !(content instanceof Content.InMemory);
            cache.offer(shelf.slots[index], chunk);
        }
        return chunk;
    }

    /** Fetches these columns for these rows, and keeps them for as long as this reader lives, even if the cache will not. */
    public SegmentReader holding(int fromRow, int toRow, List<Integer> columns) {
        Map<Integer, Chunk> fetched = new HashMap<>();
        places(fromRow, toRow, columns)
                .forEach(place -> fetched.put(place, chunk(place / storedColumns(), place % storedColumns())));
        held = fetched;
        return this;
    }

    /** What {@link #holding} would read if nothing were cached. Only the directory is needed to tell. */
    public long storedBytes(int fromRow, int toRow, List<Integer> columns) {
        return places(fromRow, toRow, columns)
                .mapToLong(shelf.directory::storedBytes)
                .sum();
    }

    public long heldBytes() {
        return held.values().stream().mapToLong(Chunk::bytes).sum();
    }

    /** Whether this reader has wanted a chunk that was not cached. */
    public boolean hasReadDisk() {
        return readDisk;
    }

    /** Reads one stripe into the cache. */
    public void preload(int stripe) {
        for (int column = 0; column < columns(); column++) {
            chunk(stripe, column);
        }
    }

    /** Every row, in order. */
    public List<Batch> readAll() {
        return IntStream.range(0, stripes())
                .boxed()
                .flatMap(stripe -> readStripe(stripe).stream())
                .toList();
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
        Chunk[] chunks = new Chunk[count];
        Arrays.setAll(chunks, column -> load(stripe * storedColumns() + firstColumn + column));
        return decode(stripe, chunks);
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

    private IntStream places(int fromRow, int toRow, List<Integer> columns) {
        return IntStream.range(fromRow / Chunk.MAX_ROWS, Math.ceilDiv(toRow, Chunk.MAX_ROWS))
                .flatMap(stripe -> columns.stream()
                        .filter(column -> column < columns())
                        .mapToInt(column -> stripe * storedColumns() + column));
    }

    private int storedColumns() {
        return shelf.directory.layouts().size();
    }

    private static Exception findFlaw(Content content, long checksum, LongConsumer afterRead) {
        try {
            Directory directory = Directory.read(content, checksum);
            for (int chunk = 0; chunk < directory.chunks(); chunk++) {
                directory.readBytes(content, chunk);
                afterRead.accept(directory.storedBytes(chunk));
            }
            return null;
        } catch (IOException | MalformedException flaw) {
            return flaw;
        }
    }

    private Chunk load(int index) {
        try {
            return Headroom.call(
                    COPIES_WHILE_DECODING * shelf.directory.storedBytes(index),
                    () -> shelf.directory.readChunk(content, index));
        } catch (IOException | MalformedException failure) {
            throw unavailable(failure);
        }
    }

    private SegmentUnavailableException unavailable(Exception cause) {
        if (!(cause instanceof DiskWatch.HungException || cause instanceof NotReadException)) {
            onDamage.run();
        }
        return new SegmentUnavailableException(content + " cannot be read: " + cause.getMessage(), cause);
    }
}
