package dev.tideline.dataflow.soundness;

import dev.tideline.algebra.AggregateFunction;
import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Column;
import dev.tideline.columns.PackedArray;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.Vector;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Frame;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.WindowCall;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What a plan means, in the plainest code: nested loops over boxed BIGINTs, sharing nothing with the operators. */
final class SingleNode {
    private final Map<Table, List<List<Object>>> tables;
    private List<List<Object>> found;

    SingleNode(Map<Table, List<List<Object>>> tables) {
        this.tables = tables;
    }

    static Map<List<Object>, Long> bag(List<List<Object>> rows) {
        return rows.stream().collect(Collectors.groupingBy(row -> row, Collectors.counting()));
    }

    /** Empty if the plan overflows or divides by zero. */
    Optional<Map<List<Object>, Long>> answer(Plan plan) {
        try {
            return Optional.of(bag(rows(plan)));
        } catch (ArithmeticException _) {
            return Optional.empty();
        }
    }

    private List<List<Object>> rows(Plan plan) {
        return switch (plan) {
            case Plan.Scan scan ->
                tables.get(scan.table()).stream()
                        .map(row -> pick(row, scan.ordinals()))
                        .toList();
            case Plan.Rows rows -> rows.rows();
            case Plan.WorkTable _ -> found;
            case Plan.RemoteSource _ -> throw new IllegalArgumentException("Only fragments receive rows");
            case Plan.Filter filter ->
                rows(filter.input()).stream()
                        .filter(row -> holds(filter.condition(), row))
                        .toList();
            case Plan.Project project ->
                rows(project.input()).stream()
                        .map(row -> project.expressions().stream()
                                .<Object>map(expression -> expression instanceof Reference copy
                                        ? row.get(copy.column())
                                        : value(expression, row))
                                .toList())
                        .toList();
            case Plan.Unnest unnest ->
                rows(unnest.input()).stream()
                        .flatMap(row -> unnested(unnest, row))
                        .toList();
            case Plan.Aggregate aggregate -> groups(aggregate);
            case Plan.Having having ->
                groups(having).stream()
                        .filter(group -> holds(having.condition(), group))
                        .map(group -> group.subList(0, having.keys().size()))
                        .toList();
            case Plan.Sort sort ->
                rows(sort.input()).stream()
                        .sorted(order(sort.keys()))
                        .limit(sort.limit())
                        .toList();
            case Plan.Limit limit ->
                List.copyOf(rows(limit.input())).stream()
                        .skip(limit.offset())
                        .limit(limit.count())
                        .toList();
            case Plan.Join join -> join(join, rows(join.left()), rows(join.right()));
            case Plan.Union union ->
                union.inputs().stream().flatMap(input -> rows(input).stream()).toList();
            case Plan.SetOperation tally -> {
                List<List<Object>> right = new ArrayList<>(rows(tally.right()));
                yield rows(tally.left()).stream()
                        .filter(row -> right.remove(row) == (tally.kind() == Plan.SetOperation.Kind.INTERSECT))
                        .toList();
            }
            case Plan.Recursion recursion -> closure(recursion);
            case Plan.Window window -> totals(window, rows(window.input()));
        };
    }

    /** Only ranks, and totals over a whole partition or up to a row's peers. Other frames are compared with PostgreSQL instead. */
    private static List<List<Object>> totals(Plan.Window window, List<List<Object>> rows) {
        Map<List<Object>, List<List<Object>>> partitions =
                rows.stream().collect(Collectors.groupingBy(row -> pick(row, window.partition())));
        return rows.stream()
                .map(row -> joined(
                        row,
                        window.calls().stream()
                                .map(call -> windowValue(
                                        call,
                                        row,
                                        partitions.get(pick(row, window.partition())),
                                        order(window.order())))
                                .toList()))
                .toList();
    }

    private static Object windowValue(
            WindowCall call, List<Object> row, List<List<Object>> partition, Comparator<List<Object>> order) {
        if (!(call instanceof WindowCall.Total(AggregateCall total, Frame frame))) {
            return 1
                    + partition.stream()
                            .filter(other -> order.compare(other, row) < 0)
                            .count();
        }
        return aggregate(
                total,
                partition.stream()
                        .filter(other -> frame.equals(Frame.WHOLE) || order.compare(other, row) <= 0)
                        .toList());
    }

