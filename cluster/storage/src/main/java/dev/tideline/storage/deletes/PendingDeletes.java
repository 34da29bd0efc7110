package dev.tideline.storage.deletes;

import dev.tideline.catalog.state.Budget;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.TransactionStep;
import dev.tideline.catalog.state.TransactionStep.Append;
import dev.tideline.catalog.state.TransactionStep.Delete;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.table.DeletedRows;
import dev.tideline.columns.table.RowChecksum;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.storage.cluster.Pins;
import dev.tideline.storage.trail.LaterUploads;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a transaction has deleted. It writes the transaction's {@link Delete} steps from them, and writes those
 * again whenever the rows have moved, or have become too many for a commit to name. For one thread at a time.
 */
public final class PendingDeletes implements AutoCloseable {
    /** Masks may take this share of the smallest heap, and a whole commit twice as much. */
    private static final int HEAP_SHARE = 32;

    /** Makes files under the transaction's upload. */
    public interface Copier {
        /**
         * Copies segments without their masked rows, and blocks.
         *
         * @return the copies by their originals' ids. There is none for a segment that no holder could copy.
         */
        Map<Long, Segment> copy(Table table, List<Segment> masked, boolean areCommitted);
    }

    private final List<TransactionStep> steps;
    private final Pins pins;
    private final MovedRows movedRows;
    private final Copier copier;
    private final BiConsumer<Table, List<Segment>> onCopied;
    private final Path scratch;
    private final Function<String, SqlException> conflict;

    private final Map<Long, SegmentDeletes> bySegment = new LinkedHashMap<>();
    private final Map<Long, SegmentDeletes> byCopy = new HashMap<>();
    private Pins.@Nullable Pin pin;

    /** This version listed all the committed segments that it names. */
    private long listedAt;

    /** With the uploads that began later, these made every segment that has been listed since. */
    private Set<Long> uploadsThen = Set.of();

    private long maskBytes;
    private boolean areStepsStale;
    private boolean mayLackNumbers;

