package dev.tideline.acceptance.interleaving;

import static dev.tideline.acceptance.interleaving.Change.Kind.DISTURBING;
import static dev.tideline.acceptance.interleaving.Change.Kind.HARMLESS;
import static dev.tideline.acceptance.interleaving.Change.Kind.ROWS;
import static dev.tideline.acceptance.interleaving.ModelTable.BALLAST_KEYS;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Draws statements on the tables of two schemas. Keys, values and names are few, so that rows are often equal and names are
 * used again. Every table has the key {@code k}, and a date that stays NULL, for its retention.
 */
final class RandomChanges {
    /** A statement that is made only once it is known what it sees. */
    interface Step extends Function<Model, Change> {}

    enum Topic {
        ROWS_ONLY,
        TRUNCATE,
        COLUMNS,
        REBUILT_COLUMN,
        TABLES,
        RIGHTS,
        DETAILS
    }

    private static final List<String> KEYS = List.of("1", "2");
    private static final List<String> COLUMNS = List.of("a", "b", "c");

    private final Random random;
    private final String schema;
    private final String otherSchema;
    private final String group;
    private final List<String> values;
    private long nextRow;

    RandomChanges(Random random, String prefix) {
        this.random = random;
        this.schema = prefix + "_x";
        this.otherSchema = prefix + "_y";
        this.group = prefix + "_crew";
        this.values = oneOf(List.of(List.of("7"), List.of("7"), List.of("7", "8", "NULL")));
    }

    String setUp() {
        return """
                CREATE SCHEMA %1$s; CREATE SCHEMA %2$s; CREATE GROUP %3$s; GRANT %3$s TO clerk;
                GRANT USAGE ON SCHEMA %1$s, %2$s TO %3$s;
                ALTER DEFAULT PRIVILEGES IN SCHEMA %1$s, %2$s GRANT ALL ON TABLES TO %3$s""".formatted(schema, otherSchema, group);
    }

    String tearDown() {
        return "DROP SCHEMA %s, %s CASCADE".formatted(schema, otherSchema);
    }

    List<Step> firstTable() {
        String name = schema + ".t";
        List<String> ballast = random.nextInt(3) > 0 ? BALLAST_KEYS : List.of();
        List<String> keys = Stream.concat(KEYS.stream(), ballast.stream()).toList();
        String sql =
                "INSERT INTO %s (k, a) SELECT CASE WHEN n <= 2 THEN n ELSE 100 + n %% 4 END, 7 FROM generate_series(1, %d) s(n)"
                        .formatted(name, KEYS.size() + ballast.size() * ModelTable.ROWS_PER_BALLAST_KEY);
        return List.of(create(name), _ -> load(sql, name, keys.stream().map(key -> Map.of("k", key, "a", "7"))));
    }

    /** Statements for one client to run in turn, from this state. */
    List<Step> draw(Topic topic, Model seen) {
        if (seen.tables.isEmpty()) {
            return firstTable();
        }
        String name = tableOf(seen);
        return switch (topic) {
            case ROWS_ONLY ->
                List.of(oneOf(List.of(insert(name), insert(name), delete(name, oneOf(KEYS)), update(name))));
            case TRUNCATE -> List.of(truncate(name), insert(name)).subList(0, 1 + random.nextInt(2));
            case COLUMNS -> columns(name, seen);
            case REBUILT_COLUMN -> rebuiltColumn(name, seen);
            case TABLES -> tables(name, seen);
            case RIGHTS -> List.of(rights(name, seen));
            case DETAILS -> List.of(details(name, seen));
        };
    }

    /** One that leaves something to merge, deal, purge or index. */
    Step workForUpkeep(Model seen) {
        String name = tableOf(seen);
        return oneOf(List.of(insert(name), delete(name, oneOf(BALLAST_KEYS)), index(name, seen)));
    }

    /** Deletes or updates the first table's first row. */
    Step takeFirstRow() {
        String name = schema + ".t";
        return random.nextBoolean() ? delete(name, "1") : update(name, "a", "8", List.of("1"));
    }

    Step insertEqualOfFirstRow() {
        String name = schema + ".t";
        return _ -> load("INSERT INTO " + name + " (k, a) VALUES (1, 7)", name, Stream.of(Map.of("k", "1", "a", "7")));
    }

    private Step insert(String name) {
        return seen -> {
            Map<String, String> row = new TreeMap<>(seen.table(name).defaults);
            Map<String, String> given = new TreeMap<>();
            row.keySet().stream()
                    .filter(_ -> random.nextInt(8) > 0)
                    .forEach(column -> given.put(column, oneOf(values)));
            given.put("k", oneOf(KEYS));
            row.putAll(given);
            String sql = "INSERT INTO %s (%s) VALUES (%s)"
                    .formatted(name, String.join(", ", given.keySet()), String.join(", ", given.values()));
            return load(sql, name, Stream.of(row));
        };
    }

