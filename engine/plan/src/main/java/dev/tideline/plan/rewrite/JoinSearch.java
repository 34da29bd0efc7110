package dev.tideline.plan.rewrite;

import dev.tideline.plan.Plan;
import dev.tideline.plan.estimate.Broadcasts;
import dev.tideline.plan.estimate.Partitioning;
import dev.tideline.plan.rewrite.JoinGraph.Part;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Tries every tree of joins that has no cross product, from the smallest sets of inputs up. A set keeps its
 * cheapest tree for each way in which its rows can lie, since a dearer one may spare a later join its shuffle.
 * Where there are too many inputs, the joins that leave least to choose are made first, such as those with small lookup tables.
 */
final class JoinSearch {
    private static final int MOST_INPUTS = 8;

    /** Cutting more down to that would take time that grows with the cube of their number. */
    private static final int MOST_INPUTS_TO_PAIR = 40;

    /** Roughly nanoseconds for each row, over all the nodes. */
    private static final double TEST = 3;

    private static final double BUILD = 15;
    private static final double EMIT = 10;
    private static final double SHUFFLE = 60;
    private static final double BROADCAST_PER_NODE = 40;

    /** Those costs are for rows of up to so many numbers. */
    private static final double USUAL_WEIGHT = 5;

    /** Samples cannot tell a smaller growth from none. */
    private static final double SAME_SIZE = 1.2;

    private static final double MOST_LOOKUP_ROWS = 20_000;
    private static final int FEWEST_INPUTS_TO_DOUBT = 3;

    /** How rows lie: by which of the graph's sets of equal columns, in how many partitions. */
    private record Lie(int partitions, List<Integer> equalities) {
        static final Lie ANYHOW = new Lie(0, List.of());
    }

    /** Without a left and a right, it is one input. */
    private record Tree(int inputs, double cost, Tree left, Tree right) {}

    private final JoinGraph graph;
    private final int nodes;

    /** Each input is a bit, the smallest first. */
    private final List<Part> inputs;

    /** For each set of inputs, some join of them, from which its size is known. Null if keys do not connect it. */
    private final Part[] joined;

    /** The set of those that are no small lookup tables. */
    private final int largeInputs;

    private final int[] weights;
    private final List<Map<Lie, Tree>> cheapest = new ArrayList<>();

    private JoinSearch(JoinGraph graph, List<Part> inputs, int nodes) {
        this.nodes = nodes;
        this.graph = graph;
        this.inputs = inputs;
        this.joined = new Part[1 << inputs.size()];
        this.weights = new int[joined.length];
        int lookups = (int) inputs.stream()
                .filter(input -> input.rows() <= MOST_LOOKUP_ROWS)
                .count();
        this.largeInputs = joined.length - (1 << lookups);
    }

    /** Empty if there is nothing to choose, or too much, or nothing to go by, or no way round a cross product. */
    static Optional<Part> cheapest(JoinGraph graph, int nodes, boolean hasSamples) {
        if (graph.inputs.size() < 3
                || graph.inputs.size() > MOST_INPUTS_TO_PAIR
                || graph.inputs.stream()
                        .anyMatch(input -> input.recursive() || !hasSamples && hasGrouping(input.plan()))) {
            return Optional.empty();
        }
        List<Part> inputs = new ArrayList<>(graph.inputs);
        do {
            inputs.sort(Comparator.comparingDouble(Part::rows));
        } while (inputs.size() > MOST_INPUTS && joinSafestPair(graph, inputs, nodes));
        return inputs.size() > MOST_INPUTS ? Optional.empty() : new JoinSearch(graph, inputs, nodes).search();
    }

    /**
     * Joins a small input to one that it hardly multiplies. Even if a later join drops most of those rows, little is lost,
     * since its keys filter the scan beneath this one. False if no two inputs have a key.
     *
     * @param inputs the smallest first
     */
    private static boolean joinSafestPair(JoinGraph graph, List<Part> inputs, int nodes) {
        double leastRisk = Double.POSITIVE_INFINITY;
        List<Part> best = inputs;
        for (int small = 0; small < inputs.size(); small++) {
            double broadcast = BROADCAST_PER_NODE * nodes * inputs.get(small).rows();
            for (int large = small + 1; large < inputs.size() && broadcast < leastRisk; large++) {
                if (graph.keys(inputs.get(large), inputs.get(small)).isEmpty()) {
                    continue;
                }
                Part both = graph.join(inputs.get(large), inputs.get(small));
                double risk = broadcast
                        + EMIT
                                * Math.max(
                                        0,
                                        both.rows()
                                                - SAME_SIZE * inputs.get(large).rows());
                if (risk < leastRisk) {
                    leastRisk = risk;
                    best = new ArrayList<>(inputs);
                    best.set(large, both);
                    best.remove(small);
                }
            }
        }
        if (best == inputs) {
            return false;
        }
        inputs.clear();
        return inputs.addAll(best);
    }

