package dev.tideline.catalog.state;

import dev.tideline.columns.table.Segment;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** The partition of each of a table's segments, by id: sorted blocks under their first ids, at 12 bytes a segment. */
record SegmentIndex(PSortedMap<Long, Block> blocks) {
    static final SegmentIndex EMPTY = new SegmentIndex(TreePMap.empty());
    static final int ABSENT = -1;

    private static final int BLOCK_IDS = 256;

    record Listing(long id, int partition) {
        static Listing of(Segment segment) {
            return new Listing(segment.id(), segment.partition());
        }
    }

    record Block(long[] ids, int[] partitions) {
        static Block of(List<Listing> sorted) {
            return new Block(
                    sorted.stream().mapToLong(Listing::id).toArray(),
                    sorted.stream().mapToInt(Listing::partition).toArray());
        }

        /** Takes an id that it lacks. */
        Block plus(Listing added) {
            int at = -Arrays.binarySearch(ids, added.id()) - 1;
            Block grown = new Block(Arrays.copyOf(ids, ids.length + 1), Arrays.copyOf(partitions, ids.length + 1));
            System.arraycopy(ids, at, grown.ids, at + 1, ids.length - at);
            System.arraycopy(partitions, at, grown.partitions, at + 1, ids.length - at);
            grown.ids[at] = added.id();
            grown.partitions[at] = added.partition();
            return grown;
        }

        Stream<Listing> listings() {
            Listing[] all = new Listing[ids.length];
            Arrays.setAll(all, index -> new Listing(ids[index], partitions[index]));
            return Arrays.stream(all);
        }
    }

    int partition(long id) {
        Map.Entry<Long, Block> block = blocks.floorEntry(id);
        int index = block == null ? -1 : Arrays.binarySearch(block.getValue().ids(), id);
        return index < 0 ? ABSENT : block.getValue().partitions()[index];
    }

    /** Takes new ids, and known ones with the partition {@link #ABSENT}, which are removed. */
    SegmentIndex with(Stream<Listing> changes) {
        List<Listing> sorted =
                changes.sorted(Comparator.comparingLong(Listing::id)).toList();
        // A small commit adds one id, many times a second, on every node.
        if (sorted.size() == 1
                && sorted.getFirst().partition() != ABSENT
                && blocks.floorEntry(sorted.getFirst().id()) instanceof Map.Entry<Long, Block> block
                && block.getValue().ids().length < BLOCK_IDS
                && partition(sorted.getFirst().id()) == ABSENT) {
            return new SegmentIndex(blocks.plus(block.getKey(), block.getValue().plus(sorted.getFirst())));
        }
        SegmentIndex index = this;
        for (int from = 0, to = 0; from < sorted.size(); from = to) {
            Long next = index.blocks.higherKey(sorted.get(from).id());
            while (to < sorted.size() && (next == null || sorted.get(to).id() < next)) {
                to++;
            }
            index = index.withInOneBlock(sorted.subList(from, to));
        }
        return index;
    }

    private SegmentIndex withInOneBlock(List<Listing> changes) {
        long first = changes.getFirst().id();
        long[] changed = changes.stream().mapToLong(Listing::id).toArray();
        PSortedMap<Long, Block> rest = blocks;
        Stream<Listing> listings = changes.stream().filter(change -> change.partition() != ABSENT);
        // The block before is taken in too, so that the few ids that compaction leaves do not each keep a block.
        for (int taken = 0; taken < 2 && rest.floorEntry(first) instanceof Map.Entry<Long, Block> old; taken++) {
            rest = rest.minus(old.getKey());
            listings = Stream.concat(
                    old.getValue().listings().filter(kept -> Arrays.binarySearch(changed, kept.id()) < 0), listings);
        }
        List<Listing> all =
                listings.sorted(Comparator.comparingLong(Listing::id)).toList();
        for (int from = 0; from < all.size(); from += BLOCK_IDS) {
            rest = rest.plus(all.get(from).id(), Block.of(all.subList(from, Math.min(all.size(), from + BLOCK_IDS))));
        }
        return new SegmentIndex(rest);
    }
}
