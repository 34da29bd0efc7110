package dev.tideline.plan.check;

import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Release;
import java.util.List;
import java.util.stream.IntStream;

/** Checks a seal by partition: the columns that it names must say which partition each of the step's rows comes from. */
final class PartitionCheck {
    private PartitionCheck() {}

    /** @param keys for each part of the partition key, the column of the step's first input that is claimed to hold it */
    static boolean holds(Certificate step, List<Integer> keys) {
        Certificate input = step.inputs().getFirst();
        return sourceOf(input) instanceof Plan.Scan scan
                && !keys.isEmpty()
                && keys.size() == scan.table().partitionKey().size()
                && IntStream.range(0, keys.size()).allMatch(part -> holdsPart(input, keys.get(part), part))
                && (!(step.plan() instanceof Plan.Join) || matchesWithinPartition(step));
    }

    /** Tables with unlike numbers of partitions put equal keys in different ones. For NOT IN, any NULL is a match. */
    private static boolean matchesWithinPartition(Certificate step) {
        Plan.Join join = (Plan.Join) step.plan();
        Certificate left = step.inputs().getFirst();
        Certificate right = step.inputs().getLast();
        return join.kind() != JoinKind.NOT_IN
                && sourceOf(left) instanceof Plan.Scan first
                && sourceOf(right) instanceof Plan.Scan second
                && areAlike(first, second)
                && IntStream.range(0, first.table().partitionKey().size())
                        .allMatch(part -> join.keys().stream()
                                .anyMatch(key ->
                                        holdsPart(left, key.left(), part) && holdsPart(right, key.right(), part)));
    }

    private static boolean areAlike(Plan.Scan first, Plan.Scan second) {
        return first.table().partitions() == second.table().partitions()
                && first.table().partitionKey().size()
                        == second.table().partitionKey().size();
    }

    /** The leftmost scan, if no step on the way holds a partition's rows back once that has been read. Else null. */
    private static Plan sourceOf(Certificate step) {
        boolean prompt = step.release() instanceof Release.AtOnce || step.release() instanceof Release.ByPartition;
        return switch (step.plan()) {
            case Plan.Scan scan when prompt -> scan;
            case Plan.Filter _, Plan.Project _, Plan.Grouped _, Plan.Window _
            when prompt -> sourceOf(step.inputs().getFirst());
            case Plan.Union _
            when prompt
                    && sourceOf(step.inputs().getFirst()) instanceof Plan.Scan first
                    && step.inputs().stream()
                            .skip(1)
                            .allMatch(input -> sourceOf(input) instanceof Plan.Scan other && areAlike(first, other)) ->
                first;
            // Unless it is sealed itself, the seal above it also waits for the whole of its right input.
            case Plan.Join join
            when join.kind() != JoinKind.FULL
                    && !(step.release() instanceof Release.AtEnd)
                    && SealCheck.endsWithItsPieces(join.right()) ->
                sourceOf(step.inputs().getFirst());
            default -> null;
        };
    }

    /** Whether a column of the step equals this part of the partition key of the stored row that it comes from. */
    private static boolean holdsPart(Certificate step, int column, int part) {
        if (step.plan() instanceof Plan.Scan scan) {
            return column >= 0
                    && column < scan.ordinals().size()
                    && scan.ordinals()
                            .get(column)
                            .equals(scan.table().partitionKey().get(part));
        }
        Certificate input = step.inputs().getFirst();
        int width = input.plan().columns().size();
        return switch (step.plan()) {
            case Plan.Filter _ -> holdsPart(input, column, part);
            case Plan.Union _ -> step.inputs().stream().allMatch(each -> holdsPart(each, column, part));
            case Plan.Project project ->
                column >= 0
                        && column < project.expressions().size()
                        && project.expressions().get(column) instanceof Reference copy
                        && holdsPart(input, copy.column(), part);
            case Plan.Grouped grouped ->
                column >= 0
                        && column < grouped.keys().size()
                        && holdsPart(input, grouped.keys().get(column), part);
            case Plan.Window window ->
                column < width
                        && holdsPart(input, column, part)
                        && window.partition().stream().anyMatch(key -> holdsPart(input, key, part));
            case Plan.Join _ when column < width -> holdsPart(input, column, part);
            // An outer join's right key is NULL in padded rows, whichever partition they come from.
            case Plan.Join join ->
                join.kind() == JoinKind.INNER
                        && join.keys().stream()
                                .anyMatch(key -> width + key.right() == column && holdsPart(input, key.left(), part));
            default -> false;
        };
    }
}
