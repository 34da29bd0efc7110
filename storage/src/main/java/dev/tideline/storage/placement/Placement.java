package dev.tideline.storage.placement;

import dev.tideline.columns.RowHash;
import dev.tideline.columns.table.Cells;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Where partitions belong. A pure function of the number of partitions and of nodes, so every node
 * agrees without asking, and equally partitioned tables lie side by side. Only speed depends on it:
 * the catalog records where each copy really is.
 */
public final class Placement {
    public static final int COPIES = 3;

    private record Shape(int partitions, int nodes) {}

    private record Slot(int partition, int shard) {}

    private static final int REMEMBERED_SHAPES = 64;
    private static final Map<Shape, Placement> REMEMBERED = new ConcurrentHashMap<>();

    private final int nodes;
    private final int[][] homes;
    private final Map<Slot, int[]> preferences = new ConcurrentHashMap<>();

    public static Placement of(int partitions, int nodes) {
        if (REMEMBERED.size() > REMEMBERED_SHAPES) {
            REMEMBERED.clear();
        }
        return REMEMBERED.computeIfAbsent(new Shape(partitions, nodes), _ -> new Placement(partitions, nodes));
    }

    private Placement(int partitions, int nodes) {
        this.nodes = nodes;
        this.homes = Layout.homes(partitions, nodes);
    }

    /** The three nodes that hold a shard while all is well. An ordinary partition has only shard 0. */
    public List<Integer> home(int partition, int shard) {
        return choose(partition, shard, COPIES, _ -> true);
    }

    /**
     * The best usable nodes for a shard: its home, then stand-ins from the same cell, then the rest.
     * The order is fixed, so all that is written during an outage goes to the same stand-ins.
     */
    public List<Integer> choose(int partition, int shard, int count, IntPredicate usable) {
        List<Integer> chosen = new ArrayList<>(count);
        int[] cell = preferences.computeIfAbsent(new Slot(partition, shard), this::rankCell);
        for (int i = 0; i < cell.length && chosen.size() < count; i++) {
            if (usable.test(cell[i])) {
                chosen.add(cell[i]);
            }
        }
        for (int step = 0; step < nodes && chosen.size() < count; step++) {
            int node = (cell[0] + partition + step) % nodes;
            if (!chosen.contains(node) && usable.test(node)) {
                chosen.add(node);
            }
        }
        return chosen;
    }

    /** Further shards go to the following cells first, and then to the following nodes of each. */
    private int[] rankCell(Slot slot) {
        int cells = Cells.count(nodes);
        int[] home = homes[slot.partition()];
        int cell = (Cells.of(home[0], nodes) + slot.shard()) % cells;
        Comparator<Integer> homeFirst =
                Comparator.comparing(node -> Arrays.stream(home).noneMatch(node::equals));
        List<Integer> ranked = IntStream.range(0, nodes)
                .filter(node -> Cells.of(node, nodes) == cell)
                .boxed()
                .sorted(homeFirst.thenComparingLong(
                        node -> RowHash.mix((long) slot.partition() << Integer.SIZE | node)))
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.rotate(ranked, -COPIES * (slot.shard() / cells));
        return ranked.stream().mapToInt(Integer::intValue).toArray();
    }
}
