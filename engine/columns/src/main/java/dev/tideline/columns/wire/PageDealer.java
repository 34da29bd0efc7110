package dev.tideline.columns.wire;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.LittleEndian;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.RadixPartitioner;
import dev.tideline.columns.Vector;
import java.util.ArrayList;
import java.util.List;

/**
 * Deals rows into piles and encodes each pile as a batch, in one step. A whole number goes from where it is straight to its few
 * bytes in its page. Dealing first and encoding afterwards would write it twice more, eight bytes wide, to cold memory.
 */
public final class PageDealer {
    /** One column on its way into the pages. */
    private sealed interface Layout {
        int bytes(int page);
    }

    private final RadixPartitioner order;
    private final int pageCount;
    private final byte[][] pages;
    /** Where each page's next byte goes. */
    private final int[] ends;

    private PageDealer(RadixPartitioner order) {
        this.order = order;
        this.pageCount = order.starts().length - 1;
        this.pages = new byte[pageCount][];
        this.ends = new int[pageCount];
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
        int first = 0;
        for (Vector part : column.parts()) {
            long[] values = ((LongVector) part).values();
            switch (column.width()) {
                case 1 -> dealBytes(values, part.size(), first, column.least());
                case 2, 3 -> dealShorts(values, part.size(), first, column.least(), column.width());
                default -> dealInts(values, part.size(), first, column.least(), column.width());
            }
            first += part.size();
        }
    }

    private void dealBytes(long[] values, int count, int first, long least) {
        char[] piles = order.piles();
        for (int row = 0; row < count; row++) {
            int page = piles[first + row];
            pages[page][ends[page]++] = (byte) (values[row] - least);
        }
    }

    /** Two stores that overlap write just the number's own bytes, whatever its width. */
    private void dealShorts(long[] values, int count, int first, long least, int width) {
        char[] piles = order.piles();
        int further = width - Short.BYTES;
        for (int row = 0; row < count; row++) {
            int page = piles[first + row];
            int at = ends[page];
            byte[] bytes = pages[page];
            long distance = values[row] - least;
            ends[page] = at + width;
            LittleEndian.putShort(bytes, at, (short) distance);
            LittleEndian.putShort(bytes, at + further, (short) (distance >>> further * Byte.SIZE));
        }
    }

    private void dealInts(long[] values, int count, int first, long least, int width) {
        char[] piles = order.piles();
        int further = width - Integer.BYTES;
        for (int row = 0; row < count; row++) {
            int page = piles[first + row];
            int at = ends[page];
            byte[] bytes = pages[page];
            long distance = values[row] - least;
            ends[page] = at + width;
            LittleEndian.putInt(bytes, at, (int) distance);
            LittleEndian.putInt(bytes, at + further, (int) (distance >>> further * Byte.SIZE));
        }
    }
}
