package dev.tideline.bench.scale;

import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** The counters of {@code system.activity}, by node. */
record Usage(Map<Integer, long[]> byNode) {
    enum Counter {
        MESSAGES,
        MESSAGE_BYTES,
        COMPUTE_MS,
        PROCESS_MS,
        COLLECTOR_MS,
        DISK_READ_BYTES;

        String column() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    static Usage read(Machines machines) throws SQLException {
        String columns = Arrays.stream(Counter.values()).map(Counter::column).collect(Collectors.joining(", "));
        return new Usage(machines.rows("SELECT node, " + columns + " FROM system.activity").stream()
                .collect(Collectors.toMap(
                        row -> Integer.valueOf(row[0]),
                        row -> Arrays.stream(row)
                                .skip(1)
                                .mapToLong(Long::parseLong)
                                .toArray())));
    }

    Usage since(Usage earlier) {
        Map<Integer, long[]> growth = new HashMap<>();
        byNode.forEach((node, now) -> {
            if (earlier.byNode.get(node) instanceof long[] before) {
                long[] difference = new long[now.length];
                Arrays.setAll(difference, counter -> Math.max(0, now[counter] - before[counter]));
                growth.put(node, difference);
            }
        });
        return new Usage(growth);
    }

    long of(int node, Counter counter) {
        return byNode.containsKey(node) ? byNode.get(node)[counter.ordinal()] : 0;
    }

    double mean(Counter counter) {
        return byNode.keySet().stream()
                .mapToLong(node -> of(node, counter))
                .average()
                .orElse(0);
    }

    long median(Counter counter) {
        return byNode.keySet().stream()
                .mapToLong(node -> of(node, counter))
                .sorted()
                .skip(byNode.size() / 2)
                .findFirst()
                .orElse(0);
    }

    long most(Counter counter) {
        return byNode.keySet().stream()
                .mapToLong(node -> of(node, counter))
                .max()
                .orElse(0);
    }
}
