package dev.tideline.catalog.copy;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.columns.table.Cells;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Who talks to whom when every node has the same thing to ask or to hear. The voters are the roots, and each node has
 * up to eight children. Voters and their children are <i>near</i>, and deal with the voters themselves, so a cluster of
 * up to 45 has no middlemen. The rest are <i>far</i>. Nodes may disagree on the tree: that costs only time.
 *
 * @param voters in rising order
 * @param size the number of nodes
 */
public record Tree(List<Integer> voters, int size) {
    private static final int FAN_OUT = 8;
    private static final int FIRST_LEVEL = 5 * FAN_OUT;
    private static final int UPLINKS = 3;

    /** The nodes that are not voters are ranked from 0, and a level is a run of ranks. */
    private record Level(int start, int width) {
        static Level of(int rank) {
            Level level = new Level(0, FIRST_LEVEL);
            while (rank >= level.start + level.width) {
                level = new Level(level.start + level.width, level.width * FAN_OUT);
            }
            return level;
        }
    }

    /** One may come in a message, and the levels of two billion nodes would overflow and never end. */
    public Tree {
        if (size > Cells.MOST_NODES) {
            throw new IllegalArgumentException("No cluster has " + size + " nodes");
        }
    }

    public static Tree of(CatalogState state) {
        return new Tree(state.voters(), state.members().size());
    }

    public boolean isFar(int node) {
        return !voters.contains(node) && rank(node) >= FIRST_LEVEL;
    }

    public boolean hasFarNodes() {
        return size > voters.size() + FIRST_LEVEL;
    }

    public List<Integer> near() {
        return IntStream.range(0, size).filter(node -> !isFar(node)).boxed().toList();
    }

    public List<Integer> children(int node) {
        if (voters.contains(node)) {
            return nodes(
                    IntStream.iterate(voters.indexOf(node), rank -> rank < FIRST_LEVEL, rank -> rank + voters.size()));
        }
        int width = Level.of(rank(node)).width();
        return nodes(IntStream.rangeClosed(1, FAN_OUT).map(child -> rank(node) + child * width));
    }

    /** The node that has it among its {@link #children}. */
    public OptionalInt parent(int node) {
        if (voters.isEmpty() || voters.contains(node)) {
            return OptionalInt.empty();
        }
        if (!isFar(node)) {
            return OptionalInt.of(voters.get(rank(node) % voters.size()));
        }
        Level level = Level.of(rank(node));
        int width = level.width() / FAN_OUT;
        return OptionalInt.of(nodeAt(level.start() - width + (rank(node) - level.start()) % width));
    }

    /** Those whom a node answers for, when a question is put to all the {@link #near} ones. */
    public List<Integer> farChildren(int node) {
        return voters.contains(node) ? List.of() : children(node);
    }

    /** How long to wait for such an answer, if one node alone may take this long. */
    public Duration patience(int node, Duration alone) {
        List<Integer> below = farChildren(node);
        return below.isEmpty() ? alone : patience(below.getFirst(), alone).multipliedBy(2);
    }

    /**
     * Whom a node that does not vote asks: its parent or, if that is down or sick or earlier attempts failed, one of two
     * stand-ins. All that goes up the tree chooses its way here.
     *
     * @param isWell as {@link dev.tideline.catalog.Catalog#isWell}
     */
    public int uplink(int node, int attempt, IntPredicate isWell) {
        List<Integer> all = parentAndStandIns(node);
        List<Integer> well = all.stream().filter(isWell::test).toList();
        List<Integer> usable = well.isEmpty() ? all : well;
        return usable.get(attempt % usable.size());
    }

    private List<Integer> parentAndStandIns(int node) {
        if (!isFar(node)) {
            return IntStream.range(0, UPLINKS)
                    .mapToObj(turn -> voters.get((rank(node) + turn) % voters.size()))
                    .toList();
        }
        Level level = Level.of(rank(node));
        int width = level.width() / FAN_OUT;
        int place = rank(node) - level.start();
        // Siblings have different stand-ins, so that no node inherits a whole family.
        return IntStream.range(0, UPLINKS)
                .mapToObj(turn -> nodeAt(level.start() - width + (place + turn * (1 + place / width)) % width))
                .toList();
    }

    private List<Integer> nodes(IntStream ranks) {
        return ranks.map(this::nodeAt).filter(node -> node < size).boxed().toList();
    }

    private int rank(int node) {
        int rank = node;
        for (int voter : voters) {
            rank -= voter < node ? 1 : 0;
        }
        return rank;
    }

    private int nodeAt(int rank) {
        int node = rank;
        for (int voter : voters) {
            node += voter <= node ? 1 : 0;
        }
        return node;
    }
}
