package dev.tideline.sql.bind;

import org.apache.calcite.sql.SqlKind;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.sql.typing.Literals;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlNode;

/**
 * In PostgreSQL some rows have an order with no ORDER BY: a recursion's come level by level, a series' in turn, and those of VALUES as they are written. To keep it costs a column
 * and a sort, so it is kept only where a LIMIT, a window or string_agg depends on it. That shows only after the source
 * has been bound, so such a statement is bound twice, the first time as a survey.
 */
public final class NaturalOrders {
    private final boolean surveying;

    /** Sources are numbered as they are met. All uses of a WITH query are one source, and so have the same columns. */
    private final Map<SqlNode, Integer> sources = new IdentityHashMap<>();

    private final Set<Integer> recursions = new HashSet<>();

    /** The survey's LIMITs that {@link #comeAsTheyAre}, by what they read. */
    private final Map<Plan, Set<Integer>> limited = new IdentityHashMap<>();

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
     * @param numbered the same outputs. The last, which may be one more, is what they ascend or descend by
     */
    Result of(SqlNode text, Result plain, Supplier<Result> numbered, boolean descending) {
        int source = sources.computeIfAbsent(text, _ -> sources.size());
        if (text.getKind() == SqlKind.UNION) {
            recursions.add(source);
        }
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

    private static Relation ordered(Relation rows, Expression key, boolean descending, int source) {
        return rows.withOrder(new ImpliedOrder(
                List.of(new WindowStep.Key(key, descending, false, Set.of(source))), ImpliedOrder.Reach.LIMITS));
    }

    /** Says that a step depends on these keys. */
    void need(List<WindowStep.Key> keys) {
        if (surveying) {
            keys.forEach(key -> needed.addAll(key.sources()));
        }
    }

    boolean hasDepth(List<WindowStep.Key> keys) {
        return keys.stream().flatMap(key -> key.sources().stream()).anyMatch(recursions::contains);
    }

    /** Whether a LIMIT needs no sort, since nothing has scattered the source's rows. It then streams. */
    boolean comeAsTheyAre(Relation rows, List<WindowStep.Key> order) {
        boolean direct = surveying
                && !rows.isCorrelated()
                && order.size() == 1
                && order.getFirst().isNatural()
                && (source(rows.plan()) instanceof Plan.Recursion || source(rows.plan()) instanceof Plan.Leaf);
        if (direct) {
            limited.put(rows.plan(), order.getFirst().sources());
        }
        return direct;
    }

    /** A LIMIT that is read twice must sort after all. */
    void needBeneathLimits(Plan plan) {
        if (!limited.isEmpty()) {
            needed.addAll(limited.getOrDefault(plan, Set.of()));
            plan.inputs().forEach(this::needBeneathLimits);
        }
    }

    private static Plan source(Plan plan) {
        return Plans.isRowByRow(plan) || plan instanceof Plan.Limit ? source(plan.inputs().getFirst()) : plan;
    }
}
