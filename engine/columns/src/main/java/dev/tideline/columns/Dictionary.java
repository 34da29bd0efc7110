package dev.tideline.columns;

import java.nio.charset.StandardCharsets;
import java.util.Optional;

/**
 * UTF-8 strings laid end to end; entry {@code i} spans {@code offsets[i]} to {@code offsets[i + 1]}.
 * Entries may repeat, may be unused, and are in no order. Consecutive vectors often share one
 * dictionary, so work done for each entry is worth remembering by the dictionary's identity.
 */
public final class Dictionary {

    /** Hashing an entry out of order costs about as much as hashing this many in order. */
    private static final int ENTRIES_PER_LONE_HASH = 4;

    /** Likewise for only reading it. */
    private static final int ENTRIES_PER_LONE_LOOK = 16;

    /** Likewise for its length. */
    private static final int ENTRIES_PER_LONE_LENGTH = 32;

    private static final int CACHE_LINE = 64;

    // Both null if the entries are numbers.
    private final byte[] bytes;
    private final int[] offsets;

    private final int size;

    /** Null unless the entries are NUMERICs that were worked out. Their texts are then made when first read, by any thread. */
    private final FixedPoints numbers;

    private volatile Dictionary packedNumbers;

    /** Null until enough have been asked for. Any thread may make them. */
    private volatile long[] hashes;

    /** Threads may lose one another's counts, which only puts the hashing off. */
    private long hashesAsked;

    /** Null until it has been looked into. Any thread may do that. */
    private Boolean isAscii;

    private boolean isDistinct;
    private boolean isSorted;
    private boolean isReadInParts;

    /** Null until it has been looked into. Any thread may do that. */
    private Lengths lengths;

    /** The bytes of the shortest entry and of the longest. */
    public record Lengths(int least, int greatest) {}

    public Dictionary(byte[] bytes, int[] offsets, int size) {
        this.bytes = bytes;
        this.offsets = offsets;
        this.size = size;
        this.numbers = null;
    }

    Dictionary(FixedPoints numbers) {
        this.bytes = null;
        this.offsets = null;
        this.size = numbers.size();
        this.numbers = numbers;
    }

    /** For its maker, who knows that no two entries are equal. */
    Dictionary markedDistinct() {
        isDistinct = true;
        return this;
    }

    /** For its maker, who knows that each entry will be read about once, and by whichever thread has that part. */
    Dictionary markedReadInParts() {
        isReadInParts = true;
        return this;
    }

    /** For its maker, who knows that each entry comes after the one before it. */
    public Dictionary markedSorted() {
        isSorted = true;
        return this;
    }

    /** False unless it is known that codes compare as their texts do. */
    public boolean isSorted() {
        return isSorted;
    }

    /** False unless it is known that no two entries are equal. */
    boolean isDistinct() {
        return isDistinct;
    }

    FixedPoints numbers() {
        return numbers;
    }

    private Dictionary packed() {
        Dictionary texts = packedNumbers;
        return texts != null ? texts : (packedNumbers = FixedPointText.write(numbers));
    }

    /** The same entries, whose hashes have come with them. */
    public Dictionary withHashes(long[] known) {
        Dictionary hashed = new Dictionary(bytes(), offsets(), size);
        hashed.hashes = known;
        return hashed;
    }

    public byte[] bytes() {
        return bytes != null ? bytes : packed().bytes;
    }

    public int[] offsets() {
        return offsets != null ? offsets : packed().offsets;
    }

    public int size() {
        return size;
    }

    public int length(int code) {
        return offsets()[code + 1] - offsets()[code];
    }

    /** The memory that the entries take. */
    public long usedBytes() {
        long texts = numbers == null ? offsets[size] : (long) size * (3 * Long.BYTES + Numerics.USUAL_PACKED_BYTES);
        return texts + (long) size * Integer.BYTES;
    }

    /** The room in its array that no entry uses. */
    long spareBytes() {
        return numbers == null ? bytes.length - offsets[size] : 0;
    }

    /** The most that it comes to take, with its hashes. For whoever keeps it for long. */
    public long retainedBytes() {
        return usedBytes() + (long) size * Long.BYTES;
    }

    /**
     * Writes {@link RowHash#ofBytes} of each given entry. Once many have been asked for, all are hashed in order and kept, so
     * a table's lookup and a shuffle's choice of a reducer read no text.
     */
    public void hash(int[] codes, int count, long[] out) {
        long[] all = hashes;
        if (all == null && !isReadInParts && (hashesAsked += count) * ENTRIES_PER_LONE_HASH >= size) {
            all = hashes = hashAll();
        }
        if (all == null) {
            for (int i = 0; i < count; i++) {
                out[i] = hash(codes[i]);
            }
        } else {
            for (int i = 0; i < count; i++) {
                out[i] = all[codes[i]];
            }
        }
    }

