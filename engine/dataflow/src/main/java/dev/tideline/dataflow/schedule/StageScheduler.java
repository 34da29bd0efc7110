package dev.tideline.dataflow.schedule;

import dev.tideline.columns.SqlException;
import dev.tideline.dataflow.protocol.Counts;
import dev.tideline.dataflow.protocol.Delay;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.Setback;
import dev.tideline.dataflow.protocol.TaskOutput;
import java.util.List;
import java.util.Set;

/** Gets every split of a job counted exactly once, or fails. Lives on the control thread. */
public interface StageScheduler {
    /** Whoever wants the job done. */
    interface Client extends Stalls.Client {
        /** The ledger has accepted a piece, which counts the given splits for the first time. */
        void accepted(TaskOutput piece, int[] counted);

        void completed();

        void failed(SqlException error);

        void attempted(Counts counts);

        /** Whether to hand out no more work for now, since results are piling up. */
        boolean congested();

        /** If so, pieces that arrive while it is congested are turned away, and made again when there is room. */
        default boolean isShortOfMemory() {
            return false;
        }

        /** Whether the piece can be kept now. If not it is turned away, and made again. */
        default boolean hasRoomFor(TaskOutput piece) {
            return true;
        }

        /** Some split has advanced, though nothing may have been delivered. */
        default void progressed() {}

        void setBack(Setback setback);

        /** Nodes that cannot spill, or are cut off from their peers. They come after even the {@link #shunned}. */
        Set<Integer> unfit();

        /** The nodes that the job is now waiting for, in place of those told before. */
        default void delayed(List<Delay> delays) {}

        /** No copy of any split that is left can be reached from here, though the deadline has not passed. */
        default void stranded() {}

        /** This node is far behind with work that others have now done, so what it holds is unlikely to be served. */
        default void failing(int node) {}

        /** This node is down or throttled, so what it holds will not be served. Told once. */
        default void writtenOff(int node) {}

        /** No split is hedged before it is this late. */
        default long leastPatienceNanos() {
            return 0;
        }

        default Branching branching() {
            return Branching.BY_CELL;
        }

        /** Nodes to use only as a last resort. */
        default Set<Integer> shunned() {
            return Set.of();
        }
    }

    void start();

    void receive(int from, Message.ToCoordinator message);

    /** Enough rows have been found: live replicas close the remaining splits without a scan. */
    void rollCall();

    /** {@link Client#shuffled} has changed. */
    void rerouted();

    /** For how long some worker has been at a split without a word of trouble. Zero if none is at any. */
    long oldestAttemptNanos();

    void stop();
}
