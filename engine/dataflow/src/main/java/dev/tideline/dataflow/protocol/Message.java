package dev.tideline.dataflow.protocol;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.segment.DiskLoad;
import dev.tideline.columns.table.Cells;
import dev.tideline.columns.wire.Ignorable;
import java.util.List;
import java.util.Optional;

/** All that nodes say to one another about queries. Any message may be lost, late or repeated. */
public sealed interface Message {
    sealed interface ToWorker extends Message {
        QueryId query();
    }

    sealed interface ToJob extends ToWorker {
        JobId job();

        @Override
        default QueryId query() {
            return job().query();
        }
    }

    sealed interface ToRelay extends Message {
        JobId job();
    }

    sealed interface ToCoordinator extends Message {
        JobId job();
    }

    /**
     * More splits for a worker.
     *
     * @param definition the encoded {@link Job}, or empty if the worker should have it already
     * @param work with {@code ranges}, as {@link PackedWork}
     * @param apart the splits may be done twice, so they must not share a piece with first attempts
     * @param shuffled the pieces that these splits need, and all that the worker was given before
     * @param rollCall enough rows have been found: only confirm that each split's data is there
     * @param throttled nodes on which written segments had better not be stored
     * @param last nothing is left to hand out, so there is no hurry to ask for more
     * @param splitsPerTask about how many of the splits should be run together
     */
    record Assign(
            JobId job,
            int sequence,
            byte[] definition,
            int[] splits,
            List<SplitData> work,
            boolean apart,
            ShuffleInputs shuffled,
            boolean rollCall,
            @Ignorable List<Integer> throttled,
            int[] ranges,
            boolean last,
            int splitsPerTask)
            implements ToJob {
        public Assign {
            ClaimedCounts.splits(splits);
        }

        /** That of each split. */
        public List<SplitData> allWork() {
            return new PackedWork(work, ranges).unpacked(splits.length);
        }
    }

    /** A large definition goes ahead of the first assignment, so that one copy of it serves every worker. */
    record Define(JobId job, byte[] definition) implements ToJob {}

    /** Assignments or delegations that share a large definition. The first is for its receiver, which passes on the rest. */
    record Spread(byte[] definition, List<Parcel> parcels) implements Message {
        /** @param message encoded, and without the definition */
        public record Parcel(int node, byte[] message) {
            public Parcel {
                ClaimedCounts.within(node, 0, Cells.MOST_NODES, "A node's number");
            }
        }
    }

    /** Asks a worker that has been quiet whether it is still at work. */
    record Poll(JobId job, int sequence) implements ToJob {}

    /**
     * Asks a worker for splits that it has not begun, since others could do them sooner.
     *
     * @param splits it may give back only these
     * @param all whether it should give back all that it can, or keep half of its queue
     */
    record Recall(JobId job, int[] splits, boolean all) implements ToJob {}

    /** One of the worker's disks is far slower than the usual one, which reads so much. */
    record SlowDisk(JobId job, long usualBytesPerSecond) implements ToJob {}

    record Withdraw(JobId job) implements ToJob {}

    /** A recursion is over, so the steps above it may have the memory of its indexes. */
    record DropIndexes(QueryId query, List<Integer> inputs) implements ToWorker {}

    /** Asks a holder for more of the selected rows, from each range in turn, until the answer has so many bytes. */
    record Fetch(QueryId query, long request, Selection selection, List<Range> ranges, long mostBytes)
            implements ToWorker {
        /** Pieces with consecutive ids, from where the last answer ended: at first, zero. */
        public record Range(long firstId, int pieces, long cursor) {}
    }

    /** Has a part for each of the request's first ranges. */
    record Fetched(long request, List<Part> parts) implements Message {
        /** @param cursor where to go on, or one of the constants */
        public record Part(List<Page> pages, long cursor) {
            public static final long END = -1;
            public static final long GONE = -2;
        }
    }

    /** The answer to a repeated fetch: it is in line, and the line is moving. */
    record Queued(long request) implements Message {}

    /** A worker is running low, as of the assignment with this sequence number. Rivals are other work waiting there.
     *
     * @param reusing it has had the states of most of its splits already
     * @param readsDisk it could share more reads with other jobs if it had all its splits
     */
    record Progress(
            JobId job,
            int sequence,
            long remainingWeight,
            int rivals,
            Optional<NodeLoad> load,
            boolean reusing,
            boolean readsDisk,
            Optional<DiskLoad> disks)
            implements ToCoordinator {}

    /** @param processorNanos what the job has taken on this worker since it last said */
    record Delivered(JobId job, TaskOutput piece, long processorNanos) implements ToCoordinator {}

    /** The answer to a poll: it is still at work, and has taken so much more. */
    record Working(JobId job, long processorNanos, Optional<DiskLoad> disks) implements ToCoordinator {}

