package dev.tideline.dataflow.seal;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Plan;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.certificate.Release;
import dev.tideline.plan.physical.Operation;
import java.util.List;
import java.util.Optional;

/** Makes the seal that a release calls for. Its conditions are over a grouping's groups, or another step's input rows. */
public final class SealFactory {
    private SealFactory() {}

    public static Seal of(Operation.Sealable operation, List<ScannedSplits> scans) {
        Plan step = operation.step();
        ScannedSplits only = scans.getFirst();
        return switch (operation.seal().orElseThrow()) {
            case Release.ByPartition(List<Integer> keys) ->
                new ClosedPartitions(keys.stream().map(key -> key(step, key)).toList(), only);
            case Release.ByRange range -> new RangeSeal(key(step, range.key()), List.of(range), scans);
            case Release.ByRanges(var ranges) when step instanceof Plan.Sort sort -> sortedGroups(sort, ranges, scans);
            case Release.ByRanges(var ranges) ->
                new RangeSeal(key(step, ranges.getFirst().key()), ranges, scans);
            case Release.ByBounds bounds when step instanceof Plan.Sort sort -> sortedRows(sort, bounds, only);
            case Release.ByBounds bounds -> new ExtremeSeal((Plan.Grouped) step, bounds, only.segmentOfEachSplit());
            case Release.ByMargin margin -> new MarginSeal((Plan.Having) step, margin, only);
            case Release.AtOnce _, Release.AtEnd _, Release.AfterRight _, Release.MatchesFirst _, Release.ByPending _ ->
                throw new IllegalArgumentException("Not a seal: " + operation.seal());
        };
    }

    private static Seal sortedRows(Plan.Sort sort, Release.ByBounds bounds, ScannedSplits scan) {
        SortKey first = sort.keys().getFirst();
        UnmergedBound bound =
                new UnmergedBound(bounds.ordinals().getFirst(), first.descending(), scan.segmentOfEachSplit());
        return splits -> {
            bound.merged(splits);
            // A tie could still be preceded, by a later key.
            return Optional.of(bound.unbeaten(key(sort, 0), false));
        };
    }

    /** The grouping beneath follows the same ranges, and has let go of every group that precedes them all. */
    private static Seal sortedGroups(Plan.Sort sort, List<Release.ByRange> ranges, List<ScannedSplits> scans) {
        RangeSeal groups = new RangeSeal(key(sort, 0), ranges, scans);
        return splits -> groups.after(splits)
                .map(_ -> groups.precedesUnmerged(sort.keys().getFirst().descending()));
    }

    /** One of the step's keys, as a column of the rows that a seal's conditions are tried on. */
    private static Expression key(Plan step, int position) {
        return switch (step) {
            case Plan.Sort sort ->
                Expressions.references(sort.columns())
                        .get(sort.keys().get(position).column());
            case Plan.Window window ->
                Expressions.references(window.columns()).get(window.partition().get(position));
            default -> Expressions.references(step.columns()).get(position);
        };
    }
}
