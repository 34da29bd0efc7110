package dev.tideline.acceptance.queries;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Random tables and views. Each table draws its partitioning, and each of its columns a distribution. */
final class World {
    private static final List<Integer> TABLE_ROWS = List.of(3000, 240, 240, 90, 60, 60, 25, 9, 9, 1, 0);

    private static final int MOST_LOADS = 5;

    private record Column(String name, Kind kind, String types) {}

    private static final List<Column> COLUMNS = List.of(
            new Column("id", Kind.SMALL, "INTEGER NOT NULL|BIGINT NOT NULL"),
            new Column("k", Kind.SMALL, "INTEGER|BIGINT"),
            new Column("g", Kind.SMALL, "INTEGER|BIGINT"),
            new Column("n", Kind.SMALL, "INTEGER|BIGINT"),
            new Column("s", Kind.WHOLE, "SMALLINT"),
            new Column("i", Kind.WHOLE, "INTEGER"),
            new Column("l", Kind.WHOLE, "BIGINT"),
            new Column("d", Kind.DECIMAL, "DECIMAL(9,2)|DECIMAL(12,3)|DECIMAL(20,2)"),
            new Column("w", Kind.WIDE, "DECIMAL(30,4)"),
            new Column("f", Kind.DOUBLE, "DOUBLE PRECISION"),
            new Column("x", Kind.DOUBLE, "DOUBLE PRECISION"),
            new Column("r", Kind.REAL, "REAL"),
            new Column("t", Kind.TEXT, "TEXT"),
            new Column("u", Kind.TEXT, "TEXT"),
            new Column("p", Kind.TRUTH, "BOOLEAN"),
            new Column("dt", Kind.DAY, "DATE"),
            new Column("ts", Kind.TIME, "TIMESTAMP"),
            new Column("v", Kind.SPAN, "INTERVAL"));

    final List<Relation> tables = new ArrayList<>();
    final List<Relation> views = new ArrayList<>();
    /** What builds it. */
    final List<Spelling> statements = new ArrayList<>();
    /** The column by which most tables are partitioned. */
    final String key;

    /** 72,000 rows, for the operators' ways with many keys. Its id is unique, and its u nearly so. */
    final Relation large;
    /** All its columns move with its partition key, so that even compacted segments have different bounds. */
    final Relation events;

    private final Dice dice;
    private final int partitions;

    World(long number) {
        dice = new Dice(~number);
        key = dice.oneIn(3) ? dice.pick(COLUMNS).name() : dice.pick("k", "k", "id", "g", "t", "ts");
        partitions = 2 + dice.below(7);
        for (int rows : TABLE_ROWS) {
            tables.add(table("w%d_%c".formatted(number, 'a' + tables.size()), rows, partitioning(), false));
        }
        events = table("w%d_events".formatted(number), 400, " PARTITION BY HASH (g) PARTITIONS 24", true);
        large = multiplied(tables.getFirst(), "w%d_large".formatted(number));
        for (int count = 0; count < 4; count++) {
            String name = "w%d_view%d".formatted(number, count);
            Relation query = new Selects(dice, this).query(dice.some(5, () -> Kind.any(dice)), List.of(), 1, 300);
            statements.add(Spelling.of("CREATE VIEW " + name + " AS " + query.sql()));
            views.add(query.spelled(name));
        }
    }

    String tableNames() {
        return Stream.concat(tables.stream(), Stream.of(large, events))
                .map(Relation::sql)
                .collect(Collectors.joining(", "));
    }

    private Relation table(String name, int rows, String partitioning, boolean clustered) {
        String create = COLUMNS.stream()
                .map(column -> column.name() + " " + dice.pick(column.types().split("\\|")))
                .collect(Collectors.joining(", ", "CREATE TABLE " + name + " (", ")"));
        statements.add(new Spelling(create + partitioning, create));
        List<IntFunction<String>> columns = COLUMNS.stream()
                .map(column -> distribution(column, rows, clustered))
                .toList();
        int loads = Math.min(rows, 1 + dice.below(MOST_LOADS));
        for (int load : dice.shuffled(IntStream.range(0, loads).boxed().toList())) {
            statements.add(Spelling.of(IntStream.range(rows * load / loads, rows * (load + 1) / loads)
                    .mapToObj(row -> columns.stream()
                            .map(column -> column.apply(row))
                            .map(value -> value == null ? "NULL" : "'" + value + "'")
                            .collect(Collectors.joining(",", "(", ")")))
                    .collect(Collectors.joining(",", "INSERT INTO " + name + " VALUES ", ""))));
        }
        return new Relation(
                name,
                COLUMNS.stream()
                        .map(column -> new Term(column.name(), column.kind()))
                        .toList(),
                rows);
    }