    record Returned(JobId job, int[] splits, Reason reason) implements ToCoordinator {
        public enum Reason {
            FAILED,
            NO_COPY,
            /** Its disk is far slower than others. The copy is within reach, and is read if it is asked for again. */
            SLOW_DISK,
            /** Its rows were made, but could not be put on three nodes. */
            NOT_STORED,
            NOT_STARTED
        }
    }

    /**
     * The answer to a recall: the splits that the worker will not do, which may be none, and how much it has yet to begin.
     *
     * @param isFull nobody asked, but other queries have its cores
     */
    record Recalled(JobId job, int[] splits, long remainingWeight, boolean isFull) implements ToCoordinator {}

    /** A worker or a relay has dropped the job, which names rows that it does not keep. */
    record LacksRows(JobId job) implements ToCoordinator {}

    /** The answer to a poll: nothing more is coming. */
    record Idle(JobId job, int sequence) implements ToCoordinator {}

    /** A reducer lacks these pieces, whose holders are slow or, if they are {@code gone}, no longer have them. */
    record Stalled(JobId job, List<Long> pieces, boolean gone) implements ToCoordinator {}

    /** A reducer's core stood idle this long for want of one holder's rows, while the other holders had delivered. */
    record Starved(JobId job, int holder, long nanos) implements ToCoordinator {}

    /** Relays pass it on to the gateway. */
    record SetBack(JobId job, Setback setback) implements ToCoordinator {}

    /**
     * An error that any attempt would meet, so the query fails.
     *
     * @param outages what a relay was waiting for, if it has missed a partition's deadline
     */
    record Failed(JobId job, SqlState state, String message, List<Outage> outages) implements ToCoordinator {
        public SqlException error() {
            return outages.isEmpty() ? new SqlException(state, message) : new MissedDeadlineException(message, outages);
        }
    }

    /** Asks a relay to coordinate the splits of one cell, a few cells or a column, and to merge their pieces on the way up. */
    record Delegate(
            JobId job,
            byte[] definition,
            SplitListing splits,
            ShuffleInputs shuffled,
            boolean isOfColumn,
            boolean isCrowded,
            boolean rollCall,
            long queryAgeNanos,
            long leastPatienceNanos,
            List<Integer> shunned,
            List<Integer> unfit)
            implements ToRelay {
        public Delegate with(byte[] other) {
            return new Delegate(
                    job,
                    other,
                    splits,
                    shuffled,
                    isOfColumn,
                    isCrowded,
                    rollCall,
                    queryAgeNanos,
                    leastPatienceNanos,
                    shunned,
                    unfit);
        }
    }

    /** Some pieces have been made again elsewhere, or some nodes found unfit. */
    record Reroute(JobId job, ShuffleInputs shuffled, List<Integer> unfit) implements ToRelay {}

    /** The gateway has room for more rows. */
    record Proceed(JobId job, boolean rollCall) implements ToRelay {}

    record Dismiss(JobId job) implements ToRelay {}

    /** A relay's catalog lacks the pages of the entries that begin with these splits. */
    record Lacking(JobId job, int[] firstSplits) implements ToCoordinator {
        public Lacking {
            ClaimedCounts.splits(firstSplits);
        }
    }

    /**
     * What a relay has gathered since it last spoke, which may be nothing.
     *
     * @param usualLoad of the nodes beneath it
     * @param laggards the nodes that it knows to take far less work than the others. Only its last report names them
     */
    record Relayed(
            JobId job,
            List<TaskOutput.Packed> pieces,
            Counts counts,
            List<Delay> delays,
            long oldestAttemptNanos,
            Optional<NodeLoad> usualLoad,
            List<Integer> laggards,
            boolean paused,
            boolean done)
            implements ToCoordinator {}

    /** A relay can reach no copy of any split that it has left, which may be its own fault. */
    record Stranded(JobId job) implements ToCoordinator {}

    /** Neither a relay nor its reducers hear from these pieces' holders.  */
    record Unserved(JobId job, List<Long> pieces, boolean lost) implements ToCoordinator {}

    /** Tells the gateway that a decision about its query threw on this node. */
    record Aborted(QueryId query, SqlState state, String message) implements Message {}

    /** The query is over, after so long, or zero if that is not known: forget it. */
    record Close(QueryId query, long lifeNanos) implements Message {}

    /** Asks the gateway whether the query still runs, in case its {@link Close} was lost. */
    record Inquire(QueryId query) implements Message {}

    /** The gateway's word that the query still ran at this time of its own. Relays pass each one on, once. */
    record Running(QueryId query, long at) implements Message {}

    record Ping(long sentAt) implements Message {}

    /** @param wasStopped the node has just found that it was kept from running */
    record Pong(long sentAt, @Ignorable boolean wasStopped, Optional<NodeLoad> load) implements Message {}
}
