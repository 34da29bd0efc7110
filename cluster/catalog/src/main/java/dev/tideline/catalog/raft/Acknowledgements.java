package dev.tideline.catalog.raft;

import java.util.HashMap;
import java.util.Map;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * The leader's half of {@link dev.tideline.catalog.fence.StartTokens}: a new token from any follower voids
 * all acknowledgements, both counted and on their way. Callers hold the lock under which Ratis commits.
 */
final class Acknowledgements {
    private final Map<Integer, Long> tokens = new HashMap<>();
    private final Map<Integer, FollowerInfo> followers = new HashMap<>();
    private volatile long generation;

    /** Read it before sending a request. */
    long generation() {
        return generation;
    }

    /** Counts that a follower's log matches through an index, unless the reply is void. */
    boolean count(FollowerInfo follower, long askedIn, long token, long index) {
        int node = RaftPeers.node(follower.getId());
        if (!Long.valueOf(token).equals(tokens.put(node, token))) {
            generation++;
            followers.values().forEach(Acknowledgements::forget);
            followers.clear();
        }
        if (askedIn != generation) {
            return false;
        }
        followers.put(node, follower);
        follower.updateMatchIndex(index);
        return true;
    }

    /** The only way that Ratis offers to lower a match. It also moves the next index, which Appender keeps for itself. */
    private static void forget(FollowerInfo follower) {
        follower.setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
    }
}
