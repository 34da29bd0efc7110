package dev.tideline.catalog.raft;

import dev.tideline.catalog.copy.Bookmark;
import dev.tideline.catalog.copy.Fork;
import dev.tideline.catalog.fence.Ancestry;
import dev.tideline.catalog.fence.Position;
import dev.tideline.catalog.fence.VoterReport;
import dev.tideline.catalog.state.Lineage;
import dev.tideline.catalog.state.Tip;
import java.io.IOException;
import org.apache.ratis.protocol.exceptions.ServerNotReadyException;

/**
 * Lets no leader change this voter's files until it has shown that its log holds all that the voter knows to be committed.
 * Raft takes that for granted: it replaces a whole log with the leader's snapshot, and takes entries of equal term and index
 * to be equal. After a fork, the first would destroy a history and the second would splice two. For one thread only.
 */
final class HistoryGuard {
    private record Leader(int node, long term) {}

    private final RaftRun run;
    private final Tip onDisk;
    private final Bookmark bookmark;
    private Leader admitted;

    /** Both are from the run's start. So any leader that the fence allows was elected after their commits, and has them. */
    HistoryGuard(RaftRun run, Tip onDisk, Bookmark bookmark) {
        this.run = run;
        this.onDisk = onDisk;
        this.bookmark = bookmark;
    }

    /** Ratis itself turns away the leader of an earlier term. */
    boolean admits(int node, long term) {
        return new Leader(node, term).equals(admitted)
                || term < run.division().getInfo().getCurrentTerm();
    }

    /** Throws unless the leader may be followed. */
    void admit(int node, long term, long catalog, Lineage log) throws IOException {
        var leaders = new Position(term, log.tip().position().index());
        Ancestry ofLeader = log.tip().ancestry().movedTo(leaders.era());
        if (onDisk.ancestry().isRivalOf(ofLeader)) {
            throw new ServerNotReadyException("this voter holds the history of another override");
        }
        requireHeld(onDisk, log, leaders);
        if (!VoterReport.areOthers(bookmark.catalog(), catalog)
                && bookmark.tip().position().era() >= leaders.era()) {
            requireHeld(bookmark.tip(), log, leaders);
        }
        // This may be from a later term than the leader's, so it shows no fork. If there is one, gossip will find it.
        Tip now = run.copy.history().tip();
        if (now.version() > log.tip().version()
                ? !now.position().reaches(log.tip().position())
                : !log.holds(now)) {
            throw new ServerNotReadyException("this leader lacks what has been committed");
        }
        admitted = new Leader(node, term);
    }

    private void requireHeld(Tip committed, Lineage log, Position leaders) throws IOException {
        if (!log.holds(committed)) {
            var fork = new Fork(committed.position(), leaders);
            throw fork.theirsWasGivenUp()
                    ? new ServerNotReadyException("an override has given up this leader's history")
                    : run.machine.diverged(fork);
        }
    }
}
