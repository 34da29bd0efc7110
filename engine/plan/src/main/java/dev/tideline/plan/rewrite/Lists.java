package dev.tideline.plan.rewrite;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Plain loops in place of streams, which cost a freshly started node far more. */
final class Lists {
    private Lists() {}

    static <T, R> List<R> map(List<T> items, java.util.function.Function<T, R> change) {
        List<R> changed = new ArrayList<>(items.size());
        for (T item : items) {
            changed.add(change.apply(item));
        }
        return changed;
    }

    static <T> List<T> join(List<T> first, List<T> second) {
        List<T> joined = new ArrayList<>(first);
        joined.addAll(second);
        return joined;
    }

    static List<Integer> of(BitSet columns) {
        List<Integer> list = new ArrayList<>();
        for (int column = columns.nextSetBit(0); column >= 0; column = columns.nextSetBit(column + 1)) {
            list.add(column);
        }
        return list;
    }
}
