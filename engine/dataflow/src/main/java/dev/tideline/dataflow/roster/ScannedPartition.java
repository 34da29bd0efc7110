package dev.tideline.dataflow.roster;

import dev.tideline.columns.KeyRange;
import dev.tideline.columns.table.SegmentList.Slice;
import dev.tideline.columns.table.SegmentPage;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.dataflow.protocol.SplitData.Morsel;
import dev.tideline.dataflow.protocol.SplitListing;
import dev.tideline.dataflow.protocol.SplitListing.NamedPage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * What the scans of one fragment read of a partition, all of which is on the same nodes.
 *
 * @param slices by the id of the scan, or {@link NamedPage#SOURCE}
 */
public record ScannedPartition(int number, SortedMap<Integer, List<Slice>> slices) {
    public ScannedPartition(int number) {
        this(number, new TreeMap<>());
    }

    /** Empty if this node lacks some of the pages. */
    static Optional<ScannedPartition> read(
            SplitListing.Divided entry, IntFunction<Optional<TableSnapshot>> tableOfScan) {
        ScannedPartition partition = new ScannedPartition(entry.partition());
        for (NamedPage named : entry.pages()) {
            Optional<SegmentPage> page =
                    tableOfScan.apply(named.scan()).flatMap(table -> table.page(entry.partition(), named.digest()));
            if (page.isEmpty()) {
                return Optional.empty();
            }
            partition.add(
                    named.scan(),
                    new Slice(page.get(), named.chosen() == null ? null : BitSet.valueOf(named.chosen())));
        }
        return Optional.of(partition);
    }

    public void add(int scan, Slice slice) {
        slices.computeIfAbsent(scan, _ -> new ArrayList<>()).add(slice);
    }

    /** One split for all of it. */
    public Split whole() {
        Map<Integer, List<Morsel>> morsels = new TreeMap<>();
        slices.forEach((scan, some) -> morsels.put(
                scan,
                some.stream()
                        .flatMap(slice -> slice.segments().stream())
                        .map(Morsel::of)
                        .toList()));
        List<Morsel> own = Objects.requireNonNullElse(morsels.remove(NamedPage.SOURCE), List.of());
        return new Split(new SplitData.Scan(number, own, List.of(), morsels, Optional.empty()), replicas());
    }

    /** A split for each of so many key ranges. */
    static List<Split> divided(Split whole, int ranges) {
        return IntStream.range(0, ranges)
                .mapToObj(range -> new SplitData.Keys(KeyRange.ALL.part(range, ranges)))
                .map(keys -> new Split(((SplitData.Scan) whole.work()).with(keys), whole.replicas()))
                .toList();
    }

    List<Integer> replicas() {
        return slices.firstEntry()
                .getValue()
                .getFirst()
                .byReplicas()
                .keySet()
                .iterator()
                .next();
    }

    List<NamedPage> pages() {
        List<NamedPage> pages = new ArrayList<>();
        slices.forEach((scan, some) -> some.forEach(slice -> pages.add(new NamedPage(
                scan,
                slice.page().digest(),
                slice.chosen() == null ? null : slice.chosen().toLongArray()))));
        return pages;
    }
}
