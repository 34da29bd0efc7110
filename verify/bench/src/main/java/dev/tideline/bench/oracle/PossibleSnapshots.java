package dev.tideline.bench.oracle;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * The snapshots that a query may have read. Each is the table at one instant between the query's start and its end: it
 * holds every commit that was visible by then, and any of those that were in flight.
 *
 * @param open the commits that were not yet visible at the start, and were sent before the end
 */
record PossibleSnapshots(long start, List<Commit> open) {
    /** Tries each snapshot, given as the open commits that it holds, until one passes. */
    boolean anyMatch(Predicate<List<Commit>> test) {
        // Commits mostly take effect in the order of their acknowledgements, so this saves most of the search.
        List<Commit> likely =
                open.stream().sorted(Comparator.comparingLong(Commit::visible)).toList();
        for (int count = 0; count <= likely.size(); count++) {
            if (test.test(likely.subList(0, count))) {
                return true;
            }
        }
        return LongStream.concat(
                        LongStream.of(start),
                        open.stream().mapToLong(Commit::sent).filter(sent -> sent > start))
                .anyMatch(instant -> anySubset(
                        open.stream()
                                .filter(commit -> commit.visible() < instant)
                                .toList(),
                        open.stream()
                                .filter(commit -> commit.sent() <= instant && commit.visible() >= instant)
                                .toList(),
                        test));
    }

    void forEach(Consumer<List<Commit>> action) {
        anyMatch(snapshot -> {
            action.accept(snapshot);
            return false;
        });
    }

    private static boolean anySubset(List<Commit> held, List<Commit> inFlight, Predicate<List<Commit>> test) {
        if (inFlight.isEmpty()) {
            return test.test(held);
        }
        List<Commit> rest = inFlight.subList(1, inFlight.size());
        List<Commit> more = new ArrayList<>(held);
        more.add(inFlight.getFirst());
        return anySubset(held, rest, test) || anySubset(more, rest, test);
    }
}
