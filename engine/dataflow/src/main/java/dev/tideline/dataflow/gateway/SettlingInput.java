package dev.tideline.dataflow.gateway;

import dev.tideline.dataflow.frontier.LazyFrontier;
import dev.tideline.dataflow.frontier.UnmatchedSoFar;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.PlanFragment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The right input of an anti or left join on workers, which gives unmatched left rows before that input ends. It is taken in
 * parts. By the end of each, the join has had some of its entries, and has given the unmatched rows that meet a condition.
 * Passes.v proves that the parts add up. Lives on the control thread.
 */
public final class SettlingInput {
    private static final long NANOS_PER_ROW = 20;

    /** Each costs a pass over the left rows, and lengthens the later conditions. */
    private static final int MAX_CONDITIONS = 6;

    private record Part(int entries, Expression settled) {}

    private final Query query;
    private final Side side;
    private final Plan.Join join;
    private final UnmatchedSoFar conditions;
    private final long passNanos;
    private final List<Part> parts = new ArrayList<>(List.of(new Part(0, Expression.FALSE)));
    private List<LazyFrontier> lacking = List.of(LazyFrontier.UNKNOWN);
    private int conditionsUsed;

    /** The number of left rows need only be rough. */
    public SettlingInput(Query query, Side side, Plan.Join join, double leftRows) {
        this.query = query;
        this.side = side;
        this.join = join;
        this.conditions = new UnmatchedSoFar(join);
        this.passNanos = (long)
                (leftRows * NANOS_PER_ROW / query.nodeCount() / query.host().cores());
    }

    int parts() {
        if (side.isComplete()) {
            lacking = side.pending();
            add(side.entries(), Expression.TRUE);
        }
        return parts.size() - 1;
    }

    int entriesBy(int part) {
        return parts.get(part).entries;
    }

    /** The rows that its latest condition allows for. */
    List<LazyFrontier> pending() {
        return lacking;
    }

    /** Makes parts of what has come. It seeks a condition only once the query has stood still for as long as a pass would take. */
    void catchUp(Runnable then) {
        int entries = side.entries();
        List<LazyFrontier> now = side.pending();
        if (side.isComplete()
                || now.equals(lacking)
                || conditionsUsed == MAX_CONDITIONS
                || !Patience.isLongStandstill(query)
                || query.stillNanos() < passNanos) {
            add(entries, parts.getLast().settled);
            then.run();
            return;
        }
        query.later(() -> {
            Optional<Expression> settled = conditions.next(LazyFrontier.union(now));
            query.decide(() -> {
                if (!side.isComplete()) {
                    lacking = now;
                    conditionsUsed += settled.isPresent() ? 1 : 0;
                    add(entries, settled.orElse(parts.getLast().settled));
                }
                then.run();
            });
        });
    }

    /** The join, changed to give what one part adds to those before it, or else what all the parts up to one give. */
    PlanFragment forParts(PlanFragment node, int from, int to) {
        Expression before = parts.get(from).settled;
        Expression now = parts.get(to).settled;
        if (from == 0) {
            return now.equals(Expression.TRUE)
                    ? node
                    : filtered(
                            node, join.kind() == JoinKind.LEFT ? Expressions.test(Function.OR, isMatch(), now) : now);
        }
        if (before.equals(now)) {
            return Pipeline.matchesOf(node);
        }
        Expression wasNot = Expressions.test(Function.NOT, Expressions.test(Function.IS_TRUE, before));
        return filtered(Pipeline.ofUnmatchedSoFar(node), Expressions.and(List.of(now, wasNot)));
    }

    /** A left join's new matches and its new padding take a pass each. */
    private void add(int entries, Expression settled) {
        Part last = parts.getLast();
        if (join.kind() == JoinKind.LEFT && entries > last.entries) {
            parts.add(new Part(entries, last.settled));
        }
        if (!settled.equals(last.settled)) {
            parts.add(new Part(entries, settled));
        }
    }

    private Expression isMatch() {
        Plan.Join.Key key = join.keys().stream()
                .filter(each -> !each.nullsMatch())
                .findFirst()
                .orElseThrow();
        return Expressions.test(
                Function.IS_NOT_NULL,
                Expressions.references(join.columns()).get(Plans.width(join.left()) + key.right()));
    }

    /** The filter takes the join's id, under which EXPLAIN ANALYZE counts the step's rows. The join gets one that no node has. */
    private static PlanFragment filtered(PlanFragment rows, Expression condition) {
        Plan.Filter filter =
                new Plan.Filter(new Plan.RemoteSource(0, rows.operation().columns()), condition);
        PlanFragment uncounted = new PlanFragment(Integer.MIN_VALUE + rows.id(), rows.operation(), rows.inputs());
        return new PlanFragment(rows.id(), new Operation.Filter(filter), List.of(uncounted));
    }
}
