package dev.tideline.dataflow.frontier;

import dev.tideline.columns.Column;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Function;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.estimate.Range;
import java.util.List;
import java.util.stream.Stream;

/**
 * The order of a sort or a window, as it bears on boxes.
 *
 * @param tiesSuffice whether a row is unaffected by others that sort the same
 */
record BoxOrder(List<SortKey> order, List<Column> columns, boolean tiesSuffice) {
    /** A later key matters only to rows that tie with a bound on all the earlier ones. */
    private static final int MOST_KEYS = 3;

    /** The columns that are looked at. */
    Stream<Integer> keys() {
        return order.stream().limit(MOST_KEYS).map(SortKey::column);
    }

    /** That a row comes before every row of the box. All the rows before such a row do too. */
    Expression precedes(Box box) {
        return precedes(box, 0);
    }

    /** Where the first key is, in the rows that do not. */
    Range ofOthers(Box box) {
        SortKey key = order.getFirst();
        Range range = box.range(key.column());
        if (key.nullsFirst() && range.nullable()) {
            return Range.ANY;
        }
        return new Range(
                key.descending() ? null : range.low(),
                key.descending() ? range.high() : null,
                range.hasValues(),
                !key.nullsFirst(),
                false);
    }

    private Expression precedes(Box box, int position) {
        if (position == order.size() || position == MOST_KEYS) {
            return tiesSuffice && position == order.size() ? Expression.TRUE : Expression.FALSE;
        }
        SortKey key = order.get(position);
        Expression value = new Reference(key.column(), columns.get(key.column()).type());
        Range range = box.range(key.column());
        Expression before;
        Expression ties;
        if (key.nullsFirst() ? range.nullable() : !range.hasValues()) {
            before = key.nullsFirst() ? Expression.FALSE : SealConditions.isValue(value);
            ties = SealConditions.isNull(value);
        } else {
            Object bound = key.descending() ? range.high() : range.low();
            before = SealConditions.any(List.of(
                    key.nullsFirst() ? SealConditions.isNull(value) : Expression.FALSE,
                    SealConditions.compare(key.descending() ? Function.GREATER : Function.LESS, value, bound)));
            // A sort may tell the two zeros apart.
            ties = bound instanceof Double zero && zero == 0
                    ? Expression.FALSE
                    : SealConditions.compare(Function.EQUAL, value, bound);
        }
        return SealConditions.any(List.of(before, SealConditions.all(List.of(ties, precedes(box, position + 1)))));
    }
}
