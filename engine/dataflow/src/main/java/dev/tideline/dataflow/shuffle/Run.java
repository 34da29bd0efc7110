package dev.tideline.dataflow.shuffle;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Vector;
import dev.tideline.columns.spill.Spill;
import dev.tideline.columns.wire.PageDealer;
import dev.tideline.dataflow.protocol.Page;
import dev.tideline.dataflow.protocol.Selection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Rows that were indexed together, in memory or on disk. If they are many, they are encoded pages even in memory, which are a
 * third of the size and ready to send. They never change, though they may move. Thread-safe.
 */
public final class Run {
    static final int END = -1;

    private static final int BYTES_PER_WRITE = 1 << 20;
    private static final int BOOKKEEPING_BYTES_PER_PAGE = 40;

    /** Smaller pages would reach the readers as batches too small to be quick. */
    private static final int LEAST_ENCODED_PAGE_ROWS = 512;

    /** Fewer rows will do if they are long. */
    private static final int LEAST_ENCODED_PAGE_BYTES = 16 << 10;

    /** Every page has its own copy of each string that it uses. Strings that could make the rows this many times larger stay shared. */
    private static final int MOST_TEXT_GROWTH = 2;

    /** Less unused room in an array than this is not worth counting. */
    private static final int LEAST_SPARE_BYTES = 64 << 10;

    private sealed interface Place {}

    private record InMemory(Batch rows) implements Place {}

    private sealed interface Paged extends Place {
        /** Page {@code n} begins at row {@code starts[n]}. */
        int[] starts();

        int storedBytes(int page);

        List<byte[]> read(int fromPage, int toPage) throws IOException;
    }

    private record Encoded(int[] starts, List<byte[]> pages) implements Paged {
        @Override
        public int storedBytes(int page) {
            return pages.get(page).length;
        }

        @Override
        public List<byte[]> read(int fromPage, int toPage) {
            return pages.subList(fromPage, toPage);
        }
    }

    private record OnDisk(Spill file, int[] starts, List<Spill.Block> pages) implements Paged {
        @Override
        public int storedBytes(int page) {
            return pages.get(page).length();
        }

        @Override
        public List<byte[]> read(int fromPage, int toPage) throws IOException {
            return file.readAll(pages.subList(fromPage, toPage));
        }
    }

    private final RowIndex index;
    private final int rows;
    private final long bytes;
    private final long retainedBytes;
    private final int mostPageRows;
    private volatile Place place;

    Run(RowIndex.Indexed indexed, long mostPageBytes) {
        this.index = indexed.index();
        this.rows = Math.toIntExact(
                indexed.batches().stream().mapToLong(Batch::size).sum());
        long looseBytes = Math.max(
                1, indexed.batches().stream().mapToLong(Batches::rowBytes).sum());
        int[] starts = isWorthEncoding(indexed, looseBytes) ? pageStarts(pageRows(mostPageBytes, looseBytes)) : null;
        if (starts != null && starts.length <= HashIndex.MOST_BUCKETS) {
            List<byte[]> pages = PageDealer.deal(
                    indexed.batches(),
                    ((HashIndex) index).keys(),
                    indexed.order().cutAt(starts));
            this.bytes = looseBytes;
            this.retainedBytes = pages.stream()
                    .mapToLong(page -> page.length + BOOKKEEPING_BYTES_PER_PAGE)
                    .sum();
            this.place = new Encoded(starts, pages);
        } else {
            Batch all = trimmed(indexed.inOrder());
            this.bytes = Batches.bytes(all);
            this.retainedBytes =
                    bytes + all.columns().stream().mapToLong(Run::spareBytes).sum();
            this.place = new InMemory(all);
        }
        this.mostPageRows = pageRows(mostPageBytes, bytes);
    }

