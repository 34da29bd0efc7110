package dev.tideline.plan.certify;

import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Release;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A column that is a plain copy of the key by whose range a grouping is sealed, as the day is in
 * {@code GROUP BY day ORDER BY day}.
 *
 * @param between the filters and projections above the grouping, lowest first
 */
public record OverGroups(Certificate grouping, List<Release.ByRange> scans, List<Plan> between) {
    public static Optional<OverGroups> of(Certificate step, int column) {
        return switch (step.plan()) {
            case Plan.Grouped grouping
            when step.release() instanceof Release.ByRange seal && seal.key() == column ->
                StoredColumns.scanBeneath(grouping.input()).map(_ -> new OverGroups(step, List.of(seal), List.of()));
            case Plan.Grouped _
            when step.release() instanceof Release.ByRanges(List<Release.ByRange> scans)
                    && scans.getFirst().key() == column -> Optional.of(new OverGroups(step, scans, List.of()));
            case Plan.Filter filter -> of(step.inputs().getFirst(), column).map(below -> below.then(filter));
            case Plan.Project project
            when project.expressions().get(column) instanceof Reference copied ->
                of(step.inputs().getFirst(), copied.column()).map(below -> below.then(project));
            default -> Optional.empty();
        };
    }

    /** The scans that give the keys: those of a union's every input, and of a join's left one. */
    public static List<Plan.Scan> scansOfKeys(Plan plan) {
        return switch (plan) {
            case Plan.Scan scan -> List.of(scan);
            case Plan.Union union ->
                union.inputs().stream()
                        .flatMap(input -> scansOfKeys(input).stream())
                        .toList();
            default -> scansOfKeys(plan.inputs().getFirst());
        };
    }

    private OverGroups then(Plan step) {
        return new OverGroups(
                grouping,
                scans,
                Stream.concat(between.stream(), Stream.of(step)).toList());
    }
}
