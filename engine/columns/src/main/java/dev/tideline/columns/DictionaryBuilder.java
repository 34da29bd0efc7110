package dev.tideline.columns;

import java.util.Arrays;

/** Makes a dictionary without repeats from the strings that text vectors use. */
public final class DictionaryBuilder {
    private static final int MOST_HASHED_IN_TRANSIT = 1024;
    private static final int SAMPLE_ROWS = 128;
    private static final int MOST_COPIED_BYTES_PER_ROW = 128;
    private static final int MOST_EXPECTED_BYTES = Integer.MAX_VALUE - 64;

    private byte[] bytes = new byte[64];
    private int[] offsets = new int[9];
    private int size;

    /** Open addressing. A slot holds 32 bits of the entry's hash above its code plus one. */
    private long[] slots = new long[16];

    private final int mostHashed;
    private boolean searchesAnySource;
    private boolean mayHaveRepeats;
    private int expectedBytes;
    private Dictionary lastSource;
    /** For each entry of the last source, its code here plus one, or zero if it has not been added. */
    private int[] translation;

    public DictionaryBuilder() {
        this(Integer.MAX_VALUE);
    }

    private DictionaryBuilder(int mostHashed) {
        this.mostHashed = mostHashed;
    }

    /** For rows in transit. Once the strings prove to be many, it just copies them, since few repeats would repay the search. */
    public static DictionaryBuilder allowingRepeats() {
        return new DictionaryBuilder(MOST_HASHED_IN_TRANSIT);
    }

    /** Likewise, but only its own entries count as proof. A parser's dictionary has one for each row, however few differ. */
    static DictionaryBuilder findingFew() {
        DictionaryBuilder builder = allowingRepeats();
        builder.searchesAnySource = true;
        return builder;
    }

    /** The same values, in which equal texts have equal codes. That costs nothing if a builder has seen to it already. */
    public static TextVector withoutRepeats(TextVector text) {
        if (text.dictionary().isDistinct()) {
            return text;
        }
        DictionaryBuilder distinct = new DictionaryBuilder();
        int[] codes = new int[text.size()];
        distinct.addAll(text, codes, 0);
        return new TextVector(codes, distinct.build(), text.nulls(), text.size());
    }

    /** Adds the vector's strings, and writes each row's new code to {@code codes} from {@code at}. */
    public void addAll(TextVector vector, int[] codes, int at) {
        Dictionary source = vector.dictionary();
        int[] sourceCodes = vector.codes();
        if (((source.size() > mostHashed && !searchesAnySource) || size >= mostHashed) && addRun(vector, codes, at)) {
            return;
        }
        if (mostHashed < source.size() / 2 && !searchesAnySource && areShortAndSeldomRepeat(vector)) {
            addEach(vector, codes, at);
            return;
        }
        if (source != lastSource && source.size() > 8L * vector.size()) {
            for (int row = 0; row < vector.size(); row++) {
                codes[at + row] = add(source, sourceCodes[row]);
            }
            return;
        }
        if (source != lastSource) {
            lastSource = source;
            translation = new int[source.size()];
        }
        for (int row = 0; row < vector.size(); row++) {
            int code = sourceCodes[row];
            if (translation[code] == 0) {
                translation[code] = add(source, code) + 1;
            }
            codes[at + row] = translation[code] - 1;
        }
    }

    /** Going by its first rows. They must be few beside the dictionary, or later ones would repeat them all the same. */
    private static boolean areShortAndSeldomRepeat(TextVector vector) {
        if (vector.size() < 2 * SAMPLE_ROWS || vector.dictionary().size() <= 2L * vector.size()) {
            return false;
        }
        int[] sample = Arrays.copyOf(vector.codes(), SAMPLE_ROWS);
        Arrays.sort(sample);
        int repeats = 0;
        for (int row = 1; row < SAMPLE_ROWS; row++) {
            repeats += sample[row] == sample[row - 1] ? 1 : 0;
        }
        return repeats <= 1 && vector.fitsWrittenOut((long) MOST_COPIED_BYTES_PER_ROW * vector.size());
    }

