package dev.tideline.bench.where;

import java.util.HashMap;
import java.util.Map;

/** What one machine had used by some moment, as the step {@code watch} of verify/bench/machine wrote it. */
record Counters(int node, double unixSeconds, Map<String, Long> values) {
    static Counters parse(String line) {
        String[] fields = line.split(" ", -1);
        Map<String, Long> values = new HashMap<>();
        for (int field = 3; field < fields.length; field++) {
            String[] pair = fields[field].split("=", 2);
            if (pair.length == 2) {
                values.put(pair[0], Long.parseLong(pair[1]));
            }
        }
        return new Counters(Integer.parseInt(fields[1]), Double.parseDouble(fields[2]), values);
    }

    /** Of all counters whose names begin so. A thread that has ended takes its counter with it, and adds nothing. */
    long growthSince(Counters earlier, String prefix) {
        return values.entrySet().stream()
                .filter(value -> value.getKey().startsWith(prefix))
                .mapToLong(value -> Math.max(0, value.getValue() - earlier.values.getOrDefault(value.getKey(), 0L)))
                .sum();
    }
}
