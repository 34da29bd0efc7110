package dev.tideline.acceptance.interleaving;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** A table of integers, written as in SQL. Each row has an id that the database never sees, which tells equal rows apart. */
final class ModelTable {
    /** Has every column. */
    final Map<String, String> defaults = new TreeMap<>();

    /** A row's map is never changed, so copies of the table share it. */
    final Map<Long, Map<String, String>> rows = new TreeMap<>();

    /** The names that columns had when they were dropped. */
    final Set<String> dropped = new HashSet<>();

    /** The privileges that the clerk lacks. */
    final Set<String> revoked = new HashSet<>();

    /** Whether the transaction that is being applied has truncated it, and left rows that it had not seen. */
    boolean survivedTruncate;

    ModelTable copy() {
        ModelTable copy = new ModelTable();
        copy.defaults.putAll(defaults);
        copy.rows.putAll(rows);
        copy.dropped.addAll(dropped);
        copy.revoked.addAll(revoked);
        return copy;
    }

    /** Changes the defaults and every row alike. */
    void reshape(Consumer<Map<String, String>> change) {
        change.accept(defaults);
        rows.replaceAll((_, row) -> {
            Map<String, String> changed = new HashMap<>(row);
            change.accept(changed);
            return changed;
        });
    }

    String query(String name) {
        String columns = String.join(", ", defaults.keySet());
        return "SELECT %s, count(*) FROM %s GROUP BY %s".formatted(columns, name, columns);
    }

    /** To the {@link #query}, sorted. */
    List<String> answer() {
        return rows.values().stream()
                .map(row -> defaults.keySet().stream().map(row::get).collect(Collectors.joining("|")))
                .collect(Collectors.groupingBy(row -> row, Collectors.counting()))
                .entrySet()
                .stream()
                .map(group -> group.getKey() + "|" + group.getValue())
                .sorted()
                .toList();
    }
}
