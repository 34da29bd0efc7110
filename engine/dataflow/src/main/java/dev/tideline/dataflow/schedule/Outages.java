package dev.tideline.dataflow.schedule;

import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitData;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Since when one job's partitions have been out of reach. They go by their holders, since those come and go together. */
final class Outages {
    private final Map<Set<Integer>, Long> since = new HashMap<>();
    private final Set<Set<Integer>> outOfTime = new HashSet<>();

    /** Takes the splits that no replica can do now. */
    void update(List<Split> unreachable, long now) {
        Set<Set<Integer>> current = unreachable.stream()
                .filter(split -> split.work() instanceof SplitData.Scan)
                .map(split -> Set.copyOf(split.replicas()))
                .collect(Collectors.toSet());
        since.keySet().retainAll(current);
        outOfTime.retainAll(current);
        current.forEach(holders -> since.putIfAbsent(holders, now));
    }

    Map<Set<Integer>, Long> nanos(long now) {
        return since.keySet().stream()
                .collect(Collectors.toMap(holders -> holders, holders -> now - since.get(holders)));
    }

    /** If these holders are still out of reach at the next update, the job is to fail. */
    void runOutOfTime(Set<Integer> holders) {
        if (since.containsKey(holders)) {
            outOfTime.add(holders);
        }
    }

    Set<Set<Integer>> outOfTime() {
        return outOfTime;
    }
}
