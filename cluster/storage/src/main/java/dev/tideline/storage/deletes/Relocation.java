package dev.tideline.storage.deletes;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.table.DeletedRows;
import dev.tideline.columns.table.RowSet;
import dev.tideline.columns.table.Segment;
import dev.tideline.storage.trail.FileKey;
import dev.tideline.storage.trail.NoteSearch;
import dev.tideline.storage.trail.Renumbering;
import dev.tideline.storage.trail.RewriteNote;
import dev.tideline.storage.trail.Trails;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Follows the rows of an uncommitted delete through the notes of rewrites, to the segments that have them now. An equal
 * row would not do: two transactions that had deleted the same row could each take another, and both commit.
 *
 * <p>A note does not say whether its rewrite committed, so all are followed. A row is live in at most one listed segment,
 * and the other ways end in a mask or in a file that is not listed. For one use, by one thread.
 */
final class Relocation {
    /** Some rows of a segment that is no longer listed, by position. */
    record Rows(Segment segment, RowSet rows) {}

    /** Those rows of one of the wanted sets that are in some file. */
    private record Share(int wanted, RowSet rows) {}

    /** Rows of a part, by number, that have yet to be followed through a note. */
    private record Hop(FileKey part, List<Share> shares, RewriteNote note) {}

    private final Trails trails;
    private final RowNumbers.Watch rowNumbers;
    private final NoteSearch search;
    private final CatalogState committed;
    private final long table;

    /** The files that the rows began in, while {@link #passed} still has their rows by position. */
    private final Map<FileKey, Segment> origins = new HashMap<>();

    /** The rows that have been in each file that is not listed. */
    private final Map<FileKey, List<Share>> passed = new HashMap<>();

    /** By part, and then by successors, since several nodes give the same note. */
    private final Map<FileKey, Map<List<FileKey>, RewriteNote>> notes = new HashMap<>();

    private final Queue<Hop> hops = new ArrayDeque<>();

    /** Rows that have reached listed segments, by number, and have yet to be compared with the masks. */
    private final Map<Long, List<Share>> arrived = new HashMap<>();

    private final List<List<DeletedRows>> found = new ArrayList<>();
    private long missing;

    Relocation(Trails trails, RowNumbers.Watch rowNumbers, NoteSearch search, CatalogState committed, long table) {
        this.trails = trails;
        this.rowNumbers = rowNumbers;
        this.search = search;
        this.committed = committed;
        this.table = table;
    }

    /** For each of the wanted, where its rows are now. Empty unless all are found live. */
    Optional<List<List<DeletedRows>>> find(List<Rows> wanted) {
        for (Rows some : wanted) {
            FileKey file = FileKey.of(some.segment());
            origins.put(file, some.segment());
            pass(file, List.of(new Share(found.size(), some.rows())));
            found.add(new ArrayList<>());
            missing += some.rows().count();
        }
        while (missing > 0) {
            List<RewriteNote> more = search.next();
            if (more.isEmpty()) {
                return Optional.empty();
            }
            more.forEach(this::learn);
            while (!hops.isEmpty()) {
                take(hops.remove());
            }
            Map<Long, Segment> listed = committed.segments(table, List.copyOf(arrived.keySet()));
            listed.forEach((id, segment) -> settle(segment, arrived.getOrDefault(id, List.of())));
            arrived.clear();
        }
        return Optional.of(found);
    }

    private void learn(RewriteNote note) {
        for (RewriteNote.Part part : note.parts()) {
            FileKey file = part.file();
            boolean isNew =
                    notes.computeIfAbsent(file, _ -> new HashMap<>()).putIfAbsent(note.successors(), note) == null;
            List<Share> shares = passed.get(file);
            if (isNew && shares != null) {
                Segment origin = origins.remove(file);
                if (origin != null && part.deletedPositions().isPresent()) {
                    shares = renumber(shares, sets -> rowNumbers.numbersOf(origin, sets));
                    passed.put(file, new ArrayList<>(shares));
                }
                hops.add(new Hop(file, List.copyOf(shares), note));
            }
        }
    }

    private void take(Hop hop) {
        Map<FileKey, List<Share>> bySuccessor = new HashMap<>();
        for (Share share : hop.shares()) {
            Cancellation.check();
            BitSet numbers = new BitSet();
            share.rows().stream().forEach(numbers::set);
            hop.note()
                    .follow(hop.part(), numbers)
                    .forEach((successor, rows) -> bySuccessor
                            .computeIfAbsent(successor, _ -> new ArrayList<>())
                            .add(new Share(share.wanted(), RowSet.of(rows))));
        }
        bySuccessor.forEach((successor, shares) -> {
            if (isListed(successor)) {
                arrived.computeIfAbsent(successor.id(), _ -> new ArrayList<>()).addAll(shares);
            } else {
                pass(successor, shares);
            }
        });
    }

    private boolean isListed(FileKey file) {
        return committed.segments(table, List.of(file.id())).values().stream()
                .anyMatch(segment -> FileKey.of(segment).equals(file));
    }

    private void pass(FileKey file, List<Share> shares) {
        if (!passed.containsKey(file)) {
            search.add(file);
        }
        passed.computeIfAbsent(file, _ -> new ArrayList<>()).addAll(shares);
        notes.getOrDefault(file, Map.of()).values().forEach(note -> hops.add(new Hop(file, shares, note)));
    }

    private void settle(Segment segment, List<Share> shares) {
        for (Share share : renumber(shares, sets -> trails.renumber(segment, sets, Renumbering.TO_POSITIONS))) {
            RowSet live = share.rows().minus(segment.deleted());
            if (!live.isEmpty()) {
                found.get(share.wanted()).add(new DeletedRows(segment.id(), live));
                missing -= live.count();
            }
        }
    }

    private static List<Share> renumber(List<Share> shares, UnaryOperator<List<RowSet>> way) {
        List<RowSet> sets = way.apply(shares.stream().map(Share::rows).toList());
        return IntStream.range(0, shares.size())
                .mapToObj(index -> new Share(shares.get(index).wanted(), sets.get(index)))
                .toList();
    }
}
