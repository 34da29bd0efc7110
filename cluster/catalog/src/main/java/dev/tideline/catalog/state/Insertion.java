package dev.tideline.catalog.state;

import dev.tideline.columns.table.Segment;
import java.util.List;
import java.util.Map;

/**
 * Rows that a commit has added to a table. Like a {@link Deletion}, it is no part of the catalog.
 *
 * @param through the table's count of arrivals after it
 * @param arrivals how far it raised that count
 * @param segments those with new rows, less any rows that the same transaction deleted. Copies of older rows are left out.
 */
public record Insertion(long table, long through, int arrivals, List<Segment> segments) {
    /** @param copies by their originals' ids */
    Insertion withCopies(Map<Long, Segment> copies) {
        return new Insertion(
                table,
                through,
                arrivals,
                segments.stream()
                        .map(segment -> copies.getOrDefault(segment.id(), segment))
                        .toList());
    }

    /**
     * What is left of it at the end of its transaction.
     *
     * @param isShared whether the commit is of several, and so deletes a new row only after its own transaction has ended
     */
    Insertion survivingIn(CatalogState state, boolean isShared) {
        List<Long> ids = segments.stream().map(Segment::id).toList();
        Map<Long, Segment> left = state.segments(table, ids);
        return new Insertion(
                table,
                through,
                arrivals,
                segments.stream()
                        .filter(segment -> left.containsKey(segment.id()))
                        .map(segment -> isShared ? segment : left.get(segment.id()))
                        .toList());
    }
}
