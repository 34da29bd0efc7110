package dev.tideline.bench.workload;

import java.util.List;
import java.util.stream.IntStream;

/** Random values that depend only on a seed, an index and a salt. */
record Draws(long seed) {
    double uniform(long index, int salt) {
        return (mix(mix(index) + mix(seed * 1_000_003 + salt)) >>> 11) * 0x1p-53;
    }

    long below(long index, int salt, double bound) {
        return (long) (bound * uniform(index, salt));
    }

    /** From 0 to {@code count - 1}, each about as likely as one over its rank. */
    int zipf(long index, int salt, int count) {
        return (int) Math.pow(count + 1.0, uniform(index, salt)) - 1;
    }

    /** At least one, with a heavy tail. */
    double pareto(long index, int salt, double heaviness) {
        return Math.pow(1 - uniform(index, salt), -heaviness);
    }

    static double round(double value, double scale) {
        return Math.round(value * scale) / scale;
    }

    static List<String> numbered(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(number -> prefix + number).toList();
    }

    private static long mix(long value) {
        long mixed = (value + 1) * 0x9E3779B97F4A7C15L;
        mixed = (mixed ^ mixed >>> 30) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ mixed >>> 27) * 0x94D049BB133111EBL;
        return mixed ^ mixed >>> 31;
    }
}
