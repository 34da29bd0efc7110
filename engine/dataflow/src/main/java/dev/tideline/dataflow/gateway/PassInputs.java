package dev.tideline.dataflow.gateway;

import dev.tideline.dataflow.protocol.OutputSpec;
import dev.tideline.dataflow.protocol.ShuffleInputs;
import dev.tideline.dataflow.protocol.TaskOutput;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The shuffled inputs of a {@link Pass}, by their ids in its plan. Lives on the control thread once the pass has started. */
final class PassInputs {
    private final Map<Integer, OutputSpec> madeAs = new TreeMap<>();
    private final Map<Integer, List<MapOutput>> shuffled = new TreeMap<>();
    /** The inputs that are kept in place. Each lists the pieces of all earlier rounds, so an old pass asks for its list again. */
    private final Map<Integer, Supplier<List<MapOutput>>> inPlace = new HashMap<>();

    private final IntUnaryOperator lotOf;

    /** @param lotOf gives the lot of each piece, by its place in its input's list */
    PassInputs(IntUnaryOperator lotOf) {
        this.lotOf = lotOf;
    }

    void add(int input, Shuffle shuffle, int from, int to) {
        put(input, shuffle.holdings(from, to), shuffle.output());
        if (shuffle.isInPlace()) {
            inPlace.put(input, () -> shuffle.holdings(from, to));
        }
    }

    void put(int input, List<MapOutput> holdings, OutputSpec output) {
        shuffled.put(input, holdings);
        madeAs.put(input, output);
    }

    Map<Integer, List<MapOutput>> listed() {
        return shuffled;
    }

    Map<Integer, OutputSpec> madeAs() {
        return madeAs;
    }

    boolean isInPlace(int input) {
        return inPlace.containsKey(input);
    }

    /** Drops the lists that can be asked for again, and returns how many pieces are still listed. */
    long forgetThoseInPlace() {
        inPlace.keySet().forEach(shuffled::remove);
        return shuffled.values().stream().mapToLong(List::size).sum();
    }

    Stream<MapOutput> holdings() {
        return inputs().values().stream().flatMap(List::stream).flatMap(MapOutput::current);
    }

    ShuffleInputs locate(Optional<Sharding.Cut> sharded) {
        Map<Integer, List<TaskOutput.Location>> located = new TreeMap<>();
        inputs().forEach((input, holdings) -> located.put(input, MapOutput.locate(holdings, lotOf)));
        Map<Integer, List<Integer>> keys = new TreeMap<>();
        madeAs.forEach((input, output) -> keys.put(input, ((OutputSpec.Route.Hold) output.route()).keys()));
        return new ShuffleInputs(located, keys, sharded.map(Sharding.Cut::indexed));
    }

    private Map<Integer, List<MapOutput>> inputs() {
        Map<Integer, List<MapOutput>> all = new TreeMap<>(shuffled);
        inPlace.forEach((input, listing) -> all.computeIfAbsent(input, _ -> listing.get()));
        return all;
    }
}
