package dev.tideline.storage.deletes;

import dev.tideline.columns.Type;
import dev.tideline.columns.table.DeletedRows;
import dev.tideline.columns.table.RowSet;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Finds the rows of an uncommitted delete again after their segments have been rewritten. It goes by their content, since equal rows can stand for
 * one another. So it need know nothing of how merging, dealing, tiling or purging arrange them, and they nothing of masks.
 */
final class Relocation {
    /** Some rows of a file, which need not be listed any longer. */
    record Rows(Segment segment, RowSet rows) {}

    /** At about 60 bytes each. More are sought in several passes. */
    private static final int MOST_SOUGHT = 1 << 18;

    private static final int ROWS_PER_CALL = 2 * RowSet.BLOCK_ROWS;

    private final FingerprintCalls calls;
    private final Table table;
    private final List<Segment> candidates;
    private final int probeColumn;

    /** @param candidates where the rows may be now. A row that is masked there is never chosen. */
    Relocation(FingerprintCalls calls, Table table, List<Segment> candidates) {
        this.calls = calls;
        this.table = table;
        this.candidates = new ArrayList<>(candidates);
        this.probeColumn = candidates.stream()
                .max(Comparator.comparingInt(Segment::rows))
                .flatMap(largest -> table.visibleOrdinals().stream()
                        .filter(column -> table.column(column).type().layout() == Type.Layout.LONG
                                && column < largest.statistics().size())
                        .max(Comparator.comparingLong(
                                column -> largest.statistics().get(column).distinctHint())))
                .orElse(Fingerprints.NO_COLUMN);
    }

    /**
     * For each of the wanted, where its rows are now. No row is chosen twice. Empty if some are missing.
     *
     * @param rivals rows that others have deleted. One that is like a wanted row may have been that row, which then counts
     *     as missing.
     */
    Optional<List<List<DeletedRows>>> find(List<Rows> wanted, List<Rows> rivals) {
        List<List<DeletedRows>> found = new ArrayList<>();
        List<Fingerprints> pass = new ArrayList<>();
        IntStream.Builder owners = IntStream.builder();
        int count = 0;
        for (Rows some : wanted) {
            found.add(new ArrayList<>());
            for (RowSet piece : pieces(some.rows())) {
                if (count + piece.count() > MOST_SOUGHT) {
                    if (!search(new SoughtRows(pass), owners.build().toArray(), rivals, found)) {
                        return Optional.empty();
                    }
                    pass.clear();
                    owners = IntStream.builder();
                    count = 0;
                }
                pass.add(ask(some.segment(), piece, new long[0]));
                count += piece.count();
                IntStream.generate(() -> found.size() - 1).limit(piece.count()).forEach(owners);
            }
        }
        return count == 0 || search(new SoughtRows(pass), owners.build().toArray(), rivals, found)
                ? Optional.of(found)
                : Optional.empty();
    }

    /** @param owners for each row that is sought, its index in {@code found} */
    private boolean search(SoughtRows sought, int[] owners, List<Rows> rivals, List<List<DeletedRows>> found) {
        if (rivals.stream().anyMatch(some -> hasAny(some, sought))) {
            return false;
        }
        for (int index = 0; index < candidates.size() && !sought.isEmpty(); index++) {
            Segment candidate = candidates.get(index);
            if (!sought.mayBeIn(candidate, probeColumn)) {
                continue;
            }
            Map<Integer, IntStream.Builder> byOwner = new HashMap<>();
            for (RowSet piece : pieces(RowSet.first(candidate.rows()).minus(candidate.deleted()))) {
                if (sought.isEmpty()) {
                    break;
                }
                Fingerprints there = ask(candidate, piece, sought.filter());
                for (int row = 0; row < there.positions().length; row++) {
                    int taken = sought.take(there, row);
                    if (taken != SoughtRows.NONE) {
                        byOwner.computeIfAbsent(owners[taken], _ -> IntStream.builder())
                                .add(there.positions()[row]);
                    }
                }
            }
            for (var own : byOwner.entrySet()) {
                RowSet rows = RowSet.of(own.getValue().build());
                found.get(own.getKey()).add(new DeletedRows(candidate.id(), rows));
                candidates.set(index, candidates.get(index).without(rows, 0));
            }
        }
        return sought.isEmpty();
    }

    private boolean hasAny(Rows some, SoughtRows sought) {
        return sought.mayBeIn(some.segment(), probeColumn)
                && pieces(some.rows()).stream()
                        .map(piece -> ask(some.segment(), piece, sought.filter()))
                        .anyMatch(there ->
                                IntStream.range(0, there.positions().length).anyMatch(row -> sought.has(there, row)));
    }

    private Fingerprints ask(Segment segment, RowSet rows, long[] filter) {
        long[] sent = probeColumn == Fingerprints.NO_COLUMN ? new long[0] : filter;
        return calls.ask(
                segment, new Fingerprints.Request(table, segment.id(), segment.checksum(), rows, probeColumn, sent));
    }

    private static List<RowSet> pieces(RowSet rows) {
        return IntStream.range(0, Math.ceilDiv(rows.end(), ROWS_PER_CALL))
                .mapToObj(piece -> rows.around(piece * ROWS_PER_CALL, (piece + 1) * ROWS_PER_CALL))
                .filter(piece -> !piece.isEmpty())
                .toList();
    }
}