    private Change load(String sql, String name, Stream<Map<String, String>> rows) {
        Map<Long, Map<String, String>> added = new HashMap<>();
        rows.forEach(row -> added.put(nextRow++, row));
        return new Change(ROWS, sql, model -> {
            model.use(name, "INSERT");
            model.load(name, added);
        });
    }

    private static Step delete(String name, String key) {
        return seen -> {
            Set<Long> ids = rowsOf(seen.table(name), List.of(key)).keySet();
            return new Change(ROWS, "DELETE FROM %s WHERE k = %s".formatted(name, key), model -> {
                model.use(name, "DELETE");
                model.delete(name, ids);
            });
        };
    }

    private Step update(String name) {
        return seen -> {
            String column = oneOf(seen.table(name).defaults.keySet());
            return update(name, column, oneOf(column.equals("k") ? KEYS : values), List.of(oneOf(KEYS)))
                    .apply(seen);
        };
    }

    /** The source is a value, or another column. */
    private Step update(String name, String column, String source, List<String> keys) {
        return seen -> {
            Map<Long, Map<String, String>> old = rowsOf(seen.table(name), keys);
            Map<Long, Map<String, String>> added = new HashMap<>();
            for (Map<String, String> row : old.values()) {
                Map<String, String> changed = new HashMap<>(row);
                changed.put(column, row.getOrDefault(source, source));
                added.put(nextRow++, changed);
            }
            String sql =
                    "UPDATE %s SET %s = %s WHERE k IN (%s)".formatted(name, column, source, String.join(", ", keys));
            return new Change(ROWS, sql, model -> {
                model.use(name, "UPDATE");
                model.delete(name, old.keySet());
                model.insert(name, added);
            });
        };
    }

    private static Step truncate(String name) {
        return seen -> {
            Set<Long> ids = Set.copyOf(seen.table(name).rows.keySet());
            return new Change(HARMLESS, "TRUNCATE " + name, model -> {
                model.use(name, "TRUNCATE");
                model.truncate(name, ids);
            });
        };
    }

    private List<Step> columns(String name, Model seen) {
        List<List<Step>> choices = new ArrayList<>();
        List<String> free = columnsOf(seen.table(name), false);
        if (!free.isEmpty()) {
            choices.add(List.of(addColumn(name, oneOf(free))));
        }
        if (free.size() < COLUMNS.size()) {
            String column = oneOf(columnsOf(seen.table(name), true));
            choices.add(List.of(dropColumn(name, column)));
            choices.add(List.of(oneOf(List.of(
                    alter(name, "ALTER " + column + " SET DEFAULT 9", model -> model.setDefault(name, column, "9")),
                    alter(name, "ALTER " + column + " DROP DEFAULT", model -> model.setDefault(name, column, "NULL")),
                    alter(name, "ALTER " + column + " TYPE decimal(30,0)", _ -> {})))));
            if (!free.isEmpty()) {
                Step rename = renameColumn(name, column, oneOf(free));
                choices.add(List.of(rename, addColumn(name, column)).subList(0, 1 + random.nextInt(2)));
            }
        }
        return oneOf(choices);
    }

    private List<Step> rebuiltColumn(String name, Model seen) {
        List<String> free = columnsOf(seen.table(name), false);
        if (free.isEmpty() || free.size() == COLUMNS.size()) {
            return columns(name, seen);
        }
        String column = oneOf(columnsOf(seen.table(name), true));
        String spare = oneOf(free);
        List<String> all = Stream.concat(KEYS.stream(), BALLAST_KEYS.stream()).toList();
        return random.nextBoolean()
                ? List.of(
                        addColumn(name, spare),
                        update(name, spare, column, all),
                        dropColumn(name, column),
                        renameColumn(name, spare, column))
                : List.of(
                        renameColumn(name, column, spare),
                        addColumn(name, column),
                        update(name, column, spare, all),
                        dropColumn(name, spare));
    }

    private Step addColumn(String name, String column) {
        String value = oneOf(List.of("NULL", "0"));
        String sql = "ALTER TABLE %s ADD %s int%s".formatted(name, column, value.equals("0") ? " DEFAULT 0" : "");
        return _ -> new Change(HARMLESS, sql, model -> model.addColumn(name, column, value));
    }

    private static Step dropColumn(String name, String column) {
        return alter(name, "DROP " + column, model -> model.dropColumn(name, column));
    }

    private static Step renameColumn(String name, String from, String to) {
        return alter(name, "RENAME %s TO %s".formatted(from, to), model -> model.renameColumn(name, from, to));
    }

    private List<Step> tables(String name, Model seen) {
        String sibling = name.endsWith(".t") ? "u" : "t";
        String renamed = name.substring(0, name.length() - 1) + sibling;
        String moved = inOtherSchema(name);
        String target = oneOf(List.of(renamed, moved));
        String action = target.equals(renamed) ? "RENAME TO " + sibling : "SET SCHEMA " + schemaOf(moved);
        Step move = alter(name, action, model -> model.create(target, model.drop(name)));
        List<Step> archive = seen.tables.containsKey(target)
                ? List.of(drop(target), move, create(name))
                : List.of(move, create(name));
        return oneOf(List.of(
                archive, archive, List.of(drop(name), create(name)), List.of(swapSchemas()), columns(name, seen)));
    }