    private List<List<Object>> closure(Plan.Recursion recursion) {
        List<List<Object>> outer = found;
        Set<List<Object>> all = new LinkedHashSet<>(rows(recursion.seed()));
        do {
            found = List.copyOf(all);
        } while (all.addAll(rows(recursion.step())));
        found = outer;
        return List.copyOf(all);
    }

    private List<List<Object>> groups(Plan.Grouped grouped) {
        Map<List<Object>, List<List<Object>>> groups = new LinkedHashMap<>();
        if (grouped.keys().isEmpty()) {
            groups.put(List.of(), new ArrayList<>());
        }
        rows(grouped.input())
                .forEach(row -> groups.computeIfAbsent(pick(row, grouped.keys()), _ -> new ArrayList<>())
                        .add(row));
        return groups.entrySet().stream()
                .map(group -> joined(
                        group.getKey(),
                        grouped.calls().stream()
                                .map(call -> aggregate(call, group.getValue()))
                                .toList()))
                .toList();
    }

    private static Object aggregate(AggregateCall call, List<List<Object>> rows) {
        if (call.function() instanceof AggregateFunction.Tried(var function, Type type, boolean givesError)) {
            AggregateCall plain = new AggregateCall(function, call.arguments(), new Column("tried", type, true));
            return tried(() -> aggregate(plain, rows), givesError, null);
        }
        if (call.function() == BuiltIn.SUM) {
            // A subtotal may be wider than a long, so that only the total can overflow.
            return rows.stream()
                    .map(row -> row.get(call.arguments().getFirst()))
                    .filter(Objects::nonNull)
                    .map(value -> value instanceof BigInteger wide ? wide : BigInteger.valueOf((Long) value))
                    .reduce(BigInteger::add)
                    .<Object>map(total -> call.result().type().isInteger() ? (Object) total.longValueExact() : total)
                    .orElse(null);
        }
        List<Long> values = rows.stream()
                .map(row -> call.arguments().isEmpty()
                        ? (Long) 1L
                        : (Long) row.get(call.arguments().getFirst()))
                .filter(Objects::nonNull)
                .toList();
        return switch ((BuiltIn) call.function()) {
            case COUNT -> (long) values.size();
            case MIN, BOOL_AND -> values.stream().min(Long::compare).orElse(null);
            case MAX, BOOL_OR -> values.stream().max(Long::compare).orElse(null);
            case BIT_OR -> values.stream().reduce((left, right) -> left | right).orElse(null);
            default -> throw new IllegalArgumentException("Not modelled: " + call);
        };
    }

    private static List<List<Object>> join(Plan.Join join, List<List<Object>> lefts, List<List<Object>> rights) {
        List<List<Object>> result = new ArrayList<>();
        Set<List<Object>> matched = new HashSet<>();
        for (List<Object> left : lefts) {
            List<List<Object>> matches =
                    rights.stream().filter(right -> matches(join, left, right)).toList();
            matched.addAll(matches);
            if (join.kind().keepsRightColumns()) {
                matches.forEach(right -> result.add(joined(left, right)));
                if (matches.isEmpty() && join.kind() != JoinKind.INNER) {
                    result.add(joined(left, nulls(join.right())));
                }
            } else if (matches.isEmpty() != (join.kind() == JoinKind.SEMI)) {
                result.add(left);
            }
        }
        if (join.kind() == JoinKind.FULL) {
            rights.stream()
                    .filter(right -> !matched.contains(right))
                    .forEach(right -> result.add(joined(nulls(join.left()), right)));
        }
        return result;
    }

    private static boolean matches(Plan.Join join, List<Object> left, List<Object> right) {
        for (Plan.Join.Key key : join.keys()) {
            Object first = left.get(key.left());
            Object second = right.get(key.right());
            boolean equal = first == null || second == null
                    ? join.kind() == JoinKind.NOT_IN || (key.nullsMatch() && first == second)
                    : first.equals(second);
            if (!equal) {
                return false;
            }
        }
        return holds(join.residual(), joined(left, right));
    }

    private static boolean holds(Expression condition, List<Object> row) {
        if (condition instanceof Call call && call.function() == Function.AND) {
            return call.arguments().stream().allMatch(conjunct -> holds(conjunct, row));
        }
        return Objects.equals(value(condition, row), 1L);
    }

