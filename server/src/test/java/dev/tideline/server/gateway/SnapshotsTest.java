package dev.tideline.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Grantees;
import dev.tideline.catalog.state.ObjectChange;
import dev.tideline.catalog.state.Rights;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.RowChecksum;
import dev.tideline.columns.table.Table;
import dev.tideline.server.access.Account;
import dev.tideline.server.session.Client;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.session.LoadIdDatabase;
import dev.tideline.storage.WriteSet;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an INSERT in a block is bound to, on a node whose copy of the catalog moves on only when it asks the voters. */
class SnapshotsTest {
    /** Only a statement that follows a snapshot at once may use the copy, and the first tries are too slow for that. */
    private static final int TRIES = 100;

    @AutoClose
    private LoadIdDatabase voters;

    private CatalogState copy = CatalogState.EMPTY;
    private int snapshotsTaken;
    private long heardNanos;

    private final Catalog lagging = stub(Catalog.class, (_, method, _) -> switch (method.getName()) {
        case "self" -> 0;
        case "isSlow" -> false;
        default -> copy;
    });

    private final Caller caller =
            Caller.standingIn(Account.BUILT_IN, List.of(), "", stub(Client.class, (_, _, _) -> heardNanos));

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        voters = new LoadIdDatabase(folder);
    }

    @Test
    void anInsertSeesAWidenedColumn() {
        for (int tried = 0; tried < TRIES; tried++) {
            Table bound = targetAfter(
                    () -> confirm(new ObjectChange.WidenColumn(fares().id(), 0, Type.INTEGER, Type.BIGINT, 0, 1)));
            assertThat(bound.column(0).type()).isEqualTo(Type.BIGINT);
        }
    }

    @Test
    void anInsertSeesANewColumn() {
        Column added = new Column("kind", Type.TEXT, true);
        for (int tried = 0; tried < TRIES; tried++) {
            Table bound =
                    targetAfter(() -> confirm(new ObjectChange.AddColumn(fares().id(), 1, added, Optional.of("old"))));
            assertThat(bound.columns()).hasSize(2);
        }
    }

    @Test
    void anInsertSeesANewTableEarlierOnTheSearchPath() {
        for (int tried = 0; tried < TRIES; tried++) {
            Table bound = targetAfter(() -> {
                confirm(new ObjectChange.CreateSchema("tideline", Grantees.BUILT_IN));
                create("tideline.fares");
            });
            assertThat(bound.name()).isEqualTo("tideline.fares");
        }
    }

    @Test
    void statementsThatArriveTogetherShareASnapshot() {
        for (int tried = 0; tried < TRIES; tried++) {
            assertThat(targetAfter(() -> {})).isEqualTo(fares());
        }
        assertThat(snapshotsTaken).isBetween(TRIES, 2 * TRIES - 1);
    }

    /** The table that a block's second INSERT finds. */
    private Table targetAfter(Runnable between) {
        voters.reset();
        create("fares");
        try (WriteSet changes = voters.storage().begin();
                Snapshots snapshots =
                        new Snapshots(lagging, voters.storage(), new HeldCatalogs(1 << 20), changes, Instant.EPOCH)) {
            changes.append(target(snapshots), List.of(), RowChecksum.EMPTY);
            between.run();
            return target(snapshots);
        }
    }

    private Table target(Snapshots snapshots) {
        try (StatementSnapshot view = snapshots.next(caller, Rights.OPERATOR)) {
            return view.tryWithLocalCopy(() -> Optional.of(lookUp(view))).orElseGet(() -> {
                snapshotsTaken++;
                copy = view.committed();
                return lookUp(view);
            });
        }
    }

    private static Table lookUp(StatementSnapshot view) {
        return view.names().viewer().directory().definition(view.names().existing("fares"));
    }

    private Table fares() {
        return voters.read().table("fares").orElseThrow().table();
    }

    private void create(String name) {
        confirm(new Command.CreateTable(name, List.of(new Column("amount", Type.INTEGER, true)), List.of(), 1));
    }

    private void confirm(ObjectChange change) {
        confirm(new Command.ChangeObjects(change));
    }

    /** The client sends more only afterwards. */
    private void confirm(Command command) {
        voters.submit(command).orThrow();
        heardNanos = System.nanoTime();
    }

    private static <T> T stub(Class<T> type, InvocationHandler answers) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, answers));
    }
}
