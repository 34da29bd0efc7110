package dev.tideline.dataflow.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** For each of a job's shuffled inputs, the pieces that make it up, as now located. */
public record Shuffled(Map<Integer, List<Piece.Location>> inputs) {
    public static final Shuffled NOTHING = new Shuffled(Map.of());

    public Stream<Piece.Location> all() {
        return inputs.values().stream().flatMap(List::stream);
    }

    /** Only the pieces that can have rows for these units. Every input stays, even if it has none. */
    public Shuffled neededBy(Stream<Work> units) {
        if (inputs.isEmpty()) {
            return this;
        }
        List<Work.Buckets> ranges = joined(units);
        Map<Integer, List<Piece.Location>> needed = new TreeMap<>();
        inputs.forEach((input, pieces) -> needed.put(
                input,
                pieces.stream()
                        .filter(piece -> ranges.stream().anyMatch(range -> range.needs(input, piece)))
                        .toList()));
        return new Shuffled(needed);
    }

    /** Neighbouring units as one, so that there are few to try each piece against. */
    private static List<Work.Buckets> joined(Stream<Work> units) {
        List<Work.Buckets> ranges = new ArrayList<>();
        for (Work unit : units.toList()) {
            if (unit instanceof Work.Buckets next) {
                boolean follows = !ranges.isEmpty()
                        && ranges.getLast().to() == next.from()
                        && ranges.getLast().share().equals(next.share());
                ranges.add(follows ? new Work.Buckets(ranges.removeLast().from(), next.to(), next.share(), 0) : next);
            }
        }
        return ranges;
    }
}
