package dev.tideline.catalog.state;

import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.SegmentPage;
import dev.tideline.columns.table.TableSnapshot;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The files that tables ceased to list in a stretch of the catalog's past, which ends with version {@code through}. */
public record Retirements(List<RetiredFile> files, long through) {
    /** The version before this one was the last to list it. */
    public record RetiredFile(long segment, long checksum, long version) {}

    /** For two versions in a row. It unpacks only the pages that have changed. */
    public static List<RetiredFile> between(CatalogState before, CatalogState after) {
        Map<Long, StoredTable> later = after.tables.byId();
        return before.tables.byId().entrySet().stream()
                .flatMap(table -> pagesGone(table.getValue().snapshot(), later.get(table.getKey()))
                        .flatMap(page -> page.segments().stream())
                        .filter(segment -> !after.lists(table.getKey(), segment.id())))
                .filter(segment -> after.segment(segment.id()).isEmpty())
                .map(segment -> new RetiredFile(segment.id(), segment.checksum(), after.version()))
                .toList();
    }

    /** Snapshots, pages and unchanged lists of them are the very same objects from one version to the next. */
    @SuppressWarnings("ReferenceEquality")
    private static Stream<SegmentPage> pagesGone(TableSnapshot before, @Nullable StoredTable later) {
        if (later == null
                || later.snapshot().table().partitions() != before.table().partitions()) {
            return before.pages();
        }
        TableSnapshot after = later.snapshot();
        if (after == before) {
            return Stream.empty();
        }
        return IntStream.concat(IntStream.range(0, before.table().partitions()), IntStream.of(Segment.FRESH))
                .filter(partition -> before.pages(partition) != after.pages(partition))
                .boxed()
                .flatMap(partition -> {
                    Set<SegmentPage> kept = new HashSet<>(after.pages(partition));
                    return before.pages(partition).stream().filter(page -> !kept.contains(page));
                });
    }
}
