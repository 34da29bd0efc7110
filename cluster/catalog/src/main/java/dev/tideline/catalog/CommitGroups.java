package dev.tideline.catalog;

import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.columns.Cancellation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Puts the small commits that gather while one is on its way into one entry of the log. An entry costs every voter a sync and
 * this node two reads, however little it holds. Nothing waits for company: a commit that finds none goes at once. Thread-safe.
 */
final class CommitGroups {
    private static final int MOST_COMMITS = 32;
    /** Behind a commit that takes longer, the others go by themselves, and so can still be cancelled. */
    private static final long MOST_WAIT_MILLIS = 25;

    /** What a commit that has waited is to do. */
    private sealed interface Turn {
        /** Submits them all. Its own comes first. */
        record Lead(List<Waiter> group) implements Turn {}

        record Alone() implements Turn {}

        record Done(Outcome outcome) implements Turn {}
    }

    private static final class Waiter {
        final Command command;
        final CompletableFuture<Turn> turn = new CompletableFuture<>();

        Waiter(Command command) {
            this.command = command;
        }
    }

    private final Function<Command, Outcome> log;
    private final Predicate<Command> isSmallAndAllowed;

    // Guarded by this.
    private final ArrayDeque<Waiter> waiting = new ArrayDeque<>();
    private boolean isBusy;

    /** @param isSmallAndAllowed the checks that a command gets before it is logged, which its group does not */
    CommitGroups(Function<Command, Outcome> log, Predicate<Command> isSmallAndAllowed) {
        this.log = log;
        this.isSmallAndAllowed = isSmallAndAllowed;
    }

    /** As {@link Catalog#submit}. */
    Outcome submit(Command command) {
        if (!Command.Together.admits(command) || !isSmallAndAllowed.test(command)) {
            return log.apply(command);
        }
        return switch (awaitTurn(new Waiter(command))) {
            case Turn.Lead(List<Waiter> group) -> lead(group);
            case Turn.Alone _ -> log.apply(command);
            case Turn.Done(Outcome outcome) -> outcome;
        };
    }

    private Turn awaitTurn(Waiter waiter) {
        synchronized (this) {
            if (!isBusy) {
                isBusy = true;
                return new Turn.Lead(List.of(waiter));
            }
            waiting.add(waiter);
        }
        try {
            return waiter.turn.get(MOST_WAIT_MILLIS, TimeUnit.MILLISECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } catch (TimeoutException | ExecutionException _) {
            // It goes alone, unless a group has taken it.
        }
        synchronized (this) {
            if (waiting.remove(waiter)) {
                return new Turn.Alone();
            }
        }
        return waiter.turn.join();
    }

    private Outcome lead(List<Waiter> group) {
        Outcome all = new Outcome.Unknown("this node failed during the write; the write may or may not be saved");
        try {
            // One statement's cancel must not end the others'.
            all = group.size() == 1
                    ? log.apply(group.getFirst().command)
                    : Cancellation.withoutStopping(() -> log.apply(new Command.Together(
                            group.stream().map(waiter -> waiter.command).toList())));
            return own(all, 0);
        } finally {
            for (int index = 1; index < group.size(); index++) {
                group.get(index).turn.complete(new Turn.Done(own(all, index)));
            }
            passOn(all instanceof Outcome.Each || all instanceof Outcome.Saved || all instanceof Outcome.Refused);
        }
    }

    private static Outcome own(Outcome all, int index) {
        return all instanceof Outcome.Each each ? each.outcomes().get(index) : all;
    }

    /** While the catalog does not answer, each commit waits for it by itself. */
    private synchronized void passOn(boolean catalogAnswers) {
        List<Waiter> next = new ArrayList<>();
        while (!waiting.isEmpty() && next.size() < MOST_COMMITS) {
            if (catalogAnswers) {
                next.add(waiting.remove());
            } else {
                waiting.remove().turn.complete(new Turn.Alone());
            }
        }
        isBusy = !next.isEmpty();
        if (isBusy) {
            next.getFirst().turn.complete(new Turn.Lead(next));
        }
    }
}
