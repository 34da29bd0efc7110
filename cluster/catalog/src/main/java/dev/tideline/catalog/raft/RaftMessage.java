package dev.tideline.catalog.raft;

import dev.tideline.catalog.fence.Committed;
import dev.tideline.catalog.fence.VoterReport;
import dev.tideline.columns.wire.Codec;
import dev.tideline.transport.Address;

/** What voters ask of each other. The arrays hold Ratis's own protocol buffers. */
sealed interface RaftMessage {
    Codec<RaftMessage> CODEC = Codec.of(RaftMessage.class);
    Codec<Reply> REPLIES = Codec.of(Reply.class);
    Codec<VoterReport> REPORTS = Codec.of(VoterReport.class);
    Codec<Committed> COMMITTED = Codec.of(Committed.class);

    record Vote(byte[] request) implements RaftMessage {}

    record Append(byte[] request) implements RaftMessage {}

    record Install(byte[] request) implements RaftMessage {}

    record TakeOver(byte[] request) implements RaftMessage {}

    /**
     * @param start differs each time that the asker's Raft server starts
     * @param address the asker's, which a voter that has lost its disk may not know
     */
    record AskReport(long start, Address address) implements RaftMessage {}

    /** Before founding a cluster: does this node know of one? */
    record AskForCluster() implements RaftMessage {}

    /** To a node that does not vote: how far does it know the catalog to have got? */
    record AskCommitted() implements RaftMessage {}

    /** The sender finds the leader much slower than the other voters. */
    record Complain() implements RaftMessage {}

    record Reply(long token, byte[] body) {}
}
