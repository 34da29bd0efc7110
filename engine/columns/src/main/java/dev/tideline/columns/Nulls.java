package dev.tideline.columns;

/** Null masks, where a missing mask means that no row is NULL. */
public final class Nulls {
    private Nulls() {}

    public static boolean[] gather(boolean[] nulls, int[] rows, int count) {
        if (nulls == null) {
            return null;
        }
        boolean[] gathered = new boolean[count];
        for (int i = 0; i < count; i++) {
            gathered[i] = nulls[rows[i]];
        }
        return gathered;
    }
}
