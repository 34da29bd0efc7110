package dev.tideline.server.keys;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.CommitMember;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.DeletedRows;
import dev.tideline.columns.table.Index;
import dev.tideline.columns.table.RowSet;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.plan.Expression;
import dev.tideline.sql.bind.ConflictAction;
import dev.tideline.storage.keys.KeyFinder;
import dev.tideline.storage.keys.RowAllowance;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The table has one row, truck 1 at dock 10, which moves while an upsert of it waits. */
class WaitingInsertsTest {
    private static final List<Type> TYPES = List.of(Type.BIGINT, Type.BIGINT);
    private static final Table TABLE = new Table(
            1,
            "docks",
            List.of(new Column("truck", Type.BIGINT, false), new Column("dock", Type.BIGINT, false)),
            List.of(),
            1,
            List.of(),
            List.of(key("truck", 0), key("dock", 1)));

    private record OneRow(TableSnapshot content, long segment, int position) implements KeyedSnapshot {
        @Override
        public List<KeyFinder.StoredRow> find(
                List<Integer> columns, Batch keys, List<Integer> wanted, RowAllowance allowance) {
            return List.of(new KeyFinder.StoredRow(segment, position, List.of(1L, 10L)));
        }

        @Override
        public boolean lists(long other) {
            return other == segment;
        }

        @Override
        public Optional<TableSnapshot> committed() {
            return Optional.of(content);
        }

        @Override
        public Optional<Object> anyDuplicate(List<Integer> columns) {
            return Optional.empty();
        }
    }

    private final TableSnapshot committed = new TableSnapshot(TABLE, List.of());
    private final WaitingInserts waiting = new WaitingInserts(TABLE, new ResolutionMemory());

    @Test
    void aRowThatItsOwnTransactionHasCopiedIsDeletedInTheCopy() {
        moveTruck();
        assertThat(waiting.resolveAll(new OneRow(committed, 8, 2)).replacedRows())
                .containsExactly(new DeletedRows(8, RowSet.of(IntStream.of(2))));
    }

    @Test
    void aKeyThatAnUpsertHasFreedStaysFreeWhenUpkeepMovesItsRow() {
        moveTruck();
        WaitingInserts.Entry second =
                propose(2, 10, new ConflictAction(TABLE.keys(), Optional.empty(), List.of(), List.of()));
        waiting.resolveLatest(new OneRow(new TableSnapshot(TABLE, List.of()), 8, 2));
        assertThat(second.tell().count()).isOne();
    }

    @Test
    @Timeout(120)
    void upsertsOfOneKeyShareACommitWhichHasEachOnesLastRow() throws InterruptedException {
        InsertGroups groups = new InsertGroups();
        List<List<InsertGroups.Member>> commits = new CopyOnWriteArrayList<>();
        // A member that comes too late makes a group of its own, so they are sent until two have met.
        while (commits.stream().noneMatch(members -> members.size() > 1)) {
            List<Thread> clients = IntStream.range(0, 8)
                    .mapToObj(_ -> Thread.ofPlatform()
                            .start(() -> groups.commit(twoMoves(), (members, _) -> {
                                commits.add(members);
                                LockSupport.parkNanos(20_000_000);
                                return Optional.empty();
                            })))
                    .toList();
            for (Thread client : clients) {
                client.join();
            }
        }
        commits.stream()
                .filter(members -> members.size() > 1)
                .findFirst()
                .orElseThrow()
                .subList(0, 2)
                .forEach(member -> waiting.addAll(member.rows()));
        KeyResolution.AddedRows added =
                waiting.resolveAll(new OneRow(committed, 7, 5)).addedRows(waiting::areOfOneTransaction);
        assertThat(added.rows()).containsExactly(List.of(1L, 30L), List.of(1L, 30L));
        assertThat(added.replaced().stream()).containsExactly(0);
    }

    private static InsertGroups.Member twoMoves() {
        WaitingInserts own = new WaitingInserts(TABLE, new ResolutionMemory());
        own.add(proposed(1, 20, move()));
        own.add(proposed(1, 30, move()));
        return new InsertGroups.Member(new CommitMember(0, 0, new Command.KeepLocks(List.of(), List.of())), own);
    }

    private void moveTruck() {
        propose(1, 20, move());
        waiting.resolveLatest(new OneRow(committed, 7, 5));
    }

    private static ConflictAction move() {
        ConflictAction.Update update = new ConflictAction.Update(
                Expression.TRUE,
                List.of(new Expression.Reference(0, Type.BIGINT), new Expression.Reference(3, Type.BIGINT)));
        return new ConflictAction(TABLE.keys().subList(0, 1), Optional.of(update), List.of(), List.of());
    }

    private WaitingInserts.Entry propose(long truck, long dock, ConflictAction action) {
        return waiting.add(proposed(truck, dock, action));
    }

    private static ProposedRows proposed(long truck, long dock, ConflictAction action) {
        return new ProposedRows(
                Batch.ofRows(TYPES, List.of(List.of(truck, dock))),
                action,
                new TableChecks(TABLE, List.of()),
                List.of(),
                false);
    }

    private static Index key(String name, int column) {
        return new Index(name, List.of(column), Optional.of(Index.Uniqueness.UNIQUE_CONSTRAINT));
    }
}
