package dev.tideline.dataflow.outlook;

import dev.tideline.columns.Values;
import dev.tideline.dataflow.outlook.Outlook.Places;
import dev.tideline.plan.Plan;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.estimate.Range;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The rows that a sort has yet to give: its leaders first, each with the places in which it can end up. */
final class Standings {
    private Standings() {}

    /** @param given how many rows have left, all of which precede these */
    static List<RowBox> of(Plan.Sort sort, List<RowBox> rows, long given) {
        List<RowBox> ranked = new ArrayList<>(rows);
        ranked.sort(Comparator.comparing((RowBox box) -> !box.isNamed()).thenComparing(byWorstCase(sort.keys())));
        List<RowBox> leaders = ranked.subList(0, Math.min(ranked.size(), Outlook.MOST_ROWS));
        List<RowBox> standing = new ArrayList<>();
        for (int index = 0; index < ranked.size(); index++) {
            RowBox box = ranked.get(index);
            boolean leads = index < leaders.size() && box.isNamed();
            long best = given + 1;
            long worst = given + 1;
            // To be quick, the others are compared only with the leaders.
            for (RowBox other : leads ? ranked : leaders) {
                if (other != box) {
                    best = RowBox.plus(best, mayPrecede(box, other, sort.keys()) ? 0 : other.leastRows());
                    worst = RowBox.plus(worst, leads && mayPrecede(other, box, sort.keys()) ? other.mostRows() : 0);
                }
            }
            // Rows beyond the limit may have been dropped, so places there are not known.
            boolean stays = sort.limit() == Plan.Sort.ALL || leads && worst <= sort.limit();
            if (best <= sort.limit()) {
                RowBox kept = stays ? box : box.perhaps();
                standing.add(leads ? kept.at(new Places(best, stays ? worst : Places.NO_LIMIT)) : kept);
            }
        }
        return standing;
    }

    static List<RowBox> limited(Plan.Limit limit, List<RowBox> rows) {
        long last = RowBox.plus(limit.offset(), limit.count());
        List<RowBox> kept = new ArrayList<>();
        for (RowBox box : rows) {
            Places places = box.places().orElse(new Places(1, Places.NO_LIMIT));
            if (places.best() <= last && places.worst() > limit.offset()) {
                boolean stays = places.best() > limit.offset() && places.worst() <= last;
                RowBox within = stays ? box : box.perhaps();
                long worst = places.worst() > last || places.worst() == Places.NO_LIMIT
                        ? Places.NO_LIMIT
                        : places.worst() - limit.offset();
                kept.add(
                        box.places().isEmpty()
                                ? within
                                : within.at(new Places(Math.max(1, places.best() - limit.offset()), worst)));
            }
        }
        return kept;
    }

    /** Whether a row of one box can come before a row of the other, or tie with it. */
    private static boolean mayPrecede(RowBox one, RowBox other, List<SortKey> keys) {
        for (SortKey key : keys) {
            Range own = one.columns().get(key.column());
            Range rival = other.columns().get(key.column());
            boolean byValue = key.descending() ? rival.mayBeBelow(own, false) : own.mayBeBelow(rival, false);
            boolean byNull =
                    key.nullsFirst() ? own.nullable() && rival.hasValues() : own.hasValues() && rival.nullable();
            if (byValue || byNull) {
                return true;
            }
            if (!own.mayEqual(rival) && !(own.nullable() && rival.nullable())) {
                return false;
            }
        }
        return true;
    }

    /** Only decides which rows are shown, and in what order. No bound depends on it. */
    static Comparator<RowBox> byWorstCase(List<SortKey> keys) {
        Comparator<RowBox> order = (_, _) -> 0;
        for (SortKey key : keys) {
            Comparator<Object> rising = Values::compare;
            Comparator<Object> values = key.descending() ? rising.reversed() : rising;
            order = order.thenComparing(
                    box -> worstCase(box.columns().get(key.column()), key.descending()),
                    key.nullsFirst() ? Comparator.nullsFirst(values) : Comparator.nullsLast(values));
        }
        return order;
    }

    private static Object worstCase(Range range, boolean descending) {
        Object worst = descending ? range.low() : range.high();
        return !range.hasValues() ? null : worst != null ? worst : descending ? range.high() : range.low();
    }
}