    /** Of pages as they arrived, in the order of the index. */
    Run(HashIndex index, List<Page.Encoded> pages) {
        int[] starts = new int[pages.size() + 1];
        for (int page = 0; page < pages.size(); page++) {
            starts[page + 1] = Math.addExact(starts[page], pages.get(page).size());
        }
        this.index = index;
        this.rows = starts[pages.size()];
        this.bytes = Math.max(1, pages.stream().mapToLong(Page::rowBytes).sum());
        this.retainedBytes = pages.stream()
                .mapToLong(page -> page.retainedBytes() + BOOKKEEPING_BYTES_PER_PAGE)
                .sum();
        this.mostPageRows = Batch.USUAL_ROWS;
        this.place = new Encoded(starts, pages.stream().map(Page.Encoded::bytes).toList());
    }

    private int pageRows(long mostPageBytes, long allBytes) {
        return Math.clamp(mostPageBytes * rows / allBytes, 1, Batch.USUAL_ROWS);
    }

    static boolean isWorthAPage(long rows, long rowBytes) {
        return rows >= LEAST_ENCODED_PAGE_ROWS || rows > 0 && rowBytes >= LEAST_ENCODED_PAGE_BYTES;
    }

    private boolean isWorthEncoding(RowIndex.Indexed indexed, long looseBytes) {
        return index instanceof HashIndex hashes
                && hashes.pageShift() == hashes.shift()
                && isWorthAPage(rows / (hashes.starts().length - 1), looseBytes / (hashes.starts().length - 1))
                && indexed.batches().stream()
                                .flatMap(batch -> batch.columns().stream())
                                .mapToLong(Run::textBytes)
                                .sum()
                        <= MOST_TEXT_GROWTH * looseBytes;
    }

    /** A run outlives the others that share its dictionaries, and is charged only for its part of them. */
    private static Batch trimmed(Batch rows) {
        return new Batch(
                rows.size(),
                rows.columns().stream()
                        .map(column -> isWorthTrimming(column) ? Batches.trimmed(column) : column)
                        .toList());
    }

    /** Not if many rows share a long text, of which each might get a copy. */
    private static boolean isWorthTrimming(Vector column) {
        return column instanceof TextVector text
                && text.dictionary().size() > 2L * text.size()
                && textBytes(text) < text.dictionary().usedBytes();
    }

    /** The run keeps a whole array of texts alive, though it may have grown by doubling, or half its rows were filtered out. */
    private static long spareBytes(Vector column) {
        long spare = column instanceof TextVector text ? text.dictionary().bytes().length - Batches.bytes(text) : 0;
        return spare < LEAST_SPARE_BYTES ? 0 : spare;
    }

    private static long textBytes(Vector column) {
        return column instanceof TextVector text ? text.writtenOutBytes() : 0;
    }

    RowIndex index() {
        return index;
    }

    int rows() {
        return rows;
    }

    /** What its rows take once they are decoded. */
    long bytes() {
        return bytes;
    }

    /** What it takes until it moves to disk. */
    long retainedBytes() {
        return retainedBytes;
    }

    boolean isOnDisk() {
        return place instanceof OnDisk;
    }

    /** At least the bytes of the selected rows, and little more. */
    long bytesIn(Selection selection) {
        return bytesOf(index.find(selection).stream()
                .mapToInt(span -> span.to() - span.from())
                .sum());
    }

    /** Returns the memory that its list of pages takes. */
    long moveTo(Spill file) throws IOException {
        int[] starts = place instanceof Encoded encoded ? encoded.starts() : pageStarts(mostPageRows);
        List<Spill.Block> pages = new ArrayList<>(starts.length - 1);
        for (int end = 1; end < starts.length; end++) {
            if (starts[end] == rows || bytesOf(starts[end] - starts[pages.size()]) >= BYTES_PER_WRITE) {
                pages.addAll(write(file, starts, pages.size(), end));
            }
        }

        place = new OnDisk(file, starts, pages);
        return (long) BOOKKEEPING_BYTES_PER_PAGE * pages.size();
    }

