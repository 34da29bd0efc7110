package dev.tideline.dataflow.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** For each of a job's shuffled inputs, the pieces that make it up, as now located, and the columns that it is hashed by. */
public record ShuffleInputs(
        Map<Integer, List<TaskOutput.Location>> inputs, Map<Integer, List<Integer>> keys, Optional<Indexed> indexed) {
    public static final ShuffleInputs NOTHING = new ShuffleInputs(Map.of(), Map.of());

    /**
     * The job's splits are the shards of a recursion, and workers may keep an index of this input for each.
     *
     * @param round found rows grow by one job's output from each round to the next; edges never change, and stay at zero
     * @param lots how many the input has. Later rounds only add lots.
     */
    public record Indexed(int input, int round, int lots) {}

    public ShuffleInputs(Map<Integer, List<TaskOutput.Location>> inputs, Map<Integer, List<Integer>> keys) {
        this(inputs, keys, Optional.empty());
    }

    /** Without the lots of the indexed input that come before this one. */
    public ShuffleInputs fromLot(int first) {
        Map<Integer, List<TaskOutput.Location>> rest = new TreeMap<>(inputs);
        indexed.ifPresent(it -> rest.put(
                it.input(),
                inputs.get(it.input()).stream()
                        .filter(piece -> piece.lot() >= first)
                        .toList()));
        return new ShuffleInputs(rest, keys, indexed);
    }

    public Stream<TaskOutput.Location> all() {
        return inputs.values().stream().flatMap(List::stream);
    }

    /** Only the pieces that can have rows for these splits. Every input stays, even if it has none. */
    public ShuffleInputs neededBy(Stream<SplitData> splits) {
        if (inputs.isEmpty()) {
            return this;
        }
        List<SplitData.Buckets> ranges = joined(splits);
        Map<Integer, List<TaskOutput.Location>> needed = new TreeMap<>();
        inputs.forEach((input, pieces) -> {
            List<TaskOutput.Location> wanted = new ArrayList<>();
            for (TaskOutput.Location piece : pieces) {
                if (isNeeded(input, piece, ranges)) {
                    wanted.add(piece);
                }
            }
            needed.put(input, wanted);
        });
        return new ShuffleInputs(needed, keys, indexed);
    }

    private static boolean isNeeded(int input, TaskOutput.Location piece, List<SplitData.Buckets> ranges) {
        for (SplitData.Buckets range : ranges) {
            if (range.needs(input, piece)) {
                return true;
            }
        }
        return false;
    }

    /** Neighbouring splits as one, so that there are few to try each piece against. */
    private static List<SplitData.Buckets> joined(Stream<SplitData> splits) {
        List<SplitData.Buckets> ranges = new ArrayList<>();
        for (SplitData split : splits.toList()) {
            if (split.shuffled().orElse(null) instanceof SplitData.Buckets next) {
                boolean follows = !ranges.isEmpty()
                        && ranges.getLast().to() == next.from()
                        && ranges.getLast().share().equals(next.share());
                ranges.add(
                        follows
                                ? new SplitData.Buckets(ranges.removeLast().from(), next.to(), next.share(), 0, 1)
                                : next);
            }
        }
        return ranges;
    }
}
