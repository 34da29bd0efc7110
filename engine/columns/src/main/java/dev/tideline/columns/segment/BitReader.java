package dev.tideline.columns.segment;

import dev.tideline.columns.LittleEndian;
import dev.tideline.columns.wire.MalformedException;
import dev.tideline.columns.wire.WireReader;

/** Reads what a {@link BitWriter} wrote. */
final class BitReader {
    private final byte[] bytes;
    private final long end;
    private long at;

    BitReader(WireReader in) {
        end = (long) in.remaining() * Byte.SIZE;
        bytes = new byte[in.remaining() + Long.BYTES];
        in.readBytes(bytes, in.remaining());
    }

    long read(int bits) {
        long value = window() & ((1L << bits) - 1);
        at += bits;
        return value;
    }

    long readRice(int lowBits) {
        long start = at;
        while ((int) window() == 0) {
            at += Integer.SIZE;
        }
        at += Long.numberOfTrailingZeros(window());
        long zeros = at++ - start;
        return zeros << lowBits | read(lowBits);
    }

    int readGamma() {
        long bits = readRice(0);
        if (bits >= Integer.SIZE - 1) {
            throw new MalformedException("A count is too large");
        }
        return (int) (1L << bits | read((int) bits));
    }

    private long window() {
        if (at > end) {
            throw new MalformedException("The bits end too soon");
        }
        return LittleEndian.getLong(bytes, (int) (at >>> 3)) >>> (at & 7);
    }
}
