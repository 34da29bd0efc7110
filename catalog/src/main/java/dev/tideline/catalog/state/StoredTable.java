package dev.tideline.catalog.state;

import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** A table's segments by their place in arrival order. A change costs a logarithm; the flat list waits for a reader. */
record StoredTable(PSortedMap<Long, Segment> segments, TableSnapshot snapshot) {
    static StoredTable empty(Table table) {
        return new StoredTable(TreePMap.empty(), new TableSnapshot(table, List.of()));
    }

    Table table() {
        return snapshot.table();
    }

    long nextPlace() {
        return segments.isEmpty() ? 0 : segments.lastKey() + 1;
    }

    StoredTable with(PSortedMap<Long, Segment> changed) {
        return new StoredTable(changed, new TableSnapshot(table(), new FlatList(changed)));
    }

    private static final class FlatList extends AbstractList<Segment> implements RandomAccess {
        private final PSortedMap<Long, Segment> tree;
        private volatile Segment[] flat;

        FlatList(PSortedMap<Long, Segment> tree) {
            this.tree = tree;
        }

        @Override
        public Segment get(int index) {
            Segment[] array = flat;
            if (array == null) {
                flat = array = tree.values().toArray(new Segment[0]);
            }
            return array[index];
        }

        @Override
        public int size() {
            return tree.size();
        }
    }
}
