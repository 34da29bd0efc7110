package dev.tideline.plan.rewrite;

import dev.tideline.columns.table.Snapshot;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Release;
import dev.tideline.plan.certificate.Wait;
import dev.tideline.plan.certify.Certifier;

/** Compares two plans for one query by when their rows reach the client. */
public final class Streams {
    private Streams() {}

    /** Whether the second plan has a worse label, or holds back until the end the rows that the first lets through. */
    public static boolean areLost(Plan before, Plan after, Snapshot snapshot) {
        Certificate first = Certifier.certify(before, snapshot, false);
        Certificate second = Certifier.certify(after, snapshot, false);
        boolean holdsRowsBack = !flows(second) && !DropEmptyInputs.isEmpty(after);
        return second.waits().compareTo(first.waits()) > 0 || flows(first) && holdsRowsBack;
    }

    /** Whether no row can reach the client before some input has ended. */
    static boolean waitsForAll(Plan plan, Snapshot snapshot) {
        Certificate certificate = Certifier.certify(plan, snapshot, false);
        return certificate.waits() == Wait.BARRIER && !flows(certificate);
    }

    /** Whether some table's rows get through without waiting for all of that table. */
    private static boolean flows(Certificate step) {
        return switch (step.release()) {
            case Release.AtEnd _, Release.ByPending _ -> false;
            case Release _ when step.needsRightFirst() -> flows(step.inputs().getFirst());
            case Release.ByFrontier _ when step.plan() instanceof Plan.Unary && step.delay() != Wait.SEALED -> false;
            default ->
                step.plan() instanceof Plan.Scan || step.inputs().stream().anyMatch(Streams::flows);
        };
    }
}
