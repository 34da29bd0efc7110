package dev.tideline.dataflow.outlook;

import dev.tideline.columns.Batch;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.estimate.Range;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The whole right input of a join, which says what each left row that is still to come can turn into. */
final class RightSide {
    /** A box is split among its partners only if they are this few. */
    private static final int MOST_NAMED = 8;

    private final Plan.Join join;
    private final Map<List<Object>, List<RowBox>> ofKey = new HashMap<>();
    private final List<Range> hull = new ArrayList<>();
    private long mostOfOneKey;

    RightSide(Plan.Join join, List<Batch> rows) {
        this.join = join;
        List<Integer> keys = join.keys().stream().map(Plan.Join.Key::right).toList();
        join.right().columns().forEach(_ -> hull.add(Range.NULL));
        for (Batch batch : rows) {
            for (int row = 0; row < batch.size(); row++) {
                RowBox box =
                        RowBox.of(batch.row(row).stream().map(Range::exactly).toList(), 1, 1);
                List<RowBox> alike = ofKey.computeIfAbsent(box.key(keys).orElseThrow(), _ -> new ArrayList<>());
                alike.add(box);
                mostOfOneKey = Math.max(mostOfOneKey, alike.size());
                for (int column = 0; column < hull.size(); column++) {
                    hull.set(column, hull.get(column).union(box.columns().get(column)));
                }
            }
        }
    }

    /** Not for a full join, whose right rows are padded too. */
    List<RowBox> joined(List<RowBox> lefts) {
        List<Integer> keys = join.keys().stream().map(Plan.Join.Key::left).toList();
        List<RowBox> joined = new ArrayList<>();
        for (RowBox left : lefts) {
            Optional<List<RowBox>> partners = left.key(keys)
                    .filter(key -> join.kind() == JoinKind.INNER && !key.contains(null))
                    .map(key -> ofKey.getOrDefault(key, List.of()))
                    .filter(all -> all.size() <= MOST_NAMED);
            if (partners.isPresent()) {
                List<RowBox> pairs = partners.get().stream()
                        .map(right -> left.with(beside(left, right.columns())).from(right.columns()))
                        .toList();
                joined.addAll(RangeEvaluator.filter(pairs, join.residual()));
            } else if (join.kind().keepsRightColumns()) {
                joined.add(RowBox.of(beside(left, hull), 0, RowBox.times(left.mostRows(), Math.max(1, mostOfOneKey))));
            } else {
                joined.add(left.perhaps().unplaced());
            }
        }
        return joined;
    }

    private static List<Range> beside(RowBox left, List<Range> right) {
        return Stream.concat(left.columns().stream(), right.stream()).toList();
    }
}