    /** With over 16 partitions, small commits make fresh segments. */
    private Step create(String name) {
        String sql = "CREATE TABLE %s (k int, day date, a int) PARTITION BY HASH (k) PARTITIONS %d"
                .formatted(name, oneOf(List.of(1, 1, 20)));
        return _ -> new Change(DISTURBING, sql, model -> {
            ModelTable table = new ModelTable();
            table.defaults.putAll(Map.of("k", "NULL", "a", "NULL"));
            model.create(name, table);
        });
    }

    private static Step drop(String name) {
        return _ -> new Change(DISTURBING, "DROP TABLE " + name + " CASCADE", model -> model.drop(name));
    }

    private Step swapSchemas() {
        String sql =
                "ALTER SCHEMA %1$s RENAME TO %1$s_; ALTER SCHEMA %2$s RENAME TO %1$s; ALTER SCHEMA %1$s_ RENAME TO %2$s"
                        .formatted(schema, otherSchema);
        return _ -> new Change(DISTURBING, sql, model -> {
            Map<String, ModelTable> before = Map.copyOf(model.tables);
            model.tables.clear();
            before.forEach((name, table) -> model.create(inOtherSchema(name), table));
        });
    }

    /** It gives back what is missing before it takes more, or the clerk would seldom commit. */
    private Step rights(String name, Model seen) {
        Set<String> missing = seen.revoked.isEmpty() ? seen.table(name).revoked : seen.revoked;
        boolean grants = !missing.isEmpty();
        String right = oneOf(
                grants
                        ? missing.stream().sorted().toList()
                        : List.of("INSERT", "UPDATE", "DELETE", "TRUNCATE", "USAGE", "GROUP"));
        String form = switch (right) {
            case "USAGE" -> "%s USAGE ON SCHEMA " + schema + ", " + otherSchema + " %s " + group;
            case "GROUP" -> "%s " + group + " %s clerk";
            default -> "%s " + right + " ON " + name + " %s " + group;
        };
        String sql = grants ? form.formatted("GRANT", "TO") : form.formatted("REVOKE", "FROM");
        return _ -> new Change(grants ? HARMLESS : DISTURBING, sql, model -> {
            Set<String> revoked = Set.of("USAGE", "GROUP").contains(right) ? model.revoked : model.table(name).revoked;
            if (grants) {
                revoked.remove(right);
            } else {
                revoked.add(right);
            }
        });
    }

    /** None of these changes a row. */
    private Step details(String name, Model seen) {
        return oneOf(List.of(
                index(name, seen),
                harmless("DROP INDEX IF EXISTS %s.by_k".formatted(schemaOf(name))),
                harmless("COMMENT ON TABLE %s IS 'noted'".formatted(name)),
                harmless("CREATE OR REPLACE VIEW %s.v AS SELECT k FROM %s".formatted(schema, name)),
                harmless("DROP VIEW IF EXISTS %s.v".formatted(schema)),
                alter(name, "OWNER TO " + oneOf(List.of("keepers", "tideline")), _ -> {}),
                alter(name, "SET (retention = '1 day', retention_column = day)", _ -> {}),
                alter(name, "RESET (retention)", _ -> {})));
    }

    private Step index(String name, Model seen) {
        String column = oneOf(seen.table(name).defaults.keySet());
        return harmless("CREATE INDEX IF NOT EXISTS by_%s ON %s (%s)".formatted(column, name, column));
    }

    private static Step harmless(String sql) {
        return _ -> new Change(HARMLESS, sql, _ -> {});
    }

    private static Step alter(String name, String action, Consumer<Model> effect) {
        return _ -> new Change(DISTURBING, "ALTER TABLE " + name + " " + action, effect);
    }

    private static Map<Long, Map<String, String>> rowsOf(ModelTable table, List<String> keys) {
        Map<Long, Map<String, String>> rows = new TreeMap<>(table.rows);
        rows.values().removeIf(row -> !keys.contains(row.get("k")));
        return rows;
    }

    private static List<String> columnsOf(ModelTable table, boolean exist) {
        return COLUMNS.stream()
                .filter(column -> table.defaults.containsKey(column) == exist)
                .toList();
    }

    /** Mostly the same one, so that clients meet. */
    private String tableOf(Model seen) {
        return random.nextInt(4) > 0 ? seen.tables.keySet().iterator().next() : oneOf(seen.tables.keySet());
    }

    private String inOtherSchema(String name) {
        return (schemaOf(name).equals(schema) ? otherSchema : schema) + name.substring(name.indexOf('.'));
    }

    private static String schemaOf(String name) {
        return name.substring(0, name.indexOf('.'));
    }

    private <T> T oneOf(Collection<T> choices) {
        return List.copyOf(choices).get(random.nextInt(choices.size()));
    }
}
