package dev.tideline.dataflow.soundness;

import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.dataflow.simulation.Dataset;
import dev.tideline.operators.witness.TinyRow;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/** Small tables, some of whose segments lie on a node that is held back. */
record HeldTables(String name, Dataset dataset, Snapshot snapshot, List<TinyRow> finished, List<Held> held) {
    static final int EARLY_NODE = 1;
    static final int LATE_NODE = 2;

    record Held(Table table, Segment segment, List<TinyRow> rows) {}

    static HeldTables of(
            String name, Dataset dataset, Function<Segment, List<List<Object>>> rowsOf, Predicate<Segment> isHeld) {
        Snapshot snapshot = dataset.place(segment -> List.of(isHeld.test(segment) ? LATE_NODE : EARLY_NODE));
        List<TinyRow> finished = new ArrayList<>();
        List<Held> held = new ArrayList<>();
        for (TableSnapshot content : new TreeMap<>(snapshot.tables()).values()) {
            for (Segment segment : content.segments()) {
                List<TinyRow> rows = rowsOf.apply(segment).stream()
                        .map(row -> new TinyRow(content.table(), row, 1))
                        .toList();
                if (isHeld.test(segment)) {
                    held.add(new Held(content.table(), segment, rows));
                } else {
                    finished.addAll(rows);
                }
            }
        }
        return new HeldTables(name, dataset, snapshot, finished, held);
    }
}
