package dev.tideline.storage.deletes;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.TransactionStep.Delete;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.table.DeletedRows;
import dev.tideline.columns.table.RowSet;
import dev.tideline.columns.table.Segment;
import dev.tideline.storage.trail.Renumbering;
import dev.tideline.storage.trail.Trails;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Only a tiled file can say which numbers its rows have, and an idle transaction may outlast the file. So the numbers of the
 * rows that it has deleted are read as soon as their segment is rewritten. Thread-safe.
 */
public final class RowNumbers {
    private static final Logger LOG = LoggerFactory.getLogger(RowNumbers.class);
    private static final int BEATS_BETWEEN_LOOKS = 4;

    /** The rows of one transaction. */
    final class Watch implements AutoCloseable {
        private final Map<Long, Segment> segments;
        private final Map<DeletedRows, RowSet> known = new ConcurrentHashMap<>();
        private final AtomicBoolean hasNews = new AtomicBoolean();
        private volatile List<Delete> deletes = List.of();

        // Only for the thread that reads ahead.
        private int beats;
        private long readThrough;

        private Watch(Map<Long, Segment> segments) {
            this.segments = segments;
        }

        /** Takes all that the transaction has deleted by now. */
        void set(List<Delete> latest) {
            deletes = latest;
            hasNews.set(true);
            watches.add(this);
        }

        List<RowSet> numbersOf(Segment segment, List<RowSet> positions) {
            List<RowSet> numbers = positions.stream()
                    .flatMap(rows -> Stream.ofNullable(known.get(new DeletedRows(segment.id(), rows))))
                    .toList();
            return numbers.size() == positions.size()
                    ? numbers
                    : trails.renumber(segment, positions, Renumbering.TO_NUMBERS);
        }

        @Override
        public void close() {
            watches.remove(this);
            deletes = List.of();
            known.clear();
        }

        private void readAhead(CatalogState state) {
            if (++beats % BEATS_BETWEEN_LOOKS != 0 || (!hasNews.getAndSet(false) && state.version() == readThrough)) {
                return;
            }
            readThrough = state.version();
            Set<DeletedRows> moved = new HashSet<>();
            for (Delete step : deletes) {
                step.rows().stream()
                        .filter(some ->
                                segments.containsKey(some.segment()) && !state.lists(step.table(), some.segment()))
                        .forEach(moved::add);
            }
            known.keySet().retainAll(moved);
            moved.stream()
                    .filter(some -> !known.containsKey(some))
                    .collect(Collectors.groupingBy(DeletedRows::segment))
                    .forEach(this::read);
        }

        private void read(long id, List<DeletedRows> sets) {
            Segment segment = segments.get(id);
            if (segment == null) {
                return;
            }
            try {
                List<RowSet> numbers =
                        numbersOf(segment, sets.stream().map(DeletedRows::rows).toList());
                for (int index = 0; index < sets.size(); index++) {
                    known.put(sets.get(index), numbers.get(index));
                }
            } catch (SqlException outage) {
                hasNews.set(true);
                LOG.debug("Postponed reading the numbers of segment {}: {}", id, outage.getMessage());
            }
        }
    }

    private final Catalog catalog;
    private final Trails trails;
    private final Set<Watch> watches = ConcurrentHashMap.newKeySet();

    public RowNumbers(Catalog catalog, Trails trails) {
        this.catalog = catalog;
        this.trails = trails;
    }

    /** Call once a beat, on one thread. */
    public void readAhead() {
        watches.forEach(watch -> watch.readAhead(catalog.local()));
    }

    /** Takes a thread-safe map, in which the transaction keeps the committed segments that it deletes from. */
    Watch watch(Map<Long, Segment> segments) {
        return new Watch(segments);
    }
}
