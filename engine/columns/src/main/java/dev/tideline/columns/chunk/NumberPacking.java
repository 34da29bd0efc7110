package dev.tideline.columns.chunk;

import static dev.tideline.columns.chunk.Chunk.BLOCK_ROWS;

import dev.tideline.columns.wire.MalformedException;
import dev.tideline.columns.wire.WireReader;
import dev.tideline.columns.wire.WireWriter;
import java.util.Arrays;

/**
 * How one block of numbers is stored, given its least and greatest. In memory every block is {@link #PLAIN}, on which
 * filters work without unpacking, so another form is used only if it saves enough to repay the conversion.
 *
 * <pre>
 * block   = nothing if all are equal; or PLAIN and each one's distance from the least;
 *           or PATCHED and a run of the numbers; or DELTAS, the first number, and a run of the steps from each to the next
 * run     = a base, a width, each distance from the base (0 if it does not fit), and the place and distance of each misfit
 * </pre>
 */
final class NumberPacking {
    private static final int PLAIN = 0;
    private static final int PATCHED = 1;
    private static final int DELTAS = 2;
    private static final int MOST_PATCHED_WIDTH = 56;
    private static final int LEAST_SAVED_BITS = 3;

    /** Odd, so that a sample does not keep in step with data that has a period. */
    private static final int SAMPLE_STEP = 31;

    private record Run(long base, int width, long bits) {}

    private final long[] numbers = new long[BLOCK_ROWS];
    private final byte[] packed = new byte[(BLOCK_ROWS + 2) * Long.BYTES];

    void write(WireWriter out, long[] values, int from, int count, long least, long greatest) {
        int width = BitPacking.width(greatest - least);
        if (width == 0) {
            return;
        }
        int worthwhile = width - Math.max(LEAST_SAVED_BITS, width / 4);
        long mostBits = (long) count * worthwhile;
        Run patched =
                usualDistance(values, from, count, SAMPLE_STEP) <= worthwhile ? bestRun(values, from, count) : null;
        if (usualDistance(values, from, count, 1) <= worthwhile) {
            for (int i = 1; i < count; i++) {
                numbers[i - 1] = values[from + i] - values[from + i - 1];
            }
            Run deltas = bestRun(numbers, 0, count - 1);
            if (deltas.bits() <= mostBits && (patched == null || deltas.bits() < patched.bits())) {
                out.writeByte(DELTAS);
                out.writeSigned(values[from] - least);
                writeRun(out, numbers, 0, count - 1, deltas, 0);
                return;
            }
        }
        if (patched != null && patched.bits() <= mostBits) {
            out.writeByte(PATCHED);
            writeRun(out, values, from, count, patched, least);
            return;
        }
        out.writeByte(PLAIN);
        BitPacking.pack(values, from, count, least, width, packed, 0);
        out.writeBytes(packed, 0, length(count, width));
    }

    /** Writes the block in its plain form, and may overwrite the eight bytes after it. */
    void readPacked(WireReader in, int count, long least, long greatest, byte[] target, int at) {
        int width = BitPacking.width(greatest - least);
        if (width == 0) {
            return;
        }
        switch (in.readByte()) {
            case PLAIN -> {
                in.readBytes(target, at, length(count, width));
                return;
            }
            case PATCHED -> readRun(in, 0, count, least);
            case DELTAS -> {
                numbers[0] = least + in.readSigned();
                readRun(in, 1, count, 0);
                for (int i = 1; i < count; i++) {
                    numbers[i] += numbers[i - 1];
                }
            }
            default -> throw new MalformedException("A block of numbers has an unknown form");
        }
        BitPacking.pack(numbers, 0, count, least, width, target, at);
    }

    /** The block's numbers, valid until the next call. */
    long[] read(WireReader in, int count, long least, long greatest) {
        readPacked(in, count, least, greatest, packed, 0);
        BitPacking.unpack(packed, 0, BitPacking.width(greatest - least), least, numbers, 0, count);
        return numbers;
    }

    /** The mean bits of the difference between numbers so far apart, in a sample. It spares most blocks a closer look. */
    private static int usualDistance(long[] values, int from, int count, int apart) {
        int bits = 0;
        int samples = 0;
        for (int i = from; i + apart < from + count; i += SAMPLE_STEP) {
            bits += bitsOf(Math.abs(values[i + apart] - values[i]));
            samples++;
        }
        return samples < 2 ? Long.SIZE : bits / samples;
    }

    /** The base is the least of a sample, so that a few very low numbers are misfits and widen nothing. */
    private static Run bestRun(long[] values, int from, int count) {
        long least = Long.MAX_VALUE;
        long sampled = Long.MAX_VALUE;
        for (int i = from; i < from + count; i++) {
            least = Math.min(least, values[i]);
        }
        for (int i = from; i < from + count; i += SAMPLE_STEP) {
            sampled = Math.min(sampled, values[i]);
        }
        Run fromLeast = bestRun(values, from, count, least);
        if (bitsOf(sampled - least) < fromLeast.width() - 1) {
            return fromLeast;
        }
        Run fromSample = sampled == least ? fromLeast : bestRun(values, from, count, sampled);
        return fromSample.bits() < fromLeast.bits() ? fromSample : fromLeast;
    }

    private static Run bestRun(long[] values, int from, int count, long base) {
        long[] misfitBits = new long[Long.SIZE + 1];
        for (int i = from; i < from + count; i++) {
            long distance = values[i] - base;
            misfitBits[bitsOf(distance)] += 2 * Byte.SIZE + bitsOf(Math.abs(distance));
        }
        Run best = new Run(base, 0, Long.MAX_VALUE);
        long misfits = 0;
        for (int width = Long.SIZE; width >= 0; width--) {
            long bits = (long) count * width + misfits + Long.SIZE;
            if (width <= MOST_PATCHED_WIDTH && bits < best.bits()) {
                best = new Run(base, width, bits);
            }
            misfits += misfitBits[width];
        }
        return best;
    }

    private void writeRun(WireWriter out, long[] values, int from, int count, Run run, long origin) {
        long[] fitting = Arrays.copyOfRange(values, from, from + count);
        WireWriter misfits = new WireWriter();
        int misfitCount = 0;
        int last = 0;
        for (int i = 0; i < count; i++) {
            if (bitsOf(fitting[i] - run.base()) > run.width()) {
                misfits.writeUnsigned(i - (long) last);
                misfits.writeSigned(fitting[i] - run.base());
                fitting[i] = run.base();
                last = i;
                misfitCount++;
            }
        }
        out.writeSigned(run.base() - origin);
        out.writeByte(run.width());
        BitPacking.pack(fitting, 0, count, run.base(), run.width(), packed, 0);
        out.writeBytes(packed, 0, length(count, run.width()));
        out.writeUnsigned(misfitCount);
        out.writeBytes(misfits.toBytes(), 0, misfits.size());
    }

    private void readRun(WireReader in, int from, int to, long origin) {
        long base = origin + in.readSigned();
        int width = in.readBelow(MOST_PATCHED_WIDTH + 1);
        in.readBytes(packed, length(to - from, width));
        BitPacking.unpack(packed, 0, width, base, numbers, from, to);
        int place = from;
        for (int left = in.readBelow(to - from + 1); left > 0; left--) {
            place += in.readBelow(to - place);
            numbers[place] = base + in.readSigned();
        }
    }

    private static int bitsOf(long unsigned) {
        return Long.SIZE - Long.numberOfLeadingZeros(unsigned);
    }

    private static int length(int count, int width) {
        return Math.ceilDiv(count * width, Byte.SIZE);
    }
}
