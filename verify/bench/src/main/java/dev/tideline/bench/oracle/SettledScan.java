package dev.tideline.bench.oracle;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Groups the settled events in thousands of ways at once. It stores no rows, so the table may be of any size. */
record SettledScan(DayData data) {
    private static final int BATCH_ROWS = 1 << 14;
    private static final int STRETCH_ROWS = 64 * BATCH_ROWS;
    private static final int SAMPLE_ROWS = 1 << 16;

    /** Hands over the groups in rounds that fit in memory, the smallest first. Each round generates the rows again. */
    void inRounds(Collection<EventGrouping> groupings, Consumer<Map<EventGrouping, GroupedEvents>> out) {
        Events sample = data.sample(SAMPLE_ROWS);
        Map<EventGrouping, Double> bytes = groupings.parallelStream()
                .collect(Collectors.toMap(grouping -> grouping, grouping -> estimateBytes(grouping, sample)));
        List<EventGrouping> round = new ArrayList<>();
        double used = 0;
        for (var entry : bytes.entrySet().stream()
                .sorted(Comparator.comparingDouble(Map.Entry::getValue))
                .toList()) {
            round.add(entry.getKey());
            used += entry.getValue();
            if (used > Runtime.getRuntime().maxMemory() / 3.0) {
                out.accept(scan(round));
                round.clear();
                used = 0;
            }
        }
        if (!round.isEmpty()) {
            out.accept(scan(round));
        }
    }

    private double estimateBytes(EventGrouping grouping, Events sample) {
        double rows = (double) sample.select(grouping.conditions()).length / SAMPLE_ROWS * data.settledRows();
        double keys = grouping.keys().stream()
                .mapToDouble(key -> (double) key.maxDistinct)
                .reduce(1, (left, right) -> left * right);
        return Math.min(rows, keys)
                * 10
                * (1 + grouping.keys().size() + grouping.measures().size());
    }

    private Map<EventGrouping, GroupedEvents> scan(List<EventGrouping> groupings) {
        Map<EventGrouping, GroupedEvents> result =
                groupings.stream().collect(Collectors.toMap(grouping -> grouping, GroupedEvents::new));
        List<GroupedEvents> all = List.copyOf(result.values());
        for (long first = 0; first < data.settledRows(); first += STRETCH_ROWS) {
            List<Events> stretch = generate(first, Math.min(first + STRETCH_ROWS, data.settledRows()));
            all.parallelStream().forEach(groups -> stretch.forEach(groups::add));
        }
        return result;
    }

    private List<Events> generate(long from, long to) {
        return LongStream.range(0, Math.ceilDiv(to - from, BATCH_ROWS))
                .parallel()
                .map(batch -> from + batch * BATCH_ROWS)
                .mapToObj(first -> data.events(first, (int) Math.min(BATCH_ROWS, to - first)))
                .toList();
    }
}