    private Relation multiplied(Relation table, String name) {
        String values = table.columns().stream()
                .map(column -> switch (column.sql()) {
                    case "id", "k" -> "%1$s * 24 + copy AS %1$s".formatted(column.sql());
                    case "u" -> "u || id * 12 + copy % 12 AS u";
                    default -> column.sql();
                })
                .collect(Collectors.joining(", "));
        statements.add(Spelling.of("CREATE TABLE %s«%s¦» AS SELECT %s FROM %s, generate_series(0, 23) copies (copy)"
                .formatted(name, partitioning(), values, table.sql())));
        return new Relation(name, table.columns(), table.rows() * 24);
    }

    private String partitioning() {
        String by = " PARTITION BY HASH (%s) PARTITIONS %d";
        String other = dice.pick(COLUMNS).name();
        return switch (dice.below(9)) {
            case 0 -> "";
            case 1 -> by.formatted(other, 1 + dice.below(12));
            case 2 -> by.formatted(other.equals(key) ? key : key + ", " + other, partitions);
            case 3 -> by.formatted(key, partitions * (1 + dice.below(2)) + dice.below(2));
            default -> by.formatted(key, partitions);
        };
    }

    /** The value in each row. Loads are runs of rows, so a column that rises with the row gives them different bounds. */
    private IntFunction<String> distribution(Column column, int rows, boolean clustered) {
        if (column.name().equals("id")) {
            return Integer::toString;
        }
        List<String> values = domain(column, rows);
        List<String> byOdds = dice.shuffled(values);
        int count = values.size();
        IntFunction<String> value = switch (dice.below(
                clustered || column.name().matches("g|ts") ? 3 : 7)) {
            case 0 -> row -> values.get(row * count / rows);
            case 1 -> row -> values.get(Math.clamp(count - 1 - row * count / rows + dice.below(3) - 1, 0, count - 1));
            case 2 -> row -> values.get(dice.oneIn(30) ? dice.below(count) : row * count / rows);
            case 3 -> _ -> dice.pick(values);
            case 4 -> _ -> dice.oneIn(2) ? byOdds.getFirst() : dice.pick(values);
            default -> _ -> byOdds.get(dice.skewedBelow(count));
        };
        return switch (clustered && !dice.oneIn(3) ? 0 : dice.below(10)) {
            case 0, 1, 2 -> value;
            case 3 -> row -> dice.oneIn(4) ? value.apply(row) : null;
            case 4 -> row -> row < rows / 2 ? null : value.apply(row);
            case 5 -> row -> dice.oneIn(40) ? null : value.apply(row);
            default -> row -> dice.oneIn(4) ? null : value.apply(row);
        };
    }

    /** Often only a stretch of the values, so that some columns have one sign, or no NaN. */
    private List<String> domain(Column column, int rows) {
        List<String> all = switch (column.name()) {
            case "k" ->
                IntStream.range(-2, 8 + rows / 8).mapToObj(Integer::toString).toList();
            case "s" -> within(Short.MIN_VALUE, Short.MAX_VALUE);
            case "i" -> within(Integer.MIN_VALUE, Integer.MAX_VALUE);
            case "f" ->
                column.kind().values.stream()
                        .filter(text -> Double.isFinite(Double.parseDouble(text)))
                        .toList();
            default -> column.kind().values;
        };
        int from = dice.oneIn(3) ? dice.below(all.size() * 2 / 3) : 0;
        return all.subList(from, dice.oneIn(5) ? from + 1 + dice.below(all.size() - from) : all.size());
    }

    private static List<String> within(long least, long most) {
        return Kind.WHOLE.values.stream()
                .filter(text -> Long.parseLong(text) >= least && Long.parseLong(text) <= most)
                .toList();
    }
}
