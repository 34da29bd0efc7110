package dev.tideline.storage;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Premise;
import dev.tideline.catalog.state.TransactionStep;
import dev.tideline.catalog.state.TransactionStep.Append;
import dev.tideline.catalog.state.TransactionStep.Delete;
import dev.tideline.columns.table.DeletedRows;
import dev.tideline.columns.table.Mask;
import dev.tideline.columns.table.RowSet;
import dev.tideline.columns.table.Segment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The copies that a transaction commits in place of segments whose masks were too large. Its steps delete each original
 * whole, though it meant only some rows. So when another deletes any of the rest, those are masked in the copy, and are no
 * conflict. For one thread at a time.
 */
final class PurgedCopies {
    /**
     * One segment and its copy.
     *
     * @param step the one that deletes the rest of the original
     * @param leftOut all the rows that the copy lacks
     */
    private record Purge(int step, long table, long original, long copy, SpilledRowSet leftOut) {}

    private final List<TransactionStep> steps;
    private final Path scratch;
    /** Oldest first. An original may be an earlier one's copy. */
    private final List<Purge> purges = new ArrayList<>();

    private long followedThrough;

    /** Takes the transaction's own list of steps, which it changes in place. */
    PurgedCopies(List<TransactionStep> steps, Path scratch) {
        this.steps = steps;
        this.scratch = scratch;
    }

    /** Call just before adding the step that deletes the original, whose mask must have all the rows that the copy lacks. */
    void add(long table, Segment original, Segment copy) {
        purges.add(new Purge(
                steps.size(), table, original.id(), copy.id(), SpilledRowSet.of(original.deleted(), scratch)));
    }

    void forgetFrom(int step) {
        while (!purges.isEmpty() && purges.getLast().step() >= step) {
            purges.removeLast().leftOut().delete();
        }
    }

    /**
     * Carries others' deletes over to the copies, and returns whether there were any. Rows that this transaction has
     * deleted too stay in its steps, so that the catalog's rules find the conflict.
     */
    boolean follow(CatalogState committed) {
        if (purges.isEmpty() || committed.version() <= followedThrough) {
            return false;
        }
        Map<Long, Mask> masks = new HashMap<>();
        purges.stream()
                .collect(Collectors.groupingBy(Purge::table, Collectors.mapping(Purge::original, Collectors.toList())))
                .forEach((table, originals) -> committed
                        .segments(table, originals)
                        .forEach((id, listed) -> listed.mask().ifPresent(mask -> masks.put(id, mask))));
        Map<Integer, Map<Long, RowSet>> deletesByStep = new HashMap<>();
        Map<Long, Mask> lateByCopy = new HashMap<>();
        for (Purge purge : purges) {
            Mask mask = lateByCopy.getOrDefault(purge.original(), masks.get(purge.original()));
            if (mask == null) {
                continue;
            }
            Map<Long, RowSet> deletes =
                    deletesByStep.computeIfAbsent(purge.step(), step -> bySegment((Delete) steps.get(step)));
            RowSet named = deletes.getOrDefault(purge.original(), RowSet.EMPTY);
            RowSet twice = named.minus(named.minus(mask.rows()));
            if (!twice.isEmpty()) {
                RowSet leftOut = purge.leftOut().read();
                RowSet late = twice.minus(leftOut);
                if (!late.isEmpty()) {
                    deletes.put(purge.original(), named.minus(late));
                    lateByCopy.put(purge.copy(), new Mask(late.closingGaps(leftOut), mask.sinceMillis()));
                }
            }
        }
        // Only now that nothing can fail, since a step that is half changed would bring rows back.
        deletesByStep.forEach((step, rows) -> steps.set(step, with((Delete) steps.get(step), rows)));
        steps.replaceAll(step -> step instanceof Append append ? masked(append, lateByCopy) : step);
        followedThrough = committed.version();
        return !lateByCopy.isEmpty();
    }

    /**
     * The steps to commit, with the deletes from each segment united in the last that names it. The sets of several
     * statements may be large, but together they are all of an original, which takes little room.
     */
    List<TransactionStep> unitedIn(List<TransactionStep> all) {
        if (purges.isEmpty()) {
            return all;
        }
        Map<Integer, Map<Long, RowSet>> deletesByStep = new HashMap<>();
        Map<Long, Map<Long, RowSet>> lastToName = new HashMap<>();
        for (int index = 0; index < all.size(); index++) {
            if (all.get(index) instanceof Delete delete) {
                Map<Long, RowSet> deletes = bySegment(delete);
                deletesByStep.put(index, deletes);
                deletes.replaceAll((segment, rows) -> Optional.ofNullable(lastToName.put(segment, deletes))
                        .map(earlier -> earlier.remove(segment))
                        .map(rows::plus)
                        .orElse(rows));
            } else if (countsRows(all.get(index))) {
                lastToName.clear();
            }
        }
        List<TransactionStep> united = new ArrayList<>(all);
        deletesByStep.forEach((index, rows) -> united.set(index, with((Delete) all.get(index), rows)));
        return List.copyOf(united);
    }

    private static boolean countsRows(TransactionStep step) {
        return switch (step) {
            case TransactionStep.Expect expect -> expect.premise() instanceof Premise.SameRows;
            case TransactionStep.Define define ->
                define.premises().stream().anyMatch(Premise.SameRows.class::isInstance);
            case Append _, Delete _ -> false;
        };
    }

    private static Append masked(Append append, Map<Long, Mask> masks) {
        List<Segment> segments = append.segments().stream()
                .map(segment -> Optional.ofNullable(masks.get(segment.id()))
                        .map(mask -> segment.without(mask.rows(), mask.sinceMillis()))
                        .orElse(segment))
                .filter(segment -> segment.liveRows() > 0)
                .toList();
        return new Append(append.table(), segments, append.areCopies());
    }

    private static Map<Long, RowSet> bySegment(Delete step) {
        Map<Long, RowSet> rows = new LinkedHashMap<>();
        step.rows().forEach(some -> rows.put(some.segment(), some.rows()));
        return rows;
    }

    private static Delete with(Delete step, Map<Long, RowSet> rows) {
        return new Delete(
                step.table(),
                rows.entrySet().stream()
                        .map(some -> new DeletedRows(some.getKey(), some.getValue()))
                        .toList());
    }
}
