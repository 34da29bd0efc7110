package dev.tideline.dataflow.worker;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Type;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.operators.percentile.Narrowing;
import dev.tideline.operators.percentile.SlotCounter;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.PlanFragment;
import java.util.List;

/** The two steps that narrow a percentile's input. The gateway broadcasts to each its bounds, or nothing if it found none. */
final class BracketSteps {
    private BracketSteps() {}

    static Sink input(PlanFragment node, Job job, Sink out) {
        List<Batch> bounds = job.broadcasts().get(node.id());
        return switch (node.operation()) {
            case Operation.CountSlots _ when bounds.isEmpty() -> Sink.of(_ -> {}, out::finish);
            case Operation.CountSlots(var step) -> new SlotCounter(step, bounds.getFirst(), out);
            case Operation.Narrow(var step, var _) -> {
                List<Type> types = step.counting().types();
                yield new Narrowing(step, bounds.isEmpty() ? Batch.ofRows(types, List.of()) : bounds.getFirst(), out);
            }
            default -> throw new IllegalArgumentException("Not a step that narrows: " + node.operation());
        };
    }
}
