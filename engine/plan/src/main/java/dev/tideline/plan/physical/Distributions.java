package dev.tideline.plan.physical;

import static dev.tideline.plan.physical.Distribution.ARBITRARY;
import static dev.tideline.plan.physical.Distribution.REPLICATED;
import static dev.tideline.plan.physical.Distribution.SINGLE;

import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Partitioning;
import dev.tideline.plan.physical.Distribution.Hashed;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** For each operation, the distribution that it needs of its inputs, and the one that it gives. */
final class Distributions {
    private Distributions() {}

    static List<Distribution> required(Operation operation, List<PhysicalNode> inputs) {
        return switch (operation) {
            case Operation.Scan _, Operation.Values _, Operation.WorkTable _, Operation.Partners _ -> List.of();
            case Operation.Filter _, Operation.Project _, Operation.Tile _, Operation.Write _ -> List.of(ARBITRARY);
            case Operation.Union _ ->
                Collections.nCopies(inputs.size(), inputs.getFirst().isOnGateway() ? SINGLE : ARBITRARY);
            case Operation.CoLocatedUnion _ -> List.of(ARBITRARY, ARBITRARY);
            case Operation.Aggregate grouping ->
                List.of(keyed(
                        grouping.inputKeys(),
                        grouping.onSight() != Operation.Aggregate.OnSight.NONE
                                || grouping.seal().isPresent()));
            case Operation.KeysSoFar(var step) ->
                List.of(keyed(Plans.positions(0, step.keys().size()), true));
            case Operation.Window(var step, var seal, var _) ->
                List.of(
                        isRanged(inputs.getFirst())
                                ? new Distribution.Ranged(step.sortKeys())
                                : keyed(step.partition(), seal.isPresent()));
            case Operation.Sort(var step, var _) -> List.of(new Distribution.Ranged(step.keys()));
            case Operation.Limit _ ->
                List.of(
                        inputs.getFirst().operation() instanceof Operation.Sort
                                ? inputs.getFirst().gives()
                                : SINGLE);
            case Operation.OfRanges _, Operation.Narrow _ -> List.of(ARBITRARY);
            case Operation.Best _, Operation.Barrier _ -> List.of(SINGLE);
            case Operation.Join join -> ofJoin(join);
            case Operation.SetOperation(var step) -> {
                List<Integer> row = Plans.positions(0, step.columns().size());
                yield List.of(keyed(row, true), keyed(row, step.kind() == Plan.SetOperation.Kind.INTERSECT));
            }
            case Operation.Recursion _, Operation.RunAhead _ -> List.of(SINGLE, SINGLE);
            case Operation.Rounds rounds -> List.of(keyed(rounds.keys(), true));
            case Operation.FoundRows _ -> List.of();
            case Operation.NewRows(var step) -> Collections.nCopies(2, keyed(step.keys(), true));
            case Operation.Lookup _ ->
                Stream.concat(Stream.of(SINGLE), Stream.generate(() -> ARBITRARY))
                        .limit(inputs.size())
                        .toList();
            case Operation.Exchange exchange -> List.of(leavesGateway(exchange) ? SINGLE : ARBITRARY);
        };
    }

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

    /** Whether its rows come straight from an exchange by ranges, which tells each split what lies in the others. */
    private static boolean isRanged(PhysicalNode input) {
        return input.operation() instanceof Operation.Exchange && input.gives() instanceof Distribution.Ranged;
    }

    private static Distribution keyed(List<Integer> keys, boolean takesPasses) {
        return keys.isEmpty() ? SINGLE : Distribution.shuffledBy(keys, takesPasses);
    }

    private static List<Distribution> ofJoin(Operation.Join join) {
        List<Integer> left =
                join.step().hashableKeys().stream().map(Plan.Join.Key::left).toList();
        List<Integer> right =
                join.step().hashableKeys().stream().map(Plan.Join.Key::right).toList();
        return switch (join.method()) {
            case ON_GATEWAY -> List.of(SINGLE, SINGLE);
            case BROADCAST -> List.of(ARBITRARY, REPLICATED);
            case SHUFFLED, INDEXED ->
                List.of(Distribution.shuffledBy(left, true), Distribution.shuffledBy(right, true));
            case CO_LOCATED, CO_LOCATED_LEFT_FIRST -> List.of(keyed(left, true), keyed(right, false));
        };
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