    /** Whether each character of each entry is known to be one byte. It finds out if so many rows are enough to pay for that. */
    public boolean isAscii(int rows) {
        Boolean known = isAscii;
        if (known == null && (long) rows * ENTRIES_PER_LONE_LOOK >= size) {
            known = isAscii = TextView.isAscii(bytes(), offsets()[0], offsets()[size]);
        }
        return known != null && known;
    }

    /** Empty if it is not known, and reading the lengths of so many rows costs less than finding out. */
    public Optional<Lengths> lengths(int rows) {
        Lengths known = lengths;
        if (known == null && size > 0 && (long) rows * ENTRIES_PER_LONE_LENGTH >= size) {
            int[] starts = offsets();
            int least = Integer.MAX_VALUE;
            int greatest = 0;
            for (int code = 0; code < size; code++) {
                least = Math.min(least, starts[code + 1] - starts[code]);
                greatest = Math.max(greatest, starts[code + 1] - starts[code]);
            }
            known = lengths = new Lengths(least, greatest);
        }
        return Optional.ofNullable(known);
    }

    /** Of one entry, worked out afresh. */
    public long hash(int code) {
        return RowHash.ofBytes(bytes(), offsets()[code], offsets()[code + 1]);
    }

    private long[] hashAll() {
        long[] all = new long[size];
        for (int code = 0; code < size; code++) {
            all[code] = hash(code);
        }
        return all;
    }

    public String string(int code) {
        return new String(bytes(), offsets()[code], length(code), StandardCharsets.UTF_8);
    }

    public int compare(int code, Dictionary other, int otherCode) {
        int[] mine = offsets();
        int[] theirs = other.offsets();
        return ShortStrings.compare(
                bytes(), mine[code], mine[code + 1], other.bytes(), theirs[otherCode], theirs[otherCode + 1]);
    }

    /** A copy of the given entries, in that order. */
    public Dictionary gather(int[] codes, int count) {
        byte[] bytes = bytes();
        int[] offsets = offsets();
        int[] starts = new int[count + 1];
        if (count > 0 && areConsecutive(codes, count)) {
            int first = codes[0];
            for (int i = 1; i <= count; i++) {
                starts[i] = offsets[first + i] - offsets[first];
            }
            byte[] stretch = Headroom.copyOf(new byte[0], starts[count]);
            System.arraycopy(bytes, offsets[first], stretch, 0, stretch.length);
            return new Dictionary(stretch, starts, count);
        }
        for (int i = 0; i < count; i++) {
            starts[i + 1] = Math.addExact(starts[i], length(codes[i]));
        }
        byte[] copied = Headroom.copyOf(new byte[0], starts[count]);
        for (int i = 0; i < count; i++) {
            ShortStrings.append(bytes, offsets[codes[i]], copied, starts[i], starts[i + 1] - starts[i]);
        }
        return new Dictionary(copied, starts, count);
    }

    /** Whether each code is one more than the last, so that their entries are one run of bytes. */
    public static boolean areConsecutive(int[] codes, int count) {
        int differences = 0;
        for (int row = 0; row < count; row++) {
            differences |= codes[row] - row ^ codes[0];
        }
        return differences == 0;
    }

    /** Reads it all in order, which memory does far faster than here and there. Keep the result, or it may be skipped. */
    public long touchAll() {
        byte[] bytes = bytes();
        int[] offsets = offsets();
        long[] all = hashes;
        long touched = 0;
        for (int at = offsets[0]; at < offsets[size]; at += CACHE_LINE) {
            touched += bytes[at];
        }
        for (int code = 0; code < size; code += CACHE_LINE / Long.BYTES) {
            touched += offsets[code] + (all == null ? 0 : all[code]);
        }
        return touched;
    }

    /** Reads the given entries in a loop so short that the cache misses overlap. Keep the result, or it may be skipped. */
    public int touch(int[] codes, int from, int to) {
        byte[] bytes = bytes();
        int[] offsets = offsets();
        int touched = 0;
        int last = bytes.length - 1;
        for (int i = from; last >= 0 && i < to; i++) {
            touched += bytes[Math.min(offsets[codes[i]], last)] + bytes[Math.min(offsets[codes[i] + 1], last)];
        }
        return touched;
    }
}
