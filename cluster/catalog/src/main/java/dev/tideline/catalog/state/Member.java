package dev.tideline.catalog.state;

import dev.tideline.columns.Since;
import dev.tideline.columns.wire.Versions;
import java.util.List;
import java.util.stream.Stream;

/**
 * A node of the cluster, with its transport's address. Numbers run from 0 and are never reused.
 *
 * @param postings oldest first. Placement replays them, which is why a change moves little.
 * @param revision the {@link Versions#REVISION} of its build, when it last started
 * @param heapBytes when it last started; 0 until it has said
 * @param changesSeat it is a voter that is being replaced, or that one's successor
 * @param sessionsEndedAt the version at which its temporary tables were last given up, or 0
 */
public record Member(
        int number,
        String host,
        int port,
        boolean voter,
        List<Posting> postings,
        int revision,
        @Since(2) long heapBytes,
        @Since(10) boolean changesSeat,
        @Since(10) long sessionsEndedAt) {
    public static final String NO_RACK = "";

    public enum Duty {
        /** It is given copies, and may be given a vote. */
        ACTIVE,
        /** Its copies and its vote are moving to others. */
        DRAINING,
        /** It holds nothing that the cluster needs, and may be switched off. */
        DRAINED
    }

    /**
     * Where a node stood and what it was for, from a version of the catalog on.
     *
     * @param isSpared it is given no copies and no work, though it is active. See {@link SparedVoters}.
     */
    public record Posting(
            long version, String rack, Duty duty, @Since(13) boolean isSpared) {
        public Posting(long version, String rack, Duty duty) {
            this(version, rack, duty, false);
        }

        public boolean takesWork() {
            return duty == Duty.ACTIVE && !isSpared;
        }
    }

    /** One of the cluster's seeds. */
    public Member(int number, String host, int port, boolean voter) {
        this(number, host, port, voter, List.of(new Posting(0, NO_RACK, Duty.ACTIVE)));
    }

    public Member(int number, String host, int port, boolean voter, List<Posting> postings) {
        this(number, host, port, voter, postings, Versions.REVISION, 0, false, 0);
    }

    /** The latest revision that all of them can read. A drained node may have gone for good, and does not count. */
    static int commonRevision(List<Member> members) {
        return MemberList.of(members).least().revision();
    }

    public String rack() {
        return postings.getLast().rack();
    }

    public Duty duty() {
        return postings.getLast().duty();
    }

    public boolean isActive() {
        return duty() == Duty.ACTIVE;
    }

    /** Whether it is given copies, and a part in other nodes' queries. */
    public boolean takesWork() {
        return postings.getLast().takesWork();
    }

    boolean isSeed() {
        return postings.getFirst().version() == 0;
    }

    Member withVote(boolean votes) {
        return new Member(number, host, port, votes, postings, revision, heapBytes, changesSeat, sessionsEndedAt);
    }

    Member withSeatChanging(boolean changes) {
        return new Member(number, host, port, voter, postings, revision, heapBytes, changes, sessionsEndedAt);
    }

    Member withSessionsEnded(long version) {
        return new Member(number, host, port, voter, postings, revision, heapBytes, changesSeat, version);
    }

    Member withRevision(int changed) {
        return new Member(number, host, port, voter, postings, changed, heapBytes, changesSeat, sessionsEndedAt);
    }

    Member withHeap(long bytes) {
        return new Member(number, host, port, voter, postings, revision, bytes, changesSeat, sessionsEndedAt);
    }

    Member posted(long version, String rack, Duty duty) {
        if (rack.equals(rack()) && duty == duty()) {
            return this;
        }
        return posted(new Posting(version, rack, duty, postings.getLast().isSpared()));
    }

    Member posted(Posting posting) {
        Stream<Posting> all = Stream.concat(postings.stream(), Stream.of(posting));
        return new Member(number, host, port, voter, all.toList(), revision, heapBytes, changesSeat, sessionsEndedAt);
    }
}
