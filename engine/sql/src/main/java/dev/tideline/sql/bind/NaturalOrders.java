package dev.tideline.sql.bind;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.sql.tree.SyntaxNode;
import dev.tideline.sql.typing.Literals;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * In PostgreSQL some rows have an order with no ORDER BY: a recursion's come level by level, a series' in turn, and those of VALUES as they are written. To keep it costs a column
 * and a sort, so it is kept only where a LIMIT, a window or string_agg depends on it. That shows only after the source
 * has been bound, so such a statement is bound twice, the first time as a survey.
 */
public final class NaturalOrders {
    private final boolean surveying;

    /** Sources are numbered as they are met. All uses of a WITH query are one source, and so have the same columns. */
    private final Map<SyntaxNode, Integer> sources = new IdentityHashMap<>();

    private final Map<Integer, Set<Integer>> seedsOfRecursion = new HashMap<>();

    /** The survey's LIMITs that {@link #comeAsTheyAre}, by what they read. */
    private final Map<Plan, Set<Integer>> limited = new IdentityHashMap<>();

    /** The recursions whose seeds have an order, which they do not keep by themselves. */
    private final Set<Integer> withOrderedSeeds = new HashSet<>();

    private final Set<Integer> needed;

    private NaturalOrders(boolean surveying, Set<Integer> needed) {
        this.surveying = surveying;
        this.needed = new HashSet<>(needed);
    }

    /** For a binding whose plan is not going to run. */
    public static NaturalOrders ignored() {
        return new NaturalOrders(false, Set.of());
    }

    public static Plan bind(Function<NaturalOrders, Plan> binder) {
        NaturalOrders survey = new NaturalOrders(true, Set.of());
        Plan plan = binder.apply(survey);
        return survey.sources.isEmpty() ? plan : binder.apply(new NaturalOrders(false, survey.needed));
    }

    /**
     * The rows of a source, with their order if that is needed.
     *
     * @param numbered the same outputs. The last, which may be one more, is what they ascend or descend by.
     *     Any order that it has settles their ties.
     */
    Result of(SyntaxNode text, Result plain, Supplier<Result> numbered, boolean descending) {
        int source = sources.computeIfAbsent(text, _ -> sources.size());
        if (surveying) {
            Relation.With standIn = plain.relation().compute(List.of(Literals.bigint(0)));
            return new Result(ordered(standIn.relation(), standIn.values().getFirst(), false, source), plain.fields());
        }
        if (!needed.contains(source)) {
            return plain;
        }
        Result rows = numbered.get();
        return new Result(
                ordered(rows.relation(), rows.values().getLast(), descending, source),
                rows.fields().subList(0, plain.fields().size()));
    }

    /** Likewise for a recursion, whose ties go by these keys of its seed. */
    Result ofRecursion(SyntaxNode text, Result plain, Supplier<Result> numbered, List<WindowStep.Key> seedOrder) {
        Result rows = of(text, plain, numbered, false);
        Set<Integer> beneath = seedsOfRecursion.computeIfAbsent(sources.get(text), _ -> new HashSet<>());
        if (!seedOrder.isEmpty()) {
            withOrderedSeeds.add(sources.get(text));
        }
        seedOrder.forEach(key -> beneath.addAll(key.sources()));
        return rows;
    }

    /**
     * Rows that come from one row follow each other by their place, if a step depends on that.
     *
     * @param origin the rows that they come from. In a correlated subquery, one for each outer row counts as one.
     */
    Relation withinEachRow(SyntaxNode text, Relation origin, Relation rows, Expression place) {
        int source = sources.computeIfAbsent(text, _ -> sources.size());
        if (!surveying && !needed.contains(source)) {
            return rows;
        }
        List<WindowStep.Key> keys = new ArrayList<>(rows.order().keys());
        keys.add(new WindowStep.Key(place, false, false, Set.of(source)));
        // Unless the rows that they come from have an order, sorting by place alone would only shuffle them.
        boolean fromOneRow = origin.oneRow() || Plans.hasAtMostOneRow(origin.plan());
        ImpliedOrder.Reach reach =
                fromOneRow ? ImpliedOrder.Reach.LIMITS : rows.order().reach();
        return rows.withOrder(new ImpliedOrder(keys, reach));
    }

    private static Relation ordered(Relation rows, Expression value, boolean descending, int source) {
        WindowStep.Key key = new WindowStep.Key(value, descending, false, Set.of(source));
        return rows.withOrder(new ImpliedOrder(rows.order().breakingTiesOf(List.of(key)), ImpliedOrder.Reach.LIMITS));
    }

    /** Says that a step depends on these keys. */
    void need(List<WindowStep.Key> keys) {
        if (surveying) {
            keys.forEach(key -> key.sources().forEach(this::need));
        }
    }

    private void need(int source) {
        if (needed.add(source)) {
            seedsOfRecursion.getOrDefault(source, Set.of()).forEach(this::need);
        }
    }

    boolean hasDepth(List<WindowStep.Key> keys) {
        return keys.stream().flatMap(key -> key.sources().stream()).anyMatch(seedsOfRecursion::containsKey);
    }

    /** Whether a LIMIT needs no sort, since nothing has scattered the source's rows. A recursion then runs {@link Depths#inLevels}. */
    boolean comeAsTheyAre(Relation rows, List<WindowStep.Key> order) {
        boolean direct = surveying
                && !rows.isCorrelated()
                && order.size() == 1
                && order.getFirst().isNatural()
                && Collections.disjoint(order.getFirst().sources(), withOrderedSeeds)
                && (source(rows.plan()) instanceof Plan.Recursion loop
                                && !Depths.addsRowsOfItsOwn(loop.step(), loop.id())
                        || source(rows.plan()) instanceof Plan.Rows);
        if (direct) {
            limited.put(rows.plan(), order.getFirst().sources());
        }
        return direct;
    }

    /** A LIMIT that is read twice must sort after all. */
    void needBeneathLimits(Plan plan) {
        if (!limited.isEmpty()) {
            limited.getOrDefault(plan, Set.of()).forEach(this::need);
            plan.inputs().forEach(this::needBeneathLimits);
        }
    }

    private static Plan source(Plan plan) {
        return Plans.isRowByRow(plan) || plan instanceof Plan.Limit
                ? source(plan.inputs().getFirst())
                : plan;
    }
}
