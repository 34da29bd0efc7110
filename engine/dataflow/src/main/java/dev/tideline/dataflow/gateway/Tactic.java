package dev.tideline.dataflow.gateway;

import dev.tideline.plan.physical.Distribution;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.OutputForm;
import dev.tideline.plan.physical.PhysicalNode;
import dev.tideline.plan.physical.PhysicalPlan;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;

/** The ways of running a query that depend on the size and the place of its data, which {@code system.queries} lists. */
public enum Tactic {
    BROADCAST,
    SHUFFLE,

    /** A sort, a limit or a window was cut into ranges. */
    RANGES,
    /** Workers kept only the first rows of each key. */
    TOP_PER_KEY,
    /** Workers kept only the values near a percentile. */
    BRACKETS,
    CO_PARTITIONED_JOIN,

    /** Partitions were cut into ranges of their keys, each finished where it lies. */
    KEY_RANGES,
    /** Rows may leave once the partitions or segments that could affect them are in. */
    SEAL,
    /** A recursion went to its edges. */
    LOOKUP,
    /** Workers stored the result. */
    WRITE,
    /** A recursion kept its rows on the workers. */
    ROUNDS,
    /** The gateway wrote to its disk. */
    SPILL,
    START_OVER;

    /** Those that the plan itself shows. */
    public static Set<Tactic> of(PhysicalPlan plan) {
        Set<Tactic> tactics = EnumSet.noneOf(Tactic.class);
        for (PhysicalNode node : plan.root().subtree()) {
            if (node.operation() instanceof Operation.Exchange exchange
                    && exchange.form() instanceof OutputForm.TopPerKey) {
                tactics.add(TOP_PER_KEY);
            }
            switch (node.operation()) {
                case Operation.Exchange exchange
                when exchange.to() instanceof Distribution.Replicated -> tactics.add(BROADCAST);
                case Operation.Exchange exchange
                when exchange.to() instanceof Distribution.Hashed -> tactics.add(SHUFFLE);
                case Operation.Exchange exchange
                when exchange.to() instanceof Distribution.Ranged -> tactics.add(RANGES);
                case Operation.Join join when join.method().isCoLocated() -> tactics.add(CO_PARTITIONED_JOIN);
                case Operation.Scan scan when scan.cut() instanceof Operation.Scan.KeyRanges -> tactics.add(KEY_RANGES);
                case Operation.Sealable step
                when step.seal().filter(seal -> seal.prospect().exists()).isPresent() -> tactics.add(SEAL);
                case Operation.Narrow _ -> tactics.add(BRACKETS);
                case Operation.Write _ -> tactics.add(WRITE);
                case Operation.Lookup _ -> tactics.add(LOOKUP);
                case Operation.Rounds _ -> tactics.add(ROUNDS);
                default -> {}
            }
        }
        return tactics;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
