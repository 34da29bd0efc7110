package dev.tideline.acceptance.interleaving;

import dev.tideline.columns.segment.BlockIndex;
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
    /**
     * Their rows make a segment large enough to be indexed, and to delete a key has it purged. A key's rows always change
     * together, so one stands for all.
     */
    static final List<String> BALLAST_KEYS = List.of("100", "101", "102", "103");

    static final int ROWS_PER_BALLAST_KEY = BlockIndex.MOST_ROWS_UNINDEXED / 2;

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
                .collect(Collectors.groupingBy(
                        row -> defaults.keySet().stream().map(row::get).collect(Collectors.joining("|")),
                        Collectors.summingInt(row -> BALLAST_KEYS.contains(row.get("k")) ? ROWS_PER_BALLAST_KEY : 1)))
                .entrySet()
                .stream()
                .map(group -> group.getKey() + "|" + group.getValue())
                .sorted()
                .toList();
    }
}
