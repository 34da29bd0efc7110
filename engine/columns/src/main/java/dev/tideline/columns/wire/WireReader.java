package dev.tideline.columns.wire;

import dev.tideline.columns.Dictionary;
import dev.tideline.columns.LittleEndian;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Reads what a {@link WireWriter} wrote. It allocates only for data that is really there. */
public final class WireReader {
    /** PostgreSQL takes about 4,000 operators around a column. */
    private static final int MAX_DEPTH = 5000;

    private final byte[] bytes;
    private final int end;
    private int position;
    private int depth;
    private int signature;

    public WireReader(byte[] bytes) {
        this(bytes, 0, bytes.length);
    }

    /** Reads only a part of the array. */
    public WireReader(byte[] bytes, int from, int to) {
        this.bytes = bytes;
        this.position = from;
        this.end = to;
    }

    /** Where in the array the next byte is. */
    public int position() {
        return position;
    }

    public int remaining() {
        return end - position;
    }

    public int readByte() {
        return bytes[take(1)] & 0xFF;
    }

    public boolean readBoolean() {
        return readBelow(2) == 1;
    }

    public long readUnsigned() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            long next = readByte();
            value |= (next & 0x7F) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw new MalformedException("A number is too long");
    }

    public long readSigned() {
        long value = readUnsigned();
        return value >>> 1 ^ -(value & 1);
    }

    public int readBelow(int bound) {
        long value = readUnsigned();
        if (value < 0 || value >= bound) {
            throw new MalformedException("Expected a number below " + bound + ", not " + value);
        }
        return (int) value;
    }

    /** The number of items that follow, each of which takes at least a byte. */
    public int readCount() {
        return readBelow(remaining());
    }

    public long readFixed() {
        return LittleEndian.getLong(bytes, take(Long.BYTES));
    }

    public void skip(int length) {
        take(length);
    }

    public byte[] readBytes(int length) {
        int from = take(length);
        return Arrays.copyOfRange(bytes, from, position);
    }

    public void readBytes(byte[] target, int length) {
        readBytes(target, 0, length);
    }

    public void readBytes(byte[] target, int at, int length) {
        System.arraycopy(bytes, take(length), target, at, length);
    }

    public byte[] readSizedBytes() {
        return readBytes(readCount());
    }

    public String readString() {
        int length = readCount();
        return new String(bytes, take(length), length, StandardCharsets.UTF_8);
    }

    public long[] readLongs(int count) {
        long least = readSigned();
        int width = readBelow(Long.BYTES + 1);
        if (width == 0) {
            throw new MalformedException("Numbers have no width");
        }
        int from = take((long) count * width);
        long[] values = new long[count];
        long mask = -1L >>> Long.SIZE - width * Byte.SIZE;
        // Whole words can be loaded for all but the last few values.
        int whole = Math.max(0, count - Long.BYTES);
        for (int i = 0; i < whole; i++) {
            values[i] = least + (LittleEndian.getLong(bytes, from + i * width) & mask);
        }
        for (int i = whole; i < count; i++) {
            long distance = 0;
            for (int at = width - 1; at >= 0; at--) {
                distance = distance << Byte.SIZE | bytes[from + i * width + at] & 0xFF;
            }
            values[i] = least + distance;
        }
        return values;
    }

    public int[] readInts(int count) {
        long[] widened = readLongs(count);
        int[] values = new int[count];
        for (int i = 0; i < count; i++) {
            values[i] = (int) widened[i];
        }
        return values;
    }

    public double[] readDoubles(int count) {
        int from = take((long) count * Double.BYTES);
        double[] values = new double[count];
        ByteBuffer.wrap(bytes, from, count * Double.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .asDoubleBuffer()
                .get(values);
        return values;
    }

    public boolean[] readBits(int count) {
        int from = take(Math.ceilDiv(count, Byte.SIZE));
        boolean[] values = new boolean[count];
        for (int i = 0; i < count; i++) {
            values[i] = (bytes[from + (i >>> 3)] >>> (i & 7) & 1) != 0;
        }
        return values;
    }

    public Dictionary readDictionary() {
        int[] offsets = readOffsets(readCount());
        int size = offsets.length - 1;
        return new Dictionary(readBytes(offsets[size]), offsets, size);
    }

    /** So many lengths, and then the strings. Unless they are the lesser part of the bytes being read, they are not copied. */
    Dictionary readStringsInPlace(int count) {
        int[] offsets = readOffsets(count);
        if (offsets[count] < bytes.length - bytes.length / 3) {
            return new Dictionary(readBytes(offsets[count]), offsets, count);
        }
        int from = take(offsets[count]);
        for (int code = 0; code <= count; code++) {
            offsets[code] += from;
        }
        return new Dictionary(bytes, offsets, count);
    }

    private int[] readOffsets(int count) {
        long[] lengths = readLongs(count);
        int[] offsets = new int[count + 1];
        for (int code = 0; code < count; code++) {
            if (lengths[code] < 0 || lengths[code] > remaining() - offsets[code]) {
                throw new MalformedException("A string has an impossible length");
            }
            offsets[code + 1] = offsets[code] + (int) lengths[code];
        }
        return offsets;
    }

    int readTag() {
        int from = take(3);
        return bytes[from] & 0xFF | (bytes[from + 1] & 0xFF) << 8 | (bytes[from + 2] & 0xFF) << 16;
    }

    /** A reader of the sized bytes that come next, which this one skips. */
    WireReader readNested() {
        var nested = new WireReader(readBytes(readBelow(remaining() + 1)));
        nested.depth = depth;
        return nested;
    }

    /** See {@link Format#writeWhole}. */
    void sign(int more) {
        signature = NameTags.chain(signature, more);
    }

    int signature() {
        return signature;
    }

    /** Brackets a nested value, so that hostile bytes cannot exhaust the stack. */
    void descend() {
        if (++depth > MAX_DEPTH) {
            throw new TooDeepException("Values are nested more than " + MAX_DEPTH + " deep");
        }
    }

    void ascend() {
        depth--;
    }

    private int take(long length) {
        if (length < 0 || length > remaining()) {
            throw new MalformedException("The bytes end too soon");
        }
        int from = position;
        position += (int) length;
        return from;
    }
}
