package dev.tideline.dataflow.gateway;

import dev.tideline.dataflow.protocol.TaskOutput;
import dev.tideline.plan.Expression;

/** Where a stage's accepted pieces go. Called on the control thread. */
public interface OutputConsumer {
    void accept(Pass pass, TaskOutput piece, int[] counted);

    /** The passes so far have given all the rows of the groups that meet this condition. */
    default void settled(Expression condition) {}

    /** Every split of every pass has been counted. */
    void finish();
}
