package dev.tideline.acceptance.queries;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;

/** What a hunt has seen. Thread-safe. */
final class Tally {
    final List<String> mismatches = new CopyOnWriteArrayList<>();
    private final Map<String, Long> counts = new ConcurrentSkipListMap<>();

    void add(String what, long count) {
        counts.merge(what, count, Long::sum);
    }

    long of(String what) {
        return counts.getOrDefault(what, 0L);
    }

    void mismatch(String description) {
        System.out.println("MISMATCH " + description);
        mismatches.add(description);
    }

    @Override
    public String toString() {
        return counts.entrySet().stream()
                .map(entry -> "%,11d  %s%n".formatted(entry.getValue(), entry.getKey()))
                .collect(Collectors.joining("", "", "%,11d  mismatches".formatted(mismatches.size())));
    }
}
