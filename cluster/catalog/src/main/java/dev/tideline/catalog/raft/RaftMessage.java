package dev.tideline.catalog.raft;

import dev.tideline.catalog.copy.Bookmark;
import dev.tideline.catalog.fence.Ancestry;
import dev.tideline.catalog.fence.Position;
import dev.tideline.catalog.fence.VoterReport;
import dev.tideline.catalog.state.Lineage;
import dev.tideline.columns.wire.Codec;
import dev.tideline.transport.Address;

/** What voters ask of each other. The arrays hold Ratis's own protocol buffers, and {@code catalog} is the sender's {@link RaftRun#catalog}. */
sealed interface RaftMessage {
    Codec<RaftMessage> CODEC = Codec.of(RaftMessage.class);
    Codec<Reply> REPLIES = Codec.of(Reply.class);
    Codec<VoterReport> REPORTS = Codec.of(VoterReport.class);
    Codec<Backing> BACKINGS = Codec.of(Backing.class);
    Codec<Bookmark> BOOKMARKS = Codec.of(Bookmark.class);

    /** These and their replies carry terms, and Ratis takes up any later term that it hears of. */
    sealed interface ForRatis {}

    /** A term has its era in it, so none may pass between the histories of two overrides that never saw each other. */
    record FromHistory(Ancestry ancestry, ForRatis request) implements RaftMessage {}

    record Vote(long catalog, byte[] request) implements ForRatis {}

    /** An empty reply asks for the introduction, which is otherwise null. */
    record Append(long catalog, byte[] request, Introduction introduction) implements ForRatis {}

    record Install(long catalog, byte[] request) implements ForRatis {}

    record TakeOver(long catalog, byte[] request) implements ForRatis {}

    /** Has this voter lost its leader too, and would it vote for the sender? */
    record AskBacking(long catalog, Position last, boolean isImpaired) implements ForRatis {}

    record Backing(long term, Candidacy.Answer answer) {}

    /**
     * What a leader shows a follower before it may change that one's files.
     *
     * @param token the follower's, known before the log was read, so the log is no older than the follower's start
     * @param log who logged each version in the leader's log, committed or not
     */
    record Introduction(long token, Lineage.Saved log) {}

    /**
     * @param start differs each time that the asker's Raft server starts
     * @param address the asker's, which a voter that has lost its disk may not know
     */
    record AskReport(long start, Address address) implements RaftMessage {}

    /** Before founding a cluster: does this node know of one? The reply says how, in UTF-8, or is empty. */
    record AskForCluster() implements RaftMessage {}

    /** An operator has run init, so this run of Raft may vote though no log holds a catalog. The reply is empty until it can. */
    record AllowFounding() implements RaftMessage {}

    /** To a node that does not vote: how far does it know the catalog to have got? */
    record AskCommitted() implements RaftMessage {}

    /** The sender finds the leader much slower than the other voters. */
    record Complain() implements RaftMessage {}

    /** Waits its turn as votes and entries do, and so tells how long those take. */
    record Ping() implements RaftMessage {}

    record Reply(long token, byte[] body, long timeOfDayMicros) {
        Reply(long token, byte[] body) {
            this(token, body, VoterClocks.ownMicros());
        }
    }
}
