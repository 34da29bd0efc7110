package dev.tideline.operators.samples;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** The orders in which two inputs' rows and ends can reach an operator. */
public final class Arrivals {
    /** A batch of one input, or its end if the batch is null. */
    public record Arrival(boolean left, Batch batch) {
        public void deliver(Sink leftSink, Sink rightSink) {
            Sink sink = left ? leftSink : rightSink;
            if (batch == null) {
                sink.finish();
            } else {
                sink.accept(batch);
            }
        }
    }

    private Arrivals() {}

    /** Every order of the batches and the two ends in which each input ends after its own batches. */
    public static List<List<Arrival>> all(List<Batch> left, List<Batch> right) {
        List<List<Arrival>> orders = new ArrayList<>();
        for (List<Batch> leftOrder : permutations(left)) {
            for (List<Batch> rightOrder : permutations(right)) {
                int length = left.size() + right.size() + 2;
                for (int turns = 0; turns < 1 << length; turns++) {
                    if (Integer.bitCount(turns) == left.size() + 1) {
                        int leftTurns = turns;
                        orders.add(merge(leftOrder, rightOrder, turn -> (leftTurns >> turn & 1) == 1));
                    }
                }
            }
        }
        return orders;
    }

    public static List<Arrival> any(RandomRows random, List<Batch> left, List<Batch> right) {
        int leftShare = random.below(5);
        return merge(left, right, _ -> random.below(4) < leftShare);
    }

    public static <T> List<List<T>> permutations(List<T> items) {
        if (items.isEmpty()) {
            return List.of(List.of());
        }
        List<List<T>> orders = new ArrayList<>();
        for (List<T> rest : permutations(items.subList(1, items.size()))) {
            for (int position = 0; position <= rest.size(); position++) {
                List<T> order = new ArrayList<>(rest);
                order.add(position, items.getFirst());
                orders.add(order);
            }
        }
        return orders;
    }

    public static List<Batch> oneByOne(List<Type> types, List<List<Object>> rows) {
        return rows.stream().map(row -> Batch.ofRows(types, List.of(row))).toList();
    }

    private static List<Arrival> merge(List<Batch> left, List<Batch> right, IntFunction<Boolean> leftsTurn) {
        List<Arrival> order = new ArrayList<>();
        for (int lefts = 0, rights = 0; lefts <= left.size() || rights <= right.size(); ) {
            boolean isLeft = rights > right.size() || lefts <= left.size() && leftsTurn.apply(order.size());
            List<Batch> input = isLeft ? left : right;
            int next = isLeft ? lefts++ : rights++;
            order.add(new Arrival(isLeft, next < input.size() ? input.get(next) : null));
        }
        return order;
    }
}
