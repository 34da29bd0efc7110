package dev.tideline.columns;

/** @param longest the n of a table's VARCHAR(n) column, which only writes look at; otherwise zero */
public record Column(String name, Type type, boolean nullable, int longest) {
    public Column(String name, Type type, boolean nullable) {
        this(name, type, nullable, 0);
    }

    public Column orNull() {
        return new Column(name, type, true, longest);
    }
}
