package dev.tideline.plan.rewrite;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Estimates;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Inner joins commute and associate, so their order is free. Right sides are built and sent to every
 * worker, so start from the largest input, and keep adding whichever other leaves the fewest rows.
 * Runs after {@link PushFilters}, which leaves nothing that can fail in an inner join's residual.
 */
record OrderJoins(Estimates estimates) {
    /** Between two large guesses, a filter on the input is likelier to be underrated than the largest table is to vanish. */
    private static final double MOST_ROWS_TO_TURN = 20_000;

    /** Some inputs joined. {@code layout} says which of the graph's columns each of its own holds. */
    private record Part(Plan plan, List<Integer> layout, double rows, boolean recursive) {}

    /** Adjacent inner joins, with all their inputs' columns numbered in one sequence. */
    private static final class Graph {
        final List<Part> inputs = new ArrayList<>();
        final List<Plan.Join.Key> keys = new ArrayList<>();
        final List<Expression> conditions = new ArrayList<>();
        int width;
    }

    Plan apply(Plan plan) {
        if (!(plan instanceof Plan.Join join) || join.kind() != JoinKind.INNER) {
            return Plans.mapInputs(plan, this::apply);
        }
        Graph graph = new Graph();
        List<Integer> output = flatten(plan, graph);
        // A recursion's found rows keep coming, so they must probe and never be built.
        Part joined = Collections.max(
                graph.inputs, Comparator.comparing(Part::recursive).thenComparingDouble(Part::rows));
        graph.inputs.removeIf(sameAs(joined));
        while (!graph.inputs.isEmpty()) {
            Part best = null;
            Part added = null;
            for (Part input : graph.inputs) {
                boolean turned =
                        input.rows() > joined.rows() && joined.rows() <= MOST_ROWS_TO_TURN && !joined.recursive();
                Part candidate = turned ? join(input, joined, graph) : join(joined, input, graph);
                if (best == null || isBetter(candidate, best)) {
                    best = candidate;
                    added = input;
                }
            }
            joined = best;
            graph.inputs.removeIf(sameAs(added));
            List<Integer> layout = joined.layout();
            graph.conditions.removeIf(condition -> layout.containsAll(Lists.of(Expressions.columnsUsed(condition))));
        }
        return Plans.select(joined.plan(), Lists.map(output, joined.layout()::indexOf));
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

    /** Adds the plan to the graph, and returns the graph's numbers for its columns. */
    private List<Integer> flatten(Plan plan, Graph graph) {
        if (plan instanceof Plan.Join join && join.kind() == JoinKind.INNER) {
            List<Integer> left = flatten(join.left(), graph);
            List<Integer> right = flatten(join.right(), graph);
            List<Integer> both = Lists.join(left, right);
            for (Plan.Join.Key key : join.keys()) {
                graph.keys.add(new Plan.Join.Key(left.get(key.left()), right.get(key.right()), key.nullsMatch()));
            }
            graph.conditions.addAll(Expressions.conjuncts(Expressions.remap(join.residual(), both::get)));
            return both;
        }
        if (plan instanceof Plan.Project project
                && project.expressions().stream().allMatch(Reference.class::isInstance)) {
            List<Integer> input = flatten(project.input(), graph);
            return Lists.map(project.expressions(), expression -> input.get(((Reference) expression).column()));
        }
        List<Integer> layout = Plans.positions(graph.width, graph.width + Plans.width(plan));
        graph.width += layout.size();
        graph.inputs.add(new Part(apply(plan), layout, estimates.rows(plan), Plans.readsFound(plan)));
        return layout;
    }

    private Part join(Part left, Part right, Graph graph) {
        List<Plan.Join.Key> keys = new ArrayList<>();
        for (Plan.Join.Key key : graph.keys) {
            boolean turned = left.layout().contains(key.right());
            int leftColumn = left.layout().indexOf(turned ? key.right() : key.left());
            int rightColumn = right.layout().indexOf(turned ? key.left() : key.right());
            if (leftColumn >= 0 && rightColumn >= 0) {
                keys.add(new Plan.Join.Key(leftColumn, rightColumn, key.nullsMatch()));
            }
        }
        List<Integer> layout = Lists.join(left.layout(), right.layout());
        List<Expression> residual = new ArrayList<>();
        for (Expression condition : graph.conditions) {
            if (layout.containsAll(Lists.of(Expressions.columnsUsed(condition)))) {
                residual.add(Expressions.remap(condition, layout::indexOf));
            }
        }
        Plan join = new Plan.Join(JoinKind.INNER, left.plan(), right.plan(), keys, Expressions.and(residual));
        return new Part(join, layout, estimates.rows(join), left.recursive() || right.recursive());
    }
}
