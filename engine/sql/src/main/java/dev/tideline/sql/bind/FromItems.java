package dev.tideline.sql.bind;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.sql.bind.Subqueries.Conjunct;
import dev.tideline.sql.typing.Conditions;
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

    /** The right side of a LEFT JOIN with several items. It is joined once a condition reads it, or else last. */
    private record Optionally(Relation rows, Expression condition) {}

    private final List<Optionally> unjoined = new ArrayList<>();

    FromItems(Scope scope, String clause) {
        this.scope = scope;
        this.clause = clause;
        this.whole = scope.block().relation();
        split(whole.plan(), whole.variables());
    }

    private void split(Plan plan, List<Reference> variables) {
        List<Expression> columns = List.copyOf(variables);
        // Taken apart, a condition would meet rows that an earlier join had dropped.
        if (!hasProduct(plan)
                || plan instanceof Plan.Filter on && whole.mayFail(Expressions.substitute(on.condition(), columns))) {
            items.add(new Block(relation(plan, variables)));
        } else if (plan instanceof Plan.Filter on) {
            split(on.input(), variables);
            Expressions.conjuncts(Expressions.substitute(on.condition(), columns))
                    .forEach(this::filter);
        } else if (plan instanceof Plan.Join join) {
            int width = Plans.width(join.left());
            List<Reference> right = variables.subList(width, variables.size());
            split(join.left(), variables.subList(0, width));
            if (join.kind() == JoinKind.INNER) {
                split(join.right(), right);
            } else {
                unjoined.add(new Optionally(
                        relation(join.right(), right), Expressions.substitute(join.residual(), columns)));
            }
        }
    }

    /** Whether it is a cross product, perhaps beneath the conditions of inner joins, and left joins. */
    private static boolean hasProduct(Plan plan) {
        return switch (plan) {
            case Plan.Filter on -> hasProduct(on.input());
            case Plan.Join join
            when join.keys().isEmpty() ->
                join.kind() == JoinKind.INNER
                        ? join.residual().equals(Expression.TRUE)
                        : join.kind() == JoinKind.LEFT && hasProduct(join.left());
            default -> false;
        };
    }

    private Relation relation(Plan plan, List<Reference> variables) {
        return new Relation(scope.binding(), plan, variables, List.of(), false);
    }

    private void join(Optionally outer) {
        if (unjoined.removeIf(other -> other == outer)) {
            List<Block> read = readBy(List.of(outer.condition()));
            Block left = read.isEmpty() ? items.getFirst() : merge(read);
            Relation joined = left.relation().join(JoinKind.LEFT, outer.rows(), outer.condition());
            items.set(items.indexOf(left), new Block(joined));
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
            if (next.hasSubquery()) {
                if (!rest.isEmpty() || !restrictOneItem(next, key.get())) {
                    rest.add(next);
                }
            } else if (rest.isEmpty() || !whole.mayFail(next.plain()) || !canWait(key.get())) {
                filter(next.plain());
            } else {
                if (next.plain() == key.get()) {
                    pairByKeyOrFailure((Call) next.plain());
                }
                rest.add(next);
            }
        }
        rest.addAll(waiting);
        List.copyOf(unjoined).forEach(this::join);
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

    /** Whether each side reads one item, which can be read again. */
    private boolean canWait(Expression key) {
        return whole.covers(key)
                && !Plans.readsFound(whole.plan())
                && items.stream().noneMatch(Block::isTooLargeToDouble)
                && ((Call) key)
                        .arguments().stream()
                                .allMatch(side -> readBy(List.of(side)).size() == 1);
    }

    /**
     * Makes the pairs that a subquery must test before the key is tried: those that match, and those on which the key
     * fails. It raises its error only if one of those is left.
     */
    private void pairByKeyOrFailure(Call key) {
        List<Block> read = key.arguments().stream()
                .map(side -> readBy(List.of(side)).getFirst())
                .toList();
        List<Expression> values = new ArrayList<>();
        List<Expression> successes = new ArrayList<>();
        for (Expression side : key.arguments()) {
            Block item = read.get(values.size());
            item.replace(item.relation().repeatable());
            if (whole.mayFail(side)) {
                successes.add(item.compute(Expressions.test(Function.SUCCEEDS, side)));
                values.add(item.compute(Conditions.choose(successes.getLast(), side, new Literal(null, side.type()))));
            } else {
                values.add(side);
            }
        }
        Block product = merge(read);
        List<Plan> kinds = new ArrayList<>();
        Relation sound = product.relation();
        for (Expression success : successes) {
            kinds.add(sound.filter(Conditions.not(success)).plan());
            sound = sound.filter(success);
        }
        kinds.add(sound.filter(new Call(key.function(), values, key.type())).plan());
        product.replace(product.relation().withPlan(SetOperations.unionAll(kinds)));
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
        Scope inside = new Scope(
                scope.binding(), scope.namespace(), scope.outer(), block, scope.names(), scope.commonTables());
        scope.binding().within(block, () -> {
            new Subqueries(inside).restrictBySubquery(conjunct.node(), clause);
            return block;
        });
    }

    private List<Block> readBy(Collection<Expression> values) {
        Set<Reference> variables = Decorrelation.variables(List.copyOf(values), _ -> true);
        List.copyOf(unjoined).stream()
                .filter(outer -> variables.stream().anyMatch(outer.rows()::has))
                .forEach(this::join);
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
