package dev.tideline.storage.deletes;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Deletion;
import dev.tideline.catalog.state.TransactionStep;
import dev.tideline.catalog.state.TransactionStep.Delete;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.table.DeletedRows;
import dev.tideline.columns.table.RowChecksum;
import dev.tideline.columns.table.RowSet;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.storage.cluster.Pins;
import dev.tideline.storage.trail.LaterUploads;
import dev.tideline.storage.trail.NoteSearch;
import dev.tideline.storage.trail.Trails;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a transaction's deletes pointing at their rows while upkeep rewrites the segments that had them. For one thread
 * at a time.
 */
public final class PendingDeletes implements AutoCloseable {
    private final Catalog catalog;
    private final Pins pins;
    private final Trails trails;
    private final Function<String, SqlException> conflict;

    /** The committed segments that its steps name, or have named. Its own are never rewritten. */
    private final Map<Long, Segment> named = new ConcurrentHashMap<>();

    private final RowNumbers.Watch numbers;

    private Pins.@Nullable Pin pin;

    /** At this version all its rows were where the steps say, and nobody else had deleted any. */
    private long soundAt;

    /** With the uploads that began later, these made every segment that has been listed since. */
    private Set<Long> uploadsThen = Set.of();

    public PendingDeletes(
            Catalog catalog, Pins pins, Trails trails, RowNumbers rowNumbers, Function<String, SqlException> conflict) {
        this.catalog = catalog;
        this.pins = pins;
        this.trails = trails;
        this.numbers = rowNumbers.watch(named);
        this.conflict = conflict;
    }

    /** Keeps the files of all snapshots that are taken from now on, until it is closed. */
    public void keepFiles() {
        pin = pin == null ? pins.pin() : pin;
    }

    /** Adds the step for rows that a statement found in this state, to which all earlier steps have been {@link #follow moved}. */
    public void add(List<TransactionStep> steps, Table table, List<DeletedRows> rows, CatalogState committed) {
        remember(table, rows, committed);
        soundIn(committed);
        steps.add(new Delete(table.id(), rows));
        numbers.set(deletes(steps).toList());
    }

    public static long bytes(List<DeletedRows> rows) {
        return rows.stream().mapToLong(some -> some.rows().encoded().length).sum();
    }

    /** For a load id. Rows are deleted only once, so only statements that found none have the same. */
    public static RowChecksum checksum(List<DeletedRows> rows) {
        RowChecksum sum = RowChecksum.EMPTY;
        for (DeletedRows some : rows) {
            long hash = RowHash.mix(some.segment());
            for (byte next : some.rows().encoded()) {
                hash = RowHash.mix(hash + next);
            }
            sum = sum.plus(new RowChecksum(some.rows().count(), hash, some.segment()));
        }
        return sum;
    }

    /** Call when the catalog's rules have taken all the steps on top of this state. */
    public void soundIn(CatalogState committed) {
        if (!named.isEmpty() && committed.version() > soundAt) {
            soundAt = committed.version();
            uploadsThen = committed.uploads().keySet();
        }
    }

    public boolean haveMoved(List<TransactionStep> steps, CatalogState committed) {
        return !named.isEmpty()
                && committed.version() > soundAt
                && deletes(steps).anyMatch(step -> !moved(step, committed).isEmpty());
    }

    /** Rewrites the steps whose rows are in other segments now. Fails with 40001 if another has deleted any of those rows. */
    public void follow(List<TransactionStep> steps, CatalogState committed) {
        if (haveMoved(steps, committed)) {
            for (long table : deletes(steps).map(Delete::table).distinct().toList()) {
                committed.table(table).ifPresent(content -> follow(steps, content.table(), committed));
            }
            numbers.set(deletes(steps).toList());
        }
    }

    @Override
    public void close() {
        numbers.close();
        named.clear();
        soundAt = 0;
        if (pin != null) {
            pin.release();
            pin = null;
        }
    }

    private void follow(List<TransactionStep> steps, Table table, CatalogState committed) {
        List<Relocation.Rows> wanted = deletes(steps)
                .filter(step -> step.table() == table.id())
                .flatMap(step -> moved(step, committed).stream())
                .toList();
        if (wanted.isEmpty()) {
            return;
        }
        Iterator<List<DeletedRows>> found = find(table, wanted, committed).iterator();
        steps.replaceAll(step -> {
            if (!(step instanceof Delete delete) || delete.table() != table.id()) {
                return step;
            }
            List<DeletedRows> rows = new ArrayList<>();
            united(delete.rows().stream()
                            .flatMap(some ->
                                    hasMoved(table.id(), some, committed) ? found.next().stream() : Stream.of(some)))
                    .forEach((segment, set) -> rows.add(new DeletedRows(segment, set)));
            remember(table, rows, committed);
            return new Delete(table.id(), rows);
        });
    }

    private void remember(Table table, List<DeletedRows> rows, CatalogState committed) {
        named.putAll(committed.segments(
                table.id(), rows.stream().map(DeletedRows::segment).toList()));
    }

    private List<List<DeletedRows>> find(Table table, List<Relocation.Rows> wanted, CatalogState committed) {
        if (wereDeletedInPlace(table, wanted, committed)) {
            throw conflict.apply(Deletion.conflictIn(table));
        }
        NoteSearch search = trails.search(
                table.id(),
                new LaterUploads(soundAt, List.copyOf(uploadsThen)),
                wanted.stream()
                        .flatMap(some -> some.segment().replicas().stream())
                        .toList());
        return new Relocation(trails, numbers, search, committed, table.id())
                .find(wanted)
                .orElseThrow(() -> conflict.apply(
                        search.hasHeardEnough()
                                ? Deletion.conflictIn(table)
                                : "it deleted or moved the same rows of \"%s\", and too few nodes answered to tell which"
                                        .formatted(table.name())));
    }

    /** Only a shortcut, for the commonest conflict: to learn that rows are nowhere, a search must ask every node. */
    private boolean wereDeletedInPlace(Table table, List<Relocation.Rows> wanted, CatalogState committed) {
        Map<Long, RowSet> own = united(
                wanted.stream().map(some -> new DeletedRows(some.segment().id(), some.rows())));
        return catalog.recentDeletions().between(soundAt, committed.version(), table.id()).stream()
                .anyMatch(other -> !other.rows()
                        .minus(own.getOrDefault(other.segment(), RowSet.EMPTY))
                        .equals(other.rows()));
    }

    private List<Relocation.Rows> moved(Delete step, CatalogState committed) {
        return step.rows().stream()
                .filter(some -> hasMoved(step.table(), some, committed))
                .flatMap(some -> Stream.ofNullable(named.get(some.segment()))
                        .map(segment -> new Relocation.Rows(segment, some.rows())))
                .toList();
    }

    private boolean hasMoved(long table, DeletedRows some, CatalogState committed) {
        return named.containsKey(some.segment()) && !committed.lists(table, some.segment());
    }

    private static Map<Long, RowSet> united(Stream<DeletedRows> rows) {
        Map<Long, RowSet> bySegment = new TreeMap<>();
        rows.forEachOrdered(some -> bySegment.merge(some.segment(), some.rows(), RowSet::plus));
        return bySegment;
    }

    private static Stream<Delete> deletes(List<TransactionStep> steps) {
        return steps.stream().filter(Delete.class::isInstance).map(Delete.class::cast);
    }
}