    private List<Spill.Block> write(Spill file, int[] starts, int fromPage, int toPage) throws IOException {
        if (place instanceof Encoded encoded) {
            return file.writeEncoded(encoded.read(fromPage, toPage));
        }
        Batch all = ((InMemory) place).rows();
        return file.writeAll(IntStream.range(fromPage, toPage)
                .mapToObj(page -> Batches.slice(all, starts[page], starts[page + 1] - starts[page]))
                .toList());
    }

    /**
     * Gives selected rows from the given one on: about so many bytes of them, or one page.
     *
     * @return the row at which to go on, or {@link #END}
     */
    int read(Selection selection, int fromRow, long mostBytes, Consumer<Page> out) throws IOException {
        long rowsLeft = Math.max(1, mostBytes * rows / bytes);
        long storedLeft = Math.max(mostBytes, BYTES_PER_WRITE);
        for (RowIndex.Span span : index.find(selection)) {
            int from = Math.max(fromRow, span.from());
            if (from >= span.to()) {
                continue;
            }
            if (rowsLeft <= 0 || storedLeft <= 0) {
                return from;
            }
            int enough = (int) Math.min(span.to(), from + rowsLeft);
            int to;
            switch (place) {
                case InMemory memory -> to = read(memory, span, from, enough, out);
                case Paged paged -> {
                    // Each page has its own copy of a long text, and so may be far larger than its share of the rows.
                    int first = pageOf(paged.starts(), from);
                    int end = first;
                    do {
                        storedLeft -= paged.storedBytes(end++);
                    } while (paged.starts()[end] < enough && storedLeft > 0);
                    to = read(paged, span, from, first, end, out);
                }
            }
            if (to < span.to()) {
                return to;
            }
            rowsLeft -= to - from;
        }
        return END;
    }

    private int read(InMemory memory, RowIndex.Span span, int from, int to, Consumer<Page> out) {
        for (int row = from; row < to; row += Batch.USUAL_ROWS) {
            give(Batches.slice(memory.rows(), row, Math.min(Batch.USUAL_ROWS, to - row)), span, out);
        }
        return to;
    }

    /** Goes on to the end of a page, so that none is read twice. */
    private int read(Paged paged, RowIndex.Span span, int from, int firstPage, int endPage, Consumer<Page> out)
            throws IOException {
        int[] starts = paged.starts();
        int page = firstPage;
        for (byte[] encoded : paged.read(firstPage, endPage)) {
            int start = Math.max(from, starts[page]);
            int count = Math.min(span.to(), starts[page + 1]) - start;
            if (span.filter() == null && count == starts[page + 1] - starts[page]) {
                out.accept(new Page.Encoded(
                        encoded,
                        Math.max(bytesOf(count), encoded.length),
                        count,
                        index.hashesOf(start, start + count)));
            } else {
                give(Batches.slice(Spill.decode(encoded), start - starts[page], count), span, out);
            }
            page++;
        }
        return Math.min(span.to(), starts[page]);
    }

    private static void give(Batch rows, RowIndex.Span span, Consumer<Page> out) {
        Batch selected = span.filter() == null ? rows : span.filter().apply(rows);
        if (selected.size() > 0) {
            out.accept(new Page.Plain(selected));
        }
    }

    private int[] pageStarts(int mostPageRows) {
        int[] boundaries = index.boundaries();
        IntStream.Builder starts = IntStream.builder();
        for (int next = 1; next < boundaries.length; next++) {
            int length = boundaries[next] - boundaries[next - 1];
            int pages = Math.ceilDiv(length, mostPageRows);
            for (long page = 0; page < pages; page++) {
                starts.add(boundaries[next - 1] + (int) (page * length / pages));
            }
        }
        return starts.add(rows).build().toArray();
    }

    private static int pageOf(int[] starts, int row) {
        int found = Arrays.binarySearch(starts, row);
        return found >= 0 ? found : -found - 2;
    }

    private long bytesOf(int someRows) {
        return Math.ceilDiv(bytes * someRows, rows);
    }
}
