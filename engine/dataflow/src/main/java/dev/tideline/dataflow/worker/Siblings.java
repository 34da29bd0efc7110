package dev.tideline.dataflow.worker;

import dev.tideline.columns.segment.QueryReads;
import dev.tideline.dataflow.host.Tempo;
import dev.tideline.dataflow.protocol.NodeLoad;
import dev.tideline.dataflow.reuse.KeptBroadcasts;
import java.util.Optional;

/** What a job knows of its query's other jobs on this node. For the control thread. */
interface Siblings {
    /** How many reduce splits of all those jobs are being fetched, or wait with their input in memory. */
    int inputsInHand();

    /** Of the whole node. Any thread may ask. */
    Optional<NodeLoad> load();

    /** A job has got tasks, or has none left. Any thread may say. */
    void atWork(boolean now);

    /** Whether the query has run short of memory here, so that its tasks run one at a time. */
    boolean runAlone();

    Seniority seniority();

    QueryReads reads();

    /** Of the whole node. */
    SharedPass sharedPass();

    /** Of the whole node. Any thread may ask. */
    KeptBroadcasts broadcasts();

    /** From any thread. */
    Tempo tempo();

    /** A job has stopped, and must be forgotten so that it can be handed out again. */
    void dropped(boolean ranShort);

    /** From any thread: whether a task that was stopped for a full heap, beside other queries, may have another try. */
    boolean excuse();

    /** From any thread: a task has come to its end, so the query gets its tries back. */
    void delivered();
}
