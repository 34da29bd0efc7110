package dev.tideline.server.keys;

import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
    private final WaitingInserts waiting = new WaitingInserts(TABLE);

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

    private void moveTruck() {
        ConflictAction.Update update = new ConflictAction.Update(
                Expression.TRUE,
                List.of(new Expression.Reference(0, Type.BIGINT), new Expression.Reference(3, Type.BIGINT)));
        propose(1, 20, new ConflictAction(TABLE.keys().subList(0, 1), Optional.of(update), List.of(), List.of()));
        waiting.resolveLatest(new OneRow(committed, 7, 5));
    }

    private WaitingInserts.Entry propose(long truck, long dock, ConflictAction action) {
        return waiting.add(new ProposedRows(
                Batch.ofRows(TYPES, List.of(List.of(truck, dock))),
                action,
                new TableChecks(TABLE, List.of()),
                List.of(),
                false));
    }

    private static Index key(String name, int column) {
        return new Index(name, List.of(column), Optional.of(Index.Uniqueness.UNIQUE_CONSTRAINT));
    }
}
