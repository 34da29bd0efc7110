package dev.tideline.columns.chunk;

import java.util.Arrays;
import java.util.SplittableRandom;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * The hottest loops of {@link BitPacking}, on 512-bit registers. One load takes in a run of packed
 * numbers, a byte shuffle gives each its own lane, and a shift lines it up. They read 64 bytes ahead.
 */
final class SimdPacking {
    /** The widest numbers that fit a lane at any offset within their first byte. */
    static final int MAX_COMPARED_WIDTH = Integer.SIZE - 7;

    static final int MAX_NARROW_WIDTH = Short.SIZE - 7;
    static final int MAX_GATHERED_WIDTH = Long.SIZE - 7;

    private static final int BYTES = 64;
    private static final int SHORTS = BYTES / Short.BYTES;
    private static final int INTS = BYTES / Integer.BYTES;
    private static final int LONGS = BYTES / Long.BYTES;

    private static final byte[] SHORT_SHUFFLES = shuffles(MAX_NARROW_WIDTH, Short.BYTES);
    private static final byte[] INT_SHUFFLES = shuffles(MAX_COMPARED_WIDTH, Integer.BYTES);
    private static final byte[] LONG_SHUFFLES = shuffles(MAX_GATHERED_WIDTH, Long.BYTES);
    private static final short[] SHORT_SHIFTS = new short[(MAX_NARROW_WIDTH + 1) * SHORTS];
    private static final int[] INT_SHIFTS = new int[(MAX_COMPARED_WIDTH + 1) * INTS];
    private static final long[] LONG_SHIFTS = new long[(MAX_GATHERED_WIDTH + 1) * LONGS];

    static {
        for (int i = 0; i < SHORT_SHIFTS.length; i++) {
            SHORT_SHIFTS[i] = (short) (Short.SIZE - i / SHORTS - i % SHORTS * (i / SHORTS) % Byte.SIZE);
        }
        Arrays.setAll(INT_SHIFTS, i -> Integer.SIZE - i / INTS - i % INTS * (i / INTS) % Byte.SIZE);
        Arrays.setAll(LONG_SHIFTS, i -> i % LONGS * (i / LONGS) % Byte.SIZE);
    }

    private SimdPacking() {}

    static boolean hasHardware() {
        return ByteVector.SPECIES_PREFERRED.length() == BYTES;
    }

    /** As {@link BitPacking#flipBetween}. Numbers are compared at the top of their lanes, where stray lower bits do no harm. */
    static void flipBetween(byte[] bytes, int at, int width, long first, long second, long[] verdicts, int words) {
        ByteVector shuffle = ByteVector.fromArray(ByteVector.SPECIES_512, INT_SHUFFLES, width * BYTES);
        IntVector shifts = IntVector.fromArray(IntVector.SPECIES_512, INT_SHIFTS, width * INTS);
        IntVector start = IntVector.broadcast(IntVector.SPECIES_512, (int) (first + 1) << Integer.SIZE - width);
        IntVector span = IntVector.broadcast(IntVector.SPECIES_512, (int) (second - first) << Integer.SIZE - width);
        for (int index = 0; index < words; index++) {
            long flips = 0;
            for (int row = 0; row < Long.SIZE; row += INTS, at += 2 * width) {
                flips |= shuffle.selectFrom(ByteVector.fromArray(ByteVector.SPECIES_512, bytes, at))
                                .reinterpretAsInts()
                                .lanewise(VectorOperators.LSHL, shifts)
                                .sub(start)
                                .compare(VectorOperators.ULT, span)
                                .toLong()
                        << row;
            }
            verdicts[index] ^= flips;
        }
    }

