package dev.tideline.columns.chunk;

import static dev.tideline.columns.chunk.Chunk.BLOCK_ROWS;
import static dev.tideline.columns.chunk.RowMask.WORDS_PER_BLOCK;

import dev.tideline.columns.wire.WireReader;
import dev.tideline.columns.wire.WireWriter;
import java.util.Arrays;

/**
 * A number for each row of a chunk. Each block keeps its least and greatest number, and packs every
 * number's distance from the least. Any row can be read without its neighbours.
 */
final class PackedLongs {
    /** With more limits inside a block than this, searching them for each row beats a pass for each pair. */
    private static final int MAX_PACKED_LIMITS = 16;

    /** Without the module or the hardware, the plain loops give the same answers. */
    static final boolean SIMD = hasVectorModule() && SimdPacking.hasHardware();

    static final boolean AVX2 = hasVectorModule() && Avx2Packing.hasHardware();

    /** With fewer of a block's rows selected, fetching them one by one beats unpacking them all in registers. */
    private static final int MIN_SIMD_ROWS = 96;

    private static final int MIN_AVX2_ROWS = 352;

    private final int rows;
    private final long[] least;
    private final long[] greatest;
    private final int[] offsets;
    private final byte[] bytes;
    private long minimum = Long.MAX_VALUE;
    private long maximum = Long.MIN_VALUE;

    PackedLongs(WireReader in, int rows) {
        this(rows, in.readLongs(Math.ceilDiv(rows, BLOCK_ROWS)), in.readLongs(Math.ceilDiv(rows, BLOCK_ROWS)));
        int last = offsets.length - 1;
        in.readBytes(bytes, offsets[last] + Math.ceilDiv(rows(last) * width(last), Byte.SIZE));
    }

    /** Its blocks are yet to be {@linkplain #readBlock read}. */
    PackedLongs(int rows, long[] least, long[] greatest) {
        this.rows = rows;
        this.least = least;
        this.greatest = greatest;
        int blocks = least.length;
        offsets = new int[blocks];
        int length = 0;
        for (int block = 0; block < blocks; block++) {
            minimum = Math.min(minimum, least[block]);
            maximum = Math.max(maximum, greatest[block]);
            offsets[block] = length;
            length += Math.ceilDiv(rows(block) * width(block), Byte.SIZE);
        }
        // The inner loops round the last block up to 64 rows, and load past that.
        bytes = new byte[length + width(blocks - 1) * Byte.SIZE + Long.SIZE];
    }

    private static boolean hasVectorModule() {
        return ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent();
    }

    /** In ascending order of blocks. */
    void readBlock(WireReader in, int block, NumberPacking packing) {
        packing.readPacked(in, rows(block), least[block], greatest[block], bytes, offsets[block]);
    }

    long get(int row) {
        int block = row / BLOCK_ROWS;
        return least[block] + BitPacking.get(bytes, offsets[block], width(block), row % BLOCK_ROWS);
    }

    /** NULL rows repeat a neighbour, so that they widen no block. */
    static void write(WireWriter out, long[] numbers, boolean[] nulls, int rows) {
        long[] filled = nulls == null ? numbers : fillNulls(numbers, nulls, rows);
        int blocks = Math.ceilDiv(rows, BLOCK_ROWS);
        long[] least = new long[blocks];
        long[] greatest = new long[blocks];
        byte[] bytes = new byte[(rows + 1) * Long.BYTES];
        int length = 0;
        for (int block = 0; block < blocks; block++) {
            int from = block * BLOCK_ROWS;
            int count = Math.min(BLOCK_ROWS, rows - from);
            long low = filled[from];
            long high = low;
            for (int row = from; row < from + count; row++) {
                low = Math.min(low, filled[row]);
                high = Math.max(high, filled[row]);
            }
            least[block] = low;
            greatest[block] = high;
            int width = BitPacking.width(high - low);
            BitPacking.pack(filled, from, count, low, width, bytes, length);
            length += Math.ceilDiv(count * width, Byte.SIZE);
        }
        out.writeLongs(least, blocks);
        out.writeLongs(greatest, blocks);
        out.writeBytes(bytes, 0, length);
    }

    /** Reads the start of each array. */
    int touch() {
        return (int) (least[0] + greatest[0]) + offsets[0] + bytes[0];
    }

    long minimum() {
        return minimum;
    }

    long maximum() {
        return maximum;
    }

