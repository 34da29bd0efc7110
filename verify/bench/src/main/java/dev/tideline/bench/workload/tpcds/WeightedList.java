package dev.tideline.bench.workload.tpcds;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;

/** One of the generator's weighted lists, such as the counties. Rows, fields and weights are numbered from 1, as in the templates. */
record WeightedList(List<Entry> entries) {
    /** The generator's files, where the templates have other names for them. */
    private static final Map<String, String> FILES = Map.of(
            "fips_county", "fips",
            "gender", "genders",
            "marital_status", "marital_statuses",
            "i_manager_id", "item_manager_id");

    private static final Map<String, WeightedList> READ = new ConcurrentHashMap<>();

    record Entry(List<String> fields, List<String> weights) {}

    static WeightedList named(String name) {
        return READ.computeIfAbsent(FILES.getOrDefault(name, name), WeightedList::read);
    }

    private static WeightedList read(String file) {
        return new WeightedList(Tpcds.resource("/io/trino/tpcds/distribution/" + file + ".dst")
                .lines()
                .filter(line -> !line.isBlank() && !line.startsWith("--"))
                .map(line -> line.split(":"))
                .map(halves -> new Entry(split(halves[0]), split(halves[1])))
                .toList());
    }

    private static List<String> split(String list) {
        return List.of(list.strip().split("\\s*,\\s*"));
    }

    String member(int row, int field) {
        return entries.get(row - 1).fields().get(field - 1);
    }

    String draw(int field, int weight, RandomGenerator random) {
        int[] weights = entries.stream()
                .mapToInt(entry -> Integer.parseInt(entry.weights().get(weight - 1)))
                .toArray();
        int left = random.nextInt(Arrays.stream(weights).sum());
        int row = 0;
        while (left >= 0) {
            left -= weights[row++];
        }
        return member(row, field);
    }
}
