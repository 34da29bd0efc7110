package dev.tideline.plan.physical;

import java.util.List;

/**
 * Finds the scans whose progress shows at a node. Once a split of such a scan has been counted, every row that it
 * adds has reached the node, so a seal there can go by the statistics of the splits that are left.
 */
public final class ScanProgress {
    private ScanProgress() {}

    /** The scans beneath a node's rows, from left to right. Empty if some of its rows could come at any time. */
    public static List<PhysicalNode> scansOf(PhysicalNode node) {
        return switch (node.operation()) {
            case Operation.Scan scan ->
                !scan.scan().isStored() || scan.cut() instanceof Operation.Scan.ByKey ? List.of() : List.of(node);
            case Operation.Filter _, Operation.Project _ -> scansOf(node.input());
            case Operation.Union _
            when !node.isOnGateway() -> {
                List<List<PhysicalNode>> each =
                        node.inputs().stream().map(ScanProgress::scansOf).toList();
                yield each.contains(List.of())
                        ? List.of()
                        : each.stream().flatMap(List::stream).toList();
            }
            // With its right side whole, a broadcast join gives all of a split's rows in one pass.
            case Operation.Join join
            when join.method() == Operation.Join.Method.BROADCAST
                    && node.inputs().getLast().operation() instanceof Operation.Exchange right
                    && !right.eager() -> scansOf(node.input());
            case Operation.Exchange exchange
            when exchange.eager() && !Distributions.leavesGateway(exchange) -> scansOf(node.input());
            case Operation.Sealable step when step.seal().isPresent() -> scansOf(node.input());
            default -> List.of();
        };
    }
}
