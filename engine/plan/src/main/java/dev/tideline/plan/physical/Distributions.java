package dev.tideline.plan.physical;

import static dev.tideline.plan.physical.Distribution.ARBITRARY;
import static dev.tideline.plan.physical.Distribution.REPLICATED;
import static dev.tideline.plan.physical.Distribution.SINGLE;

import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Partitioning;
import dev.tideline.plan.physical.Distribution.Hashed;
import java.util.List;

/** For each operation, the distribution that it gives. */
final class Distributions {
    private Distributions() {}

    static Distribution given(Operation operation, List<PhysicalNode> inputs) {
        return switch (operation) {
            case Operation.Scan scan -> ofScan(scan);
            case Operation.Exchange exchange -> exchange.to();
            case Operation.Partners _ -> REPLICATED;
            case Operation.Narrow _ -> ARBITRARY;
            case Operation.Rounds rounds -> rounds.eager() ? ARBITRARY : Distribution.shuffledBy(rounds.keys(), false);
            case Operation.FoundRows found -> Distribution.shuffledBy(found.keys(), true);
            case Operation.NewRows _ -> inputs.getLast().gives();
            case Operation.Values _,
                    Operation.WorkTable _,
                    Operation.Recursion _,
                    Operation.RunAhead _,
                    Operation.Lookup _,
                    Operation.Best _,
                    Operation.Barrier _,
                    Operation.Write _ -> SINGLE;
            case Operation.Tile _, Operation.Sort _, Operation.Limit _, Operation.OfRanges _ ->
                inputs.getFirst().gives();
            case Operation.Filter(var step) -> through(step, inputs.getFirst().gives());
            case Operation.Unnest(var step) -> through(step, inputs.getFirst().gives());
            case Operation.Project(var step) -> through(step, inputs.getFirst().gives());
            // A group, or a window, leaves in one pass, however its rows came.
            case Operation.Aggregate grouping ->
                inOnePass(
                        grouping.mergesStates()
                                ? inputs.getFirst().gives()
                                : through(grouping.step(), inputs.getFirst().gives()));
            case Operation.Window _ -> inOnePass(inputs.getFirst().gives());
            case Operation.Union _, Operation.SetOperation _, Operation.KeysSoFar _ ->
                inputs.getFirst().isOnGateway() ? SINGLE : ARBITRARY;
            case Operation.CoLocatedUnion _ ->
                inputs.getFirst().gives() instanceof Hashed left
                                && inputs.getLast().gives() instanceof Hashed right
                        ? left.partitioning()
                                .sharedWith(right.partitioning())
                                .<Distribution>map(both -> new Hashed(both, left.inPasses() || right.inPasses()))
                                .orElse(ARBITRARY)
                        : ARBITRARY;
            case Operation.Join join -> ofJoin(join, inputs.getFirst(), inputs.getLast());
        };
    }

    static boolean leavesGateway(Operation.Exchange exchange) {
        return exchange.to().equals(REPLICATED) || exchange.to().equals(ARBITRARY);
    }

    private static Distribution ofJoin(Operation.Join join, PhysicalNode left, PhysicalNode right) {
        Distribution kept = through(join.step(), left.gives());
        return switch (join.method()) {
            case ON_GATEWAY -> SINGLE;
            // The rows of a hot key are shared among several reducers.
            case SHUFFLED, INDEXED -> ARBITRARY;
            case CO_LOCATED, CO_LOCATED_LEFT_FIRST -> kept;
            case BROADCAST ->
                kept instanceof Hashed hashed && right.operation() instanceof Operation.Exchange side && side.eager()
                        ? new Hashed(hashed.partitioning(), true)
                        : kept;
        };
    }

    private static Distribution ofScan(Operation.Scan read) {
        return read.cut() instanceof Operation.Scan.ByKey
                ? Partitioning.of(Plans.select(read.scan(), read.kept()))
                        .<Distribution>map(partitioning -> new Hashed(partitioning, false))
                        .orElse(ARBITRARY)
                : ARBITRARY;
    }

    /** Rows stay where they are, but the step may move the columns of their key, or drop them. */
    private static Distribution through(Plan step, Distribution input) {
        return input instanceof Hashed(Partitioning partitioning, boolean inPasses)
                ? partitioning
                        .through(step)
                        .<Distribution>map(after -> new Hashed(after, inPasses))
                        .orElse(ARBITRARY)
                : input instanceof Distribution.Ranged ? ARBITRARY : input;
    }

    private static Distribution inOnePass(Distribution rows) {
        return rows instanceof Hashed hashed ? new Hashed(hashed.partitioning(), false) : rows;
    }
}
