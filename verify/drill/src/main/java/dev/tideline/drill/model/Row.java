package dev.tideline.drill.model;

/** A row of any of the drill's tables. {@code w} is the write that brought it, and {@code n} its place in that write. */
public record Row(int w, int n, int a, int b, long amount) {
    public static final String COLUMNS = "w INTEGER NOT NULL, n INTEGER NOT NULL, a INTEGER NOT NULL,"
            + " b INTEGER NOT NULL, amount BIGINT NOT NULL, tag TEXT";

    /** Short and long texts, some sharing a long prefix, and now and then null. */
    public String tag() {
        return b % 97 == 0 ? null : "é-" + "crate-".repeat(b % 4) + b % 30_011;
    }

    public String csv() {
        return numbers() + (tag() == null ? "" : tag());
    }

    /** For a VALUES list. */
    public String sql() {
        return numbers() + (tag() == null ? "NULL" : "'" + tag() + "'");
    }

    private String numbers() {
        return w + "," + n + "," + a + "," + b + "," + amount + ",";
    }
}
