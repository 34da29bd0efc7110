package dev.tideline.dataflow.outlook;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Type;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Plan;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.estimate.Range;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** The groups that a grouping has yet to give, from what it has merged and the rows that are still to come. */
final class OpenGroups {
    /** Rows that may join a group. */
    private final class Rows {
        final List<ValuesToCome> values =
                new ArrayList<>(Collections.nCopies(step.calls().size(), ValuesToCome.NONE));
        final List<Range> keys = new ArrayList<>();
        long least;
        long most;

        void add(RowBox box) {
            for (int call = 0; call < values.size(); call++) {
                values.set(
                        call, values.get(call).plus(ValuesToCome.of(step.calls().get(call), argument(call), box)));
            }
            for (int key = 0; key < step.keys().size(); key++) {
                Range range = box.columns().get(step.keys().get(key));
                if (most == 0) {
                    keys.add(range);
                } else {
                    keys.set(key, keys.get(key).union(range));
                }
            }
            least = RowBox.plus(least, box.leastRows());
            most = RowBox.plus(most, box.mostRows());
        }
    }

    private final Plan.Aggregate step;
    private final List<Type> inputTypes;
    private final Map<List<Object>, Rows> ofKey = new LinkedHashMap<>();
    private final Rows ofAnyKey;

    private OpenGroups(Plan.Aggregate step) {
        this.step = step;
        this.inputTypes = step.input().types();
        this.ofAnyKey = new Rows();
    }

    /**
     * @param merged as {@link dev.tideline.operators.Operator#peek} shows it
     * @param anyGiven whether some groups have left, so that a key that is not among the merged may be no new group
     */
    static List<RowBox> of(Plan.Aggregate step, List<Batch> merged, List<RowBox> toCome, boolean anyGiven) {
        OpenGroups groups = new OpenGroups(step);
        if (step.keys().isEmpty()) {
            groups.rowsOf(List.of());
        }
        for (RowBox box : toCome) {
            Optional<List<Object>> key = box.key(step.keys());
            if (key.isPresent()) {
                groups.rowsOf(key.get()).add(box);
            } else {
                groups.ofAnyKey.add(box.perhaps());
            }
        }
        List<RowBox> open = new ArrayList<>();
        for (Batch batch : merged) {
            for (int row = 0; row < batch.size(); row++) {
                open.add(groups.seen(batch.row(row)));
            }
        }
        Rows ofUnseen = groups.ofAnyKey;
        if (anyGiven) {
            ofUnseen = groups.new Rows();
            toCome.stream().map(RowBox::perhaps).forEach(ofUnseen::add);
        } else {
            groups.ofKey.forEach((key, rows) -> open.add(groups.foreseen(key, rows)));
        }
        open.sort(Standings.byWorstCase(IntStream.range(0, step.keys().size())
                .mapToObj(key -> new SortKey(key, false, false))
                .toList()));
        if (ofUnseen.most > 0 && !step.keys().isEmpty()) {
            open.add(RowBox.of(groups.columns(ofUnseen.keys, ofUnseen.values, null), 0, ofUnseen.most));
        }
        return open;
    }

    /** For {@link Subtotals}: the groups as they stand, and each row to come as a group of its own. */
    static List<RowBox> inParts(Plan.Aggregate step, List<Batch> merged, List<RowBox> toCome) {
        List<RowBox> parts = new ArrayList<>(of(step, merged, List.of(), false));
        OpenGroups groups = new OpenGroups(step);
        for (RowBox box : toCome) {
            Rows one = groups.new Rows();
            one.add(RowBox.of(box.columns(), 1, 1));
            parts.add(RowBox.of(groups.columns(one.keys, one.values, null), box.leastRows(), box.mostRows()));
        }
        return parts;
    }

    private Rows rowsOf(List<Object> key) {
        return ofKey.computeIfAbsent(key, _ -> new Rows());
    }

    private RowBox seen(List<Object> merged) {
        List<Object> keys = merged.subList(0, step.keys().size());
        List<Object> key = keys.stream().map(RowBox::asKey).toList();
        List<Range> columns = columns(
                keys.stream().map(Range::exactly).toList(),
                withAnyKey(ofKey.remove(key)),
                merged.subList(keys.size(), merged.size()));
        return RowBox.named("group", key, columns, true);
    }

    /** A group of which no row has been merged, but whose key some box has. */
    private RowBox foreseen(List<Object> key, Rows rows) {
        return RowBox.named("group", key, columns(rows.keys, withAnyKey(rows), null), key.isEmpty() || rows.least > 0);
    }

    private List<ValuesToCome> withAnyKey(Rows own) {
        if (own == null) {
            return ofAnyKey.values;
        }
        List<ValuesToCome> all = new ArrayList<>();
        own.values.forEach(values -> all.add(values.plus(ofAnyKey.values.get(all.size()))));
        return all;
    }

    /** @param merged each aggregate's value so far, and then each one's weight; null if no row has been merged */
    private List<Range> columns(List<Range> keys, List<ValuesToCome> toCome, List<Object> merged) {
        List<Range> columns = new ArrayList<>(keys);
        for (int index = 0; index < toCome.size(); index++) {
            AggregateCall call = step.calls().get(index);
            if (merged != null) {
                long weight = (Long) merged.get(toCome.size() + index);
                columns.add(toCome.get(index).outcome(call, argument(index), merged.get(index), weight, false));
            } else if (call.function() instanceof BuiltIn function) {
                columns.add(toCome.get(index)
                        .outcome(call, argument(index), function == BuiltIn.COUNT ? 0L : null, 0, !keys.isEmpty()));
            } else {
                columns.add(Range.ANY);
            }
        }
        return columns;
    }

    private Type argument(int call) {
        List<Integer> arguments = step.calls().get(call).arguments();
        return arguments.isEmpty() ? null : inputTypes.get(arguments.getFirst());
    }
}
