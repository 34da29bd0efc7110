package dev.tideline.plan.rewrite;

import dev.tideline.columns.Column;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Broadcasts;
import dev.tideline.plan.estimate.Estimates;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Adjacent inner joins, with all their inputs' columns numbered in one sequence. */
final class JoinGraph {
    /** Some inputs joined. {@code layout} says which of the graph's columns each of its own holds, and {@code columns} is the same as a set. */
    record Part(Plan plan, List<Integer> layout, BitSet columns, double rows, boolean recursive) {}

    final List<Part> inputs = new ArrayList<>();

    private final Estimates estimates;
    private final UnaryOperator<Plan> orderInput;
    private final List<Integer> output;
    private final int[] weights;
    private final List<Expression> conditions = new ArrayList<>();

    /** Sets of columns that must be equal, at most one from each input. Any two of a set make a key. */
    private final List<BitSet> equalColumns = new ArrayList<>();

    /** The keys that belong to no such set. */
    private final List<Plan.Join.Key> otherKeys = new ArrayList<>();

    private final List<Integer> inputOfColumn = new ArrayList<>();

    /** @param wanted the columns of the joins that later steps read */
    JoinGraph(Plan joins, BitSet wanted, Estimates estimates, UnaryOperator<Plan> orderInput) {
        this.estimates = estimates;
        this.orderInput = orderInput;
        this.output = flatten(joins);
        this.weights = new int[inputOfColumn.size()];
        List<Column> columns = joins.columns();
        wanted.stream()
                .forEach(column -> weights[output.get(column)] =
                        Broadcasts.weight(columns.get(column).type()));
    }

    /** What one of its rows costs to send: a key, and the columns that are wanted in the end. */
    int weight(Part part) {
        int weight = 1;
        for (int column : part.layout()) {
            weight += weights[column];
        }
        return weight;
    }

    /** The join of all the inputs, with the columns of the original. */
    Plan finish(Part all) {
        return Plans.select(all.plan(), Lists.map(output, all.layout()::indexOf));
    }

    Part join(Part left, Part right) {
        List<Integer> layout = Lists.join(left.layout(), right.layout());
        List<Expression> residual = new ArrayList<>();
        for (Expression condition : conditions) {
            List<Integer> used = Lists.of(Expressions.columnsUsed(condition));
            boolean tested = !used.isEmpty() && (hasTested(left, used) || hasTested(right, used));
            if (!tested && layout.containsAll(used)) {
                residual.add(Expressions.remap(condition, layout::indexOf));
            }
        }
        Plan join =
                new Plan.Join(JoinKind.INNER, left.plan(), right.plan(), keys(left, right), Expressions.and(residual));
        BitSet columns = (BitSet) left.columns().clone();
        columns.or(right.columns());
        return new Part(join, layout, columns, estimates.rows(join), left.recursive() || right.recursive());
    }

    /** Whether a key or a condition compares the two, and needs no other input. */
    boolean links(Part left, Part right) {
        List<Integer> layout = Lists.join(left.layout(), right.layout());
        return !keys(left, right).isEmpty()
                || conditions.stream()
                        .map(condition -> Lists.of(Expressions.columnsUsed(condition)))
                        .anyMatch(used -> layout.containsAll(used)
                                && !left.layout().containsAll(used)
                                && !right.layout().containsAll(used));
    }

    List<Plan.Join.Key> keys(Part left, Part right) {
        List<Plan.Join.Key> keys = new ArrayList<>();
        for (BitSet equal : equalColumns) {
            if (equal.intersects(left.columns()) && equal.intersects(right.columns())) {
                addKey(keys, firstAmong(left, equal), firstAmong(right, equal), false);
            }
        }
        for (Plan.Join.Key key : otherKeys) {
            boolean turned = left.layout().contains(key.right());
            addKey(
                    keys,
                    left.layout().indexOf(turned ? key.right() : key.left()),
                    right.layout().indexOf(turned ? key.left() : key.right()),
                    key.nullsMatch());
        }
        return keys;
    }

    /** The set of equal columns that holds this one, or -1. */
    int equalityOf(int column) {
        return IntStream.range(0, equalColumns.size())
                .filter(set -> equalColumns.get(set).get(column))
                .findFirst()
                .orElse(-1);
    }

    private boolean hasTested(Part part, List<Integer> used) {
        return inputs.stream().noneMatch(input -> input == part)
                && part.layout().containsAll(used);
    }

    private static void addKey(List<Plan.Join.Key> keys, int left, int right, boolean nullsMatch) {
        if (left >= 0 && right >= 0) {
            keys.add(new Plan.Join.Key(left, right, nullsMatch));
        }
    }

    private static int firstAmong(Part part, BitSet columns) {
        for (int position = 0; position < part.layout().size(); position++) {
            if (columns.get(part.layout().get(position))) {
                return position;
            }
        }
        return -1;
    }

    /** Adds the plan to the graph, and returns the graph's numbers for its columns. */
    private List<Integer> flatten(Plan plan) {
        if (plan instanceof Plan.Join join && join.kind() == JoinKind.INNER) {
            List<Integer> left = flatten(join.left());
            List<Integer> right = flatten(join.right());
            List<Integer> both = Lists.join(left, right);
            join.keys()
                    .forEach(key ->
                            equate(new Plan.Join.Key(left.get(key.left()), right.get(key.right()), key.nullsMatch())));
            conditions.addAll(Expressions.conjuncts(Expressions.remap(join.residual(), both::get)));
            return both;
        }
        if (plan instanceof Plan.Project project
                && project.expressions().stream().allMatch(Reference.class::isInstance)) {
            List<Integer> input = flatten(project.input());
            return Lists.map(project.expressions(), expression -> input.get(((Reference) expression).column()));
        }
        List<Integer> layout = Plans.positions(inputOfColumn.size(), inputOfColumn.size() + Plans.width(plan));
        layout.forEach(_ -> inputOfColumn.add(inputs.size()));
        Plan ordered = orderInput.apply(plan);
        BitSet columns = new BitSet();
        layout.forEach(columns::set);
        inputs.add(new Part(ordered, layout, columns, estimates.rows(ordered), Plans.readsFound(plan)));
        return layout;
    }

    private void equate(Plan.Join.Key key) {
        BitSet merged = new BitSet();
        merged.set(key.left());
        merged.set(key.right());
        equalColumns.stream().filter(merged::intersects).toList().forEach(merged::or);
        if (key.nullsMatch()
                || merged.stream().map(inputOfColumn::get).distinct().count() < merged.cardinality()) {
            otherKeys.add(key);
        } else {
            equalColumns.removeIf(merged::intersects);
            equalColumns.add(merged);
        }
    }
}
