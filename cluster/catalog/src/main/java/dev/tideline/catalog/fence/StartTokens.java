package dev.tideline.catalog.fence;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Closes the gap that reports leave: a vote or acknowledgement may outlive the memory of the voter
 * that gave it, and be added to one from a voter that had already reported without it.
 *
 * <p>So every reply carries a token, which its sender changes when it starts and before it reports to
 * a newly started peer. A candidate or leader adds up only replies whose tokens it knew before it asked
 * for any of them. No report can then have fallen between two of those replies.
 */
public final class StartTokens {
    private final Map<Integer, Long> reportedTo = new HashMap<>();
    private final Map<Integer, Long> known = new HashMap<>();
    private long own = ThreadLocalRandom.current().nextLong();
    private long electionTerm = -1;
    private Map<Integer, Long> knownAtElection = Map.of();

    /** Read it after the vote or the append that the reply tells of. */
    public synchronized long own() {
        return own;
    }

    /** Call before reading what to report. */
    public synchronized void beforeReport(int asker, long askersStart) {
        if (!Long.valueOf(askersStart).equals(reportedTo.put(asker, askersStart))) {
            own++;
        }
    }

    public synchronized void learn(int voter, long token) {
        known.put(voter, token);
    }

    /** The last heard from a voter, or 0. */
    public synchronized long of(int voter) {
        return known.getOrDefault(voter, 0L);
    }

    /** The tokens known just before the first request for votes in a term. */
    public synchronized Map<Integer, Long> knownBefore(long term) {
        if (term > electionTerm) {
            electionTerm = term;
            knownAtElection = Map.copyOf(known);
        }
        return term == electionTerm ? knownAtElection : Map.of();
    }
}
