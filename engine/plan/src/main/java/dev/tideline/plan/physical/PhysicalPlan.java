package dev.tideline.plan.physical;

import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Wait;
import dev.tideline.plan.source.ScanInput;
import java.util.Map;
import java.util.Optional;

/**
 * How a query runs: which operations, where, and how rows move between them. Its exchanges cut it into stages.
 *
 * @param scans what each scan reads, by its node's id. Statistics prove that the rest holds no wanted row.
 */
public record PhysicalPlan(PhysicalNode root, Map<Integer, ScanInput> scans, Optional<Overruling> overruling) {
    /** Why the checker has put this plan, or this label, in place of the planner's. */
    public record Overruling(Wait waits, String reason) {}

    /**
     * The longest wait that result rows face, which may be longer than the certificate demands. A key range gives nothing
     * until its partition has been read, however soon its rows could be proved.
     */
    public Wait waits(Certificate certificate) {
        if (overruling.isPresent()) {
            return overruling.get().waits();
        }
        if (root.subtree().stream().anyMatch(node -> missesSeal(node, certificate))) {
            return Wait.BARRIER;
        }
        Wait certified = certificate.waits();
        boolean readsPartitionsFirst = root.subtree().stream()
                .anyMatch(node -> node.operation() instanceof Operation.Scan read
                        && read.cut() instanceof Operation.Scan.KeyRanges);
        return readsPartitionsFirst ? certified.orLonger(Wait.SEALED) : certified;
    }

    /** A seal through joins or unions holds only in place. A table that is broadcast or shuffled beneath it is waited for whole. */
    private static boolean missesSeal(PhysicalNode node, Certificate certificate) {
        return node.operation() instanceof Operation.Sealable
                && node.origin().step().filter(certificate::sealsByPartition).isPresent()
                && node.subtree().stream().anyMatch(below -> below.inputs().size() > 1)
                && node.subtree().stream().anyMatch(PhysicalPlan::bringsStoredRows);
    }

    private static boolean bringsStoredRows(PhysicalNode node) {
        return node.operation() instanceof Operation.Exchange
                && node.subtree().stream().anyMatch(below -> below.operation() instanceof Operation.Scan);
    }
}
