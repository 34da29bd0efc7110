package dev.tideline.suite;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Notes which classes ran beside each other. */
final class Neighbours {
    private final Map<TestClass, Set<String>> ofRunning = new HashMap<>();

    synchronized void started(TestClass test) {
        Set<String> met = new LinkedHashSet<>();
        ofRunning.forEach((other, itsNeighbours) -> {
            met.add(other.simpleName());
            itsNeighbours.add(test.simpleName());
        });
        ofRunning.put(test, met);
    }

    synchronized List<String> ended(TestClass test) {
        return List.copyOf(Objects.requireNonNull(ofRunning.remove(test)));
    }
}
