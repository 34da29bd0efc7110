package dev.tideline.bench.where;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How far each machine's clock is ahead of the usual one. Work takes about as long from one node to another as back, at best, so half
 * the difference between the two least delays is that between their clocks.
 */
record ClockOffsets(Map<Integer, Long> aheadMicros) {
    private record Way(int from, int to) {}

    static ClockOffsets of(List<QueryRun> runs) {
        Map<Way, Long> leastDelays = new HashMap<>();
        for (QueryRun run : runs) {
            for (JobLine job : run.jobs()) {
                leastDelays.merge(
                        new Way(job.gateway(), job.node()),
                        job.start() - run.query().seatedAt(),
                        Math::min);
            }
        }
        Map<Integer, List<Long>> leads = new HashMap<>();
        leastDelays.forEach((way, there) -> {
            Long back = leastDelays.get(new Way(way.to, way.from));
            if (back != null) {
                leads.computeIfAbsent(way.to, _ -> new ArrayList<>()).add((there - back) / 2);
            }
        });
        Map<Integer, Long> ahead = new HashMap<>();
        leads.forEach((node, overEachPeer) ->
                ahead.put(node, overEachPeer.stream().sorted().toList().get(overEachPeer.size() / 2)));
        return new ClockOffsets(ahead);
    }

    QueryRun aligned(QueryRun run) {
        long gateway = aheadMicros.getOrDefault(run.query().gateway(), 0L);
        return new QueryRun(
                run.query(),
                run.jobs().stream()
                        .map(job -> job.shifted(gateway - aheadMicros.getOrDefault(job.node(), 0L)))
                        .toList());
    }
}
