package dev.tideline.columns;

/** Text, as codes into a dictionary. The code under a NULL is still a valid one. */
public record TextVector(int[] codes, Dictionary dictionary, boolean[] nulls, int size) implements Vector {
    private static final int[] COUNTING = counting(Batch.USUAL_ROWS);

    @Override
    public TextVector gather(int[] rows, int count) {
        int[] gathered = new int[count];
        for (int i = 0; i < count; i++) {
            gathered[i] = codes[rows[i]];
        }
        return new TextVector(gathered, dictionary, Nulls.gather(nulls, rows, count), count);
    }

    @Override
    public String get(int row) {
        return isNull(row) ? null : dictionary.string(codes[row]);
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
