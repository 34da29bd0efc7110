package dev.tideline.dataflow.simulation;

import dev.tideline.columns.segment.EncodedSegment;
import dev.tideline.columns.segment.FreshSlice;
import dev.tideline.columns.segment.PartitionRuns;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.table.Table;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What one node has borrowed. Every other fresh segment comes whole, and the rest as two slices, so a job must ask twice. */
final class SimulatedSlices {
    private final Map<List<Long>, SegmentReader> readers = new HashMap<>();

    FreshSlice of(Table table, long id, long checksum, SegmentReader whole, int partition) {
        PartitionRuns all = PartitionRuns.of(whole, table);
        if (id % 2 == 0 || whole.columns() > table.columns().size()) {
            return FreshSlice.whole(checksum, all);
        }
        BitSet wanted = new BitSet();
        IntStream.range(0, table.partitions())
                .filter(each -> each % 2 == partition % 2)
                .forEach(wanted::set);
        PartitionRuns.Layout some = all.layout().keeping(wanted);
        long sliceChecksum = 0;
        if (some.lengths().length > 0) {
            EncodedSegment slice = whole.slice(table, some.positions());
            sliceChecksum = slice.checksum();
            readers.put(List.of(id, sliceChecksum), SegmentReader.of(slice.bytes(), sliceChecksum));
        }
        return new FreshSlice(sliceChecksum, new PartitionRuns(some), each -> each % 2 == partition % 2);
    }

    @Nullable
    SegmentReader open(long id, long checksum) {
        return readers.isEmpty() ? null : readers.get(List.of(id, checksum));
    }
}
