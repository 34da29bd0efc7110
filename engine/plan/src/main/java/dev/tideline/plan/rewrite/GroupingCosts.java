package dev.tideline.plan.rewrite;

import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Broadcasts;
import dev.tideline.plan.estimate.Estimates;
import dev.tideline.plan.estimate.Partitioning;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * Finds how far down a chain of joins it pays to take subtotals. Costs are roughly nanoseconds, over all the nodes.
 *
 * @param keys the grouping's, over the joins' columns
 * @param subtotals how many it would need. The columns of a pivot share one.
 */
record GroupingCosts(Estimates estimates, int nodes, Plan.Aggregate grouping, List<Expression> keys, int subtotals) {
    /** For each row. A text counts as several numbers. */
    private static final double HASH = 2;

    private static final double ADD = 3;
    private static final double PROBE = 3;
    private static final double FETCH = 4;
    private static final double BROADCAST_PER_NODE = 30;
    private static final double SHUFFLE = 60;
    private static final int NUMBERS_PER_TEXT = 7;

    /** For each group. */
    private static final double MAKE = 20;

    private static final double MAKE_PER_NUMBER = 10;

    /** Each doubling of a table beyond this many groups adds to the cost of finding one. */
    private static final double CACHED_GROUPS = 4096;

    private static final double MISS_PER_DOUBLING = 4;

    /** Groups that do not stay in one partition are made this many times on each node, and need another stage. */
    private static final double COPIES_PER_NODE = 2;

    private static final double STAGE_PER_NODE = 1_000_000;

    /** Counts of groups are rough, so only a clear gain is believed. */
    private static final double MOST_SHARE_OF_COST = 0.75;

    private static final double SURELY_BROADCAST = Broadcasts.USUAL_MOST_ROWS / 10.0;
    private static final double FEWEST_ROWS = 10_000;
    private static final int MOST_JOINS = 6;

    /** The joins that had best come after the subtotals. Empty if there should be no subtotals. */
    Optional<JoinChain> cheapest(JoinChain shortest, int columnsSummed) {
        Optional<JoinChain> best = Optional.empty();
        double bestGain = 0;
        Optional<JoinChain> chain = Optional.of(shortest);
        for (int joins = 1; joins <= MOST_JOINS && chain.isPresent(); joins++) {
            double gain = Plans.width(chain.get().base()) < columnsSummed ? 0 : gain(chain.get());
            if (gain > bestGain) {
                best = chain;
                bestGain = gain;
            }
            chain = chain.get().longer();
        }
        return best;
    }

    private double gain(JoinChain chain) {
        List<Integer> earlyKeys = chain.baseColumnsUsed(keys);
        double rows = estimates.rows(chain.base());
        if (earlyKeys.isEmpty() || rows < FEWEST_ROWS) {
            return 0;
        }
        double groups = estimates.distinct(chain.base(), earlyKeys);
        double share = groups / rows;
        double mostGroups = share * estimates.rows(chain.top());
        // Within one stage, the joins' keys filter the scan before its rows are grouped.
        boolean isOneStage = partitionsOfGroups(chain.base(), earlyKeys) > 0
                && chain.joins().stream()
                        .allMatch(join -> estimates.rows(join.right()) < SURELY_BROADCAST
                                || BroadcastSmallSide.isCoLocated(join));
        double reaching = isOneStage ? Math.min(1, estimates.rows(chain.top()) / rows) : 1;
        double before = afterBase(chain, 1, mostGroups);
        double after = reaching * grouping(chain.base(), earlyKeys, subtotals, rows, groups)
                + afterBase(chain, share, mostGroups);
        return after < MOST_SHARE_OF_COST * before ? before - after : 0;
    }

    /** The joins and the last grouping, if only this share of the base's rows come to them. */
    private double afterBase(JoinChain chain, double share, double mostGroups) {
        BitSet used = chain.columnsUsed(keys);
        double cost = grouping(
                grouping.input(),
                grouping.keys(),
                grouping.calls().size(),
                share * estimates.rows(chain.top()),
                Math.min(mostGroups, estimates.distinct(grouping.input(), grouping.keys())));
        for (Plan.Join join : chain.joins()) {
            double left = share * estimates.rows(join.left());
            double right = estimates.rows(join.right());
            int fetched = used.get(Plans.width(join.left()), Plans.width(join)).cardinality();
            // Rows with no match are dropped by the scan, with or without subtotals.
            cost += (PROBE + FETCH * fetched) * share * estimates.rows(join);
            if (!BroadcastSmallSide.isCoLocated(join)) {
                cost += Math.min(BROADCAST_PER_NODE * nodes * right, SHUFFLE * (left + right));
            }
        }
        return cost;
    }

    private double grouping(Plan input, List<Integer> columns, int calls, double rows, double groups) {
        List<Type> types = input.types();
        double numbers = 0;
        for (int key : columns) {
            numbers += types.get(key).layout() == Type.Layout.TEXT ? NUMBERS_PER_TEXT : 1;
        }
        int partitions = partitionsOfGroups(input, columns);
        double doublings = Math.log(Math.max(1, groups / Math.max(1, partitions) / CACHED_GROUPS)) / Math.log(2);
        double perRow = HASH * numbers + ADD * calls + MISS_PER_DOUBLING * doublings;
        double perGroup = MAKE + MAKE_PER_NUMBER * (numbers + calls);
        double merging = partitions > 0
                ? 0
                : Math.min(rows, groups * COPIES_PER_NODE * nodes) * perGroup + STAGE_PER_NODE * nodes;
        return rows * perRow + groups * perGroup + merging;
    }

    /** How many partitions the groups are divided among, or zero if a group may be in several. */
    private static int partitionsOfGroups(Plan input, List<Integer> columns) {
        return Partitioning.of(input)
                .filter(lying -> lying.keepsTogether(columns))
                .map(Partitioning::partitions)
                .orElse(0);
    }
}
