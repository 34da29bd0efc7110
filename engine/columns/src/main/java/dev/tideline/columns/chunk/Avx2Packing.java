package dev.tideline.columns.chunk;

import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * As {@link SimdPacking}, for processors with 256-bit registers. Those cannot shuffle bytes across a register, so each lane
 * takes the two ints that its number lies in, and shifts them together. Vectors are never passed to a method, which could box them.
 */
final class Avx2Packing {
    static final int MAX_WIDTH = Integer.SIZE;

    private static final int LANES = 8;
    private static final int[] LOW_INTS = byFirstBit(bit -> bit / Integer.SIZE);
    private static final int[] HIGH_INTS = byFirstBit(bit -> (bit / Integer.SIZE + 1) % LANES);
    private static final int[] LOW_SHIFTS = byFirstBit(bit -> bit % Integer.SIZE);

    /** A factor and not a shift, since a shift by 32 would be one by none. */
    private static final int[] HIGH_FACTORS = byFirstBit(bit -> (int) (1L << (Integer.SIZE - bit % Integer.SIZE)));

    private static final int[] TWICE_EACH =
            IntStream.range(0, 2 * LANES).map(lane -> lane / 2).toArray();

    private Avx2Packing() {}

    static boolean hasHardware() {
        return IntVector.SPECIES_PREFERRED.length() == LANES
                && System.getProperty("os.arch", "").matches("amd64|x86_64");
    }

    /** As {@link BitPacking#flipBetween}. */
    static void flipBetween(byte[] bytes, int at, int width, long first, long second, long[] verdicts, int words) {
        IntVector lows = IntVector.fromArray(IntVector.SPECIES_256, LOW_INTS, width * LANES);
        IntVector highs = IntVector.fromArray(IntVector.SPECIES_256, HIGH_INTS, width * LANES);
        IntVector shifts = IntVector.fromArray(IntVector.SPECIES_256, LOW_SHIFTS, width * LANES);
        IntVector factors = IntVector.fromArray(IntVector.SPECIES_256, HIGH_FACTORS, width * LANES);
        IntVector masks = IntVector.broadcast(IntVector.SPECIES_256, (int) ((1L << width) - 1));
        // With their signs flipped, a signed comparison stands for an unsigned one.
        IntVector start = IntVector.broadcast(IntVector.SPECIES_256, (int) (first + 1) ^ Integer.MIN_VALUE);
        IntVector span = IntVector.broadcast(IntVector.SPECIES_256, (int) (second - first) ^ Integer.MIN_VALUE);
        for (int index = 0; index < words; index++) {
            long flips = 0;
            for (int row = 0; row < Long.SIZE; row += LANES, at += width) {
                IntVector packed =
                        ByteVector.fromArray(ByteVector.SPECIES_256, bytes, at).reinterpretAsInts();
                flips |= lows.selectFrom(packed)
                                .lanewise(VectorOperators.LSHR, shifts)
                                .or(highs.selectFrom(packed).mul(factors))
                                .and(masks)
                                .sub(start)
                                .compare(VectorOperators.LT, span)
                                .toLong()
                        << row;
            }
            verdicts[index] ^= flips;
        }
    }

    /** As {@link SimdPacking#gather}. */
    static void gather(
            byte[] bytes, int at, int width, long base, long[] selected, int firstWord, int words, long[] out, int to) {
        IntVector lows = IntVector.fromArray(IntVector.SPECIES_256, LOW_INTS, width * LANES);
        IntVector highs = IntVector.fromArray(IntVector.SPECIES_256, HIGH_INTS, width * LANES);
        IntVector shifts = IntVector.fromArray(IntVector.SPECIES_256, LOW_SHIFTS, width * LANES);
        IntVector factors = IntVector.fromArray(IntVector.SPECIES_256, HIGH_FACTORS, width * LANES);
        IntVector firstHalf = IntVector.fromArray(IntVector.SPECIES_256, TWICE_EACH, 0);
        IntVector secondHalf = IntVector.fromArray(IntVector.SPECIES_256, TWICE_EACH, LANES);
        LongVector masks = LongVector.broadcast(LongVector.SPECIES_256, (1L << width) - 1);
        LongVector bases = LongVector.broadcast(LongVector.SPECIES_256, base);
        for (int index = firstWord; index < firstWord + words; index++) {
            long word = selected[index];
            for (int row = 0; row < Long.SIZE; row += LANES, at += width) {
                long wanted = (word >>> row) & 0xFF;
                IntVector packed =
                        ByteVector.fromArray(ByteVector.SPECIES_256, bytes, at).reinterpretAsInts();
                IntVector kept = lows.selectFrom(packed)
                        .lanewise(VectorOperators.LSHR, shifts)
                        .or(highs.selectFrom(packed).mul(factors))
                        .compress(VectorMask.fromLong(IntVector.SPECIES_256, wanted));
                firstHalf
                        .selectFrom(kept)
                        .reinterpretAsLongs()
                        .and(masks)
                        .add(bases)
                        .intoArray(out, to);
                secondHalf
                        .selectFrom(kept)
                        .reinterpretAsLongs()
                        .and(masks)
                        .add(bases)
                        .intoArray(out, to + LANES / 2);
                to += Long.bitCount(wanted);
            }
        }
    }

    /** As {@link SimdPacking#warmUp}. */
    static void warmUp() {
        byte[] bytes = new byte[Chunk.BLOCK_ROWS * 2];
        long[] words = new long[RowMask.WORDS_PER_BLOCK];
        long[] out = new long[Chunk.BLOCK_ROWS + LANES];
        new SplittableRandom(0).nextBytes(bytes);
        for (int round = 0; round < 1500; round++) {
            flipBetween(bytes, 0, 9, round % 200, 300, words, words.length);
            gather(bytes, 0, 9, round, words, 0, words.length, out, 0);
        }
    }

    /** For each width and lane, a function of the bit at which that lane's number begins. */
    private static int[] byFirstBit(IntUnaryOperator function) {
        return IntStream.range(0, (MAX_WIDTH + 1) * LANES)
                .map(i -> function.applyAsInt(i / LANES * (i % LANES)))
                .toArray();
    }
}
