package dev.tideline.sql.bind;

import dev.tideline.plan.Expression;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The order that rows owe to an ORDER BY further in, or have {@linkplain NaturalOrders by nature}. PostgreSQL passes rows along one at a time, so it keeps that order,
 * and queries rely on it. Here joins and windows scatter the rows, so a step that depends on the order sorts by these
 * keys again. In a correlated subquery, it is the order of the rows for each outer row.
 */
record ImpliedOrder(List<WindowStep.Key> keys, Reach reach) {
    /** What follows the order. Each includes those before it. Sorting costs a wait, so it is not done for nothing. */
    enum Reach {
        /** Windows, DISTINCT ON and string_agg, which sort anyway. */
        TIES,
        LIMITS,
        OUTPUT
    }

    static final ImpliedOrder NONE = new ImpliedOrder(List.of(), Reach.TIES);

    static ImpliedOrder written(List<WindowStep.Key> keys) {
        return keys.isEmpty() ? NONE : new ImpliedOrder(keys, Reach.OUTPUT);
    }

    /** A subquery, an outer join or a LATERAL item keeps the left order. What an inner join keeps is up to PostgreSQL's plan. */
    static ImpliedOrder ofJoin(JoinKind kind, Relation left, Relation right) {
        boolean lateral =
                !Decorrelation.variables(right.correlations(), left::has).isEmpty();
        boolean leftLeads = lateral || kind != JoinKind.INNER && kind != JoinKind.FULL;
        Relation first = beside(left, right, kind, leftLeads);
        return ofJoin(
                kind, first, beside(right, left, kind, lateral || !first.order().isEmpty()), lateral);
    }

    /** A side of a join, with its natural order only if that is worth a sort. */
    private static Relation beside(Relation side, Relation other, JoinKind kind, boolean leads) {
        if (side.order().keys.stream().noneMatch(WindowStep.Key::isNatural)) {
            return side;
        }
        // PostgreSQL would look a list up, and go by the order of the other side.
        boolean counts = leads
                || Plans.hasAtMostOneRow(other.plan())
                || side.binding().naturalOrders().hasDepth(side.order().keys);
        // A sort would wait for the end of a side that only the LIMIT can end.
        boolean waits =
                (kind == JoinKind.INNER || kind == JoinKind.SEMI) && Depths.hasNoEndOfItsOwn(other.plan(), side.plan());
        return counts && !waits ? side : side.withOrder(side.order().asWritten());
    }

    private static ImpliedOrder ofJoin(JoinKind kind, Relation left, Relation right, boolean lateral) {
        if (!kind.keepsRightColumns() || Plans.hasAtMostOneRow(right.plan())) {
            return left.order();
        }
        if (Plans.hasAtMostOneRow(left.plan())) {
            return right.order();
        }
        boolean leftLeads = lateral || kind == JoinKind.LEFT;
        boolean onlyRightIsSorted =
                left.order().asWritten().isEmpty() && !right.order().asWritten().isEmpty();
        if (left.order().isEmpty() || onlyRightIsSorted && !leftLeads) {
            return right.order().reaching(leftLeads ? Reach.TIES : Reach.LIMITS);
        }
        return new ImpliedOrder(right.order().breakingTiesOf(left.order().keys), left.order().reach)
                .reaching(leftLeads ? Reach.OUTPUT : Reach.LIMITS);
    }

    boolean isEmpty() {
        return keys.isEmpty();
    }

    /** Up to the first key that no ORDER BY gave. */
    ImpliedOrder asWritten() {
        List<WindowStep.Key> sorted =
                keys.stream().takeWhile(key -> !key.isNatural()).toList();
        return sorted.isEmpty() ? NONE : new ImpliedOrder(sorted, reach);
    }

    List<WindowStep.Key> keysFor(Reach follower) {
        return reach.compareTo(follower) >= 0 ? keys : List.of();
    }

    /** The given keys, and then those of this order that can still decide something. */
    List<WindowStep.Key> breakingTiesOf(List<WindowStep.Key> first) {
        List<WindowStep.Key> all = new ArrayList<>(first);
        for (WindowStep.Key key : keys) {
            if (all.stream().noneMatch(earlier -> earlier.value().equals(key.value()))) {
                all.add(key);
            }
        }
        return all;
    }

    /** Whether the rows are in the order of these keys already, so that PostgreSQL would leave them as they are. */
    boolean startsWith(List<WindowStep.Key> first) {
        return first.size() <= keys.size() && keys.subList(0, first.size()).equals(first);
    }

    /** What is left once a window or a DISTINCT ON has sorted the rows in its own way. */
    ImpliedOrder resorted(List<Expression> partition, List<WindowStep.Key> order) {
        List<WindowStep.Key> first = Stream.concat(partition.stream().map(WindowStep.Key::ascending), order.stream())
                .toList();
        return isEmpty() ? this : new ImpliedOrder(breakingTiesOf(first), reach);
    }

    ImpliedOrder then(Expression last) {
        return new ImpliedOrder(
                Stream.concat(keys.stream(), Stream.of(WindowStep.Key.ascending(last)))
                        .toList(),
                reach);
    }

    private ImpliedOrder reaching(Reach furthest) {
        return reach.compareTo(furthest) <= 0 ? this : new ImpliedOrder(keys, furthest);
    }
}
