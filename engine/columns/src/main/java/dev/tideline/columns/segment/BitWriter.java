package dev.tideline.columns.segment;

import dev.tideline.columns.wire.WireWriter;

/** Numbers of varying width, lowest bit first. {@link BitReader} has the matching reads. */
final class BitWriter {
    private final WireWriter out = new WireWriter();
    private long word;
    private int used;

    /** Takes a value below {@code 1 << bits}, and at most 32 bits. */
    void write(long value, int bits) {
        word |= value << used;
        used += bits;
        if (used >= Long.SIZE) {
            out.writeFixed(word);
            used -= Long.SIZE;
            word = value >>> (bits - used);
        }
    }

    /** Rice's code: the high bits counted out in zeros and ended by a one, then so many low bits as they are. */
    void writeRice(long value, int lowBits) {
        long zeros = value >>> lowBits;
        for (; zeros >= Integer.SIZE; zeros -= Integer.SIZE) {
            write(0, Integer.SIZE);
        }
        write(1L << zeros, (int) zeros + 1);
        write(value & ((1L << lowBits) - 1), lowBits);
    }

    /** Elias's gamma code, for a positive number: its length in the same way, then all its bits but the highest. */
    void writeGamma(int value) {
        int bits = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(value);
        writeRice(bits, 0);
        write(value - (1L << bits), bits);
    }

    byte[] finish() {
        for (int shift = 0; shift < used; shift += Byte.SIZE) {
            out.writeByte((int) (word >>> shift));
        }
        return out.toBytes();
    }
}
