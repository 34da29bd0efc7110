package dev.tideline.suite;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The share of the machine that each class is given, from weights.txt. */
record Weights(Map<String, Weight> byName) {
    private static final Weight UNLISTED = new Weight(2, 1, false);

    /** Cores and memory count the processes that the class starts too. They are reserved, and not enforced. */
    record Weight(int cores, int gigabytes, boolean isSimulation) {}

    static Weights read(Path file) throws IOException {
        Map<String, Weight> byName = new HashMap<>();
        for (String line : Files.readAllLines(file)) {
            if (!line.isBlank() && !line.startsWith("#")) {
                List<String> fields = List.of(line.split(" +", 4));
                var weight = new Weight(
                        Integer.parseInt(fields.get(1)),
                        Integer.parseInt(fields.get(2)),
                        fields.contains("simulation"));
                byName.put(fields.getFirst(), weight);
            }
        }
        return new Weights(byName);
    }

    Weight of(TestClass test) {
        return byName.getOrDefault(test.simpleName(), byName.getOrDefault(test.module(), UNLISTED));
    }
}
