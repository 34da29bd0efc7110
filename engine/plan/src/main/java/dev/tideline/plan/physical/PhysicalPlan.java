package dev.tideline.plan.physical;

import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Wait;
import dev.tideline.plan.source.ScanInput;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * How a query runs: which operations, where, and how rows move between them. Its exchanges cut it into stages.
 *
 * @param scans what each scan reads, by its node's id. Statistics prove that the rest holds no wanted row.
 * @param followed the ids of the gateway's joins and EXCEPTs that release rows by their frontiers, and of the shuffles
 *     that are taken in passes only to pass a frontier on, and so only when the query stands still
 * @param shared the ids of the nodes that stand in several places, and run once: on the gateway, or beneath a shuffle
 */
public record PhysicalPlan(
        PhysicalNode root,
        Map<Integer, ScanInput> scans,
        Optional<Overruling> overruling,
        Set<Integer> followed,
        Set<Integer> shared) {

    public PhysicalPlan(
            PhysicalNode root, Map<Integer, ScanInput> scans, Optional<Overruling> overruling, Set<Integer> followed) {
        this(root, scans, overruling, followed, Set.of());
    }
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
        Wait certified = certificate.waits();
        if (certified == Wait.SEALED && missesSeal(certificate)) {
            return Wait.BARRIER;
        }
        boolean readsPartitionsFirst = root.subtree().stream()
                .anyMatch(node -> node.operation() instanceof Operation.Scan read
                        && read.cut() instanceof Operation.Scan.KeyRanges);
        return readsPartitionsFirst ? certified.orLonger(Wait.SEALED) : certified;
    }

    /** Whether any step follows a frontier. */
    public boolean hasSeals() {
        return !followed.isEmpty()
                || root.subtree().stream()
                        .anyMatch(node -> node.operation() instanceof Operation.Sealable step
                                && step.seal().isPresent());
    }

    /** Whether a sealed step, or one beneath it, was put where it waits for a whole table. */
    private boolean missesSeal(Certificate step) {
        return step.delay() == Wait.SEALED
                        && root.subtree().stream()
                                .filter(node -> node.origin().step().orElse(null) == step.plan())
                                .anyMatch(node -> !ScanProgress.shows(node, followed))
                || step.inputs().stream().anyMatch(this::missesSeal);
    }
}
