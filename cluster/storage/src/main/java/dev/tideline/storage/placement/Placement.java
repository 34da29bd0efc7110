package dev.tideline.storage.placement;

import dev.tideline.catalog.state.Member;
import dev.tideline.catalog.state.Redundancy;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.table.Cells;
import dev.tideline.columns.table.Segment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Where partitions belong. A pure function of the number of partitions and the list of members, so every node
 * agrees without asking, and equally partitioned tables lie side by side. No answer depends on it:
 * the catalog records where each copy really is.
 */
public final class Placement {
    /** In a cluster. A single process is the home of everything. */
    static final int COPIES = Redundancy.CLUSTER.copies();

    /** The catalog makes a new list only when a member changes, so there is no need to look inside. */
    private record Shape(int partitions, List<Member> members) {
        @Override
        public boolean equals(Object other) {
            return other instanceof Shape shape && shape.partitions == partitions && shape.members == members;
        }

        @Override
        public int hashCode() {
            return partitions ^ System.identityHashCode(members);
        }
    }

    private record Slot(int partition, int shard) {}

    private static final int REMEMBERED_SHAPES = 64;
    private static final int REMEMBERED_PARTITIONS = 1 << 17;
    private static final Map<Shape, Placement> REMEMBERED = new ConcurrentHashMap<>();
    private static final Map<Integer, List<Member>> PLAIN_CLUSTERS = new ConcurrentHashMap<>();

    private final Site site;
    private final int[][] homes;
    private final int nodes;
    private final Map<Integer, BitSet> partitionsOfCells = new ConcurrentHashMap<>();
    private final Map<Slot, int[]> preferences = new ConcurrentHashMap<>();

    public static Placement of(int partitions, List<Member> members) {
        Shape shape = new Shape(partitions, members);
        if (!REMEMBERED.containsKey(shape) && remembersTooMuch()) {
            REMEMBERED.clear();
        }
        return REMEMBERED.computeIfAbsent(shape, _ -> new Placement(new PlacementReplay(partitions, members)));
    }

    private static boolean remembersTooMuch() {
        return REMEMBERED.size() > REMEMBERED_SHAPES
                || REMEMBERED.keySet().stream().mapToLong(Shape::partitions).sum() > REMEMBERED_PARTITIONS;
    }

    /** For a cluster that has named no racks and drained no node. */
    public static Placement of(int partitions, int nodes) {
        return of(
                partitions,
                PLAIN_CLUSTERS.computeIfAbsent(
                        nodes,
                        _ -> IntStream.range(0, nodes)
                                .mapToObj(node -> new Member(node, "", 0, false))
                                .toList()));
    }

    private Placement(PlacementReplay layout) {
        this.site = layout.site();
        this.homes = layout.homes();
        this.nodes =
                site.districts().stream().mapToInt(district -> district.length).sum();
    }

    /** How many nodes take copies. */
    public int nodes() {
        return nodes;
    }

    public int copies() {
        return homes[0].length;
    }

    /** The nodes that hold a shard while all is well. An ordinary partition has only shard 0. */
    public List<Integer> home(int partition, int shard) {
        return choose(partition, shard, copies(), List.of(), _ -> true);
    }

    /**
     * The best usable nodes to join a shard's holders: its home, then stand-ins from the same district, then the rest.
     * A rack gets a second copy only when no other can take it. The order is fixed, so all that is written during an
     * outage goes to the same stand-ins. A fresh segment has no home, and goes to that of whichever partition its "shard" picks.
     */
    public List<Integer> choose(int partition, int shard, int count, List<Integer> holders, IntPredicate usable) {
        if (partition == Segment.FRESH) {
            return choose(Math.floorMod(RowHash.mix(shard), homes.length), 0, count, holders, usable);
        }
        List<Integer> chosen = new ArrayList<>(holders);
        int wanted = holders.size() + count;
        int[] district = preferences.computeIfAbsent(new Slot(partition, shard), this::rankDistrict);
        for (int perRack = site.mostPerRack(); perRack <= Math.max(COPIES, wanted); perRack++) {
            for (int step = 0; step < district.length + site.nodes() && chosen.size() < wanted; step++) {
                int node = step < district.length ? district[step] : (district[0] + partition + step) % site.nodes();
                if (site.isPresent(node)
                        && !chosen.contains(node)
                        && inRackOf(node, chosen) < perRack
                        && usable.test(node)) {
                    chosen.add(node);
                }
            }
        }
        return chosen.subList(holders.size(), chosen.size());
    }

    /** The cell of its first shard's home. */
    public int cellOf(int partition) {
        return Cells.of(homes[partition][0], site.nodes());
    }

    /** Those whose {@link #cellOf cell} this is. It must not be changed. */
    public BitSet partitionsOf(int cell) {
        return partitionsOfCells.computeIfAbsent(cell, _ -> {
            BitSet partitions = new BitSet();
            IntStream.range(0, homes.length)
                    .filter(partition -> cellOf(partition) == cell)
                    .forEach(partitions::set);
            return partitions;
        });
    }

    /** Whether a node can join the holders without its rack getting more than its share. */
    public boolean keepsRacksApart(int node, List<Integer> holders) {
        return node >= site.nodes() || inRackOf(node, holders) < site.mostPerRack();
    }

    public boolean areInOneRack(List<Integer> nodes) {
        return nodes.getFirst() < site.nodes() && inRackOf(nodes.getFirst(), nodes) == nodes.size();
    }

    private long inRackOf(int node, List<Integer> others) {
        return others.stream().filter(other -> site.shareRack(node, other)).count();
    }

    /** Further shards go to the following districts first, and then to the following nodes of each. */
    private int[] rankDistrict(Slot slot) {
        int districts = site.districts().size();
        int[] home = homes[slot.partition()];
        int district = (site.districtOf(home[0]) + slot.shard()) % districts;
        Comparator<Integer> homeFirst =
                Comparator.comparing(node -> Arrays.stream(home).noneMatch(node::equals));
        List<Integer> ranked = Arrays.stream(site.districts().get(district))
                .boxed()
                .sorted(homeFirst.thenComparingLong(
                        node -> RowHash.mix((long) slot.partition() << Integer.SIZE | node)))
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.rotate(ranked, -COPIES * (slot.shard() / districts));
        return ranked.stream().mapToInt(Integer::intValue).toArray();
    }
}
