package dev.tideline.plan.certify;

import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Release;
import dev.tideline.plan.certificate.Wait;
import dev.tideline.plan.estimate.Partitioning;
import java.util.List;
import java.util.Optional;

/**
 * Follows the partition key up through joins, and unions of tables that are partitioned alike. A joined row belongs to the partition of its left row. If the join is on
 * the partition key of tables that are partitioned alike, it needs only that partition of the right. Otherwise it needs
 * the whole right input.
 *
 * @param certificate the same steps, with each join of the first kind sealed by partition
 * @param awaitsWholeTable whether some join is of the second kind
 */
record JoinedPartitions(Certificate certificate, Partitioning partitioning, boolean awaitsWholeTable) {
    /** For a grouping or a window over joins or unions, if one partition owns each of its keys. */
    static Optional<Verdict> seal(Plan step, Certificate input) {
        List<Integer> keys = keysOf(step);
        String noun = step instanceof Plan.Window ? "window" : "group";
        return of(input)
                .filter(rows -> rows.partitioning.keepsTogether(keys))
                .map(rows -> new Verdict(
                        new Release.ByPartition(rows.positionsAmong(keys)),
                        rows.awaitsWholeTable ? Wait.BARRIER : Wait.SEALED,
                        rows.awaitsWholeTable
                                ? "a " + noun + " needs only its own partition, but all of a table that is joined to it"
                                : "its keys hold the partition key, so one partition of each table owns each " + noun));
    }

    /** Empty if the rows have lost the partition key, or some of a partition's may be held back once it has been read. */
    static Optional<JoinedPartitions> of(Certificate step) {
        Plan plan = step.plan();
        return switch (plan) {
            case Plan.Scan scan
            when scan.table().partitions() > 1 ->
                Partitioning.of(scan).map(partitioning -> new JoinedPartitions(step, partitioning, false));
            case Plan.Filter _, Plan.Project _ -> of(step.inputs().getFirst()).flatMap(rows -> rows.through(step));
            case Plan.Grouped _, Plan.Window _
            when step.release() instanceof Release.AtOnce || step.release() instanceof Release.ByPartition ->
                of(step.inputs().getFirst())
                        .filter(rows -> rows.partitioning.keepsTogether(keysOf(plan)))
                        .flatMap(rows -> rows.through(step));
            case Plan.Union _ -> ofUnion(step);
            // A full join pads left columns too, and those NULLs come from every partition.
            case Plan.Join join
            when join.kind() != JoinKind.FULL && !Seals.recurses(join.right()) ->
                of(step.inputs().getFirst()).flatMap(left -> left.joined(join, step));
            default -> Optional.empty();
        };
    }

    private static Optional<JoinedPartitions> ofUnion(Certificate union) {
        List<JoinedPartitions> inputs =
                union.inputs().stream().flatMap(input -> of(input).stream()).toList();
        if (inputs.size() < union.inputs().size()) {
            return Optional.empty();
        }
        Optional<Partitioning> shared = Optional.of(inputs.getFirst().partitioning);
        for (JoinedPartitions input : inputs) {
            shared = shared.flatMap(input.partitioning::sharedWith);
        }
        Certificate same = withInputs(
                union, inputs.stream().map(JoinedPartitions::certificate).toList());
        boolean whole = inputs.stream().anyMatch(JoinedPartitions::awaitsWholeTable);
        return shared.map(partitioning -> new JoinedPartitions(same, partitioning, whole));
    }

    private static Certificate withInputs(Certificate step, List<Certificate> inputs) {
        return new Certificate(step.plan(), inputs, step.release(), step.delay(), step.type(), step.reason());
    }

    private Optional<JoinedPartitions> through(Certificate step) {
        Certificate same = withInputs(step, List.of(certificate));
        return partitioning.through(step.plan()).map(after -> new JoinedPartitions(same, after, awaitsWholeTable));
    }

    private Optional<JoinedPartitions> joined(Plan.Join join, Certificate step) {
        Certificate right = step.inputs().getLast();
        Optional<JoinedPartitions> alike =
                of(right).filter(rows -> partitioning.linesUp(rows.partitioning, join.hashableKeys()));
        Certificate joined = alike.map(rows -> new Certificate(
                        join,
                        List.of(certificate, rows.certificate),
                        new Release.ByPartition(partitioning.columns()),
                        Wait.SEALED,
                        step.type(),
                        "a row can match only in its own partition"))
                .orElseGet(() -> withInputs(step, List.of(certificate, right)));
        boolean whole = alike.map(JoinedPartitions::awaitsWholeTable).orElseGet(() -> Certifier.readsTable(right));
        return partitioning.through(join).map(after -> new JoinedPartitions(joined, after, awaitsWholeTable || whole));
    }

    private List<Integer> positionsAmong(List<Integer> keys) {
        return partitioning.key().stream()
                .map(part -> Plans.positions(0, keys.size()).stream()
                        .filter(position -> part.get(keys.get(position)))
                        .findFirst()
                        .orElseThrow())
                .toList();
    }

    private static List<Integer> keysOf(Plan step) {
        return step instanceof Plan.Window window ? window.partition() : ((Plan.Grouped) step).keys();
    }
}