    /** @param steps the transaction's own list, which it changes in place */
    public PendingDeletes(
            List<TransactionStep> steps,
            Pins pins,
            MovedRows movedRows,
            Copier copier,
            BiConsumer<Table, List<Segment>> onCopied,
            Path scratch,
            Function<String, SqlException> conflict) {
        this.steps = steps;
        this.pins = pins;
        this.movedRows = movedRows;
        this.copier = copier;
        this.onCopied = onCopied;
        this.scratch = scratch;
        this.conflict = conflict;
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

    /** Keeps the files of all snapshots that are taken from now on, until it is closed. */
    public void keepFiles() {
        pin = pin == null ? pins.pin() : pin;
    }

    /**
     * Adds the step for rows that a statement found in this state, which it must have {@linkplain #follow followed}.
     *
     * @return whether earlier steps have changed too
     */
    public boolean add(Table table, List<DeletedRows> rows, CatalogState committed) {
        List<Long> ids = rows.stream().map(DeletedRows::segment).toList();
        Map<Long, Segment> listed = committed.segments(table.id(), ids);
        Map<Long, Segment> appended = listed.size() == ids.size() ? Map.of() : appendedSegments();
        for (long id : ids) {
            SegmentDeletes own = bySegment.get(id);
            if (!byCopy.containsKey(id)
                    && (!(listed.containsKey(id) || appended.containsKey(id)) || (own != null && own.isPurged()))) {
                // In the copy, those positions are other rows'.
                throw conflict.apply("rows of \"" + table.name() + "\" have moved since they were found");
            }
        }
        int step = steps.size();
        steps.add(new Delete(table.id(), rows));
        markListed(committed);
        mayLackNumbers = true;
        for (DeletedRows some : rows) {
            SegmentDeletes deletes = byCopy.get(some.segment());
            if (deletes == null) {
                boolean isCommitted = listed.containsKey(some.segment());
                deletes = deletesOf(
                        Objects.requireNonNull((isCommitted ? listed : appended).get(some.segment())), isCommitted);
            }
            areStepsStale |= deletes.isPurged();
            deletes.add(step, table, some.rows());
            maskBytes += some.rows().encoded().length;
        }
        areStepsStale |= !rows.isEmpty() && maskBytes > mostMaskBytes(committed);
        return follow(committed);
    }

    /** Call before the transaction waits for its client, which may take longer than erasure lets the files stay. */
    public void readNumbers() {
        if (mayLackNumbers) {
            readNumbers(bySegment.values());
            mayLackNumbers = false;
        }
    }

    /**
     * Makes the steps true of this state. Fails with 40001 if another has deleted any of the rows, unless the catalog's rules
     * will find that.
     *
     * @return whether any step has changed
     */
    public boolean follow(CatalogState committed) {
        if (!bySegment.isEmpty() && committed.version() > listedAt) {
            for (var ofTable : byTable(SegmentDeletes::isCommitted).entrySet()) {
                committed
                        .table(ofTable.getKey())
                        .ifPresent(content -> follow(content.table(), ofTable.getValue(), committed));
            }
            markListed(committed);
        }
        if (!areStepsStale) {
            return false;
        }
        learnReplicasOfCopies();
        purgeIfTooLarge(committed);
        writeSteps(committed);
        areStepsStale = false;
        return true;
    }

    /** Call just before the steps from this one on are removed. */
    public void forgetFrom(int step) {
        learnReplicasOfCopies();
        bySegment.values().forEach(deletes -> areStepsStale |= deletes.forgetFrom(step));
        bySegment.values().removeIf(SegmentDeletes::isEmpty);
        byCopy.values().removeIf(deletes -> !deletes.isPurged());
    }

    @Override
    public void close() {
        forgetFrom(0);
        maskBytes = 0;
        areStepsStale = false;
        if (pin != null) {
            pin.release();
            pin = null;
        }
    }

    private static long mostMaskBytes(CatalogState state) {
        return Budget.seenFromHere(state).heapBytes() / HEAP_SHARE;
    }

    private void markListed(CatalogState committed) {
        listedAt = committed.version();
        uploadsThen = committed.uploads().keySet();
    }

    private SegmentDeletes deletesOf(Segment segment, boolean isCommitted) {
        SegmentDeletes deletes = bySegment.computeIfAbsent(
                segment.id(), _ -> new SegmentDeletes(segment, isCommitted, scratch, conflict));
        areStepsStale |= deletes.update(segment) && deletes.isPurged();
        return deletes;
    }

    private Map<Long, List<SegmentDeletes>> byTable(Predicate<SegmentDeletes> wanted) {
        return bySegment.values().stream()
                .filter(wanted)
                .collect(Collectors.groupingBy(deletes -> deletes.table().id()));
    }

    private Map<Long, Segment> appendedSegments() {
        Map<Long, Segment> appended = new HashMap<>();
        steps.stream()
                .filter(Append.class::isInstance)
                .forEach(step -> step.segments().forEach(segment -> appended.put(segment.id(), segment)));
        return appended;
    }

    private void follow(Table table, List<SegmentDeletes> all, CatalogState committed) {
        List<SegmentDeletes> moved = all.stream()
                .filter(deletes ->
                        !committed.lists(table.id(), deletes.segment().id()))
                .toList();
        boolean spills = moved.stream().mapToLong(SegmentDeletes::bytes).sum() > mostMaskBytes(committed);
        for (List<SegmentDeletes> some : fewAtATime(moved, committed)) {
            readNumbers(some);
            List<Relocation.Found> found = movedRows.find(
                    table, some, new LaterUploads(listedAt, List.copyOf(uploadsThen)), committed, conflict);
            areStepsStale = true;
            for (SegmentDeletes old : some) {
                old.copy().ifPresent(copy -> byCopy.remove(copy.id()));
                old.forgetFrom(0);
                bySegment.remove(old.segment().id());
            }
            for (Relocation.Found rows : found) {
                deletesOf(rows.segment(), true).addMoved(rows.step(), rows.table(), rows.positions(), rows.numbers());
            }
            if (spills) {
                found.forEach(rows -> deletesOf(rows.segment(), true).spill());
            }
        }
        updateListings(table.id(), all.stream().filter(SegmentDeletes::isPurged).toList(), committed);
    }

    private void updateListings(long table, List<SegmentDeletes> some, CatalogState committed) {
        committed
                .segments(
                        table,
                        some.stream().map(deletes -> deletes.segment().id()).toList())
                .values()
                .forEach(listed -> deletesOf(listed, true));
    }

    /** The sets of many statements may together be more than memory can hold. */
    private static List<List<SegmentDeletes>> fewAtATime(List<SegmentDeletes> all, CatalogState committed) {
        List<List<SegmentDeletes>> batches = new ArrayList<>();
        long mostBytes = mostMaskBytes(committed);
        long room = 0;
        for (SegmentDeletes deletes : all) {
            if (room <= 0) {
                batches.add(new ArrayList<>());
                room = mostBytes;
            }
            batches.getLast().add(deletes);
            room -= deletes.bytes();
        }
        return batches;
    }

    private void readNumbers(Collection<SegmentDeletes> all) {
        movedRows.readNumbers(all.stream()
                .filter(deletes -> !deletes.stepsWithoutNumbers().isEmpty())
                .toList());
    }

    /** Repair changes them in the steps. */
    private void learnReplicasOfCopies() {
        if (byCopy.isEmpty()) {
            return;
        }
        for (TransactionStep step : steps) {
            for (Segment segment : step.segments()) {
                SegmentDeletes deletes = byCopy.get(segment.id());
                if (deletes != null) {
                    deletes.updateCopy(segment);
                }
            }
        }
    }

    /** Those that save most go first. */
    private void purgeIfTooLarge(CatalogState committed) {
        long clockMillis = committed.clockMillis();
        long excess = committedBytes(clockMillis) - mostMaskBytes(committed);
        if (excess <= 0) {
            return;
        }
        byTable(SegmentDeletes::isCommitted).forEach((table, some) -> updateListings(table, some, committed));
        appendedSegments()
                .forEach((id, segment) ->
                        Optional.ofNullable(bySegment.get(id)).ifPresent(deletes -> deletes.update(segment)));
        Map<SegmentDeletes, Long> savings = new LinkedHashMap<>();
        bySegment.values().forEach(deletes -> savings.put(deletes, deletes.savableBytes(clockMillis)));
        Map<Source, List<SegmentDeletes>> chosen = new LinkedHashMap<>();
        for (var saving : savings.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .toList()) {
            if (excess > 0 && saving.getValue() > 0) {
                excess -= saving.getValue();
                chosen.computeIfAbsent(Source.of(saving.getKey(), committed), _ -> new ArrayList<>())
                        .add(saving.getKey());
            }
        }
        chosen.forEach((source, all) -> fewAtATime(all, committed).forEach(some -> purge(source, some)));
    }

    /** A committed segment is copied as upkeep would copy it, whatever this transaction has done to its table. */
    private record Source(Table table, boolean isCommitted) {
        static Source of(SegmentDeletes deletes, CatalogState committed) {
            return new Source(
                    committed
                            .table(deletes.table().id())
                            .filter(_ -> deletes.isCommitted())
                            .map(TableSnapshot::table)
                            .orElse(deletes.table()),
                    deletes.isCommitted());
        }
    }

    private void purge(Source source, List<SegmentDeletes> some) {
        List<Segment> masked = some.stream().map(SegmentDeletes::masked).toList();
        Map<Long, Segment> copies = copier.copy(
                source.table(),
                masked.stream().filter(segment -> segment.liveRows() > 0).toList(),
                source.isCommitted());
        onCopied.accept(source.table(), List.copyOf(copies.values()));
        for (int index = 0; index < some.size(); index++) {
            SegmentDeletes deletes = some.get(index);
            Optional<Segment> copy =
                    Optional.ofNullable(copies.get(deletes.segment().id()));
            if (copy.isPresent() || masked.get(index).liveRows() == 0) {
                copy.ifPresent(made -> byCopy.put(made.id(), deletes));
                deletes.purge(masked.get(index), copy);
            }
        }
        byCopy.entrySet()
                .removeIf(known -> known.getValue()
                        .copy()
                        .filter(copy -> copy.id() == known.getKey())
                        .isEmpty());
    }

    private long committedBytes(long clockMillis) {
        return bySegment.values().stream()
                .mapToLong(deletes -> deletes.committedBytes(clockMillis))
                .sum();
    }

    private void writeSteps(CatalogState committed) {
        Map<Integer, List<DeletedRows>> rows = new HashMap<>();
        Map<Integer, List<TransactionStep.Copy>> copies = new HashMap<>();
        bySegment.forEach((id, deletes) -> {
            SegmentDeletes.Wording wording = deletes.wording(committed.clockMillis());
            wording.rows()
                    .forEach((step, set) ->
                            rows.computeIfAbsent(step, _ -> new ArrayList<>()).add(new DeletedRows(id, set)));
            wording.copy()
                    .ifPresent(copy -> copies.computeIfAbsent(wording.rows().lastKey(), _ -> new ArrayList<>())
                            .add(new TransactionStep.Copy(id, copy)));
        });
        for (int step = 0; step < steps.size(); step++) {
            if (steps.get(step) instanceof Delete old) {
                steps.set(
                        step,
                        new Delete(
                                old.table(), rows.getOrDefault(step, List.of()), copies.getOrDefault(step, List.of())));
            }
        }
        maskBytes = committedBytes(committed.clockMillis());
    }
}