    private static Long value(Expression expression, List<Object> row) {
        if (!(expression instanceof Call(Function function, List<Expression> arguments, Type _))) {
            return (Long)
                    (expression instanceof Reference reference
                            ? row.get(reference.column())
                            : ((Literal) expression).value());
        }
        if (function == Function.TRY || function == Function.ERROR_OF) {
            Long otherwise = function == Function.TRY ? value(arguments.getLast(), row) : null;
            return (Long) tried(() -> value(arguments.getFirst(), row), function == Function.ERROR_OF, otherwise);
        }
        Long first = value(arguments.getFirst(), row);
        return switch (function) {
            case AND, OR -> connect(function == Function.OR ? 1 : 0, arguments, row);
            case CASE -> value(arguments.get(Objects.equals(first, 1L) ? 1 : 2), row);
            case COALESCE ->
                arguments.stream()
                        .map(argument -> value(argument, row))
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null);
            case CHECKED -> {
                if (first != null) {
                    throw new ArithmeticException("A hidden error");
                }
                yield value(arguments.getLast(), row);
            }
            case IS_TRUE -> truth(Objects.equals(first, 1L));
            case IS_NULL -> truth(first == null);
            case IS_NOT_NULL -> truth(first != null);
            case NOT_DISTINCT -> truth(Objects.equals(first, value(arguments.getLast(), row)));
            case IN ->
                first == null
                        ? null
                        : truth(arguments.stream().skip(1).anyMatch(listed -> first.equals(value(listed, row))));
            default -> {
                Long last = value(arguments.getLast(), row);
                yield first == null || last == null ? null : strict(function, first, last);
            }
        };
    }

    /** Every error is the number one. */
    private static Object tried(Supplier<Object> value, boolean givesError, Object otherwise) {
        try {
            Object result = value.get();
            return givesError ? null : result;
        } catch (ArithmeticException _) {
            return givesError ? (Object) 1L : otherwise;
        }
    }

    private static Long connect(long decisive, List<Expression> arguments, List<Object> row) {
        Long result = 1 - decisive;
        for (Expression argument : arguments) {
            Long value = value(argument, row);
            if (value == null) {
                result = null;
            } else if (value == decisive) {
                return value;
            }
        }
        return result;
    }

    private static Long strict(Function function, long first, long last) {
        return switch (function) {
            case NOT -> truth(first == 0);
            case EQUAL -> truth(first == last);
            case NOT_EQUAL -> truth(first != last);
            case LESS -> truth(first < last);
            case LESS_OR_EQUAL -> truth(first <= last);
            case GREATER -> truth(first > last);
            case GREATER_OR_EQUAL -> truth(first >= last);
            case NEGATE -> Math.negateExact(first);
            case ABS -> Math.absExact(first);
            case ADD -> Math.addExact(first, last);
            case SUBTRACT -> Math.subtractExact(first, last);
            case MULTIPLY -> Math.multiplyExact(first, last);
            case DIVIDE -> Math.divideExact(first, last);
            case MODULO -> first % last;
            default -> throw new IllegalArgumentException("Not modelled: " + function);
        };
    }

    private static Long truth(boolean holds) {
        return holds ? 1L : 0L;
    }

    private static Comparator<List<Object>> order(List<SortKey> keys) {
        Comparator<List<Object>> order = (_, _) -> 0;
        for (SortKey key : keys) {
            Comparator<Long> values = key.descending() ? Comparator.reverseOrder() : Comparator.naturalOrder();
            order = order.thenComparing(
                    row -> (Long) row.get(key.column()),
                    key.nullsFirst() ? Comparator.nullsFirst(values) : Comparator.nullsLast(values));
        }
        return order;
    }

    private static List<Object> pick(List<Object> row, List<Integer> columns) {
        return columns.stream().map(row::get).toList();
    }

    private static List<Object> joined(List<Object> left, List<Object> right) {
        return Stream.concat(left.stream(), right.stream()).toList();
    }

    private static List<Object> nulls(Plan plan) {
        return Collections.nCopies(plan.columns().size(), null);
    }

    private static Stream<List<Object>> unnested(Plan.Unnest unnest, List<Object> row) {
        List<Vector> arrays = unnest.arrays().stream()
                .map(column -> PackedArray.elements(
                        row.get(column) instanceof String packed ? Utf8Span.of(packed) : PackedArray.EMPTY,
                        unnest.input().types().get(column).element()))
                .toList();
        return IntStream.range(0, arrays.stream().mapToInt(Vector::size).max().orElseThrow())
                .mapToObj(index -> {
                    List<Object> longer = new ArrayList<>(row);
                    arrays.forEach(array -> longer.add(index < array.size() ? array.get(index) : null));
                    longer.add(index + 1L);
                    return longer;
                });
    }
}
