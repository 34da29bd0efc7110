package dev.tideline.storage.keys;

import dev.tideline.columns.Type;
import dev.tideline.columns.table.Alteration;
import dev.tideline.columns.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The {@link SegmentKeys} of the segments that are searched again and again. When it is full it keeps what is in use, and takes
 * nothing more, so a table that is far larger than it does not churn it. Thread-safe.
 */
final class SegmentKeysCache {
    /** Making one for a larger segment would hold a commit up for too long. */
    private static final int MOST_ROWS = 2 << 20;

    /** A minute, at the usual beat. */
    private static final int IDLE_BEATS = 120;

    /** An ALTER that is rolled back gives its ordinals back, so the columns go by all that decides how a file is read for them. */
    record Name(long segment, long checksum, List<Source> columns) {}

    /** @param origins how it came to be, by the columns that it was widened from */
    record Source(int ordinal, List<Type> types, List<Alteration> origins) {
        static Source of(Table table, int ordinal) {
            List<Type> types = new ArrayList<>();
            List<Alteration> origins = new ArrayList<>();
            for (int column = ordinal; column >= 0; ) {
                types.add(table.column(column).type());
                Optional<Alteration> origin = Optional.ofNullable(table.originOf(column));
                origin.ifPresent(origins::add);
                column = origin.orElse(null) instanceof Alteration.Widened widened ? widened.from() : -1;
            }
            return new Source(ordinal, types, origins);
        }
    }

    private static final class Entry {
        final long bytes;
        volatile @Nullable SegmentKeys keys;
        volatile int idleBeats;

        Entry(long bytes) {
            this.bytes = bytes;
        }
    }

    private final Map<Name, Entry> entries = new ConcurrentHashMap<>();
    private long spareBytes;

    SegmentKeysCache(long mostBytes) {
        spareBytes = mostBytes;
    }

    /** Empty if there is no room for them, or another thread is making them. */
    Optional<SegmentKeys> get(Name name, int rows, Supplier<SegmentKeys> make) {
        Entry known = entries.get(name);
        if (known != null) {
            known.idleBeats = 0;
            return Optional.ofNullable(known.keys);
        }
        Entry added = new Entry(SegmentKeys.bytesFor(rows));
        if (rows > MOST_ROWS || !add(name, added)) {
            return Optional.empty();
        }
        try {
            added.keys = make.get();
        } finally {
            if (added.keys == null) {
                remove(name, added);
            }
        }
        return Optional.of(added.keys);
    }

    /** Drops those that nobody has wanted for a while. One whose segment has been rewritten goes at the second beat. */
    void beat(LongPredicate isListed) {
        entries.forEach((name, entry) -> {
            int idleBeats = entry.idleBeats + 1;
            entry.idleBeats = idleBeats;
            if (idleBeats > IDLE_BEATS
                    || (Integer.bitCount(idleBeats) == 1 && idleBeats > 1 && !isListed.test(name.segment()))) {
                remove(name, entry);
            }
        });
    }

    private synchronized boolean add(Name name, Entry entry) {
        boolean isAdded = entry.bytes <= spareBytes && entries.putIfAbsent(name, entry) == null;
        spareBytes -= isAdded ? entry.bytes : 0;
        return isAdded;
    }

    private synchronized void remove(Name name, Entry entry) {
        spareBytes += entries.remove(name, entry) ? entry.bytes : 0;
    }
}