    /** Gives each row an entry of its own. */
    private void addEach(TextVector vector, int[] codes, int at) {
        byte[] source = vector.dictionary().bytes();
        int[] starts = vector.dictionary().offsets();
        int[] sourceCodes = vector.codes();
        int count = vector.size();
        makeRoom(count, Math.toIntExact(vector.writtenOutBytes()));
        for (int row = 0, end = offsets[size]; row < count; row++) {
            int start = starts[sourceCodes[row]];
            int length = starts[sourceCodes[row] + 1] - start;
            ShortStrings.append(source, start, bytes, end, length);
            end += length;
            offsets[size + row + 1] = end;
            codes[at + row] = size + row;
        }
        size += count;
        mayHaveRepeats = true;
    }

    /** Copies a stretch of the vector's dictionary in one go, if it has about one entry for each row. */
    private boolean addRun(TextVector vector, int[] codes, int at) {
        int[] sourceCodes = vector.codes();
        int least = Integer.MAX_VALUE;
        int greatest = 0;
        for (int row = 0; row < vector.size(); row++) {
            least = Math.min(least, sourceCodes[row]);
            greatest = Math.max(greatest, sourceCodes[row]);
        }
        int entries = greatest - least + 1;
        if (entries <= vector.size() / 2 || entries > vector.size() + vector.size() / 4) {
            return false;
        }
        int[] starts = vector.dictionary().offsets();
        int shift = offsets[size] - starts[least];
        makeRoom(entries, starts[greatest + 1] - starts[least]);
        System.arraycopy(
                vector.dictionary().bytes(), starts[least], bytes, offsets[size], starts[greatest + 1] - starts[least]);
        for (int entry = 1; entry <= entries; entry++) {
            offsets[size + entry] = starts[least + entry] + shift;
        }
        for (int row = 0; row < vector.size(); row++) {
            codes[at + row] = sourceCodes[row] - least + size;
        }
        size += entries;
        mayHaveRepeats = true;
        return true;
    }

    /**
     * If it must grow, it grows at once to this size. Doubling would hold the old array beside one that may be twice what is
     * needed. One that leaves out all repeats may need far less, and doubles all the same.
     */
    void expect(long bytes) {
        expectedBytes = mostHashed == Integer.MAX_VALUE ? 0 : (int) Math.min(bytes, MOST_EXPECTED_BYTES);
    }

    /** Makes room for so many more entries, which take so many bytes. */
    void makeRoom(int entries, int length) {
        int end = Math.addExact(offsets[size], length);
        if (end > bytes.length) {
            bytes = end <= expectedBytes ? Headroom.copyOf(bytes, expectedBytes) : Headroom.grow(bytes, end);
        }
        if (size + entries >= offsets.length) {
            offsets = Arrays.copyOf(offsets, Math.max(size + entries, 2 * size) + 1);
        }
    }

    /** The code here of an entry of another dictionary, which is added if it is new. */
    public int add(Dictionary source, int sourceCode) {
        return add(source.bytes(), source.offsets()[sourceCode], source.offsets()[sourceCode + 1]);
    }

    /** The same for a run of bytes. */
    public int add(byte[] source, int from, int to) {
        if (size >= mostHashed) {
            mayHaveRepeats = true;
            return append(source, from, to);
        }
        int hash = (int) RowHash.ofBytes(source, from, to);
        int slot = hash & slots.length - 1;
        for (; slots[slot] != 0; slot = slot + 1 & slots.length - 1) {
            int code = (int) slots[slot] - 1;
            if (slots[slot] >> 32 == hash && Arrays.equals(bytes, offsets[code], offsets[code + 1], source, from, to)) {
                return code;
            }
        }
        append(source, from, to);
        slots[slot] = (long) hash << 32 | size;
        if (size * 2 >= slots.length) {
            grow();
        }
        return size - 1;
    }

    public int size() {
        return size;
    }

    /** The entries so far. Later additions leave it as it is. */
    public Dictionary build() {
        Dictionary entries = new Dictionary(bytes, offsets, size);
        return mayHaveRepeats ? entries : entries.markedDistinct();
    }

    private int append(byte[] source, int from, int to) {
        makeRoom(1, to - from);
        ShortStrings.append(source, from, bytes, offsets[size], to - from);
        offsets[size + 1] = offsets[size] + to - from;
        size++;
        return size - 1;
    }

    private void grow() {
        long[] old = slots;
        slots = new long[old.length * 2];

        for (long entry : old) {
            if (entry != 0) {
                int slot = (int) (entry >> 32) & slots.length - 1;
                while (slots[slot] != 0) {
                    slot = slot + 1 & slots.length - 1;
                }
                slots[slot] = entry;
            }
        }
    }
}
