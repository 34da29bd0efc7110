package dev.tideline.storage.trail;

import dev.tideline.columns.table.RowSet;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** All that the nodes know of what became of some of a table's files. It follows their rows to the files that still exist. */
public final class RowTrail {
    /** Rows of a file that some nodes have, by number. */
    public record Source(FileKey file, RowSet rows, List<Integer> holders, KeptColumns columns) {}

    /** Asks a file's holders for the numbers of the rows at some positions. */
    interface Numbering {
        RowSet numbersOf(FileKey file, List<Integer> holders, RowSet positions);
    }

    private record Link(RewriteNote note, KeptColumns columns) {}

    private final Table table;
    private final Numbering numbering;
    private final Map<FileKey, List<Integer>> holders = new HashMap<>();

    /** By part, and then by successors, since several nodes give the same note. A part has more than one if attempts failed. */
    private final Map<FileKey, Map<List<FileKey>, Link>> links = new HashMap<>();

    /** What any note says of each file's mask. */
    private final Map<FileKey, Set<RewriteNote.Part>> masks = new HashMap<>();

    RowTrail(Table table, Numbering numbering) {
        this.numbering = numbering;
        this.table = table;
    }

    public static int count(List<Source> sources) {
        return sources.stream().mapToInt(source -> source.rows().count()).sum();
    }

    public List<Integer> holdersOf(Segment segment) {
        return holders.getOrDefault(FileKey.of(segment), List.of());
    }

    /** Those of a segment's rows that are left, deleted or not, each once and in order of arrival. */
    public List<Source> allRows(Segment segment) {
        return follow(segment, RowSet.EMPTY);
    }

    /** Likewise, without any that its mask names. */
    public List<Source> liveRows(Segment segment) {
        return numbersOf(FileKey.of(segment), segment.deleted())
                .map(deleted -> follow(segment, deleted))
                .orElse(List.of());
    }

    /** A file's mask by number. It may name more rows, which were deleted later, and is empty if it cannot name all. */
    private Optional<RowSet> numbersOf(FileKey file, RowSet mask) {
        if (mask.isEmpty()) {
            return Optional.of(mask);
        }
        Optional<RowSet> noted =
                fewest(masks.getOrDefault(file, Set.of()).stream().flatMap(part -> part.numbersOf(mask).stream()));
        if (noted.isPresent() && noted.get().count() == mask.count()) {
            return noted;
        }
        List<Integer> nodes = holders.get(file);
        if (nodes != null) {
            return Optional.of(numbering.numbersOf(file, nodes, mask));
        }
        return fewest(Stream.concat(
                noted.stream(),
                linksOf(file).stream()
                        .map(Link::note)
                        .filter(RewriteNote::isPurge)
                        .flatMap(copy -> numbersByWayOf(copy, mask).stream())));
    }

    /** A copy of one file keeps its rows in order, both of position and of number. */
    private Optional<RowSet> numbersByWayOf(RewriteNote copy, RowSet mask) {
        RewriteNote.Part part = copy.parts().getFirst();
        RowSet leftOut = part.deletedPositions().orElse(part.deleted());
        return numbersOf(copy.successors().getFirst(), mask.minus(leftOut).closingGaps(leftOut))
                .map(inCopy -> {
                    int[] kept = RowSet.first(part.file().rows()).minus(part.deleted()).stream()
                            .toArray();
                    return RowSet.of(inCopy.stream().map(number -> kept[number]))
                            .plus(part.deleted());
                });
    }

    private static Optional<RowSet> fewest(Stream<RowSet> sets) {
        return sets.min(Comparator.comparingInt(RowSet::count));
    }

    /** Whether the file is known to have had its rows' numbers, which a file made of its rows would lack. */
    public boolean wasNumbered(Segment segment) {
        FileKey file = FileKey.of(segment);
        return linksOf(file).stream()
                .anyMatch(link -> link.note().part(file).deletedPositions().isPresent());
    }

    void addHolder(FileKey file, int node) {
        holders.computeIfAbsent(file, _ -> new ArrayList<>()).add(node);
    }

    void add(TableNotes some) {
        for (RewriteNote note : some.notes()) {
            note.parts()
                    .forEach(part -> masks.computeIfAbsent(part.file(), _ -> new HashSet<>())
                            .add(part));
            if (!some.erasesColumnOf(table, note.isPurge())) {
                Link link = new Link(note, some.keptColumnsOf(table));
                note.parts()
                        .forEach(part -> links.computeIfAbsent(part.file(), _ -> new HashMap<>())
                                .putIfAbsent(note.successors(), link));
            }
        }
    }

    private List<Source> follow(Segment segment, RowSet without) {
        BitSet rows = new BitSet();
        rows.set(0, segment.rows());
        without.stream().forEach(rows::clear);
        return follow(FileKey.of(segment), rows, new KeptColumns(table.columns().size(), Map.of()));
    }

    /** It takes one way on from each file, so no row is found twice. */
    private List<Source> follow(FileKey file, BitSet rows, KeptColumns columns) {
        List<Integer> nodes = holders.get(file);
        if (nodes != null) {
            return List.of(new Source(file, RowSet.of(rows), nodes, columns));
        }
        return linksOf(file).stream()
                .map(link -> link.note().follow(file, rows).entrySet().stream()
                        .flatMap(next -> follow(next.getKey(), next.getValue(), columns.then(link.columns())).stream())
                        .toList())
                .max(Comparator.comparingInt(RowTrail::count))
                .orElse(List.of());
    }

    private Collection<Link> linksOf(FileKey file) {
        return links.getOrDefault(file, Map.of()).values();
    }
}
