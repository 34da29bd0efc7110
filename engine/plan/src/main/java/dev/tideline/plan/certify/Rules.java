package dev.tideline.plan.certify;

import static dev.tideline.plan.certify.Verdict.afterRight;
import static dev.tideline.plan.certify.Verdict.atEnd;
import static dev.tideline.plan.certify.Verdict.streams;

import dev.tideline.columns.table.Snapshot;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.PercentileStep;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.EdgeType;
import java.util.List;

/**
 * Why each step streams or waits. A row may leave once more input can neither remove it nor change it.
 * Otherwise it waits for the least input that could: some partitions (a seal), or all (a barrier).
 */
final class Rules {
    private Rules() {}

    static Verdict judge(Plan plan, List<Certificate> inputs, EdgeType type, Snapshot snapshot) {
        return switch (plan) {
            case Plan.Scan _, Plan.RemoteSource _ -> streams("the ledger counts each piece once");
            case Plan.Rows _ -> streams("its rows are constants");
            case Plan.Filter _, Plan.Project _ -> streams("each row is treated on its own");
            case Plan.Union _ -> streams("each row is passed on as it is");
            case Plan.Limit _ -> streams("the first rows to come will do");
            case Plan.Recursion _, Plan.WorkTable _ -> streams("what has been derived stays derived");
            case Plan.Sort sort ->
                Frontiers.ofSort(sort, inputs.getFirst(), snapshot)
                        .orElse(atEnd("any partition may hold the first row"));
            case Plan.Window window ->
                Seals.byPartition(window)
                        .or(() -> Seals.byRange(window, window.partition(), snapshot))
                        .or(() -> JoinedPartitions.seal(window, inputs.getFirst()))
                        .orElse(atEnd("any partition may hold a row of any window"));
            case Plan.Join join -> join(join);
            case Plan.SetOperation tally ->
                switch (tally.kind()) {
                    case INTERSECT -> streams("the lesser of two counts only rises");
                    case EXCEPT -> afterRight("any right row may cancel a left one");
                };
            case Plan.Grouped grouped -> grouping(grouped, inputs.getFirst(), type, snapshot);
        };
    }

    private static Verdict join(Plan.Join join) {
        return switch (join.kind()) {
            case INNER -> streams("a match stays a match");
            case SEMI -> streams("one match is enough");
            case ANTI -> afterRight("only the whole right side shows that there is no match");
            case NOT_IN -> afterRight("a match or a NULL anywhere on the right drops the row");
            case LEFT ->
                Verdict.matchesFirst(
                        "matches leave at once, but only the whole right side shows which rows need padding");
            case FULL ->
                Verdict.matchesFirst("matches leave at once, but each side's padding needs the whole of the other");
        };
    }

    private static Verdict grouping(Plan.Grouped grouped, Certificate input, EdgeType type, Snapshot snapshot) {
        if (grouped.unmergeable().orElse(null) instanceof AggregateCall call) {
            return atEnd("the laws of " + call.function()
                    + " are not proved, so its rows are merged in order, in one place");
        }
        if (PercentileStep.of(grouped).isPresent()) {
            return Seals.byPartition(grouped)
                    .or(() -> JoinedPartitions.seal(grouped, input))
                    .orElse(atEnd("any partition may hold a value that moves a percentile"));
        }
        if (grouped instanceof Plan.Having having && Thresholds.staysTrue(having.condition(), type.motions())) {
            return streams(Thresholds.describe(having, type.motions()) + ", so once true it stays true");
        }
        if (Distances.of(grouped, snapshot).orElse(null) instanceof Verdict unbeaten) {
            return unbeaten;
        }
        if (grouped.keys().isEmpty()) {
            return Frontiers.ofExtremes(grouped, snapshot).orElse(atEnd("every partition adds to its one row"));
        }
        if (grouped instanceof Plan.Aggregate && grouped.calls().isEmpty()) {
            return streams("a key once seen stays seen");
        }
        return Seals.byPartition(grouped)
                .or(() -> Seals.byRange(grouped, grouped.keys(), snapshot))
                .or(() -> Frontiers.ofExtremes(grouped, snapshot))
                .or(() -> JoinedPartitions.seal(grouped, input))
                .or(() -> Seals.byRanges(grouped, snapshot))
                .or(() -> Margins.of(grouped, type.motions(), snapshot))
                .orElse(atEnd(whyItWaits(grouped)));
    }

    private static String whyItWaits(Plan.Grouped grouped) {
        if (!(grouped instanceof Plan.Having)) {
            return "any partition may still change a group's values";
        }
        Plan beneath = grouped.input() instanceof Plan.Project project ? project.input() : grouped.input();
        return beneath instanceof Plan.Join join
                        && join.left() instanceof Plan.Aggregate early
                        && !early.calls().isEmpty()
                ? "its rows are grouped before the join, so that fewer move, and no rule then proves a threshold"
                : "no rule proves that its condition stays true";
    }
}
