package dev.tideline.columns.wire;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Headroom;
import dev.tideline.columns.LittleEndian;
import dev.tideline.columns.RadixPartitioner;
import dev.tideline.columns.ShortStrings;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Deals rows into piles and encodes each pile as a batch, in one step. Whole numbers are dealt a block at a time, within the
 * processor's cache, and each pile's share is then packed onto its page. So cold memory gets only their few bytes, many at a time.
 */
public final class PageDealer {
    private static final int BLOCK_ROWS = 1 << Character.SIZE;
    private static final int TOUCHED_PAGES = 64;
    private static final int CACHE_LINE = 64;

    /** Puts a stretch of the block onto a page. */
    private interface PileWriter {
        void write(int page, int from, int to);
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
        // Strings before them may have spoilt these bytes.
        for (int page = 0; page < pageCount; page++) {
            Arrays.fill(pages[page], ends[page], ends[page] + Math.ceilDiv(rowsIn(page), Byte.SIZE), (byte) 0);
        }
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

    /** A string is dealt as its vector's number and its code. Only then is it copied, so each page is written in order. */
    private void dealStrings(List<Vector> vectors) {
        byte[][] bytes = new byte[vectors.size()][];
        int[][] offsets = new int[vectors.size()][];
        Arrays.setAll(
                bytes, number -> ((TextVector) vectors.get(number)).dictionary().bytes());
        Arrays.setAll(
                offsets,
                number -> ((TextVector) vectors.get(number)).dictionary().offsets());
        long[] views = new long[vectors.stream().mapToInt(Vector::size).max().orElse(0)];
        dealByBlocks(
                vectors,
                number -> views((TextVector) vectors.get(number), number, views),
                (page, from, to) -> copyStrings(bytes, offsets, page, from, to));
    }

    private static long[] views(TextVector text, int number, long[] views) {
        int[] codes = text.codes();
        for (int row = 0; row < text.size(); row++) {
            views[row] = (long) number << Integer.SIZE | codes[row];
        }
        return views;
    }

    private void copyStrings(byte[][] bytes, int[][] offsets, int page, int from, int to) {
        int read = 0;
        // So short a loop has many cache misses under way at once.
        for (int i = from; i < to; i++) {
            byte[] source = bytes[(int) (block[i] >>> Integer.SIZE)];
            int[] starts = offsets[(int) (block[i] >>> Integer.SIZE)];
            int start = starts[(int) block[i]];
            int end = starts[(int) block[i] + 1];
            read += start < end ? source[start] + source[end - 1] : 0;
        }
        touched += read;
        byte[] target = pages[page];
        int at = ends[page];
        for (int i = from; i < to; i++) {
            int number = (int) (block[i] >>> Integer.SIZE);
            int start = offsets[number][(int) block[i]];
            int length = offsets[number][(int) block[i] + 1] - start;
            ShortStrings.append(bytes[number], start, target, at, length);
            at += length;
        }
        ends[page] = at;
    }

    private void deal(PagePart.Numbers numbers) {
        dealByBlocks(
                numbers.vectors(),
                number -> numbers.values().apply(numbers.vectors().get(number)),
                (page, from, to) -> {
                    pack(from, to - from, numbers.least(), numbers.width(), pages[page], ends[page]);
                    ends[page] += (to - from) * numbers.width();
                });
    }

    /** @param values gives a long for each row of the vector with this number */
    private void dealByBlocks(List<Vector> vectors, IntFunction<long[]> values, PileWriter writer) {
        int dealt = 0;
        for (int number = 0; number < vectors.size(); number++) {
            long[] its = values.apply(number);
            for (int row = 0, size = vectors.get(number).size(), count; row < size; row += count) {
                count = Math.min(size - row, BLOCK_ROWS - dealt % BLOCK_ROWS);
                scatter(its, row, count, dealt);
                dealt += count;
                if (dealt % BLOCK_ROWS == 0 || dealt == places.length) {
                    writeBlock(pileEnds[(dealt - 1) / BLOCK_ROWS], writer);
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

    private void writeBlock(int[] endOfPile, PileWriter writer) {
        for (int page = 0, from = 0; page < pageCount; from = endOfPile[page++]) {
            if (page % TOUCHED_PAGES == 0) {
                touchEnds(page, Math.min(pageCount, page + TOUCHED_PAGES));
            }
            writer.write(page, from, endOfPile[page]);
        }
    }

    /** A page gets only a few rows from each block, and has left the cache since the last. */
    private void touchEnds(int fromPage, int toPage) {
        int read = 0;
        for (int page = fromPage; page < toPage; page++) {
            int last = pages[page].length - 1;
            read += pages[page][Math.min(ends[page], last)] + pages[page][Math.min(ends[page] + CACHE_LINE, last)];
        }
        touched += read;
    }

    /** Stores whole words where the page has room for them.  What they spoil is written later. */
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
