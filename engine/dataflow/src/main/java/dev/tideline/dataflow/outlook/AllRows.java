package dev.tideline.dataflow.outlook;

import dev.tideline.columns.table.Snapshot;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Bounds;
import dev.tideline.plan.estimate.Range;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.PhysicalNode;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Boxes that cover all the rows of a step, by its tables' statistics. They cover whichever are still to come, too. */
final class AllRows {
    /** Beyond this, a count that was worked out in doubles may have been rounded down. */
    private static final double MOST_EXACT_ROWS = 0x1p52;

    private final Bounds bounds;
    private final Map<Integer, List<RowBox>> known = new HashMap<>();

    AllRows(Snapshot snapshot) {
        this.bounds = new Bounds(snapshot);
    }

    List<RowBox> of(PhysicalNode node) {
        List<RowBox> boxes = known.get(node.id());
        if (boxes == null) {
            boxes = workOut(node);
            known.put(node.id(), boxes);
        }
        return boxes;
    }

    private List<RowBox> workOut(PhysicalNode node) {
        Plan logical = node.origin().step().orElse(null);
        return switch (node.operation()) {
            case Operation.Scan scan -> of(scan.scan(), scan.kept());
            case Operation.Project(var step) -> RangeEvaluator.project(of(node.input()), step.expressions());
            case Operation.Filter _, Operation.Sort _, Operation.Limit _, Operation.Barrier _ -> of(node.input());
            case Operation.Exchange exchange
            when exchange.columns().equals(node.input().columns()) -> of(node.input());
            case Operation.Union _ ->
                node.inputs().stream().flatMap(input -> of(input).stream()).toList();
            case Operation.OfStep own
            when logical != null && own.step().equals(Plans.detached(logical)) ->
                of(logical, Plans.positions(0, node.columns().size()));
            default -> List.of(RowBox.of(Collections.nCopies(node.columns().size(), Range.ANY), 0, RowBox.COUNTLESS));
        };
    }

    private List<RowBox> of(Plan step, List<Integer> columns) {
        double rows = bounds.mostRows(step);
        List<Range> ranges =
                columns.stream().map(column -> bounds.column(step, column)).toList();
        return rows == 0
                ? List.of()
                : List.of(RowBox.of(ranges, 0, rows < MOST_EXACT_ROWS ? (long) rows : RowBox.COUNTLESS));
    }
}
