package dev.tideline.operators.key;

/**
 * Hashing for key tables. It has nothing in common with RowHash, because the keys that reach one
 * reducer or lie in one partition were chosen for having similar RowHashes.
 */
final class Tags {
    private static final long GOLDEN = 0x9E3779B97F4A7C15L;
    private static final long SALT = 0x5851F42D4C957F2DL;

    private Tags() {}

    /** Mixes without losing anything: different numbers get different tags. */
    static void scramble(int[] numbers, int count) {
        for (int i = 0; i < count; i++) {
            int mixed = numbers[i] * 0x9E3779B1;
            numbers[i] = (mixed ^ mixed >>> 15) * 0x2C1B3C6D;
        }
    }

    /** Only multiplies and shifts, which the processor does for several rows at once. */
    static int combine(int tag, long word) {
        long mixed = word + tag * SALT;
        mixed = (mixed ^ mixed >>> 32) * GOLDEN;
        return (int) ((mixed ^ mixed >>> 29) * SALT >>> 32);
    }
}
