package dev.tideline.catalog.raft;

import dev.tideline.catalog.copy.Tree;
import dev.tideline.transport.Address;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Snapshot;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** The part of a node's settings that Raft needs, and how Ratis is set up from it. */
public record VoterSettings(
        Path directory,
        Address address,
        List<Address> founders,
        int seeds,
        boolean joinOnly,
        boolean holdsData,
        boolean hasServed,
        long catalog,
        boolean trustDisk,
        Duration replaceVoterAfter,
        int snapshotEvery,
        Duration cutLogEvery) {

    /** For a leader that answers no ping either, in a cluster of any size. */
    static final Duration SHORTEST_SILENCE = Duration.ofSeconds(1);

    boolean isAlone() {
        return founders.size() == 1;
    }

    /** How long a leader may be silent. When hundreds of nodes load at once, the voters are loading too, and a sync can take seconds. */
    static Duration leaderSilence(int seeds) {
        return SHORTEST_SILENCE.multipliedBy(new Tree(List.of(0, 1, 2, 3, 4), seeds).hasFarNodes() ? 3 : 1);
    }

    RaftProperties ratis(Path storage) {
        var properties = new RaftProperties();
        RaftConfigKeys.Rpc.setType(properties, new TransportRpc.Type());
        RaftServerConfigKeys.setStorageDir(properties, List.of(storage.toFile()));

        // LeaderWatch starts elections. These are its last resort, and how long a leader goes on without a majority.
        // They outlast a call, so that a round which fails ends, where one that timed out would be repeated.
        Rpc.setTimeoutMin(properties, millis(8000));
        Rpc.setTimeoutMax(properties, millis(12_000));
        // A lone voter would elect itself with no message for the fence to stop.
        Rpc.setFirstElectionTimeoutMin(properties, millis(isAlone() ? Integer.MAX_VALUE - 2 : 8000));
        Rpc.setFirstElectionTimeoutMax(properties, millis(isAlone() ? Integer.MAX_VALUE - 1 : 12_000));
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, millis(2000));
        RaftServerConfigKeys.setStagingTimeout(properties, millis(15_000));
        // By default a pause of a minute closes the server.
        RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(10_000, TimeUnit.DAYS));

        // An option of Ratis for appends that overlap, which ours never do, so it gains nothing. It would change the
        // log on another thread, after RaftRun.inTurn has ended. Never turn it on
        // (journal/decisions/catalog/races-inside-ratis.md).
        Log.setAppendEntriesComposeEnabled(properties, false);
        // Ratis would log the committed index after each entry, at a second sync on every voter. CommitNotes does that
        // less
        // often. Leave it off (journal/decisions/catalog/one-round-for-a-commit.md).
        Log.setLogMetadataEnabled(properties, false);
        Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf("512KB"));
        Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf("512KB"));
        Log.setWriteBufferSize(properties, SizeInBytes.valueOf("1MB"));
        Log.setPreallocatedSize(properties, SizeInBytes.valueOf("256KB"));
        Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("1MB"));
        Log.setSegmentCacheNumMax(properties, 8);

        Snapshot.setAutoTriggerEnabled(properties, true);
        Snapshot.setAutoTriggerThreshold(properties, snapshotEvery);
        // A snapshot at each stop would leave less log to replay; the gain was not measured. No journal entry says why
        // it is off, but it fits the rule that stopping is crashing, with one way back up
        // (journal/decisions/storage/draining-and-racks.md). Leave it off while that holds.
        Snapshot.setTriggerWhenStopEnabled(properties, false);
        // A dead voter must not keep the others from purging.
        Log.setPurgeUptoSnapshotIndex(properties, true);
        Log.setPurgePreservationLogNum(properties, snapshotEvery / 8);
        Log.setPurgeGap(properties, 1);
        return properties;
    }

    private static TimeDuration millis(long millis) {
        return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
    }
}
