package dev.tideline.storage.trail;

import dev.tideline.columns.table.RowSet;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** All that the nodes know of what became of some of a table's files. It follows their rows to the files that still exist. */
public final class RowTrail {
    /**
     * Rows of a file that some nodes have, by number.
     *
     * @param columns how many of its first columns are the table's, at most
     */
    public record Source(FileKey file, RowSet rows, List<Integer> holders, int columns) {}

    private record Link(RewriteNote note, int columns) {}

    private final Table table;
    private final Map<FileKey, List<Integer>> holders = new HashMap<>();

    /** By part, and then by successors, since several nodes give the same note. A part has more than one if attempts failed. */
    private final Map<FileKey, Map<List<FileKey>, Link>> links = new HashMap<>();

    RowTrail(Table table) {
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
        FileKey file = FileKey.of(segment);
        return segment.deleted().isEmpty()
                ? allRows(segment)
                : linksOf(file).stream()
                        .flatMap(link -> link.note().part(file).numbersOf(segment.deleted()).stream())
                        .min(Comparator.comparingInt(RowSet::count))
                        .map(deleted -> follow(segment, deleted))
                        .orElse(List.of());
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
            if (!some.erasesColumnOf(table, note.isPurge())) {
                Link link = new Link(note, some.columnsSharedWith(table));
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
        return follow(FileKey.of(segment), rows, table.columns().size());
    }

    /** It takes one way on from each file, so no row is found twice. */
    private List<Source> follow(FileKey file, BitSet rows, int columns) {
        List<Integer> nodes = holders.get(file);
        if (nodes != null) {
            return List.of(new Source(file, RowSet.of(rows), nodes, columns));
        }
        return linksOf(file).stream()
                .map(link -> link.note().follow(file, rows).entrySet().stream()
                        .flatMap(next ->
                                follow(next.getKey(), next.getValue(), Math.min(columns, link.columns())).stream())
                        .toList())
                .max(Comparator.comparingInt(RowTrail::count))
                .orElse(List.of());
    }

    private Collection<Link> linksOf(FileKey file) {
        return links.getOrDefault(file, Map.of()).values();
    }
}
