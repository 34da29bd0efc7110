package dev.tideline.columns;

/** Text, as codes into a dictionary. The code under a NULL is still a valid one. */
public record TextVector(int[] codes, Dictionary dictionary, boolean[] nulls, int size) implements Vector {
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
}
