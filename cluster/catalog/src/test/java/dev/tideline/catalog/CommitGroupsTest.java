package dev.tideline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Outcome;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CommitGroupsTest {
    private final List<Command> logged = new CopyOnWriteArrayList<>();

    @Test
    void commitsThatMeetShareEntriesAndEachHearsItsOwnOutcome() throws Exception {
        CommitGroups groups = new CommitGroups(this::logSlowly, _ -> true);
        List<Callable<Outcome>> writers = LongStream.rangeClosed(1, 400)
                .<Callable<Outcome>>mapToObj(upload -> () -> groups.submit(commit(upload)))
                .toList();
        try (ExecutorService threads = Executors.newFixedThreadPool(16)) {
            List<Future<Outcome>> outcomes = threads.invokeAll(writers);
            for (int index = 0; index < outcomes.size(); index++) {
                assertThat(outcomes.get(index).get().orThrow().id()).isEqualTo(index + 1);
            }
        }
        assertThat(logged).anyMatch(Command.Together.class::isInstance);
        assertThat(logged.stream()
                        .flatMap(entry ->
                                entry instanceof Command.Together all ? all.commands().stream() : Stream.of(entry)))
                .hasSize(400)
                .doesNotHaveDuplicates();
    }

    @Test
    void noneWaitsForOneThatIsStuck() {
        CompletableFuture<Outcome> stuck = new CompletableFuture<>();
        CompletableFuture<Boolean> hasBegun = new CompletableFuture<>();
        CommitGroups groups =
                new CommitGroups(command -> hasBegun.complete(true) ? stuck.join() : logSlowly(command), _ -> true);
        CompletableFuture<Outcome> first =
                CompletableFuture.supplyAsync(() -> groups.submit(commit(1)), Thread.ofPlatform()::start);
        hasBegun.join();
        assertThat(groups.submit(commit(2)).orThrow().id()).isEqualTo(2);
        stuck.complete(new Outcome.Unknown("no answer"));
        assertThat(first.join()).isInstanceOf(Outcome.Unknown.class);
    }

    private Outcome logSlowly(Command command) {
        logged.add(command);
        LockSupport.parkNanos(1_000_000);
        return outcomeOf(command);
    }

    private static Outcome outcomeOf(Command command) {
        return command instanceof Command.Together all
                ? new Outcome.Each(
                        all.commands().stream().map(CommitGroupsTest::outcomeOf).toList())
                : new Outcome.Saved(1, ((Command.CommitTransaction) command).upload(), false);
    }

    private static Command commit(long upload) {
        return new Command.CommitTransaction(upload, List.of(), null);
    }
}
