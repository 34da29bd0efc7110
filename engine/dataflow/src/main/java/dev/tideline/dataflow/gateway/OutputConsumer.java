package dev.tideline.dataflow.gateway;

import dev.tideline.dataflow.protocol.TaskOutput;

/** Where a stage's accepted pieces go. Called on the control thread. */
public interface OutputConsumer {
    void accept(Pass pass, TaskOutput piece, int[] counted);

    /** Every split of every pass has been counted. */
    void finish();
}
