package dev.tideline.columns.wire;

import dev.tideline.columns.Dictionary;
import dev.tideline.columns.Headroom;
import dev.tideline.columns.LittleEndian;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A growing run of bytes. {@link WireReader} has the matching reads. */
public final class WireWriter {
    private static final int LEAST_SHARED_BYTES = 4096;

    /** An array that belongs before this place in {@link #bytes}. */
    private record Shared(int place, byte[] array) {}

    private final List<Shared> shared = new ArrayList<>();
    private int sharedBytes;
    private byte[] bytes = new byte[256];
    private int size;
    private int signature;
    private int revisionNeeded;

    public int size() {
        return Math.addExact(size, sharedBytes);
    }

    public byte[] toBytes() {
        byte[] all = Headroom.copyOf(bytes, size());
        int inserted = 0;
        for (int index = 0; index < shared.size(); index++) {
            int place = shared.get(index).place();
            byte[] array = shared.get(index).array();
            System.arraycopy(array, 0, all, place + inserted, array.length);
            inserted += array.length;
            int next = index + 1 < shared.size() ? shared.get(index + 1).place() : size;
            System.arraycopy(bytes, place, all, place + inserted, next - place);
        }
        return all;
    }

    public void writeByte(int value) {
        makeRoom(1);
        bytes[size++] = (byte) value;
    }

    public void writeBoolean(boolean value) {
        writeByte(value ? 1 : 0);
    }

    /** Seven bits to a byte, so that small numbers are short. */
    public void writeUnsigned(long value) {
        makeRoom(10);
        for (; (value & ~0x7FL) != 0; value >>>= 7) {
            bytes[size++] = (byte) (value | 0x80);
        }
        bytes[size++] = (byte) value;
    }

    public void writeSigned(long value) {
        writeUnsigned(value << 1 ^ value >> 63);
    }

    public void writeFixed(long value) {
        makeRoom(Long.BYTES);
        LittleEndian.putLong(bytes, size, value);
        size += Long.BYTES;
    }

    public void writeBytes(byte[] source, int from, int length) {
        makeRoom(length);
        System.arraycopy(source, from, bytes, size, length);
        size += length;
    }

    public void writeSizedBytes(byte[] source) {
        writeUnsigned(source.length);
        writeBytes(source, 0, source.length);
    }

    /** The same, for an array that will not change. A long one is then copied only once, by {@link #toBytes}. */
    void shareSizedBytes(byte[] source) {
        if (source.length < LEAST_SHARED_BYTES) {
            writeSizedBytes(source);
        } else {
            writeUnsigned(source.length);
            shared.add(new Shared(size, source));
            sharedBytes = Math.addExact(sharedBytes, source.length);
        }
    }

    public void writeString(String value) {
        writeSizedBytes(value.getBytes(StandardCharsets.UTF_8));
    }

    /** Each as its distance from the least, in as few whole bytes as the greatest needs. */
    public void writeLongs(long[] values, int count) {
        long least = count == 0 ? 0 : values[0];
        long greatest = least;
        for (int i = 0; i < count; i++) {
            least = Math.min(least, values[i]);
            greatest = Math.max(greatest, values[i]);
        }
        int width = width(greatest - least);
        writeSigned(least);
        writeByte(width);
        makeRoom((long) count * width + Long.BYTES);
        for (int i = 0; i < count; i++) {
            LittleEndian.putLong(bytes, size + i * width, values[i] - least);
        }
        size += count * width;
    }

    /** The bytes that {@link #writeLongs} gives each number, if the greatest is this far from the least. */
    static int width(long span) {
        return Long.BYTES - Long.numberOfLeadingZeros(span | 1) / Byte.SIZE;
    }

    public void writeInts(int[] values, int count) {
        long[] widened = new long[count];
        for (int i = 0; i < count; i++) {
            widened[i] = values[i];
        }
        writeLongs(widened, count);
    }

    public void writeDoubles(double[] values, int count) {
        makeRoom((long) count * Double.BYTES);
        ByteBuffer.wrap(bytes, size, count * Double.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .asDoubleBuffer()
                .put(values, 0, count);
        size += count * Double.BYTES;
    }

    public void writeBits(boolean[] values, int count) {
        int length = Math.ceilDiv(count, Byte.SIZE);
        makeRoom(length);
        Arrays.fill(bytes, size, size + length, (byte) 0);
        for (int i = 0; i < count; i++) {
            bytes[size + (i >>> 3)] |= (byte) ((values[i] ? 1 : 0) << (i & 7));
        }
        size += length;
    }

    public void writeDictionary(Dictionary dictionary) {
        writeDictionary(dictionary, 0, dictionary.size());
    }

    /** Only so many entries, from the given one on. */
    void writeDictionary(Dictionary dictionary, int first, int count) {
        writeUnsigned(count);
        writeLengths(dictionary.offsets(), first, count);
        int from = dictionary.offsets()[first];
        writeBytes(dictionary.bytes(), from, dictionary.offsets()[first + count] - from);
    }

    /** In the form that {@link #writeLongs} has, without making an array of them. */
    private void writeLengths(int[] offsets, int first, int count) {
        int least = count == 0 ? 0 : Integer.MAX_VALUE;
        int greatest = 0;
        for (int entry = first; entry < first + count; entry++) {
            least = Math.min(least, offsets[entry + 1] - offsets[entry]);
            greatest = Math.max(greatest, offsets[entry + 1] - offsets[entry]);
        }
        int width = Integer.BYTES - Integer.numberOfLeadingZeros(greatest - least | 1) / Byte.SIZE;
        writeSigned(least);
        writeByte(width);
        makeRoom((long) count * width + Long.BYTES);
        for (int i = 0; i < count; i++) {
            LittleEndian.putLong(bytes, size + i * width, offsets[first + i + 1] - offsets[first + i] - least);
        }
        size += count * width;
    }

    void writeTag(int tag) {
        makeRoom(3);
        bytes[size++] = (byte) tag;
        bytes[size++] = (byte) (tag >>> 8);
        bytes[size++] = (byte) (tag >>> 16);
    }

    /** See {@link Format#writeWhole}. */
    void sign(int more) {
        signature = NameTags.chain(signature, more);
    }

    int signature() {
        return signature;
    }

    void needs(int revision) {
        revisionNeeded = Math.max(revisionNeeded, revision);
    }

    int revisionNeeded() {
        return revisionNeeded;
    }

    private void makeRoom(long more) {
        if (size + more > bytes.length) {
            long doubled = Math.min(2L * bytes.length, Integer.MAX_VALUE - 8);
            bytes = Headroom.copyOf(bytes, Math.toIntExact(Math.max(size + more, doubled)));
        }
    }
}
