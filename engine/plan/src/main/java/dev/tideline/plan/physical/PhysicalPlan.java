package dev.tideline.plan.physical;

import dev.tideline.plan.certificate.Wait;
import dev.tideline.plan.source.ScanInput;
import java.util.Map;

/**
 * How a query runs: which operations, where, and how rows move between them. Its exchanges cut it into stages.
 *
 * @param scans what each scan reads, by its node's id. Statistics prove that the rest holds no wanted row.
 */
public record PhysicalPlan(PhysicalNode root, Map<Integer, ScanInput> scans) {
    /**
     * The longest wait that result rows face, given the longest that the certificate demands. A key range gives nothing
     * until its partition has been read, however soon its rows could be proved.
     */
    public Wait waits(Wait certified) {
        boolean readsPartitionsFirst = root.subtree().stream()
                .anyMatch(node -> node.operation() instanceof Operation.Scan read
                        && read.cut() instanceof Operation.Scan.KeyRanges);
        return readsPartitionsFirst ? certified.orLonger(Wait.SEALED) : certified;
    }
}
