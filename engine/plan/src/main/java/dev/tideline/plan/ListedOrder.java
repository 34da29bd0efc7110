package dev.tideline.plan;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import java.util.ArrayList;
import java.util.List;

/** A LIMIT takes constant rows as they are listed, with no sort. A rewrite that would scatter them must sort them back. */
public final class ListedOrder {
    private ListedOrder() {}

    /** Whether the plan gives rows of a list, in their order. */
    public static boolean holdsFor(Plan plan) {
        return Plans.isRowByRow(plan) || plan instanceof Plan.Limit
                ? holdsFor(plan.inputs().getFirst())
                : plan instanceof Plan.Rows listed && listed.rows().size() > 1 && Plans.width(listed) > 0;
    }

    /** The same rows, from a sort by their places in the list. */
    public static Plan asSort(Plan.Rows listed) {
        int width = Plans.width(listed);
        List<Column> columns = new ArrayList<>(listed.columns());
        columns.add(new Column("place", Type.BIGINT, false));
        List<List<Object>> numbered = new ArrayList<>();
        for (List<Object> row : listed.rows()) {
            List<Object> values = new ArrayList<>(row);
            values.add((long) numbered.size());
            numbered.add(values);
        }
        List<SortKey> byPlace = List.of(new SortKey(width, false, false));
        return Plans.select(
                new Plan.Sort(new Plan.Rows(columns, numbered), byPlace, Plan.Sort.ALL), Plans.positions(0, width));
    }
}
