package dev.tideline.drill.history;

import java.util.List;

/** The rows that a client heard. A long final answer keeps only its count and a digest that ignores order. */
public record Answer(int count, long digest, List<String> rows) {
    public static Answer of(List<String> rows) {
        return new Answer(rows.size(), rows.stream().mapToLong(Answer::hash).sum(), rows);
    }

    public Answer withoutRows() {
        return new Answer(count, digest, List.of());
    }

    public boolean sameRowsAs(Answer other) {
        return count == other.count && digest == other.digest;
    }

    private static long hash(String row) {
        long hash = row.length();
        for (int i = 0; i < row.length(); i++) {
            hash = (hash + row.charAt(i)) * 0x9E3779B97F4A7C15L;
            hash ^= hash >>> 29;
        }
        return hash;
    }
}
