package dev.tideline.server.keys;

import dev.tideline.storage.keys.RowAllowance;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Writes waiting statements that proved too large to resolve at once, in their order. A part is some whole statements, or some rows
 * of one. Only trying shows its size, so it is halved when it is too large, and grows again while it fits. For one use.
 */
final class InsertParts {
    private final WaitingInserts all;
    private final Function<WaitingInserts, List<Long>> writer;
    private long maxRows;

    /** @param writer writes a part for good and returns its segments, or writes nothing and throws {@link RowAllowance.Exceeded} */
    InsertParts(WaitingInserts all, Function<WaitingInserts, List<Long>> writer) {
        this.all = all;
        this.writer = writer;
        this.maxRows = Math.max(1, all.rows() / 2);
    }

    void write() {
        List<WaitingInserts.Entry> entries = all.effectiveEntries();
        for (int next = 0; next < entries.size(); ) {
            WaitingInserts part = all.emptyCopy();
            int end = next;
            while (end < entries.size() && part.rows() + sizeOf(entries.get(end)) <= maxRows) {
                part.add(entries.get(end++));
            }
            if (end == next) {
                writeCut(entries.get(next++));
            } else if (tryWrite(part).isPresent()) {
                next = end;
            }
        }
    }

    private void writeCut(WaitingInserts.Entry entry) {
        int size = sizeOf(entry);
        for (int from = 0, written = 0; from < size; ) {
            int count = (int) Math.min(maxRows, size - from);
            WaitingInserts part = all.emptyCopy();
            WaitingInserts.Entry some = part.add(entry.rows().part(from, count, entry.segments()));
            Optional<List<Long>> segments = tryWrite(part);
            if (segments.isPresent()) {
                entry.segments().addAll(segments.get());
                from += count;
                ProposedRows.Result result = some.tell();
                if (!entry.takePart(result, written, from == size)) {
                    throw all.changedResult();
                }
                written += (int) result.count();
            }
        }
    }

    private Optional<List<Long>> tryWrite(WaitingInserts part) {
        try {
            List<Long> segments = writer.apply(part);
            maxRows = Math.min(all.rows(), maxRows + Math.ceilDiv(maxRows, 4));
            return Optional.of(segments);
        } catch (RowAllowance.Exceeded _) {
            maxRows = Math.max(1, part.rows() / 2);
            return Optional.empty();
        }
    }

    private static int sizeOf(WaitingInserts.Entry entry) {
        return entry.rows().rows().size();
    }
}
