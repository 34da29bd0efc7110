package dev.tideline.columns;

import java.util.Arrays;

/** Text, as codes into a dictionary. The code under a NULL is still a valid one. */
public record TextVector(int[] codes, Dictionary dictionary, boolean[] nulls, int size) implements Vector {
    private static final int[] COUNTING = counting(Batch.USUAL_ROWS);
    private static final TextVector ALL_NULL = newAllNull(Batch.USUAL_ROWS);

    @Override
    public TextVector gather(int[] rows, int count) {
        int[] gathered = new int[count];
        for (int i = 0; i < count; i++) {
            gathered[i] = codes[rows[i]];
        }
        boolean[] itsNulls = Nulls.gather(nulls, rows, count);
        // A few of many numbers, such as those that may enter a top-N, should not cost the texts of all.
        return dictionary != null && dictionary.numbers() != null && count > 0 && count < dictionary.size() / 2
                ? dictionary.numbers().gather(gathered, count, null).toNumerics(itsNulls)
                : new TextVector(gathered, dictionary, itsNulls, count);
    }

    @Override
    public String get(int row) {
        return isNull(row) ? null : dictionary.string(codes[row]);
    }

    /** The bytes of its texts, with every repeat written out. */
    public long writtenOutBytes() {
        if (dictionary.lengths(size).orElse(null) instanceof Dictionary.Lengths(int least, int greatest)
                && least == greatest) {
            return (long) size * least;
        }
        int[] offsets = dictionary.offsets();
        long bytes = 0;
        for (int row = 0; row < size; row++) {
            bytes += offsets[codes[row] + 1] - offsets[codes[row]];
        }
        return bytes;
    }

    /** Whether {@link #writtenOutBytes} is at most so many. The longest entry often shows that, with no look at the rows. */
    public boolean fitsWrittenOut(long bytes) {
        return (dictionary.lengths(size).orElse(null) instanceof Dictionary.Lengths known
                        && (long) size * known.greatest() <= bytes)
                || writtenOutBytes() <= bytes;
    }

    /** NULL in every row. A batch of the usual size takes no memory for it. */
    public static TextVector allNull(int count) {
        return count <= ALL_NULL.size
                ? new TextVector(ALL_NULL.codes, ALL_NULL.dictionary, ALL_NULL.nulls, count)
                : newAllNull(count);
    }

    /** Whether {@link #allNull} made it, and shared its arrays. */
    public boolean isSharedNulls() {
        return nulls == ALL_NULL.nulls;
    }

    private static TextVector newAllNull(int count) {
        boolean[] nulls = new boolean[count];
        Arrays.fill(nulls, true);
        return new TextVector(new int[count], new Dictionary(new byte[0], new int[2], 1), nulls, count);
    }

    /** Text whose rows are the dictionary's entries, in order. */
    public static TextVector oneForEachRow(Dictionary strings, boolean[] nulls) {
        int[] codes = strings.size() <= COUNTING.length ? COUNTING : counting(strings.size());
        return new TextVector(codes, strings, nulls, strings.size());
    }

    private static int[] counting(int size) {
        int[] numbers = new int[size];
        for (int number = 0; number < size; number++) {
            numbers[number] = number;
        }
        return numbers;
    }
}
