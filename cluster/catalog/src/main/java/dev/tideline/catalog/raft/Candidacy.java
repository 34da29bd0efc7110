package dev.tideline.catalog.raft;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a voter stands for election. One that has lost its leader polls the others. It stands once a majority has
 * backed it several times running, and later if a better candidate has lost the leader too.
 *
 * <p>An answer binds nobody, so voters that poll at once cannot spoil each other's turns. Waits are counted in answers, so
 * they stretch just as far as the voters are slow now, and a silent voter holds nothing up. A leader that commits none of
 * what this voter has taken counts as silent, however much it sends, and so does one that is found unfit. It has no clock, thread or network, and so replays from
 * a seed. Thread-safe.
 */
final class Candidacy {
    enum Mood {
        HEARS_LEADER,
        LOST_LEADER,
        STANDS,
        LEADS
    }

    /** @param ahead how many take their turns before the one that asks: the one that answers and its betters, or nobody */
    record Answer(Mood mood, boolean wouldVote, int ahead) {
        static final Answer NONE = new Answer(Mood.HEARS_LEADER, false, 0);
    }

    /** What a leader's request says of its progress. */
    record Lead(int leader, long term, long committed) {}

    /** A leader that is only as slow as the others sends something within so many round trips. */
    static final int CONFIRMATIONS = 3;

    private static final int ANSWERS_PER_RIVAL = 6;
    private static final int MOST_RIVALS = 4;
    private static final int ANSWERS_AFTER_A_CANDIDATE = 20;
    private static final long FIRST_ELECTION_NANOS = Duration.ofMillis(400).toNanos();
    private static final int MOST_DOUBLINGS = 4;

    /** A longer step is a pause of this process, and not the leader's silence. */
    private static final long LONGEST_STEP_NANOS = Duration.ofMillis(250).toNanos();

    private final int self;
    private final long silenceNanos;
    private final IntToDoubleFunction patience;
    private final IntPredicate isUnfit;
    private final Map<Integer, Answer> answers = new HashMap<>();

    /** How many times running each voter has backed this one. */
    private final Map<Integer, Integer> streaks = new HashMap<>();

    /** Those on whose word this voter is standing. Empty if it is not. */
    private Set<Integer> backers = Set.of();

    /** How far the leader had got when this voter took entries beyond that. Null if it has committed them all. */
    private @Nullable Lead awaited;

    private boolean isBusyInVain;
    private boolean leads;
    private int leader = -1;
    private int requestsInHand;
    private int electionsSinceLeader;
    private long quietNanos;
    private long poll;

    /** @param patience the share of that silence which a leader is allowed, by what else is known of it */
    Candidacy(int self, Duration silence, IntToDoubleFunction patience, IntPredicate isUnfit) {
        this.isUnfit = isUnfit;
        this.self = self;
        this.silenceNanos = silence.toNanos();
        this.patience = patience;
    }

    /** So much time has passed, and Raft now has this role. */
    synchronized void pass(long nanos, boolean isLeader, boolean isCandidate) {
        if (isLeader && !leads) {
            leader = self;
            electionsSinceLeader = 0;
            restart();
        }
        leads = isLeader;
        backers = isCandidate ? backers : Set.of();
        quietNanos = leads || requestsInHand > 0 || !backers.isEmpty()
                ? 0
                : quietNanos + (isBusyInVain ? 0 : Math.min(nanos, LONGEST_STEP_NANOS));
    }

    /** A leader is not silent while this voter is still busy with its last request. */
    synchronized void beginRequest(Lead lead) {
        isBusyInVain = lead.equals(awaited) || (lead.leader() == leader && isUnfit.test(leader));
        if (!isBusyInVain) {
            leader = lead.leader();
            electionsSinceLeader = 0;
            requestsInHand++;
            restart();
        }
    }

    /** Requests come one at a time. With this one, the voter has confirmed the leader's log through that index. */
    synchronized void endRequest(Lead lead, long confirmed) {
        if (!isBusyInVain) {
            requestsInHand--;
            restart();
        }
        isBusyInVain = false;
        awaited = confirmed > lead.committed() ? lead : null;
    }

