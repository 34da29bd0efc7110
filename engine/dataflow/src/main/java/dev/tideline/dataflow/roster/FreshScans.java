package dev.tideline.dataflow.roster;

import dev.tideline.columns.table.SegmentList;
import dev.tideline.dataflow.protocol.FreshFile;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitData;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The fresh segments beneath a fragment whose scans are cut by key.
 *
 * @param files by the id of the scan
 * @param partitions those that may have rows in them. Each needs a split, even if no other segment of it is read.
 */
public record FreshScans(Map<Integer, List<FreshFile>> files, BitSet partitions) {
    /** Takes what each scan reads, by its id. */
    public static FreshScans of(Map<Integer, SegmentList> scans) {
        FreshScans fresh = new FreshScans(new TreeMap<>(), new BitSet());
        scans.forEach((scan, segments) -> {
            segments.freshPartitions().forEach(fresh.partitions::set);
            segments.freshSlices().stream()
                    .flatMap(slice -> slice.segments().stream())
                    .forEach(segment -> fresh.files
                            .computeIfAbsent(scan, _ -> new ArrayList<>())
                            .add(new FreshFile(SplitData.Morsel.of(segment), segment.replicas())));
        });
        return fresh;
    }

    /** A split for each of the partitions but these. The holders of the largest file have the least to borrow. */
    List<Split> splitsBeside(IntStream stored) {
        BitSet others = (BitSet) partitions.clone();
        stored.forEach(others::clear);
        List<Integer> holders = files.values().stream()
                .flatMap(List::stream)
                .max(Comparator.comparingInt(file -> file.whole().toRow()))
                .map(FreshFile::holders)
                .orElse(List.of());
        return others.stream()
                .mapToObj(partition -> new Split(new SplitData.Scan(partition, List.of()), holders))
                .toList();
    }
}
