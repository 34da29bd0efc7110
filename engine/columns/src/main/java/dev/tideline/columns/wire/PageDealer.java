package dev.tideline.columns.wire;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.LittleEndian;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.RadixPartitioner;
import dev.tideline.columns.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Deals rows into piles and encodes each pile as a batch, in one step. Whole numbers are dealt a block at a time, within the
 * processor's cache, and each pile's share is then packed onto its page. So cold memory gets only their few bytes, many at a time.
 */
public final class PageDealer {
    private static final int BLOCK_ROWS = 1 << Character.SIZE;

    /** One column on its way into the pages. */
    private sealed interface Layout {
        int bytes(int page);
    }

    private final RadixPartitioner order;
    private final int pageCount;
    private final byte[][] pages;
    /** Where each page's next byte goes. */
    private final int[] ends;

    /** Each row's place within its block, once that is dealt. */
    private final char[] places;
    /** For each block, where each pile ends in it. */
    private final int[][] pileEnds;

    private final long[] block;

    private PageDealer(RadixPartitioner order) {
        this.order = order;
        this.pageCount = order.starts().length - 1;
        this.pages = new byte[pageCount][];
        this.ends = new int[pageCount];
        int rows = order.piles().length;
        this.places = new char[rows];
        this.block = new long[Math.min(rows, BLOCK_ROWS)];
        this.pileEnds = new int[Math.ceilDiv(rows, BLOCK_ROWS)][];
        Arrays.setAll(
                pileEnds, number -> placeRows(number * BLOCK_ROWS, (int) Math.min(rows, (number + 1L) * BLOCK_ROWS)));
    }

    /** A page for each pile, which the {@link Codec} of batches reads. */
    public static List<byte[]> deal(List<Batch> batches, RadixPartitioner order) {
        return new PageDealer(order).deal(batches);
    }

    private List<byte[]> deal(List<Batch> batches) {
        List<Layout> columns = new ArrayList<>();
        for (int column = 0; column < batches.getFirst().columns().size(); column++) {
            Cancellation.check();
            columns.add(layOut(Batches.column(batches, column)));
        }
        for (int page = 0; page < pageCount; page++) {
            begin(page, columns);
        }
        for (Layout column : columns) {
            Cancellation.check();
            switch (column) {
                case Numbers numbers -> deal(numbers);
                case Encoded(byte[][] ofPages) -> {
                    for (int page = 0; page < pageCount; page++) {
                        append(page, ofPages[page]);
                    }
                }
            }
        }
        return List.of(pages);
    }

    /** Whole numbers without NULLs, each as its distance from the least of all. */
    private record Numbers(List<Vector> parts, long least, long span, byte[] header, int[] starts) implements Layout {
        int width() {
            return WireWriter.width(span);
        }

        @Override
        public int bytes(int page) {
            return header.length + (starts[page + 1] - starts[page]) * width();
        }
    }

    /** Any other column is dealt, and then encoded for each page. */
    private record Encoded(byte[][] ofPages) implements Layout {
        @Override
        public int bytes(int page) {
            return ofPages[page].length;
        }
    }

    private Layout layOut(List<Vector> parts) {
        int[] starts = order.starts();
        if (parts.stream().allMatch(part -> part instanceof LongVector && part.nulls() == null)) {
            long[] bounds = {Long.MAX_VALUE, Long.MIN_VALUE};
            parts.forEach(part -> widen(bounds, ((LongVector) part).values(), part.size()));
            long span = bounds[1] - bounds[0];
            return new Numbers(parts, bounds[0], span, VectorFormat.headerOfLongs(bounds[0], span), starts);
        }
        Vector dealt = order.column(parts);
        byte[][] ofPages = new byte[pageCount][];
        for (int page = 0; page < pageCount; page++) {
            WireWriter out = new WireWriter();
            int rows = starts[page + 1] - starts[page];
            VectorFormat.write(out, Batches.slice(dealt, starts[page], rows), rows);
            ofPages[page] = out.toBytes();
        }
        return new Encoded(ofPages);
    }

    private static void widen(long[] bounds, long[] values, int count) {
        long least = bounds[0];
        long greatest = bounds[1];
        for (int row = 0; row < count; row++) {
            least = Math.min(least, values[row]);
            greatest = Math.max(greatest, values[row]);
        }
        bounds[0] = least;
        bounds[1] = greatest;
    }

    private void begin(int page, List<Layout> columns) {
        byte[] header = VectorFormat.headerOfBatch(order.starts()[page + 1] - order.starts()[page], columns.size());
        int length = header.length;
        for (Layout column : columns) {
            length = Math.addExact(length, column.bytes(page));
        }
        pages[page] = new byte[length];
        append(page, header);
    }

    private void append(int page, byte[] bytes) {
        System.arraycopy(bytes, 0, pages[page], ends[page], bytes.length);
        ends[page] += bytes.length;
    }

    private void deal(Numbers column) {
        for (int page = 0; page < pageCount; page++) {
            append(page, column.header());
        }
        if (column.span() == 0) {
            // As with the count in a state of one row. The pages are full of zeros already.
            for (int page = 0; page < pageCount; page++) {
                ends[page] += column.bytes(page) - column.header().length;
            }
            return;
        }
        int dealt = 0;
        for (Vector part : column.parts()) {
            for (int row = 0, count; row < part.size(); row += count) {
                count = Math.min(part.size() - row, BLOCK_ROWS - dealt % BLOCK_ROWS);
                scatter(((LongVector) part).values(), row, count, dealt);
                dealt += count;
                if (dealt % BLOCK_ROWS == 0 || dealt == places.length) {
                    packBlock(pileEnds[(dealt - 1) / BLOCK_ROWS], column.least(), column.width());
                }
            }
        }
    }

    /** Fills in the places of one block's rows, and returns where each pile ends. */
    private int[] placeRows(int from, int to) {
        char[] piles = order.piles();
        int[] next = new int[pageCount + 1];
        for (int row = from; row < to; row++) {
            next[piles[row] + 1]++;
        }
        for (int pile = 1; pile < pageCount; pile++) {
            next[pile] += next[pile - 1];
        }
        for (int row = from; row < to; row++) {
            places[row] = (char) next[piles[row]]++;
        }
        return next;
    }

    private void scatter(long[] values, int from, int count, int firstRow) {
        for (int i = 0; i < count; i++) {
            block[places[firstRow + i]] = values[from + i];
        }
    }

    private void packBlock(int[] endOfPile, long least, int width) {
        for (int page = 0, from = 0; page < pageCount; from = endOfPile[page++]) {
            pack(from, endOfPile[page] - from, least, width, pages[page], ends[page]);
            ends[page] += (endOfPile[page] - from) * width;
        }
    }

    /** Stores whole words where the page has room for them. Their upper bytes are zero, like all that is still unwritten. */
    private void pack(int from, int count, long least, int width, byte[] page, int at) {
        int whole = at + count * width + Long.BYTES <= page.length ? count : Math.max(0, count - Long.BYTES);
        for (int i = 0; i < whole; i++) {
            LittleEndian.putLong(page, at + i * width, block[from + i] - least);
        }
        for (int i = whole; i < count; i++) {
            for (int octet = 0; octet < width; octet++) {
                page[at + i * width + octet] = (byte) (block[from + i] - least >>> octet * Byte.SIZE);
            }
        }
    }
}
