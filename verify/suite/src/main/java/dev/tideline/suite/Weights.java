package dev.tideline.suite;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The share of the machine that each class is given, from weights.txt. */
record Weights(Map<String, Weight> byName) {
    private static final Weight UNLISTED = new Weight(2, 1, Kind.PLAIN);

    enum Kind {
        PLAIN,
        SIMULATION,
        TIMED
    }

    /** Cores and memory count the processes that the class starts too. Only a timed class's cores are enforced. */
    record Weight(int cores, int gigabytes, Kind kind) {
        boolean isSimulation() {
            return kind == Kind.SIMULATION;
        }
    }

    static Weights read(Path file) throws IOException {
        Map<String, Weight> byName = new HashMap<>();
        for (String line : Files.readAllLines(file)) {
            if (!line.isBlank() && !line.startsWith("#")) {
                List<String> fields = List.of(line.split(" +", 4));
                var weight = new Weight(
                        Integer.parseInt(fields.get(1)),
                        Integer.parseInt(fields.get(2)),
                        fields.size() > 3 ? Kind.valueOf(fields.get(3).toUpperCase(Locale.ROOT)) : Kind.PLAIN);
                byName.put(fields.getFirst(), weight);
            }
        }
        return new Weights(byName);
    }

    Weight of(TestClass test) {
        return byName.getOrDefault(test.simpleName(), byName.getOrDefault(test.module(), UNLISTED));
    }
}