    /** Whether every number is from zero to {@code limit - 1}. A block's width has room above its greatest, so it looks. */
    boolean areBelow(int limit) {
        long[] excess = new long[WORDS_PER_BLOCK];
        for (int block = 0; block < offsets.length; block++) {
            if (least[block] < 0 || least[block] > greatest[block] || greatest[block] >= limit) {
                return false;
            }
            int width = width(block);
            long span = greatest[block] - least[block];
            long room = (1L << width) - 1;
            if (least[block] + room < limit) {
                continue;
            }
            if (SIMD && width <= SimdPacking.MAX_COMPARED_WIDTH) {
                SimdPacking.flipBetween(bytes, offsets[block], width, span, room, excess, words(block));
            } else {
                BitPacking.flipBetween(bytes, offsets[block], width, span, room, excess, words(block));
            }
            for (long word : excess) {
                if (word != 0) {
                    return false;
                }
            }
        }
        return true;
    }

    long bytes() {
        return 128 + bytes.length + 20L * offsets.length;
    }

    /** Writes the numbers of the slice's rows to the start of one of its arrays, and returns it. */
    long[] gather(Slice slice, long[] out) {
        if (slice.size() <= RowMask.FEW_ROWS_OF_BLOCK * (slice.endBlock - slice.firstBlock) / 2) {
            get(slice.rows(), slice.size(), out);
            return out;
        }
        int at = 0;
        for (int block = slice.firstBlock; block < slice.endBlock; block++) {
            int end = at + slice.selection.count(block);
            if (SIMD && end - at >= MIN_SIMD_ROWS && width(block) <= SimdPacking.MAX_GATHERED_WIDTH) {
                SimdPacking.gather(
                        bytes,
                        offsets[block],
                        width(block),
                        least[block],
                        slice.selection.words,
                        block * WORDS_PER_BLOCK,
                        words(block),
                        out,
                        at);
            } else if (AVX2 && end - at >= MIN_AVX2_ROWS && width(block) <= Avx2Packing.MAX_WIDTH) {
                Avx2Packing.gather(
                        bytes,
                        offsets[block],
                        width(block),
                        least[block],
                        slice.selection.words,
                        block * WORDS_PER_BLOCK,
                        words(block),
                        out,
                        at);
            } else if (end - at == rows(block)) {
                BitPacking.unpack(bytes, offsets[block], width(block), least[block], out, at, end);
            } else if (end > at) {
                BitPacking.gather(
                        bytes,
                        offsets[block],
                        width(block),
                        least[block],
                        block * BLOCK_ROWS,
                        slice.rows(),
                        out,
                        at,
                        end);
            }
            at = end;
        }
        return out;
    }

    /**
     * Narrows a selection. The lowest numbers pass or not as given, and the verdict flips just above each of
     * the strictly ascending limits. A block with no limit inside is decided without reading it.
     *
     * @return as {@link OrderedChunk#keep}
     */
    double keep(RowMask selection, boolean lowestPasses, long[] limits, NullMask nulls, boolean nullPasses) {
        if (limits.length == 0 && lowestPasses && (nullPasses || !nulls.any())) {
            return 0;
        }
        if (limits.length == 0 && !lowestPasses && !(nullPasses && nulls.any())) {
            selection.dropEvery();
            return 0;
        }
        int occupied = 0;
        int work = 0;
        int listed = 0;
        for (int block = 0; block < selection.blocks(); block++) {
            if (selection.count(block) == 0) {
                continue;
            }
            occupied++;
            int from = countBelow(limits, least[block]);
            int to = countBelow(limits, greatest[block]);
            boolean leastPasses = lowestPasses ^ from % 2 == 1;
            if (from == to && (leastPasses == nullPasses || !nulls.any())) {
                if (!leastPasses) {
                    selection.drop(block);
                }
                continue;
            }
            work += Byte.SIZE + width(block);
            if (selection.count(block) <= RowMask.FEW_ROWS_OF_BLOCK) {
                listed = selection.list(block, selection.fewRows, listed);
                continue;
            }
            Arrays.fill(selection.verdicts, leastPasses ? -1L : 0);
            if (from < to) {
                flipAtLimits(selection, block, limits, from, to);
            }
            nulls.overrule(block, selection.verdicts, nullPasses);
            selection.keepVerdicts(block);
        }
        keepListed(selection, listed, lowestPasses, limits, nulls, nullPasses);
        return work / (2.0 * Byte.SIZE * Math.max(1, occupied));
    }

