package dev.tideline.storage;

import static dev.tideline.storage.StorageCluster.await;
import static dev.tideline.storage.StorageCluster.ids;
import static dev.tideline.storage.StorageCluster.rows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.CommitMember;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.catalog.state.PortableCatalog;
import dev.tideline.catalog.state.Rights;
import dev.tideline.catalog.state.Users;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.storage.stream.WriterPace;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The tables' streams, on real sockets and disks, with a catalog whose entries a test can lose and delay. */
class SharedCommitsTest {
    private static final int NODES = 5;
    private static final int WRITERS = 10;
    private static final int ROWS = 3;

    private final AtomicLong nextRow = new AtomicLong();
    private final Queue<Long> saved = new ConcurrentLinkedQueue<>();
    private final Queue<Command.SharedCommit> shared = new ConcurrentLinkedQueue<>();
    private StorageCluster cluster;

    @BeforeEach
    void start(@TempDir Path directory) {
        cluster = new StorageCluster(directory, NODES);
        cluster.create("t", 20);
        cluster.insert(0, cluster.content("t").table(), -1, 0);
        saved.add(-1L);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void commitsThroughSeveralGatewaysShareOneFileAndOneEntry() throws Exception {
        cluster.catalog.interceptor = (_, command) -> {
            if (command instanceof Command.SharedCommit commit) {
                shared.add(commit);
            }
            return null;
        };
        await("more commits than one gateway has share an entry", () -> {
            sideBySide(writer -> insert(writer % NODES));
            return shared.stream().anyMatch(commit -> commit.members().size() > WRITERS / NODES);
        });
        for (Command.SharedCommit commit : shared) {
            assertThat(commit.rows().steps().stream().flatMap(step -> step.segments().stream()))
                    .extracting(Segment::rows)
                    .containsExactly(ROWS * commit.members().size());
        }
        assertHoldsWhatWasSaved();
    }

    @Test
    void aNodeThatWasOnlyLateGetsACopyBeforeASlowOne() {
        cluster.catalog.slow.addAll(List.of(3, 4));
        // A copy that is late may still go to a slow node, so it is enough that one long run has none there.
        await(
                "ten commits in a row have passed over the slow nodes",
                () -> IntStream.range(0, 10).allMatch(_ -> {
                    Queue<Integer> holders = new ConcurrentLinkedQueue<>();
                    cluster.catalog.interceptor = (_, command) -> {
                        if (command instanceof Command.CommitTransaction commit) {
                            commit.steps().stream()
                                    .flatMap(step -> step.segments().stream())
                                    .forEach(segment -> holders.addAll(segment.replicas()));
                        }
                        return null;
                    };
                    cluster.node(0).segmentSink().avoid(1);
                    try (WriteSet changes = cluster.node(0).begin()) {
                        changes.write(cluster.content("t")).add(rows(0, ROWS));
                        changes.commit().orThrow();
                    }
                    return Set.copyOf(holders).equals(Set.of(0, 1, 2));
                }));
    }

    @Test
    void inOneCellACommitDoesNotWaitForTheEntryBeforeIt() {
        AtomicBoolean hasOvertaken = new AtomicBoolean();
        await("a stream has saved an entry while its earlier one was held up", () -> {
            AtomicInteger heldOn = new AtomicInteger(-1);
            AtomicBoolean isOver = new AtomicBoolean();
            cluster.catalog.interceptor = (node, command) -> {
                if (!(command instanceof Command.SharedCommit)) {
                    return null;
                }
                if (heldOn.compareAndSet(-1, node)) {
                    await("the second writer has ended", isOver::get);
                } else if (heldOn.get() == node && !isOver.get()) {
                    hasOvertaken.set(true);
                }
                return null;
            };
            CompletableFuture<Void> first = CompletableFuture.runAsync(() -> insert(0), Thread.ofPlatform()::start);
            await("the first writer's entry is held up, or it has ended", () -> heldOn.get() >= 0 || first.isDone());
            isOver.set(heldOn.get() < 0);
            insert(1);
            isOver.set(true);
            first.join();
            return hasOvertaken.get();
        });
        assertHoldsWhatWasSaved();
    }

    @Test
    void aTableThatNoStatementCanNameHasAStreamToo() {
        String audit = new RelationName(RelationName.MATERIALIZED, "audit").key();
        cluster.create(audit, 1);
        cluster.catalog.interceptor = (_, command) -> {
            if (command instanceof Command.SharedCommit commit) {
                shared.add(commit);
            }
            return null;
        };
        await("a stream has been used", () -> {
            try (WriteSet changes = cluster.node(0).begin()) {
                changes.write(cluster.content(audit)).add(rows(0, ROWS));
                assertThat(verdict(changes.commit(Optional.empty(), new WriterPace())))
                        .isEqualTo("saved");
            }
            return !shared.isEmpty();
        });
    }

    @Test
    void aUserWhoIsDroppedAtTheLastMomentTakesNoRowAlongAndHarmsNobody() {
        AtomicBoolean hadCompany = new AtomicBoolean();
        await("that user has shared an entry", () -> {
            String name = "user" + nextRow.get();
            long user = cluster.catalog
                    .apply(new Command.ChangeUsers(new Users.Create(name, Optional.empty(), List.of())))
                    .orThrow()
                    .version();
            cluster.catalog.interceptor = (_, command) -> {
                List<Command> commands = command instanceof Command.SharedCommit commit
                        ? commit.members().stream().map(CommitMember::command).toList()
                        : List.of(command);
                if (commands.stream().anyMatch(Command.OnBehalf.class::isInstance)) {
                    cluster.catalog.apply(new Command.ChangeUsers(new Users.Drop(List.of(name), true)));
                    hadCompany.compareAndSet(false, commands.size() > 1);
                }
                return null;
            };
            sideBySide(writer -> {
                if (writer != WRITERS / 2) {
                    insert(writer % NODES);
                    return;
                }
                try (WriteSet changes = cluster.node(0).begin()) {
                    changes.require(new Rights(name, user, Optional.empty()));
                    changes.write(cluster.content("t")).add(rows(-100, -90));
                    assertThat(verdict(changes.commit(Optional.empty(), new WriterPace())))
                            .isEqualTo(SqlState.NO_PRIVILEGE.code());
                }
            });
            return hadCompany.get();
        });
        assertHoldsWhatWasSaved();
        assertThat(cluster.content("t").deletedRows()).isZero();
    }

    @Test
    void ofManyTriesAtOneLoadIdOneIsSaved() {
        for (int load = 0; load < 20; load++) {
            String id = "load " + load;
            long first = nextRow.getAndAdd(2 * ROWS);
            Queue<String> verdicts = new ConcurrentLinkedQueue<>();
            sideBySide(writer -> {
                long from = first + writer % 2L * ROWS;
                String verdict = verdict(commit(writer % NODES, from, Optional.of(id)));
                verdicts.add(verdict);
                if (verdict.equals("saved")) {
                    saved.addAll(ids(from, from + ROWS));
                }
            });
            assertThat(verdicts).filteredOn("saved"::equals).hasSize(1);
            assertThat(verdicts).filteredOn("repeat"::equals).hasSize(WRITERS / 2 - 1);
            assertThat(verdicts).filteredOn("23505"::equals).hasSize(WRITERS / 2);
        }
        assertHoldsWhatWasSaved();
    }

    @Test
    void entriesThatAreLostLateOrUnansweredNeverLoseOrDoubleARow() {
        Random random = new Random(70);
        Queue<Command> late = new ConcurrentLinkedQueue<>();
        AtomicInteger faults = new AtomicInteger();
        cluster.catalog.interceptor = (_, command) -> {
            Command entry = random.nextInt(3) == 0 ? late.poll() : null;
            if (entry != null) {
                cluster.catalog.apply(entry);
            }
            int fault = command instanceof Command.SharedCommit ? random.nextInt(8) : -1;
            switch (fault) {
                case 0 -> cluster.catalog.apply(command);
                case 1, 2 -> late.add(command);
                case 3 -> {}
                default -> {
                    return null;
                }
            }
            faults.incrementAndGet();
            return new Outcome.Unknown("on purpose");
        };
        await("many have gone wrong", () -> {
            sideBySide(writer -> insert(writer % NODES));
            // A gateway passes over a node that left it in doubt, so others must be given the turn.
            int node = random.nextInt(NODES);
            cluster.stop(node);
            cluster.start(node);
            return faults.get() >= 25;
        });
        late.forEach(cluster.catalog::apply);
        assertHoldsWhatWasSaved();
    }

    @Test
    void aStreamThatIsPausedBeforeItsEntryFindsItsMembersGone() {
        Queue<Outcome> afterThePause = new ConcurrentLinkedQueue<>();
        await("a stream has been paused", () -> {
            AtomicBoolean isOver = new AtomicBoolean();
            cluster.catalog.interceptor = (_, command) -> {
                if (!(command instanceof Command.SharedCommit)) {
                    return null;
                }
                await("the writers have gone on", isOver::get);
                Outcome outcome = cluster.catalog.apply(command);
                afterThePause.add(outcome);
                return outcome;
            };
            sideBySide(writer -> insert(writer % NODES));
            isOver.set(true);
            return !afterThePause.isEmpty();
        });
        assertThat(afterThePause).allMatch(Outcome::hasRefusal);
        assertHoldsWhatWasSaved();
    }

    @Test
    void aSnapshotKnowsWhoWasSavedUntilItSaysThatItCannotKnow() {
        cluster.catalog.interceptor = (_, command) -> {
            if (command instanceof Command.SharedCommit commit) {
                Outcome outcome = cluster.catalog.apply(command);
                shared.addAll(outcome.hasRefusal() ? List.of() : List.of(commit));
                return outcome;
            }
            return null;
        };
        await("a stream has saved one", () -> {
            insert(0);
            return !shared.isEmpty();
        });
        CommitMember member = shared.element().members().getFirst();
        var withdraw = new Command.Withdraw(member.id(), member.since());
        CatalogState state = PortableCatalog.decode(PortableCatalog.encode(cluster.catalog.state(), table -> table));
        assertThat(state.apply(withdraw, 0).outcome().orThrow().id()).isPositive();

        for (int other = 1; other <= 10_001; other++) {
            state = state.apply(new Command.Withdraw(member.id() - other, state.version()), 0)
                    .state();
        }
        assertThat(verdict(state.apply(withdraw, 0).outcome())).isEqualTo("40003");
        assertThat(member.triedOn(state)).isEmpty();
    }

    private void insert(int gateway) {
        long first = nextRow.getAndAdd(ROWS);
        assertThat(verdict(commit(gateway, first, Optional.empty()))).isEqualTo("saved");
        saved.addAll(ids(first, first + ROWS));
    }

    private Outcome commit(int gateway, long first, Optional<String> loadId) {
        try (WriteSet changes = cluster.node(gateway).begin()) {
            TableSnapshot content = cluster.content("t");
            changes.write(content).add(rows(first, first + ROWS));
            changes.noteWrite(content.table());
            return changes.commit(loadId.flatMap(id -> changes.claim(id, 0)), new WriterPace());
        }
    }

    private static String verdict(Outcome outcome) {
        return switch (outcome) {
            case Outcome.Saved result -> result.repeat() ? "repeat" : "saved";
            case Outcome.Refused refused -> refused.state().code();
            default -> outcome.toString();
        };
    }

    private void assertHoldsWhatWasSaved() {
        try (PinnedSnapshot pinned = cluster.node(0).pinSnapshot()) {
            assertThat(cluster.read(pinned.state().table("t").orElseThrow()))
                    .isEqualTo(saved.stream().sorted().toList());
        }
    }

    private static void sideBySide(IntConsumer writer) {
        List<Callable<Object>> writers = new ArrayList<>();
        IntStream.range(0, WRITERS).forEach(number -> writers.add(Executors.callable(() -> writer.accept(number))));
        try (var threads = Executors.newFixedThreadPool(WRITERS)) {
            for (Future<Object> ended : threads.invokeAll(writers)) {
                ended.get();
            }
        } catch (Exception failure) {
            throw new AssertionError(failure);
        }
    }
}
