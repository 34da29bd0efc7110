package dev.tideline.plan.rewrite;

import dev.tideline.plan.Expressions;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.RepeatedSteps;
import dev.tideline.plan.estimate.Estimates;
import dev.tideline.plan.rewrite.JoinGraph.Part;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Inner joins commute and associate, so their order is free. A few large inputs get a {@link JoinSearch}.
 * Otherwise, since right sides are built and sent to every worker, start from the largest input, and keep adding whichever other leaves the fewest rows.
 * Runs after {@link PushFilters}, which leaves nothing that can fail in an inner join's residual.
 */
record OrderJoins(Estimates estimates, int nodes) {
    /** Between two large guesses, a filter on the input is likelier to be underrated than the largest table is to vanish. */
    private static final double MOST_ROWS_TO_TURN = 20_000;

    Plan apply(Plan plan) {
        return !hasJoin(plan) ? plan : ordered(plan, all(plan), RepeatedSteps.of(plan), new IdentityHashMap<>());
    }

    /** @param known for the first of each step's copies, so that a WITH query is searched only once */
    private Plan ordered(Plan plan, BitSet wanted, RepeatedSteps repeated, IdentityHashMap<Plan, Plan> known) {
        if (!(plan instanceof Plan.Join join) || join.kind() != JoinKind.INNER) {
            return Plans.mapInputs(plan, input -> ordered(input, read(plan, wanted, input), repeated, known));
        }
        UnaryOperator<Plan> order = input -> ordered(input, new BitSet(), repeated, known);
        Plan first = repeated.copies(plan).getFirst();
        if (!known.containsKey(first)) {
            JoinGraph graph = new JoinGraph(plan, wanted, estimates, order);
            Part all = JoinSearch.cheapest(graph, nodes, estimates.hasSamples()).orElseGet(() -> greedily(graph));
            known.put(first, graph.finish(all));
        }
        return known.get(first);
    }

    private static boolean hasJoin(Plan plan) {
        return plan instanceof Plan.Join || plan.inputs().stream().anyMatch(OrderJoins::hasJoin);
    }

    /** Roughly the input's columns that will be left after {@link PruneColumns}. They only tell how wide its rows are. */
    private static BitSet read(Plan step, BitSet wanted, Plan input) {
        BitSet read = new BitSet();
        switch (step) {
            case Plan.Project project ->
                wanted.stream()
                        .forEach(column ->
                                Expressions.addColumnsUsed(project.expressions().get(column), read));
            case Plan.Grouped grouped -> {
                grouped.keys().forEach(read::set);
                grouped.calls().forEach(call -> call.arguments().forEach(read::set));
            }
            case Plan.Join join
            when input != join.left() -> read.or(wanted.get(Plans.width(join.left()), Plans.width(join)));
            default -> read.or(wanted.get(0, Plans.width(input)));
        }
        return read;
    }

    private static BitSet all(Plan plan) {
        BitSet all = new BitSet();
        all.set(0, Plans.width(plan));
        return all;
    }

    private static Part greedily(JoinGraph graph) {
        List<Part> inputs = withScalarFilters(graph);
        // A recursion's found rows keep coming, so they must probe and never be built.
        Part joined =
                Collections.max(inputs, Comparator.comparing(Part::recursive).thenComparingDouble(Part::rows));
        inputs.removeIf(sameAs(joined));
        while (!inputs.isEmpty()) {
            Part best = null;
            Part added = null;
            for (Part input : inputs) {
                boolean turned =
                        input.rows() > joined.rows() && joined.rows() <= MOST_ROWS_TO_TURN && !joined.recursive();
                Part candidate = turned ? graph.join(input, joined) : graph.join(joined, input);
                if (best == null || isBetter(candidate, best)) {
                    best = candidate;
                    added = input;
                }
            }
            joined = best;
            inputs.removeIf(sameAs(added));
        }
        return joined;
    }

    /**
     * A join with the one row of a scalar subquery only filters. So it goes straight onto the input that it tests,
     * before that input is built. The largest input is never built, and its other joins may drop more rows.
     */
    private static List<Part> withScalarFilters(JoinGraph graph) {
        List<Part> inputs = new ArrayList<>(graph.inputs);
        Part largest = Collections.max(inputs, Comparator.comparingDouble(Part::rows));
        for (Part scalar : graph.inputs) {
            if (!isScalar(scalar.plan())) {
                continue;
            }
            for (Part input : inputs) {
                if (input != largest && !isScalar(input.plan()) && !input.recursive() && graph.links(input, scalar)) {
                    inputs.replaceAll(other -> other == input ? graph.join(input, scalar) : other);
                    inputs.removeIf(sameAs(scalar));
                    break;
                }
            }
        }
        return inputs;
    }

    private static boolean isScalar(Plan plan) {
        return Plans.isRowByRow(plan)
                ? isScalar(plan.inputs().getFirst())
                : plan instanceof Plan.Aggregate grouping && grouping.keys().isEmpty();
    }

    private static Predicate<Part> sameAs(Part part) {
        return other -> other == part;
    }

    /** Anything with a key beats a cross product, however small that is guessed to be. */
    private static boolean isBetter(Part candidate, Part best) {
        boolean keyed = !((Plan.Join) candidate.plan()).keys().isEmpty();
        boolean bestKeyed = !((Plan.Join) best.plan()).keys().isEmpty();
        return keyed == bestKeyed ? candidate.rows() < best.rows() : keyed;
    }
}
