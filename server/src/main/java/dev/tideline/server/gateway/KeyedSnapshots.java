package dev.tideline.server.gateway;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Directory;
import dev.tideline.catalog.state.Rights;
import dev.tideline.columns.Batch;
import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.server.keys.KeyedSnapshot;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.storage.keys.KeyFinder;
import dev.tideline.storage.keys.RowAllowance;
import java.util.List;
import java.util.Optional;

/** Gives one transaction's {@link KeyedWrites} their snapshots, and the means to search them. */
record KeyedSnapshots(Snapshots snapshots, KeyFinder finder, TableProbes probes) implements KeyedSnapshot.Source {
    private record Taken(KeyedSnapshots source, StatementSnapshot view, Caller caller) implements KeyedSnapshot.Whole {
        @Override
        public CatalogState committed() {
            return view.committed();
        }

        @Override
        public boolean showsRowsOf(long table) {
            Directory directory = view.state().directory();
            return directory
                    .find(table)
                    .filter(found -> directory.details(found).safeguards().isEmpty()
                            && directory.permissionsOf(caller.account().id()).has(Privilege.SELECT, found))
                    .isPresent();
        }

        @Override
        public Optional<KeyedSnapshot> table(long id) {
            view.changes().stage(table -> table.id() == id);
            CatalogState state = view.state();
            return state.table(id).map(content -> new OneTable(this, state, content));
        }

        @Override
        public Optional<KeyedSnapshot> committedTable(long id) {
            return committed().table(id).map(content -> new OneTable(this, committed(), content));
        }

        @Override
        public void close() {
            view.close();
        }
    }

    private record OneTable(Taken all, CatalogState state, TableSnapshot content) implements KeyedSnapshot {
        @Override
        public boolean lists(long segment) {
            return state.lists(table().id(), segment);
        }

        @Override
        public Optional<TableSnapshot> committed() {
            return all.committed().table(table().id());
        }

        @Override
        public Optional<Object> anyDuplicate(List<Integer> columns) {
            return all.source.probes.anyDuplicate(table(), columns, all.view, all.caller);
        }

        @Override
        public List<KeyFinder.StoredRow> find(
                List<Integer> columns, Batch keys, List<Integer> wanted, RowAllowance allowance) {
            return all.source.finder.find(
                    new KeyFinder.Content(
                            content, all.committed(), all.caller.settings().partitionDeadline()),
                    columns,
                    keys,
                    wanted,
                    allowance);
        }
    }

    KeyedSnapshot.Whole sameAs(StatementSnapshot view, Caller caller) {
        return new Taken(this, view.again(caller), caller);
    }

    @Override
    public KeyedSnapshot.Whole take(boolean isLatest, Caller caller) {
        Rights rights = AccessControl.toRead(caller);
        return new Taken(this, isLatest ? snapshots.latest(caller, rights) : snapshots.next(caller, rights), caller);
    }
}
