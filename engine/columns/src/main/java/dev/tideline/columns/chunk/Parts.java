package dev.tideline.columns.chunk;

import dev.tideline.columns.wire.MalformedException;
import dev.tideline.columns.wire.WireReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/**
 * Stored bytes that can be read, and verified, a part at a time. Every chunk and section of a segment in format 2 has
 * this form. Whoever points to it holds the head's checksum. Once it has all its parts, threads may share it.
 *
 * <pre>
 * head = the number of parts, each one's length and (unless it is empty) CRC-32C, and a description of the whole
 * </pre>
 */
public final class Parts {
    /** Some bytes, counted from the start of the head. */
    public record Run(long offset, long length) {}

    /** Reads several runs at once, so that the disk can work on them together. */
    public interface Source {
        List<byte[]> read(List<Run> runs) throws IOException;
    }

    /** Adds some stored bytes to a checksum, and need not keep them. */
    public interface Summer {
        void add(Run run, Checksum crc) throws IOException;
    }

    /** A gap this small is mostly in pages that are read anyway. */
    private static final int MOST_BRIDGED_BYTES = 4096;

    private final byte[] head;
    private final int headLength;
    private final int descriptionStart;
    private final Source source;

    /** Where each part starts, and then where the last ends. */
    private final int[] starts;

    private final int[] checksums;

    /** For each part that has been fetched, the array that it is in, and where. */
    private final byte[][] arrays;

    private final int[] places;

    private Parts(byte[] head, int headLength, int length, Source source) {
        this.head = head;
        this.headLength = headLength;
        this.source = source;
        WireReader in = new WireReader(head, 0, headLength);
        int count = in.readCount();
        starts = new int[count + 1];
        checksums = new int[count];
        starts[0] = headLength;
        for (int part = 0; part < count; part++) {
            int size = in.readBelow(length - starts[part] + 1);
            starts[part + 1] = starts[part] + size;
            for (int shift = 0; size > 0 && shift < Integer.SIZE; shift += Byte.SIZE) {
                checksums[part] |= in.readByte() << shift;
            }
        }
        if (starts[count] != length) {
            throw new MalformedException("Some bytes are in no part");
        }
        descriptionStart = in.position();
        arrays = new byte[count][];
        places = new int[count];
    }

    /** Verifies every part. The caller has verified the head. */
    public static Parts whole(byte[] bytes, int headLength) {
        Parts parts = new Parts(bytes, headLength, bytes.length, _ -> List.of());
        for (int part = 0; part < parts.count(); part++) {
            parts.accept(part, bytes, 0);
        }
        return parts;
    }

    /** Takes a verified head, and the length of that and all the parts. */
    public static Parts ofHead(byte[] head, int length, Source source) {
        return new Parts(head, head.length, length, source);
    }

    public int count() {
        return checksums.length;
    }

    public WireReader description() {
        return new WireReader(head, descriptionStart, headLength);
    }

    /** Reads those of these parts that it does not have yet. */
    public void fetch(BitSet wanted) throws IOException {
        if (wanted.length() > count()) {
            throw new MalformedException("A part is missing");
        }
        int[] missing = wanted.stream().filter(part -> arrays[part] == null).toArray();
        List<Run> runs = new ArrayList<>();
        int[] runOfPart = new int[missing.length];
        for (int first = 0, end; first < missing.length; first = end) {
            end = first + 1;
            while (end < missing.length && starts[missing[end]] - starts[missing[end - 1] + 1] <= MOST_BRIDGED_BYTES) {
                end++;
            }
            Arrays.fill(runOfPart, first, end, runs.size());
            runs.add(new Run(starts[missing[first]], starts[missing[end - 1] + 1] - (long) starts[missing[first]]));
        }
        List<byte[]> read = runs.isEmpty() ? List.of() : source.read(runs);
        for (int index = 0; index < missing.length; index++) {
            int run = runOfPart[index];
            accept(missing[index], read.get(run), (int) runs.get(run).offset());
        }
    }

    /** Checks every part, in order, and fetches none. */
    public void verifyAll(Summer stored) throws IOException {
        CRC32C crc = new CRC32C();
        for (int part = 0; part < count(); part++) {
            crc.reset();
            stored.add(new Run(starts[part], starts[part + 1] - (long) starts[part]), crc);
            if ((int) crc.getValue() != checksums[part]) {
                throw new MalformedException("a checksum differs");
            }
        }
    }

    /** One that has been fetched. */
    public WireReader part(int part) {
        return new WireReader(arrays[part], places[part], places[part] + starts[part + 1] - starts[part]);
    }

    /** The array that {@link #part} reads from. */
    byte[] array(int part) {
        return arrays[part];
    }

    static int checksum(byte[] bytes, int from, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, from, length);
        return (int) crc.getValue();
    }

    private void accept(int part, byte[] array, int arrayOffset) {
        places[part] = starts[part] - arrayOffset;
        if (checksum(array, places[part], starts[part + 1] - starts[part]) != checksums[part]) {
            throw new MalformedException("a checksum differs");
        }
        arrays[part] = array;
    }
}
