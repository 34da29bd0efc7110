package dev.tideline.sql.bind;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.sql.bind.Subqueries.Conjunct;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The items of a FROM list, taken apart. An equality that can fail waits for the subqueries before it, which may be its
 * guards. If it is all that joins two items, they would meanwhile be a cross product. So those subqueries are applied to
 * the items that they test, and the equality joins what is left, as in PostgreSQL.
 */
final class FromItems {
    private final Scope scope;
    private final String clause;
    private final Relation whole;
    /** Items become one when a condition reads them both. */
    private final List<Block> items = new ArrayList<>();

    FromItems(Scope scope, String clause) {
        this.scope = scope;
        this.clause = clause;
        this.whole = scope.block().relation();
        split(whole.plan(), whole.variables());
    }

    private void split(Plan plan, List<Reference> variables) {
        if (plan instanceof Plan.Join join
                && join.kind() == JoinKind.INNER
                && join.keys().isEmpty()
                && join.residual().equals(Expression.TRUE)) {
            int width = Plans.width(join.left());
            split(join.left(), variables.subList(0, width));
            split(join.right(), variables.subList(width, variables.size()));
        } else {
            items.add(new Block(new Relation(scope.binding(), plan, variables, List.of(), false)));
        }
    }

    /** Applies the conjuncts up to the last such equality, if there is one, and returns the others. */
    List<Conjunct> joinByLateKeys(List<Conjunct> conjuncts) {
        if (items.size() == 1 && nextKey(conjuncts).isEmpty()) {
            return conjuncts;
        }
        List<Conjunct> waiting = new ArrayList<>();
        for (Conjunct conjunct : conjuncts) {
            if (!conjunct.hasSubquery() && (waiting.isEmpty() || mayGoFirst(conjunct.plain()))) {
                filter(conjunct.plain());
            } else {
                waiting.add(conjunct);
            }
        }
        if (nextKey(waiting).isEmpty()) {
            return conjuncts;
        }
        List<Conjunct> rest = new ArrayList<>();
        for (Optional<Expression> key = nextKey(waiting); key.isPresent(); key = nextKey(waiting)) {
            Conjunct next = waiting.removeFirst();
            if (!next.hasSubquery()) {
                filter(next.plain());
            } else if (!rest.isEmpty() || !restrictOneItem(next, key.get())) {
                rest.add(next);
            }
        }
        rest.addAll(waiting);
        Relation joined = merge(List.copyOf(items)).relation();
        List<Expression> correlations = new ArrayList<>(whole.correlations());
        correlations.addAll(joined.correlations());
        scope.block().replace(joined.withCorrelations(correlations).withOrder(whole.order()));
        return rest;
    }

    private boolean mayGoFirst(Expression plain) {
        return !whole.mayFail(plain) && (isKey(plain) || readBy(List.of(plain)).size() <= 1);
    }

    private Optional<Expression> nextKey(List<Conjunct> conjuncts) {
        return conjuncts.stream().map(Conjunct::plain).filter(this::isKey).findFirst();
    }

    private boolean isKey(Expression plain) {
        return plain instanceof Call call
                && (call.function() == Function.EQUAL || call.function() == Function.NOT_DISTINCT)
                && readBy(call.arguments()).size() + (isFirstCorrelation(call) ? 1 : 0) > 1;
    }

    /** The enclosing query counts as an item, until something has linked it. */
    private boolean isFirstCorrelation(Expression plain) {
        return !whole.covers(plain)
                && !whole.isCorrelated()
                && items.stream().noneMatch(item -> item.relation().isCorrelated());
    }

    private void filter(Expression plain) {
        List<Block> read = readBy(List.of(plain));
        (read.isEmpty() ? items.getFirst() : merge(read)).filterLate(plain);
    }

    /** Declines a subquery that tests pairs of rows. There are none until the key has made them. */
    private boolean restrictOneItem(Conjunct conjunct, Expression key) {
        Block rehearsal = new Block(whole);
        restrict(rehearsal, conjunct);
        List<Block> read = readBy(rehearsal.named());
        if (read.size() + (isFirstCorrelation(key) && rehearsal.relation().isCorrelated() ? 1 : 0) > 1) {
            return false;
        }
        restrict((read.isEmpty() ? readBy(List.of(key)) : read).getFirst(), conjunct);
        return true;
    }

    private void restrict(Block block, Conjunct conjunct) {
        Scope inside = new Scope(scope.binding(), scope.outer(), block, scope.names(), scope.commonTables());
        scope.binding().within(block, () -> {
            new Subqueries(inside).restrictBySubquery(conjunct.node(), clause);
            return block;
        });
    }

    private List<Block> readBy(Collection<Expression> values) {
        Set<Reference> variables = Decorrelation.variables(List.copyOf(values), _ -> true);
        return items.stream()
                .filter(item -> variables.stream().anyMatch(item.relation()::has))
                .toList();
    }

    private Block merge(List<Block> some) {
        if (some.size() == 1) {
            return some.getFirst();
        }
        Block product = new Block(some.stream()
                .map(Block::relation)
                .reduce((left, right) -> left.join(JoinKind.INNER, right, Expression.TRUE))
                .orElseThrow());
        items.set(items.indexOf(some.getFirst()), product);
        items.removeAll(some);
        return product;
    }
}
