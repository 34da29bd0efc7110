package dev.tideline.operators.witness;

import dev.tideline.columns.Column;
import dev.tideline.columns.table.Table;
import dev.tideline.operators.witness.ColumnUses.Origin;
import dev.tideline.plan.Plan;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/**
 * Draws rows for a plan's tables from the columns' types and the plan's constants. It reads no stored row and no
 * statistics. A row matters only if it passes filters and finds partners, so most are small changes to rows at hand.
 */
public final class RowInventor {
    private static final int MOST_COPIES = 10_000;

    private final ColumnUses uses;
    private final Random random;
    private final List<Integer> thresholds;
    private final Map<Origin, List<Object>> candidates = new HashMap<>();

    public RowInventor(Plan plan, Random random) {
        this.uses = new ColumnUses(plan);
        this.random = random;
        this.thresholds = uses.allConstants().stream()
                .flatMap(constant -> LikelyValues.asNumber(constant).stream())
                .filter(n -> n.compareTo(BigDecimal.ONE) >= 0 && n.compareTo(BigDecimal.valueOf(MOST_COPIES)) <= 0)
                .flatMap(n -> Stream.of(n.intValue(), n.intValue() + 1))
                .toList();
    }

    /** Those that the plan reads. */
    public List<Table> tables() {
        return uses.tables();
    }

    /** The columns that the plan reads, and the partition key. */
    public List<Integer> relevant(Table table) {
        return uses.relevant(table);
    }

    public TinyRow row(Table table, List<TinyRow> atHand) {
        List<TinyRow> models = atHand.stream().filter(row -> row.isOf(table)).toList();
        boolean afresh = models.isEmpty() || random.nextInt(5) == 0;
        TinyRow row = afresh ? plainRow(table) : oneOf(models).times(1);
        for (int ordinal : relevant(table)) {
            if (afresh || random.nextInt(3) == 0) {
                row = row.with(ordinal, value(table, ordinal, atHand));
            }
        }
        return random.nextInt(6) == 0 ? row.times(copies()) : row;
    }

    /** The row with one value drawn again, or with another number of copies. */
    TinyRow changed(TinyRow row, List<TinyRow> atHand) {
        List<Integer> ordinals = relevant(row.table());
        if (ordinals.isEmpty() || random.nextInt(6) == 0) {
            return row.times(copies());
        }
        int ordinal = oneOf(ordinals);
        return row.with(ordinal, value(row.table(), ordinal, atHand));
    }

    /** Half the time, one that a row at hand has in this column or in one that it is compared with. */
    public Object value(Table table, int ordinal, List<TinyRow> atHand) {
        Column column = table.column(ordinal);
        if (random.nextBoolean()) {
            Origin other = oneOf(List.copyOf(uses.comparedWith(table, ordinal)));
            List<Object> seen = atHand.stream()
                    .filter(row -> row.table().id() == other.table()
                            && row.table().column(other.ordinal()).type().equals(column.type()))
                    .map(row -> row.values().get(other.ordinal()))
                    .filter(value -> fits(value, column))
                    .toList();
            if (!seen.isEmpty()) {
                return oneOf(seen);
            }
        }
        return oneOf(candidates(table, ordinal));
    }

    private List<Object> candidates(Table table, int ordinal) {
        return candidates.computeIfAbsent(new Origin(table.id(), ordinal), _ -> {
            Column column = table.column(ordinal);
            List<Object> values = new ArrayList<>(LikelyValues.plain(column.type()));
            uses.constants(table, ordinal)
                    .forEach(constant ->
                            LikelyValues.near(constant, column.type()).forEach(values::add));
            values.add(null);
            return values.stream().filter(value -> fits(value, column)).toList();
        });
    }

    private static boolean fits(Object value, Column column) {
        return value instanceof String text
                ? column.longest() == 0 || text.length() <= column.longest()
                : value != null || column.nullable();
    }

    private TinyRow plainRow(Table table) {
        return new TinyRow(
                table,
                table.columns().stream()
                        .map(column -> LikelyValues.plain(column.type()).getFirst())
                        .toList(),
                1);
    }

    private int copies() {
        return thresholds.isEmpty() || random.nextBoolean() ? 1 + random.nextInt(3) : oneOf(thresholds);
    }

    private <T> T oneOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
