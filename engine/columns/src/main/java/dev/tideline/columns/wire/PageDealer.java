package dev.tideline.columns.wire;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Headroom;
import dev.tideline.columns.LittleEndian;
import dev.tideline.columns.RadixPartitioner;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Deals rows into piles and encodes each pile as a batch, in one step. Whole numbers are dealt a block at a time, within the
 * processor's cache, and each pile's share is then packed onto its page. So cold memory gets only their few bytes, many at a time.
 */
public final class PageDealer {
    private static final int BLOCK_ROWS = 1 << Character.SIZE;

    /** So many strings are fetched into the cache together, and then copied. */
    private static final int TOUCHED_STRINGS = 256;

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

    /** Storing it stops the compiler from dropping the loads. */
    private int touched;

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

    /** A page for each pile, which the {@link Codec} of batches reads. Long texts among the keys take their hashes along. */
    public static List<byte[]> deal(List<Batch> batches, List<Integer> keys, RadixPartitioner order) {
        return new PageDealer(order).deal(batches, keys);
    }

    private List<byte[]> deal(List<Batch> batches, List<Integer> keys) {
        int mostRows = IntStream.range(0, pageCount).map(this::rowsIn).max().orElse(0);
        int columns = batches.getFirst().columns().size();
        List<PagePart> parts = new ArrayList<>();
        long[] lengths = new long[pageCount];
        for (int column = 0; column < columns; column++) {
            Cancellation.check();
            for (PagePart part : PagePart.of(Batches.column(batches, column), keys.contains(column), mostRows)) {
                parts.add(part);
                measure(part, lengths);
            }
        }
        for (int page = 0; page < pageCount; page++) {
            byte[] header = VectorFormat.headerOfBatch(rowsIn(page), columns);
            pages[page] = Headroom.copyOf(header, Math.toIntExact(header.length + lengths[page]));
            ends[page] = header.length;
        }
        for (PagePart part : parts) {
            Cancellation.check();
            switch (part) {
                case PagePart.Fixed(byte[] bytes) -> appendToAll(bytes);
                case PagePart.NullBits(var vectors) -> dealNulls(vectors);
                case PagePart.Numbers numbers -> deal(numbers);
                case PagePart.Strings(var vectors) -> dealStrings(vectors);
            }
        }
        return List.of(pages);
    }

    private int rowsIn(int page) {
        return order.starts()[page + 1] - order.starts()[page];
    }

    /** Adds what the part takes of each page. */
    private void measure(PagePart part, long[] lengths) {
        if (part instanceof PagePart.Strings(var vectors)) {
            int at = 0;
            for (Vector vector : vectors) {
                measure((TextVector) vector, at, lengths);
                at += vector.size();
            }
        }
        for (int page = 0; page < pageCount; page++) {
            lengths[page] += switch (part) {
                case PagePart.Fixed(byte[] bytes) -> bytes.length;
                case PagePart.NullBits _ -> Math.ceilDiv(rowsIn(page), Byte.SIZE);
                case PagePart.Numbers numbers -> (long) rowsIn(page) * numbers.width();
                case PagePart.Strings _ -> 0;
            };
        }
    }

    private void measure(TextVector text, int firstRow, long[] lengths) {
        char[] piles = order.piles();
        int[] codes = text.codes();
        int[] offsets = text.dictionary().offsets();
        for (int row = 0; row < text.size(); row++) {
            lengths[piles[firstRow + row]] += offsets[codes[row] + 1] - offsets[codes[row]];
        }
    }

    private void appendToAll(byte[] bytes) {
        for (int page = 0; page < pageCount; page++) {
            System.arraycopy(bytes, 0, pages[page], ends[page], bytes.length);
            ends[page] += bytes.length;
        }
    }

    private void dealNulls(List<Vector> vectors) {
        char[] piles = order.piles();
        int[] dealt = new int[pageCount];
        int at = 0;
        for (Vector vector : vectors) {
            boolean[] nulls = vector.nulls();
            for (int row = 0, size = vector.size(); row < size; row++) {
                int page = piles[at + row];
                int place = dealt[page]++;
                if (nulls != null && nulls[row]) {
                    pages[page][ends[page] + (place >>> 3)] |= (byte) (1 << (place & 7));
                }
            }
            at += vector.size();
        }
        Arrays.setAll(ends, page -> ends[page] + Math.ceilDiv(rowsIn(page), Byte.SIZE));
    }

    private void dealStrings(List<Vector> vectors) {
        int at = 0;
        for (Vector vector : vectors) {
            TextVector text = (TextVector) vector;
            for (int from = 0; from < text.size(); from += TOUCHED_STRINGS) {
                int to = Math.min(text.size(), from + TOUCHED_STRINGS);
                touched += text.dictionary().touch(text.codes(), from, to);
                copyStrings(text, from, to, at);
            }
            at += text.size();
        }
    }

    private void copyStrings(TextVector text, int from, int to, int firstRow) {
        char[] piles = order.piles();
        int[] codes = text.codes();
        byte[] source = text.dictionary().bytes();
        int[] offsets = text.dictionary().offsets();
        for (int row = from; row < to; row++) {
            int page = piles[firstRow + row];
            int start = offsets[codes[row]];
            int length = offsets[codes[row] + 1] - start;
            // It spoils no bytes after the string, which a later part may need to be zero.
            System.arraycopy(source, start, pages[page], ends[page], length);
            ends[page] += length;
        }
    }

    private void deal(PagePart.Numbers numbers) {
        int dealt = 0;
        for (Vector vector : numbers.vectors()) {
            long[] values = numbers.values().apply(vector);
            for (int row = 0, count; row < vector.size(); row += count) {
                count = Math.min(vector.size() - row, BLOCK_ROWS - dealt % BLOCK_ROWS);
                scatter(values, row, count, dealt);
                dealt += count;
                if (dealt % BLOCK_ROWS == 0 || dealt == places.length) {
                    packBlock(pileEnds[(dealt - 1) / BLOCK_ROWS], numbers.least(), numbers.width());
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