    /** Each of these rows misses the processor's cache. They are read in a loop of their own, so that the misses overlap. */
    private void keepListed(
            RowMask selection, int count, boolean lowestPasses, long[] limits, NullMask nulls, boolean nullPasses) {
        int[] listed = selection.fewRows;
        long[] numbers = selection.fewNumbers;
        get(listed, count, numbers);
        int lowestFails = lowestPasses ? 0 : 1;
        int nullFails = nullPasses ? 0 : 1;
        for (int i = 0; i < count; i++) {
            int isNull = nulls.bit(listed[i]);
            int fails = (countBelow(limits, numbers[i]) ^ lowestFails) & 1;
            selection.dropIf(listed[i], fails & ~isNull | nullFails & isNull);
        }
    }

    private void get(int[] listed, int count, long[] out) {
        for (int i = 0; i < count; i++) {
            out[i] = get(listed[i]);
        }
    }

    private void flipAtLimits(RowMask selection, int block, long[] limits, int from, int to) {
        int width = width(block);
        boolean simd = SIMD && width <= SimdPacking.MAX_COMPARED_WIDTH;
        int steps = rows(block) / (simd ? 16 : BitPacking.groupSize(width));
        if (selection.count(block) < steps / 4 || to - from > MAX_PACKED_LIMITS) {
            flipRowByRow(selection, block, limits, from);
            return;
        }
        for (int i = from; i < to; i += 2) {
            long first = limits[i] - least[block];
            // Nothing exceeds the greatest, so it can partner an odd limit.
            long second = (i + 1 < to ? limits[i + 1] : greatest[block]) - least[block];
            if (simd && width <= SimdPacking.MAX_NARROW_WIDTH) {
                SimdPacking.flipNarrowBetween(
                        bytes, offsets[block], width, first, second, selection.verdicts, words(block));
            } else if (simd) {
                SimdPacking.flipBetween(bytes, offsets[block], width, first, second, selection.verdicts, words(block));
            } else if (AVX2 && width <= Avx2Packing.MAX_WIDTH) {
                Avx2Packing.flipBetween(bytes, offsets[block], width, first, second, selection.verdicts, words(block));
            } else {
                BitPacking.flipBetween(bytes, offsets[block], width, first, second, selection.verdicts, words(block));
            }
        }
    }

    private void flipRowByRow(RowMask selection, int block, long[] limits, int from) {
        int width = width(block);
        for (int i = 0; i < WORDS_PER_BLOCK; i++) {
            for (long word = selection.words[block * WORDS_PER_BLOCK + i]; word != 0; word &= word - 1) {
                int bit = Long.numberOfTrailingZeros(word);
                long number = least[block] + BitPacking.get(bytes, offsets[block], width, i * Long.SIZE + bit);
                selection.verdicts[i] ^= (countBelow(limits, number) - from & 1L) << bit;
            }
        }
    }

    private int rows(int block) {
        return Math.min(BLOCK_ROWS, rows - block * BLOCK_ROWS);
    }

    private int words(int block) {
        return Math.ceilDiv(rows(block), Long.SIZE);
    }

    private int width(int block) {
        return BitPacking.width(greatest[block] - least[block]);
    }

    private static int countBelow(long[] limits, long number) {
        if (limits.length <= 2) {
            int below = limits.length > 0 ? lessAsBit(limits[0], number) : 0;
            return limits.length > 1 ? below + lessAsBit(limits[1], number) : below;
        }
        int found = Arrays.binarySearch(limits, number);
        return found < 0 ? ~found : found;
    }

    /** It has no branch, since which rows pass cannot be predicted. */
    private static int lessAsBit(long left, long right) {
        long difference = left - right;
        return (int) ((difference ^ (left ^ right) & (difference ^ left)) >>> 63);
    }

    static long[] fillNulls(long[] numbers, boolean[] nulls, int rows) {
        long[] filled = Arrays.copyOf(numbers, rows);
        long last = 0;
        for (int row = 0; row < rows; row++) {
            if (row % BLOCK_ROWS == 0) {
                int first = row;
                while (first < rows && nulls[first]) {
                    first++;
                }
                last = first < rows ? numbers[first] : last;
            }
            last = filled[row] = nulls[row] ? last : numbers[row];
        }
        return filled;
    }
}
