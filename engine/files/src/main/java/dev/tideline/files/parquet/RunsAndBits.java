package dev.tideline.files.parquet;

import dev.tideline.columns.LittleEndian;
import java.io.IOException;
import java.util.Arrays;

/** Decodes Parquet's mix of runs and packed bits, in which levels and dictionary codes are stored. */
final class RunsAndBits {
    private final byte[] bytes;
    private final int end;
    private final int width;
    private int position;
    private long left;
    private int repeated;

    /** Where the next packed value is, in bits, or -1 in a run. */
    private long bit = -1;

    RunsAndBits(byte[] bytes, int from, int to, int width) throws IOException {
        ParquetFile.require(
                width >= 0 && width <= Integer.SIZE && from <= to && to <= bytes.length,
                "a page's codes lie outside it");
        this.bytes = bytes;
        this.position = from;
        this.end = to;
        this.width = width;
    }

    /** Passes over so many values if they are known to be all the same as this one. */
    boolean skipRun(int value, int count) throws IOException {
        startIfNeeded();
        boolean isRun = bit < 0 && repeated == value && left >= count;
        left -= isRun ? count : 0;
        return isRun;
    }

    void read(int[] out, int from, int to) throws IOException {
        while (from < to) {
            startIfNeeded();
            int count = (int) Math.min(left, to - from);
            if (bit < 0) {
                Arrays.fill(out, from, from + count, repeated);
            } else {
                unpack(out, from, from + count);
            }
            left -= count;
            from += count;
        }
    }

    private void unpack(int[] out, int from, int to) throws IOException {
        long at = bit;
        bit += (long) (to - from) * width;
        ParquetFile.require(bit <= (long) end * Byte.SIZE, "a page has too few codes");
        byte[] source = bytes;
        if ((bit >>> 3) + Long.BYTES > bytes.length) {
            source = Arrays.copyOfRange(bytes, (int) (at >>> 3), (int) (bit >>> 3) + Long.BYTES);
            at &= 7;
        }
        long mask = (1L << width) - 1;
        for (int index = from; index < to; index++, at += width) {
            out[index] = (int) ((LittleEndian.getLong(source, (int) (at >>> 3)) >>> (at & 7)) & mask);
        }
    }

    private void startIfNeeded() throws IOException {
        while (left == 0) {
            long header = 0;
            for (int shift = 0, next = 0x80; next >= 0x80; shift += 7) {
                ParquetFile.require(shift < Integer.SIZE, "a run is too long");
                next = nextByte();
                header |= (next & 0x7FL) << shift;
            }
            left = header >>> 1;
            if ((header & 1) == 1) {
                bit = (long) position * Byte.SIZE;
                position = (int) Math.min(end, position + left * width);
                left *= Byte.SIZE;
            } else {
                bit = -1;
                repeated = 0;
                for (int shift = 0; shift < width; shift += Byte.SIZE) {
                    repeated |= nextByte() << shift;
                }
            }
        }
    }

    private int nextByte() throws IOException {
        ParquetFile.require(position < end, "a page has too few codes");
        return bytes[position++] & 0xFF;
    }
}
