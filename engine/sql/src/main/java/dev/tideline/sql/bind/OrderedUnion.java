package dev.tideline.sql.bind;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.tree.QueryNode.SetOperation;
import dev.tideline.sql.typing.Literals;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A chain of UNION ALL, such as a heading, a sorted report and its total line. PostgreSQL gives each branch in turn. Here
 * they run at once, so if any has an order, the branch's number and its keys go along as hidden columns, and are the
 * union's {@link ImpliedOrder}. Otherwise the branches are left to stream.
 */
final class OrderedUnion {
    private OrderedUnion() {}

    static boolean isUnionAll(QueryNode query) {
        return query instanceof SetOperation operation
                && operation.kind() == SetOperation.Kind.UNION
                && operation.all();
    }

    static Result bind(Scope scope, SetOperation union) {
        List<Result> branches = new ArrayList<>();
        bindBranches(scope, union, branches);
        return combine(union, numbered(branches).iterator());
    }

    /** For two sides that are bound already. */
    static Result of(SetOperation union, Result left, Result right) {
        List<Result> sides = numbered(List.of(left, right));
        return combine(union, sides.getFirst(), sides.getLast());
    }

    private static void bindBranches(Scope scope, QueryNode query, List<Result> branches) {
        if (query instanceof SetOperation union && isUnionAll(union)) {
            bindBranches(scope, union.left(), branches);
            bindBranches(scope, union.right(), branches);
        } else {
            branches.add(QueryBinder.bind(scope, query));
        }
    }

    /** Either every branch gets an order that begins with its number, or none keeps one. */
    private static List<Result> numbered(List<Result> branches) {
        List<Result> ordered =
                branches.stream().filter(branch -> !keys(branch).isEmpty()).toList();
        // No sort could wait for such a branch, and a LIMIT above may be there to end it.
        boolean endless = branches.stream()
                .anyMatch(branch -> keys(branch).isEmpty()
                        && Depths.hasNoEnd(branch.relation().plan()));
        if (ordered.isEmpty() || endless) {
            return branches.stream()
                    .map(branch -> with(branch, ImpliedOrder.NONE))
                    .toList();
        }
        ImpliedOrder.Reach reach = ordered.stream()
                .map(branch -> branch.relation().order().reach())
                .max(Comparator.naturalOrder())
                .orElseThrow();
        // The numbers are as natural as the orders that they are there for.
        Set<Integer> sources = new HashSet<>();
        if (ordered.stream().allMatch(branch -> keys(branch).getFirst().isNatural())) {
            ordered.forEach(branch -> sources.addAll(keys(branch).getFirst().sources()));
        }
        List<Result> numbered = new ArrayList<>();
        for (Result branch : branches) {
            List<WindowStep.Key> keys = new ArrayList<>(keys(branch));
            keys.addFirst(new WindowStep.Key(Literals.bigint(numbered.size()), false, false, sources));
            numbered.add(with(branch, new ImpliedOrder(keys, reach)));
        }
        return numbered;
    }

    /** Types are settled two sides at a time, as the text nests them. */
    private static Result combine(QueryNode query, Iterator<Result> branches) {
        return query instanceof SetOperation union && isUnionAll(union)
                ? combine(union, combine(union.left(), branches), combine(union.right(), branches))
                : branches.next();
    }

    private static Result combine(SetOperation union, Result left, Result right) {
        int width = left.fields().size();
        if (left.relation().order().isEmpty() || width != right.fields().size()) {
            return SetOperations.of(union, left, right);
        }
        List<WindowStep.Key> first = new ArrayList<>(left.relation().order().keys());
        List<WindowStep.Key> second = new ArrayList<>();
        // Rows of two branches differ in their first key, so keys of one kind can share a column.
        for (WindowStep.Key key : right.relation().order().keys()) {
            while (second.size() < first.size() && !sortAlike(first.get(second.size()), key)) {
                second.add(absent(first.get(second.size())));
            }
            second.add(key);
        }
        second.subList(Math.min(first.size(), second.size()), second.size()).forEach(key -> first.add(absent(key)));
        first.subList(second.size(), first.size()).forEach(key -> second.add(absent(key)));

        Result both = SetOperations.of(union, showing(left, first), showing(right, second));
        List<Expression> values = both.values();
        List<WindowStep.Key> order = IntStream.range(0, first.size())
                .mapToObj(index -> shared(first.get(index), second.get(index), values.get(width + index)))
                .toList();
        return new Result(
                both.relation()
                        .withOrder(
                                new ImpliedOrder(order, left.relation().order().reach())),
                both.fields().subList(0, width));
    }

    private static boolean sortAlike(WindowStep.Key one, WindowStep.Key other) {
        return one.value().type().equals(other.value().type())
                && one.descending() == other.descending()
                && one.nullsFirst() == other.nullsFirst()
                && one.isNatural() == other.isNatural();
    }

    private static WindowStep.Key shared(WindowStep.Key one, WindowStep.Key other, Expression column) {
        Set<Integer> sources = new HashSet<>(one.sources());
        sources.addAll(other.sources());
        return new WindowStep.Key(column, one.descending(), one.nullsFirst(), sources);
    }

    private static WindowStep.Key absent(WindowStep.Key key) {
        return key.of(new Literal(null, key.value().type()));
    }

    private static List<WindowStep.Key> keys(Result branch) {
        return branch.relation().order().keysFor(ImpliedOrder.Reach.LIMITS).stream()
                .takeWhile(key -> branch.relation().covers(key.value()))
                .toList();
    }

    private static Result with(Result branch, ImpliedOrder order) {
        return new Result(branch.relation().withOrder(order), branch.fields());
    }

    private static Result showing(Result branch, List<WindowStep.Key> keys) {
        Stream<Field> hidden = keys.stream().map(key -> new Field("order", TypedExpression.of(key.value())));
        return new Result(
                branch.relation(),
                Stream.concat(branch.fields().stream(), hidden).toList());
    }
}
