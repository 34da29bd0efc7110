package dev.tideline.catalog.state;

import dev.tideline.columns.SqlState;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * How many of its entries each run of a node has saved to the audit trail. They are numbered, and a batch moves the count in its own
 * commit. So it may be sent again after any doubt, even by a later run. It is apart from {@link Users}, since it changes so often. Immutable.
 *
 * @param byNode the latest to have saved any come first
 */
public record AuditProgress(Map<Integer, List<Run>> byNode) {
    public static final AuditProgress NONE = new AuditProgress(Map.of());

    /** Each start saves what the earlier runs have left, so only a disk from long ago has a file of one that is forgotten. */
    private static final int RUNS_OF_A_NODE = 16;

    public record Run(long id, long saved) {}

    public AuditProgress {
        byNode = sorted(byNode);
    }

    public long savedBy(int node, long run) {
        return runsOf(node)
                .filter(each -> each.id() == run)
                .mapToLong(Run::saved)
                .findAny()
                .orElse(0);
    }

    AuditProgress after(TransactionStep.CountAudited batch) {
        if (savedBy(batch.node(), batch.run()) > batch.from()) {
            throw new Refusal(SqlState.CONCURRENT_CHANGE, "some of these entries are in the audit trail already");
        }
        List<Run> runs = Stream.concat(
                        Stream.of(new Run(batch.run(), batch.to())),
                        runsOf(batch.node()).filter(each -> each.id() != batch.run()))
                .limit(RUNS_OF_A_NODE)
                .toList();
        return new AuditProgress(sorted(byNode).plus(batch.node(), runs));
    }

    private Stream<Run> runsOf(int node) {
        return byNode.getOrDefault(node, List.of()).stream();
    }

    private static PSortedMap<Integer, List<Run>> sorted(Map<Integer, List<Run>> map) {
        return map instanceof PSortedMap<Integer, List<Run>> sorted ? sorted : TreePMap.from(map);
    }
}
