package dev.tideline.dataflow.shuffle;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.spill.Spill;
import dev.tideline.dataflow.protocol.Page;
import dev.tideline.dataflow.protocol.Selection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Rows that were indexed together, in memory or in pages on disk. They never change, though they may move. Thread-safe. */
public final class Run {
    static final int END = -1;

    private static final int BYTES_PER_WRITE = 1 << 20;
    private static final int BOOKKEEPING_BYTES_PER_PAGE = 40;

    private sealed interface Place {}

    private record InMemory(Batch rows) implements Place {}

    /** Page {@code n} begins at row {@code starts[n]}. */
    private record OnDisk(Spill file, int[] starts, List<Spill.Block> pages) implements Place {}

    private final RowIndex index;
    private final int rows;
    private final long bytes;
    private final int mostPageRows;
    private volatile Place place;

    Run(RowIndex.Indexed indexed, long mostPageBytes) {
        this.index = indexed.index();
        this.rows = indexed.rows().size();
        this.bytes = Batches.bytes(indexed.rows());
        this.mostPageRows = Math.clamp(mostPageBytes * rows / bytes, 1, Batch.USUAL_ROWS);
        this.place = new InMemory(indexed.rows());
    }

    RowIndex index() {
        return index;
    }

    int rows() {
        return rows;
    }

    long bytes() {
        return bytes;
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
        Batch all = ((InMemory) place).rows();
        int[] starts = pageStarts();
        List<Spill.Block> pages = new ArrayList<>(starts.length - 1);
        List<Batch> unwritten = new ArrayList<>();
        for (int page = 0; page < starts.length - 1; page++) {
            unwritten.add(Batches.slice(all, starts[page], starts[page + 1] - starts[page]));
            if (starts[page + 1] == rows || bytesOf(starts[page + 1] - starts[pages.size()]) >= BYTES_PER_WRITE) {
                pages.addAll(file.writeAll(unwritten));
                unwritten.clear();
            }
        }
        place = new OnDisk(file, starts, pages);
        return (long) BOOKKEEPING_BYTES_PER_PAGE * pages.size();
    }

    /**
     * Gives selected rows from the given one on: about so many bytes of them, or one page.
     *
     * @return the row at which to go on, or {@link #END}
     */
    int read(Selection selection, int fromRow, long mostBytes, Consumer<Page> out) throws IOException {
        long rowsLeft = Math.max(1, mostBytes * rows / bytes);
        for (RowIndex.Span span : index.find(selection)) {
            int from = Math.max(fromRow, span.from());
            if (from >= span.to()) {
                continue;
            }
            if (rowsLeft <= 0) {
                return from;
            }
            int enough = (int) Math.min(span.to(), from + rowsLeft);
            int to = switch (place) {
                case InMemory memory -> read(memory, span, from, enough, out);
                case OnDisk disk -> read(disk, span, from, enough, out);
            };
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
    private int read(OnDisk disk, RowIndex.Span span, int from, int enough, Consumer<Page> out) throws IOException {
        int[] starts = disk.starts();
        int page = pageOf(starts, from);
        for (byte[] encoded : disk.file().readAll(disk.pages().subList(page, pageOf(starts, enough - 1) + 1))) {
            int start = Math.max(from, starts[page]);
            int count = Math.min(span.to(), starts[page + 1]) - start;
            if (span.filter() == null && count == starts[page + 1] - starts[page]) {
                out.accept(new Page.Encoded(encoded, bytesOf(count)));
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

    private int[] pageStarts() {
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
