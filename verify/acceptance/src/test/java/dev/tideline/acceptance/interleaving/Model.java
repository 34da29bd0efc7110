package dev.tideline.acceptance.interleaving;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * What the tables should hold. A transaction's changes take effect when it commits, on the very rows that its statements
 * found, and on whatever tables and columns then have the names that it used. If they cannot, it must not commit.
 */
final class Model {
    final Map<String, ModelTable> tables = new TreeMap<>();

    /** What the clerk has lost that it needs for any table: its group, or the use of the schemas. */
    final Set<String> revoked = new HashSet<>();

    /** Why the changes that made this model must not commit. */
    final List<String> conflicts = new ArrayList<>();

    /** Whether the clerk lacks a right that they need. */
    boolean deniesClerk;

    Model after(List<Change> changes) {
        Model next = new Model();
        tables.forEach((name, table) -> next.tables.put(name, table.copy()));
        next.revoked.addAll(revoked);
        changes.forEach(change -> change.effect().accept(next));
        return next;
    }

    ModelTable table(String name) {
        require(tables.containsKey(name), name + " is gone");
        return tables.getOrDefault(name, new ModelTable());
    }

    void create(String name, ModelTable table) {
        require(tables.put(name, table) == null, name + " is taken");
    }

    ModelTable drop(String name) {
        ModelTable table = table(name);
        tables.remove(name);
        return table;
    }

    void addColumn(String name, String column, String value) {
        requireColumn(name, column, false);
        table(name).reshape(row -> row.put(column, value));
    }

    void dropColumn(String name, String column) {
        requireColumn(name, column, true);
        table(name).reshape(row -> row.remove(column));
        table(name).dropped.add(column);
    }

    void renameColumn(String name, String from, String to) {
        requireColumn(name, from, true);
        requireColumn(name, to, false);
        table(name).reshape(row -> row.put(to, row.remove(from)));
        table(name).dropped.remove(from);
    }

    void setDefault(String name, String column, String value) {
        requireColumn(name, column, true);
        table(name).defaults.put(column, value);
    }

    /** A value for a column that was simply dropped may go, as if the write had come first. */
    void insert(String name, Map<Long, Map<String, String>> rows) {
        rows.forEach((id, values) -> {
            ModelTable table = table(name);
            Map<String, String> row = new HashMap<>(table.defaults);
            values.forEach((column, value) -> require(
                    row.replace(column, value) != null || table.dropped.contains(column),
                    "its value for " + column + " has nowhere to go"));
            table.rows.put(id, row);
        });
    }

    void load(String name, Map<Long, Map<String, String>> rows) {
        require(rows.isEmpty() || !table(name).survivedTruncate, "it reloads a table that has rows which it never saw");
        insert(name, rows);
    }

    void delete(String name, Set<Long> ids) {
        ids.forEach(id -> require(table(name).rows.remove(id) != null, "a row that it deletes is gone"));
    }

    void truncate(String name, Set<Long> seen) {
        delete(name, seen);
        table(name).survivedTruncate = !table(name).rows.isEmpty();
    }

    void use(String name, String privilege) {
        deniesClerk |= !revoked.isEmpty()
                || tables.getOrDefault(name, new ModelTable()).revoked.contains(privilege);
    }

    private void requireColumn(String name, String column, boolean exists) {
        require(table(name).defaults.containsKey(column) == exists, column + (exists ? " is gone" : " is taken"));
    }

    private void require(boolean holds, String otherwise) {
        if (!holds && !conflicts.contains(otherwise)) {
            conflicts.add(otherwise);
        }
    }
}
