package dev.tideline.catalog.raft;

import dev.tideline.catalog.raft.Candidacy.Answer;
import dev.tideline.catalog.raft.Candidacy.Mood;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Five {@link Candidacy}s on a simulated clock and network, with as much of Raft as an election needs. Voter 0 leads at first. */
final class SimulatedVoters {
    private static final List<Set<Integer>> GROUPS = List.of(Set.of(0, 1, 2, 3, 4));
    private static final long TICK_MILLIS =
            Duration.ofNanos(LeaderWatch.TICK_NANOS).toMillis();
    private static final long HEARTBEAT_MILLIS = 300;
    private static final long CALL_TIMEOUT_MILLIS = 5000;

    private record Event(long millis, long order, Runnable action) {}

    private final class Node {
        final int number;
        final Candidacy candidacy;
        final Set<Integer> beingAsked = new HashSet<>();
        final Set<Integer> votes = new HashSet<>();
        final Map<Integer, Long> confirmed = new HashMap<>();
        long log;
        long term = 1;
        boolean hasVoted = true;
        boolean isCandidate;
        boolean isLeader;
        long lookedMillis;

        Node(int number) {
            this.number = number;
            this.candidacy = new Candidacy(
                    number,
                    VoterSettings.leaderSilence(5),
                    _ -> 1,
                    leader -> leader == 0 && findsLeaderUnfit.test(number));
            take(new Candidacy.Lead(0, 1, 0), 0);
        }

        void take(Candidacy.Lead lead, long confirmed) {
            candidacy.beginRequest(lead);
            candidacy.endRequest(lead, confirmed);
        }

        /** Under writes, each request brings an entry, which is committed once two others have confirmed it. */
        long committed() {
            return isWriting
                    ? others().stream()
                            .map(other -> confirmed.getOrDefault(other.number, 0L))
                            .sorted(Comparator.reverseOrder())
                            .toList()
                            .get(1)
                    : log;
        }

        void tick() {
            look();
            if (candidacy.mood() == Mood.LOST_LEADER) {
                others().stream()
                        .filter(other -> beingAsked.add(other.number))
                        .forEach(other -> ask(other, candidacy.poll()));
            }
            after(TICK_MILLIS + step(), this::tick);
        }

        void look() {
            candidacy.pass(Duration.ofMillis(now - lookedMillis).toNanos(), isLeader, isCandidate);
            lookedMillis = now;
            if (!candidacy.standIfBacked(GROUPS).isEmpty()) {
                elections++;
                enter(term + 1);
                hasVoted = true;
                isCandidate = true;
                long standsIn = term;
                after(step(), () -> others().forEach(other -> askForVote(other, standsIn)));
            }
        }

        void ask(Node other, long poll) {
            Runnable silent = () -> heard(other, poll, Answer.NONE, 0);
            send(other, silent, () -> {
                boolean outranks = other.log > log || (other.log == log && other.number < number);
                var answer = other.candidacy.answer(other.isLeader, log >= other.log, outranks);
                long itsTerm = answer.mood() == Mood.LOST_LEADER ? other.term : 0;
                other.send(this, silent, () -> heard(other, poll, answer, itsTerm));
            });
        }

        void heard(Node other, long poll, Answer answer, long itsTerm) {
            enter(itsTerm);
            if (candidacy.hear(other.number, poll, answer)) {
                ask(other, poll);
            } else {
                beingAsked.remove(other.number);
                look();
            }
        }

        void askForVote(Node other, long standsIn) {
            Runnable refused = () -> counted(other, standsIn, false);
            send(other, refused, () -> {
                other.enter(standsIn);
                boolean grants = other.term == standsIn && !other.hasVoted && log >= other.log;
                if (grants) {
                    other.hasVoted = true;
                    other.candidacy.voted();
                }
                after(step(), () -> other.send(this, refused, () -> counted(other, standsIn, grants)));
            });
        }

        void counted(Node voter, long standsIn, boolean granted) {
            if (!isCandidate || term != standsIn) {
                return;
            }
            if (!granted) {
                candidacy.refusedBy(voter.number);
            } else if (votes.add(voter.number) && votes.size() == 2) {
                isCandidate = false;
                isLeader = true;
                winner = number;
                wonMillis = now;
                after(firstEntryMillis, () -> others().forEach(this::heartbeat));
            }
        }

        void heartbeat(Node other) {
            long leadsIn = term;
            if (isLeader) {
                Runnable again = () -> heartbeat(other);
                long dueMillis = now + HEARTBEAT_MILLIS;
                log += isWriting ? 1 : 0;
                long sent = log;
                var lead = new Candidacy.Lead(number, leadsIn, committed());
                send(other, again, () -> {
                    if (leadsIn >= other.term) {
                        other.enter(leadsIn);
                        other.isCandidate = false;
                        other.log = isWriting ? Math.max(other.log, sent) : other.log;
                        other.take(lead, sent);
                    }
                    long itsTerm = other.term;
                    other.send(this, again, () -> {
                        if (isWriting) {
                            enter(itsTerm);
                            confirmed.put(other.number, sent);
                        }
                        after(Math.max(0, dueMillis - now), again);
                    });
                });
            }
        }

        void enter(long later) {
            if (later > term) {
                term = later;
                hasVoted = false;
                isCandidate = false;
                isLeader = false;
                votes.clear();
            }
        }

        void send(Node to, Runnable ifLost, Runnable onArrival) {
            if (isCut.test(number, to.number)) {
                after(CALL_TIMEOUT_MILLIS, ifLost);
            } else {
                after(1 + step(), onArrival);
            }
        }

        List<Node> others() {
            return nodes.stream().filter(other -> other.number != number).toList();
        }
    }

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::millis).thenComparingLong(Event::order));

    /** The voters that find voter 0 unfit to lead. */
    IntPredicate findsLeaderUnfit = _ -> false;

    private final List<Node> nodes = IntStream.range(0, 5).mapToObj(Node::new).toList();
    private final SplittableRandom random;
    private BiPredicate<Integer, Integer> isCut = (_, _) -> false;
    private long order;
    private long now;
    private long wonMillis;

    /** Each message, sync and wake-up takes between a half of this and all of it. */
    long stepMillis;

    /** How long a winner takes to send anything. */
    long firstEntryMillis;

    boolean isWriting;
    int elections;
    int winner = -1;

    SimulatedVoters(SplittableRandom random) {
        this.random = random;
        nodes.forEach(node -> after(random.nextLong(TICK_MILLIS), node::tick));
        Node leader = nodes.getFirst();
        leader.isLeader = true;
        leader.others().forEach(other -> after(random.nextLong(HEARTBEAT_MILLIS), () -> leader.heartbeat(other)));
    }

    void setLog(int voter, long length) {
        nodes.get(voter).log = length;
    }

    /** From then on, messages between these are lost, both ways. */
    void cut(BiPredicate<Integer, Integer> pairs) {
        isCut = (one, other) -> pairs.test(one, other) || pairs.test(other, one);
    }

    /** Returns how long it took to elect the last leader, if that was in this time. */
    Duration runFor(Duration time) {
        long began = now;
        while (events.element().millis() <= began + time.toMillis()) {
            Event next = events.remove();
            now = next.millis();
            next.action().run();
        }
        return Duration.ofMillis(wonMillis - began);
    }

    private long step() {
        return random.nextLong(stepMillis / 2, stepMillis + 1);
    }

    private void after(long millis, Runnable action) {
        events.add(new Event(now + millis, order++, action));
    }
}
