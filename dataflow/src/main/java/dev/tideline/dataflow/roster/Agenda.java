package dev.tideline.dataflow.roster;

import dev.tideline.columns.Values;
import dev.tideline.columns.table.Segment;
import dev.tideline.dataflow.protocol.Listing;
import dev.tideline.dataflow.protocol.Unit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/** Units in the order in which they should be done, and the number that each has in its job. */
public record Agenda(List<Unit> units, int[] numbers) {
    /** @param progress how far through its bundle it is. Going through all at one pace lets the load be evened out. */
    private record Item(Unit unit, int number, double progress, Object least) {}

    static Agenda of(List<Bundle> bundles, BitSet counted, int order) {
        boolean byColumn = order >= 0 && bundles.stream().allMatch(Bundle::isStored);
        List<Item> items = new ArrayList<>();
        for (Bundle bundle : bundles) {
            List<Unit> units = bundle.units();
            List<Segment> segments = byColumn ? bundle.segmentOfEachUnit() : null;
            for (int index = 0; index < bundle.size; index++) {
                if (!counted.get(bundle.first + index)) {
                    Object least = byColumn
                            ? segments.get(index).statistics().get(order).minimum()
                            : null;
                    items.add(new Item(units.get(index), bundle.first + index, (double) index / bundle.size, least));
                }
            }
        }
        if (byColumn) {
            items.sort(Comparator.comparing(Item::least, Comparator.nullsFirst(Values::compare))
                    .thenComparingDouble(Item::progress));
        } else if (order == Listing.Cut.LARGEST_FIRST) {
            items.sort(Comparator.comparingLong(item -> -item.unit().work().weight()));
        } else if (order != Listing.Cut.AS_LISTED) {
            items.sort(Comparator.comparingDouble(Item::progress));
        }
        return new Agenda(
                items.stream().map(Item::unit).toList(),
                items.stream().mapToInt(Item::number).toArray());
    }
}
