package dev.tideline.plan.certify;

import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Prospect;
import dev.tideline.plan.certificate.Release;
import dev.tideline.plan.certificate.Wait;
import dev.tideline.plan.estimate.Partitioning;
import java.util.List;
import java.util.Optional;

/**
 * Follows a partition key up a plan, to see whether the frontier will release a step's rows partition by partition. A
 * joined row belongs to the partition of its left row. A join on the partition keys of both sides needs only a part of
 * its right input, and any other needs the whole.
 *
 * @param awaitsWholeTable whether some row may need a whole table all the same
 */
record Confinement(Partitioning partitioning, boolean awaitsWholeTable) {
    /** For a grouping or a window, if one partition owns each of its keys. */
    static Optional<Forecast> ofKeys(Plan step, Certificate input) {
        String noun = step instanceof Plan.Window ? "window" : "group";
        String sealed = PartitionKeys.of(step).isEmpty()
                ? "its keys hold the partition key, so one partition of each table owns each " + noun
                : step instanceof Plan.Window
                        ? "it is partitioned by the partition key, so one partition owns each window"
                        : "its keys hold the partition key, so one partition owns each group";
        return of(input)
                .filter(rows -> rows.partitioning.keepsTogether(keysOf(step)))
                .map(rows -> rows.awaitsWholeTable
                        ? new Forecast(
                                Prospect.PARTITIONS,
                                Wait.BARRIER,
                                "a " + noun
                                        + " needs only its own partition, but perhaps all of a table that is joined to it")
                        : new Forecast(Prospect.PARTITIONS, Wait.SEALED, sealed));
    }

    /** For an anti join or a left join, if a row's partners are all in its own partition. */
    static Optional<Forecast> ofPartners(Plan.Join join, List<Certificate> inputs) {
        return of(inputs.getFirst())
                .flatMap(left -> left.partners(join, inputs.getLast()))
                .filter(right -> !right.awaitsWholeTable)
                .map(_ -> new Forecast(Prospect.NONE, Wait.SEALED, "a row can match only in its own partition"));
    }

    /** Empty if the rows have lost the partition key, or some of a partition's may be held back once it has been read. */
    private static Optional<Confinement> of(Certificate step) {
        Plan plan = step.plan();
        return switch (plan) {
            case Plan.Scan scan
            when scan.table().partitions() > 1 ->
                Partitioning.of(scan).map(partitioning -> new Confinement(partitioning, false));
            case Plan.Filter _, Plan.Project _ -> of(step.inputs().getFirst()).flatMap(rows -> rows.through(plan));
            case Plan.Grouped _, Plan.Window _
            when !(step.release() instanceof Release.AtEnd) ->
                of(step.inputs().getFirst())
                        .filter(rows -> rows.partitioning.keepsTogether(keysOf(plan)))
                        .flatMap(rows -> rows.through(plan));
            case Plan.Union _ ->
                step.inputs().stream()
                        .map(Confinement::of)
                        .reduce((left, right) -> left.flatMap(first -> right.flatMap(first::unitedWith)))
                        .orElseThrow();
            // A full join pads left columns too, and those NULLs come from every partition.
            case Plan.Join join
            when join.kind() != JoinKind.FULL && !recurses(join.right()) ->
                of(step.inputs().getFirst())
                        .flatMap(left -> left.joined(join, step.inputs().getLast()));
            default -> Optional.empty();
        };
    }

    static boolean recurses(Plan plan) {
        return plan instanceof Plan.Recursion
                || plan instanceof Plan.WorkTable
                || plan.inputs().stream().anyMatch(Confinement::recurses);
    }

    private Optional<Confinement> through(Plan step) {
        return partitioning.through(step).map(after -> new Confinement(after, awaitsWholeTable));
    }

    private Optional<Confinement> unitedWith(Confinement other) {
        return partitioning
                .sharedWith(other.partitioning)
                .map(shared -> new Confinement(shared, awaitsWholeTable || other.awaitsWholeTable));
    }

    private Optional<Confinement> joined(Plan.Join join, Certificate right) {
        boolean whole =
                partners(join, right).map(Confinement::awaitsWholeTable).orElseGet(() -> Certifier.readsTable(right));
        return new Confinement(partitioning, awaitsWholeTable || whole).through(join);
    }

    private Optional<Confinement> partners(Plan.Join join, Certificate right) {
        return of(right).filter(rows -> partitioning.linesUp(rows.partitioning, join.hashableKeys()));
    }

    private static List<Integer> keysOf(Plan step) {
        return step instanceof Plan.Window window ? window.partition() : ((Plan.Grouped) step).keys();
    }
}
