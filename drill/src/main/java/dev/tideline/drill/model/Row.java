package dev.tideline.drill.model;

/** A row of any of the drill's tables. {@code w} is the write that brought it, and {@code n} its place in that write. */
public record Row(int w, int n, int a, int b, long amount) {
    public static final String COLUMNS =
            "w INTEGER NOT NULL, n INTEGER NOT NULL, a INTEGER NOT NULL, b INTEGER NOT NULL, amount BIGINT NOT NULL";

    public String csv() {
        return w + "," + n + "," + a + "," + b + "," + amount;
    }
}
