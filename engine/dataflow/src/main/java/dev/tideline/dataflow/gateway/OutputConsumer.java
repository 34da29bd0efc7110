package dev.tideline.dataflow.gateway;

import dev.tideline.dataflow.protocol.TaskOutput;

/** Where a stage's accepted pieces go. Called on the control thread. */
public interface OutputConsumer {
    void accept(Pass pass, TaskOutput piece, int[] counted);

    /** Every row that these scanned splits add has been accepted. Only a stage that a seal follows says so. */
    void merged(int[] scanSplits);

    /** Every split of every pass has been counted. */
    void finish();
}
