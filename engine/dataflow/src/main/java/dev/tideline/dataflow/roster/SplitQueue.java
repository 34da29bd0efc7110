package dev.tideline.dataflow.roster;

import dev.tideline.columns.Values;
import dev.tideline.columns.table.Segment;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitListing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/** Splits in the order in which they should be done, and the number that each has in its job. */
public record SplitQueue(List<Split> splits, int[] numbers) {
    /** @param progress how far through its bundle it is. Going through all at one pace lets the load be evened out. */
    private record Item(Split split, int number, double progress, Object least) {}

    static SplitQueue of(List<SplitRange> bundles, BitSet counted, int order) {
        boolean byColumn = order >= 0
                && bundles.stream().allMatch(bundle -> bundle.isStored() || bundle.partition() == Segment.FRESH);
        List<Item> items = new ArrayList<>();
        for (SplitRange splitRange :
                order == SplitListing.Cut.LARGEST_PARTITION_FIRST ? largestFirst(bundles) : bundles) {
            List<Split> splits = splitRange.splits();
            List<Segment> segments = byColumn && splitRange.isStored() ? splitRange.segmentOfEachSplit() : null;
            for (int index = 0; index < splitRange.size; index++) {
                if (!counted.get(splitRange.first + index)) {
                    Object least = segments != null
                            ? segments.get(index).statistics().get(order).minimum()
                            : null;
                    // No partition can be sealed until the fresh segments have been read.
                    double progress = splitRange.partition() == Segment.FRESH ? -1 : (double) index / splitRange.size;
                    items.add(new Item(splits.get(index), splitRange.first + index, progress, least));
                }
            }
        }
        if (byColumn) {
            items.sort(Comparator.comparing(Item::least, Comparator.nullsFirst(Values::compare))
                    .thenComparingDouble(Item::progress));
        } else if (order == SplitListing.Cut.LARGEST_FIRST) {
            items.sort(Comparator.comparingLong(item -> -item.split().work().weight()));
        } else if (order != SplitListing.Cut.AS_LISTED && order != SplitListing.Cut.LARGEST_PARTITION_FIRST) {
            items.sort(Comparator.comparingDouble(Item::progress));
        }
        return new SplitQueue(
                items.stream().map(Item::split).toList(),
                items.stream().mapToInt(Item::number).toArray());
    }

    SplitQueue before(SplitQueue later) {
        List<Split> all = new ArrayList<>(splits);
        all.addAll(later.splits);
        int[] both = Arrays.copyOf(numbers, all.size());
        System.arraycopy(later.numbers, 0, both, numbers.length, later.numbers.length);
        return new SplitQueue(all, both);
    }

    private static List<SplitRange> largestFirst(List<SplitRange> partitions) {
        return partitions.stream()
                .sorted(Comparator.comparingLong(
                        ranges -> -ranges.splits().getFirst().work().weight()))
                .toList();
    }
}
