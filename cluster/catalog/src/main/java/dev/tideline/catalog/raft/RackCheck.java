package dev.tideline.catalog.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tideline.catalog.state.Member;
import dev.tideline.catalog.state.Racks;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** What a leader knows of the racks that hold its log. Raft commits with any three voters, which may share one. */
record RackCheck(RaftRun run, List<Member> members) {
    /** A voter that has been silent for longer is unlikely to take the next entry. */
    static final Duration SILENCE = Duration.ofSeconds(2);

    private static final int MAX_POLLS = 100;
    private static final Executor NEXT_POLL =
            CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS, Runnable::run);

    /** Whether voters of two racks answer, and have synced that version. It waits a moment for those that lag. */
    CompletableFuture<Boolean> confirm(long version) {
        return poll(() -> run.machine.applied().version() >= version, MAX_POLLS).thenCompose(isApplied -> {
            long index = run.machine.applied().index();
            return isApplied
                    ? poll(() -> !isConfined(follower -> answers(follower) && follower.holds(index)), MAX_POLLS)
                    : completedFuture(false);
        });
    }

    boolean answersFromOneRackOnly() {
        return isConfined(RackCheck::answers);
    }

    private static boolean answers(Appender follower) {
        return follower.uselessFor().compareTo(SILENCE) <= 0;
    }

    private boolean isConfined(Predicate<Appender> counts) {
        int self = RaftPeers.node(run.server().getId());
        return Racks.areConfined(
                members,
                run.groups().stream()
                        .flatMap(group -> group.keySet().stream())
                        .filter(node -> node == self
                                || (run.appenders.containsKey(node) && counts.test(run.appenders.get(node))))
                        .toList());
    }

    private static CompletableFuture<Boolean> poll(BooleanSupplier condition, int pollsLeft) {
        boolean holds = condition.getAsBoolean();
        return holds || pollsLeft == 0
                ? completedFuture(holds)
                : completedFuture(pollsLeft - 1).thenComposeAsync(left -> poll(condition, left), NEXT_POLL);
    }
}