    /** Without samples, the guess at a grouping's size errs high, often a hundredfold, and a search would build its whole tree on that. */
    private static boolean hasGrouping(Plan plan) {
        return plan instanceof Plan.Grouped || plan.inputs().stream().anyMatch(JoinSearch::hasGrouping);
    }

    private Optional<Part> search() {
        for (int set = 0; set < joined.length; set++) {
            cheapest.add(new LinkedHashMap<>());
            if (Integer.bitCount(set) == 1) {
                joined[set] = inputs.get(Integer.numberOfTrailingZeros(set));
                cheapest.get(set).put(lie(joined[set]), new Tree(set, 0, null, null));
                continue;
            }
            joined[set] = anyJoin(set);
            for (int left = set - 1 & set; joined[set] != null && left > 0; left = left - 1 & set) {
                if (joined[left] != null && joined[set - left] != null && !risksTooMuch(left, set - left)) {
                    trySplit(left, set - left);
                }
            }
        }
        return cheapest.getLast().values().stream()
                .min(Comparator.comparingDouble(Tree::cost))
                .map(this::build);
    }

    /** Sizes are best guessed by adding small inputs to large ones, as foreign keys are followed. */
    private Part anyJoin(int set) {
        for (int last = 1; last < set; last *= 2) {
            if ((set & last) != 0
                    && joined[set - last] != null
                    && !graph.keys(joined[set - last], joined[last]).isEmpty()) {
                return graph.join(joined[set - last], joined[last]);
            }
        }
        return null;
    }

    /**
     * Skew can give a join of several large inputs thousands of times the rows that were guessed. So it is never built
     * for a small lookup table to probe, since the other way round costs next to nothing more.
     */
    private boolean risksTooMuch(int leftSet, int rightSet) {
        return (leftSet & largeInputs) == 0 && Integer.bitCount(rightSet & largeInputs) >= FEWEST_INPUTS_TO_DOUBT;
    }

    private void trySplit(int leftSet, int rightSet) {
        int set = leftSet + rightSet;
        double leftRows = joined[leftSet].rows();
        double rightRows = joined[rightSet].rows();
        // Beside each other, whichever side is smaller filters the other's scan.
        double local = TEST * Math.max(leftRows, rightRows) + BUILD * Math.min(leftRows, rightRows) + rightRows;
        double leftVolume = leftRows * weight(leftSet);
        double rightVolume = rightRows * weight(rightSet);
        double rightSent = Math.max(rightRows, rightVolume / USUAL_WEIGHT);
        Broadcasts broadcasts = new Broadcasts(nodes, Broadcasts.USUAL_MOST_ROWS);
        boolean isKept = broadcasts.areKept(joined[rightSet].plan(), rightRows, rightVolume);
        double broadcast = !isKept && broadcasts.shuffleIsBetter(rightRows, rightVolume, leftVolume, true)
                ? Double.POSITIVE_INFINITY
                : TEST * leftRows + BROADCAST_PER_NODE * (isKept ? 1 : nodes) * rightSent;
        double shuffle = SHUFFLE * (Math.max(leftRows, leftVolume / USUAL_WEIGHT) + rightSent) + BUILD * rightRows;
        cheapest.get(leftSet)
                .forEach((leftLie, left) -> cheapest.get(rightSet).forEach((rightLie, right) -> {
                    boolean linedUp = leftLie != Lie.ANYHOW && leftLie.equals(rightLie);
                    double staying = linedUp ? local : broadcast;
                    double cost = left.cost() + right.cost() + Math.min(staying, shuffle) + EMIT * joined[set].rows();
                    cheapest.get(set)
                            .merge(
                                    staying <= shuffle ? leftLie : Lie.ANYHOW,
                                    new Tree(set, cost, left, right),
                                    (old, tried) -> tried.cost() < old.cost() ? tried : old);
                }));
    }

    private int weight(int set) {
        if (weights[set] == 0) {
            weights[set] = graph.weight(joined[set]);
        }
        return weights[set];
    }

    private Lie lie(Part input) {
        return Partitioning.of(input.plan())
                .map(rows -> new Lie(
                        rows.partitions(),
                        Lists.map(
                                rows.key(),
                                part -> part.stream()
                                        .map(column ->
                                                graph.equalityOf(input.layout().get(column)))
                                        .max()
                                        .orElseThrow())))
                .filter(lie -> !lie.equalities().contains(-1))
                .orElse(Lie.ANYHOW);
    }

    private Part build(Tree tree) {
        return tree.left() == null ? joined[tree.inputs()] : graph.join(build(tree.left()), build(tree.right()));
    }
}
