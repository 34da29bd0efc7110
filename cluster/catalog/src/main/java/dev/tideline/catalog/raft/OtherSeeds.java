package dev.tideline.catalog.raft;

import dev.tideline.catalog.copy.Bookmark;
import dev.tideline.catalog.copy.Checksummed;
import dev.tideline.catalog.fence.Ancestry;
import dev.tideline.catalog.fence.Committed;
import dev.tideline.catalog.fence.VoterReport;
import dev.tideline.transport.Calls;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Asks the seeds that do not vote how far the catalog had got. Two bad disks never need this. It guards against a third:
 * former voters whose machines were lost long ago may return empty, beside an old disk that still lists them.
 */
final class OtherSeeds {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final Duration ASK_EVERY = Duration.ofMillis(500);
    private static final byte[] QUESTION = Checksummed.encode(RaftMessage.CODEC, new RaftMessage.AskCommitted());

    private final Calls calls;
    private final int seeds;
    private final Map<Integer, Bookmark> answers = new ConcurrentHashMap<>();
    private long askedNanos = System.nanoTime() - ASK_EVERY.toNanos();

    OtherSeeds(Calls calls, int seeds) {
        this.calls = calls;
        this.seeds = seeds;
    }

    Committed latest(long catalog, Ancestry ofLogs) {
        return answers.values().stream()
                .filter(bookmark -> !VoterReport.areOthers(bookmark.catalog(), catalog))
                .map(Bookmark::committed)
                .filter(committed -> !committed.ancestry().isRivalOf(ofLogs))
                .reduce(Committed.NOTHING, Committed::orLater);
    }

    /** Gives those that have yet to answer. */
    List<Integer> askAllBut(int self, Set<Integer> voters) {
        List<Integer> silent = IntStream.range(0, seeds)
                .filter(seed -> seed != self && !voters.contains(seed) && !answers.containsKey(seed))
                .boxed()
                .toList();
        if (System.nanoTime() - askedNanos >= ASK_EVERY.toNanos()) {
            askedNanos = System.nanoTime();
            silent.forEach(seed -> calls.call(seed, QUESTION, TIMEOUT)
                    .thenApply(reply ->
                            Checksummed.decode(RaftMessage.REPLIES, reply).body())
                    .thenAccept(body -> answers.put(seed, RaftMessage.BOOKMARKS.decode(body))));
        }
        return silent;
    }
}