    synchronized void voted() {
        electionsSinceLeader++;
        restart();
    }

    /** Without a backer's vote the election may hang on voters that are silent, so nobody waits for it any more. */
    synchronized void refusedBy(int voter) {
        if (backers.contains(voter)) {
            backers = Set.of();
        }
    }

    synchronized Mood mood() {
        if (leads) {
            return Mood.LEADS;
        }
        if (!backers.isEmpty()) {
            return Mood.STANDS;
        }
        return requestsInHand == 0 && isOverdue() ? Mood.LOST_LEADER : Mood.HEARS_LEADER;
    }

    /** @param outranks this voter could stand too, and would be the better leader */
    synchronized Answer answer(boolean isLeader, boolean wouldVote, boolean outranks) {
        Mood mood = isLeader ? Mood.LEADS : mood();
        return new Answer(
                mood, wouldVote, outranks && mood == Mood.LOST_LEADER ? Math.min(rivals() + 1, MOST_RIVALS) : 0);
    }

    /** Changes whenever the answers so far become void. Read it before asking. */
    synchronized long poll() {
        return poll;
    }

    /** Returns whether to ask that voter again at once. */
    synchronized boolean hear(int voter, long askedIn, Answer answer) {
        if (askedIn != poll) {
            return false;
        }
        answers.put(voter, answer);
        if (isOnItsWayToLead(voter)) {
            streaks.replaceAll((_, streak) -> Math.min(streak, CONFIRMATIONS));
        }
        if (answer.mood() == Mood.LOST_LEADER && answer.wouldVote()) {
            return streaks.merge(voter, 1, Integer::sum) < CONFIRMATIONS;
        }
        streaks.remove(voter);
        return false;
    }

    /** @param groups the voters, or the new and the old during a change */
    synchronized boolean isBacked(List<? extends Collection<Integer>> groups) {
        Set<Integer> firm = firmBackers();
        return mood() == Mood.LOST_LEADER
                && groups.stream()
                        .allMatch(group ->
                                2 * firm.stream().filter(group::contains).count() > group.size());
    }

    /** Returns its backers. If there are any, the caller must make Raft a candidate before time {@link #pass}es. */
    synchronized Set<Integer> standIfBacked(List<? extends Collection<Integer>> groups) {
        if (!isBacked(groups)) {
            return Set.of();
        }
        Set<Integer> firm = new TreeSet<>(firmBackers());
        voted();
        backers = firm;
        return firm;
    }

    private Set<Integer> firmBackers() {
        int needed = CONFIRMATIONS
                + ANSWERS_PER_RIVAL * rivals()
                + (answers.keySet().stream().anyMatch(this::isOnItsWayToLead) ? ANSWERS_AFTER_A_CANDIDATE : 0);
        Set<Integer> firm = new HashSet<>(Set.of(self));
        streaks.forEach((voter, streak) -> {
            if (streak >= needed) {
                firm.add(voter);
            }
        });
        return firm;
    }

    private int rivals() {
        return answers.values().stream().mapToInt(Answer::ahead).max().orElse(0);
    }

    /** A winner takes a while to send its first entry. A leader that has been heard, and is silent, gets no such time. */
    private boolean isOnItsWayToLead(int voter) {
        Mood mood = answers.getOrDefault(voter, Answer.NONE).mood();
        return mood == Mood.STANDS || (mood == Mood.LEADS && (voter != leader || electionsSinceLeader > 0));
    }

    private boolean isOverdue() {
        if (electionsSinceLeader > 0) {
            return quietNanos >= FIRST_ELECTION_NANOS << Math.min(electionsSinceLeader - 1, MOST_DOUBLINGS);
        }
        return leader < 0
                || quietNanos >= silenceNanos * patience.applyAsDouble(leader)
                || (leader != self && isUnfit.test(leader));
    }

    private void restart() {
        poll++;
        quietNanos = 0;
        backers = Set.of();
        answers.clear();
        streaks.clear();
    }
}
