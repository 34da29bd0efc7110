package dev.tideline.plan.certify;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Plan;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Release;
import dev.tideline.plan.certificate.Wait;
import dev.tideline.plan.estimate.Bounds;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Finds extremes and sorts whose rows can leave because nothing in an unmerged segment could beat them. */
final class Frontiers {
    private Frontiers() {}

    static Optional<Verdict> ofExtremes(Plan.Grouped grouped, Snapshot snapshot) {
        if (grouped.calls().isEmpty() || !givesRowsAsTheyCome(grouped.input())) {
            return Optional.empty();
        }
        List<Integer> ordinals = new ArrayList<>();
        for (AggregateCall call : grouped.calls()) {
            if (call.function() == BuiltIn.BOOL_OR || call.function() == BuiltIn.BOOL_AND) {
                ordinals.add(Release.ByBounds.TRUTH);
            } else if (call.function() == BuiltIn.MIN || call.function() == BuiltIn.MAX) {
                clustered(grouped.input(), call.arguments().getFirst(), true, snapshot)
                        .ifPresent(ordinals::add);
            }
        }
        return ordinals.size() < grouped.calls().size()
                ? Optional.empty()
                : Optional.of(verdict(
                        ordinals,
                        "any partition may matter, though a group leaves once nothing unmerged can beat its values"));
    }

    static Optional<Verdict> ofSort(Plan.Sort sort, Certificate input, Snapshot snapshot) {
        return sort.keys().stream()
                .findFirst()
                .flatMap(key -> clustered(sort.input(), key.column(), !key.nullsFirst(), snapshot)
                        .map(List::of)
                        .or(() -> sealed(input, key, snapshot)))
                .map(ordinals -> verdict(
                        ordinals,
                        "any partition may hold the last row, though one leaves once nothing unmerged can precede it"));
    }

    /** The table columns whose ranges seal the groups by this key. Groups before every unmerged range have all left. */
    private static Optional<List<Integer>> sealed(Certificate input, SortKey key, Snapshot snapshot) {
        return OverGroups.of(input, key.column())
                .map(groups ->
                        groups.scans().stream().map(Release.ByRange::ordinal).toList())
                .filter(ordinals ->
                        !key.nullsFirst() || haveNoNulls(OverGroups.scansOfKeys(input.plan()), ordinals, snapshot));
    }

    private static boolean haveNoNulls(List<Plan.Scan> scans, List<Integer> ordinals, Snapshot snapshot) {
        return IntStream.range(0, scans.size())
                .allMatch(scan -> Bounds.table(snapshot, scans.get(scan))
                        .filter(table -> table.statistics(ordinals.get(scan)).nulls() == 0)
                        .isPresent());
    }

    /** Over any other step, the rows would mostly come at the end anyway. */
    private static boolean givesRowsAsTheyCome(Plan plan) {
        return switch (plan) {
            case Plan.Scan _ -> true;
            case Plan.Filter _, Plan.Project _, Plan.Join _, Plan.Union _ ->
                plan.inputs().stream().anyMatch(Frontiers::givesRowsAsTheyCome);
            default -> false;
        };
    }

    private static Verdict verdict(List<Integer> ordinals, String because) {
        return new Verdict(new Release.ByBounds(ordinals), Wait.BARRIER, because);
    }

    /** The table column that this one copies, if some segment's values all come before another's. */
    private static Optional<Integer> clustered(Plan plan, int column, boolean mayBeNull, Snapshot snapshot) {
        return StoredColumns.copiedBy(plan, column)
                .filter(ordinal -> StoredColumns.scanBeneath(plan)
                        .flatMap(scan -> Bounds.table(snapshot, scan))
                        .filter(table -> mayBeNull || table.statistics(ordinal).nulls() == 0)
                        .filter(table -> StoredColumns.isClustered(table, ordinal))
                        .isPresent());
    }
}