    /** The same in twice as many lanes, for numbers of up to {@link #MAX_NARROW_WIDTH} bits. */
    static void flipNarrowBetween(
            byte[] bytes, int at, int width, long first, long second, long[] verdicts, int words) {
        ByteVector shuffle = ByteVector.fromArray(ByteVector.SPECIES_512, SHORT_SHUFFLES, width * BYTES);
        ShortVector shifts = ShortVector.fromArray(ShortVector.SPECIES_512, SHORT_SHIFTS, width * SHORTS);
        ShortVector start = ShortVector.broadcast(ShortVector.SPECIES_512, (short) (first + 1 << Short.SIZE - width));
        ShortVector span =
                ShortVector.broadcast(ShortVector.SPECIES_512, (short) (second - first << Short.SIZE - width));
        for (int index = 0; index < words; index++) {
            long flips = 0;
            for (int row = 0; row < Long.SIZE; row += SHORTS, at += 4 * width) {
                flips |= shuffle.selectFrom(ByteVector.fromArray(ByteVector.SPECIES_512, bytes, at))
                                .reinterpretAsShorts()
                                .lanewise(VectorOperators.LSHL, shifts)
                                .sub(start)
                                .compare(VectorOperators.ULT, span)
                                .toLong()
                        << row;
            }
            verdicts[index] ^= flips;
        }
    }

    /** Writes 64 flags, one for each bit. */
    static void spread(long bits, boolean[] flags, int at) {
        VectorMask.fromLong(ByteVector.SPECIES_512, bits).intoArray(flags, at);
    }

    /** Writes the base plus each number whose bit is set to {@code out}, from {@code to}. It may overwrite eight places more. */
    static void gather(
            byte[] bytes, int at, int width, long base, long[] selected, int firstWord, int words, long[] out, int to) {
        ByteVector shuffle = ByteVector.fromArray(ByteVector.SPECIES_512, LONG_SHUFFLES, width * BYTES);
        LongVector shifts = LongVector.fromArray(LongVector.SPECIES_512, LONG_SHIFTS, width * LONGS);
        LongVector masks = LongVector.broadcast(LongVector.SPECIES_512, (1L << width) - 1);
        LongVector bases = LongVector.broadcast(LongVector.SPECIES_512, base);
        for (int index = firstWord; index < firstWord + words; index++) {
            long word = selected[index];
            for (int row = 0; row < Long.SIZE; row += LONGS, at += width) {
                long wanted = word >>> row & 0xFF;
                shuffle.selectFrom(ByteVector.fromArray(ByteVector.SPECIES_512, bytes, at))
                        .reinterpretAsLongs()
                        .lanewise(VectorOperators.LSHR, shifts)
                        .and(masks)
                        .add(bases)
                        .compress(VectorMask.fromLong(LongVector.SPECIES_512, wanted))
                        .intoArray(out, to);
                to += Long.bitCount(wanted);
            }
        }
    }

    /** Runs each loop just often enough for the optimising compiler to take it up. */
    static void warmUp() {
        int width = 9;
        byte[] bytes = new byte[Chunk.BLOCK_ROWS * 2];
        long[] words = new long[RowMask.WORDS_PER_BLOCK];
        long[] out = new long[Chunk.BLOCK_ROWS + LONGS];
        boolean[] flags = new boolean[Long.SIZE];
        new SplittableRandom(0).nextBytes(bytes);
        for (int round = 0; round < 1500; round++) {
            flipBetween(bytes, 0, width, round % 200, 300, words, words.length);
            flipNarrowBetween(bytes, 0, width, round % 100, 400, words, words.length);
            gather(bytes, 0, width, round, words, 0, words.length, out, 0);
            for (long word : words) {
                spread(word, flags, 0);
            }
        }
    }

    /** For each width, the loaded byte that each byte of each lane takes. */
    private static byte[] shuffles(int maxWidth, int laneBytes) {
        byte[] shuffles = new byte[(maxWidth + 1) * BYTES];
        for (int width = 0; width <= maxWidth; width++) {
            for (int i = 0; i < BYTES; i++) {
                shuffles[width * BYTES + i] = (byte) (i / laneBytes * width / Byte.SIZE + i % laneBytes);
            }
        }
        return shuffles;
    }
}
