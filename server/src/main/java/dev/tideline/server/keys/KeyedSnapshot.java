package dev.tideline.server.keys;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.server.session.Database;
import java.util.List;
import java.util.Optional;

/** One table in a pinned snapshot, with all that its transaction has written to it. */
public interface KeyedSnapshot extends KeyResolution.Finder {
    /** The snapshot of all tables. Closing it lets their files go. */
    interface Whole extends AutoCloseable {
        CatalogState committed();

        /** Whether the user may read all of that table. */
        boolean showsRowsOf(long table);

        /** Empty if the transaction has dropped it. */
        Optional<KeyedSnapshot> table(long id);

        /** Without the transaction's changes, which this leaves as they are. */
        Optional<KeyedSnapshot> committedTable(long id);

        @Override
        void close();
    }

    /** Takes them, for one transaction. */
    interface Source {
        /** The latest, or else the one that a statement would read now. */
        Whole take(boolean isLatest, Database.Caller caller);
    }

    TableSnapshot content();

    boolean lists(long segment);

    default Table table() {
        return content().table();
    }

    /** The table without the transaction's changes, unless that has made it. */
    Optional<TableSnapshot> committed();

    /** Those of the committed table, or zero if the transaction has made it. */
    default long arrivals() {
        return committed().map(TableSnapshot::arrivals).orElse(0L);
    }

    /** The values that two rows share, if any do. This reads those columns of the whole table. */
    Optional<Object> anyDuplicate(List<Integer> columns);
}
