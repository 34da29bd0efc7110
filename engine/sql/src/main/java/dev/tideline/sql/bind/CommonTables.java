package dev.tideline.sql.bind;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certify.Improvement;
import dev.tideline.sql.tree.CommonTable;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.FromNode.TableName;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.tree.QueryNode.SetOperation;
import dev.tideline.sql.tree.QueryNode.With;
import dev.tideline.sql.tree.SortItem;
import dev.tideline.sql.tree.SyntaxNode;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** WITH. A common table is bound afresh at each use, so each use can be optimised for its place. */
final class CommonTables {
    /** A decimal's scale can grow with each round, as in a running product. No one type holds that. */
    private static final int MOST_WIDENINGS = 22;

    private CommonTables() {}

    /** The scope of all a write's parts, with the tables of any WITH before it. */
    static Scope ofWrite(Binding binding, QueryNode parts) {
        Scope top = Scope.top(binding, parts);
        return parts instanceof With with ? declare(top, with, List.of()) : top;
    }

    /** @param outerOrder an ORDER BY outside the query's parentheses, which sees the tables too */
    static Scope declare(Scope outer, With with, List<SortItem> outerOrder) {
        Scope scope = outer;
        for (CommonTable item : with.tables()) {
            if (with.recursive()) {
                // Under RECURSIVE, a later name hides a table from the very start.
                scope = scope.withTable(item.name(), () -> {
                    throw SqlException.notSupported("Using a WITH query before its definition");
                });
            }
        }
        Set<String> declared = new HashSet<>();
        for (CommonTable item : with.tables()) {
            String name = item.name();
            if (!declared.add(name)) {
                throw new SqlException(
                        SqlState.DUPLICATE_ALIAS, "WITH query name \"" + name + "\" specified more than once");
            }
            Scope before = scope;
            // Another table that is used twice settles the copy inside itself.
            int usesInOrder =
                    outerOrder.stream().mapToInt(key -> uses(key, name)).sum();
            boolean usedTwice = uses(with, name) + usesInOrder - uses(item, name) > 1;
            scope = scope.withTable(name, () -> {
                RandomDraws draws = before.binding().draws();
                Result result = draws.once(() -> draws.unlessCorrelated(() -> bind(before, item, with.recursive())))
                        .computed();
                return usedTwice ? new Result(result.relation().repeatable(), result.fields()) : result;
            });
        }
        return scope;
    }

    private static int uses(SyntaxNode tree, String name) {
        return Syntax.count(
                tree, node -> node instanceof TableName table && table.path().equals(List.of(name)));
    }

    private static Result bind(Scope scope, CommonTable item, boolean recursive) {
        List<String> aliases = item.columns();
        String name = item.name();
        boolean keyed = !item.key().isEmpty();
        SetOperation union =
                item.query() instanceof SetOperation operation && operation.kind() == SetOperation.Kind.UNION
                        ? operation
                        : null;
        if (keyed && (!recursive || union == null)) {
            throw Syntax.syntaxError("USING KEY needs WITH RECURSIVE and a UNION");
        }
        if (RecursionPaths.areAskedFor(item) && (!recursive || union == null || uses(union.right(), name) == 0)) {
            throw Syntax.syntaxError("WITH query is not recursive");
        }
        if (!recursive) {
            return QueryBinder.bind(scope, item.query()).renamed(aliases);
        }
        Scope withoutItself = scope.withTable(name, () -> {
            throw Linearity.invalid(
                    name, "must follow a UNION that has a non-recursive term on its left, and no ORDER BY or LIMIT");
        });
        if (union == null) {
            return QueryBinder.bind(withoutItself, item.query()).renamed(aliases);
        }

        Result start = QueryBinder.bind(withoutItself, union.left()).renamed(aliases);
        Optional<Plan.Recursion.Best> best = keyed ? Optional.of(best(item.key(), start.names())) : Optional.empty();
        if (start.relation().isCorrelated() && !keyed && !RecursionPaths.areAskedFor(item)) {
            return correlated(scope, item, union, start);
        }
        Result all = recursion(scope, item, union, start, best);
        return best.map(wanted -> bestOfEachKey(all, wanted)).orElse(all);
    }

    /** Runs from all the seeds at once. Each row carries, in hidden columns, what ties its seed to the enclosing query. */
    private static Result correlated(Scope scope, CommonTable item, SetOperation union, Result start) {
        Result seeds = start.computed();
        List<Expression> ties = seeds.relation().correlations();
        List<Expression> carried = List.copyOf(Decorrelation.variables(ties, seeds.relation()::has));
        List<Field> fields = new ArrayList<>(seeds.fields());
        carried.forEach(variable -> fields.add(new Field(Field.hidden("seed"), TypedExpression.of(variable))));
        Result all = recursion(
                scope, item, union, new Result(seeds.relation().withCorrelations(List.of()), fields), Optional.empty());
        int width = seeds.fields().size();
        Result tied = new Result(
                all.relation()
                        .withCorrelations(ties.stream()
                                .map(tie -> Expressions.replace(
                                        tie,
                                        variable -> carried.contains(variable)
                                                ? all.values().get(width + carried.indexOf(variable))
                                                : variable))
                                .toList()),
                all.fields().subList(0, width));
        if (union.all()) {
            return tied;
        }
        // One outer row may have seeds that differ in what they carry, and that lead to the same row.
        Relation.With once = Aggregation.byValue(tied.relation(), tied.values(), List.of());
        return Result.of(once.relation(), tied.names(), once.values());
    }

    /** The hidden columns of the rows found pass through the step unchanged. */
    private static Result step(Scope scope, String name, Plan found, QueryNode query) {
        List<Field> hidden = new ArrayList<>();
        Result step = QueryBinder.bind(
                scope.withTable(name, () -> {
                    Result rows = Result.of(scope.binding(), found);
                    hidden.clear();
                    rows.fields().stream()
                            .filter(field -> field.isHidden() && !Field.isUnstarred(field.name()))
                            .forEach(hidden::add);
                    return new Result(
                            rows.relation(),
                            rows.fields().subList(0, rows.fields().size() - hidden.size()));
                }),
                query);
        return new Result(
                step.relation(),
                Stream.concat(step.fields().stream(), hidden.stream()).toList());
    }

    private static Plan.Recursion.Best best(List<ExpressionNode> clause, List<String> columns) {
        List<String> keys = new ArrayList<>();
        List<Plan.Recursion.Best> wanted = new ArrayList<>();
        for (ExpressionNode part : clause) {
            boolean least = Syntax.calls(part, "min");
            boolean isBest = least || Syntax.calls(part, "max");
            ExpressionNode column = isBest
                            && part instanceof FunctionCall call
                            && call.arguments().size() == 1
                    ? call.arguments().getFirst()
                    : part;
            String name = Syntax.bareName(column)
                    .orElseThrow(() -> Syntax.unsupported(
                            part.span(), "In USING KEY, anything but columns and the min or max of a column"));
            if (!columns.contains(name)) {
                throw Scope.undefinedColumn(name);
            }
            keys.add(name);
            if (isBest) {
                wanted.add(new Plan.Recursion.Best(columns.indexOf(name), least));
            }
        }
        if (wanted.size() != 1
                || keys.size() != columns.size()
                || Set.copyOf(keys).size() != keys.size()
                || keys.size() == 1) {
            throw SqlException.notSupported(
                    "A USING KEY that does not name every column once, as keys and one min or max,");
        }
        return wanted.getFirst();
    }

    private static Result bestOfEachKey(Result all, Plan.Recursion.Best best) {
        List<Expression> keys = new ArrayList<>(all.values());
        Measure measure = Measure.of(best.least() ? BuiltIn.MIN : BuiltIn.MAX, keys.remove(best.column()));
        Relation.With groups = Aggregation.of(all.relation(), keys, List.of(measure));
        List<Expression> values = new ArrayList<>(groups.values());
        values.add(best.column(), values.removeLast());
        return Result.of(groups.relation(), all.names(), values);
    }

    /** Binds the step over the seed's columns, and again over wider ones until they hold all that it derives. */
    private static Result recursion(
            Scope scope, CommonTable item, SetOperation union, Result start, Optional<Plan.Recursion.Best> best) {
        String name = item.name();
        Binding binding = scope.binding();

        int id = binding.freshNumber();
        List<Column> columns = start.relation()
                .project(start.values(), start.names(), "a recursion")
                .columns();
        for (int attempt = 0; attempt < MOST_WIDENINGS; attempt++) {
            Plan found = new Plan.WorkTable(
                    id, RecursionPaths.areAskedFor(item) ? RecursionPaths.seenByStep(scope, item, columns) : columns);
            Result step = step(scope, name, found, union.right());
            if (Linearity.reads(step.relation().plan(), id) == 0) {
                return union.all() ? OrderedUnion.of(union, start, step) : SetOperations.of(union, start, step);
            }
            List<Plan> sides = SetOperations.aligned(converted(start, columns), step);
            List<Column> needed = SetOperations.columnsOfAny(sides).stream()
                    .map(CommonTables::roomy)
                    .toList();
            if (needed.equals(columns) && haveSameFields(needed, columns)) {
                boolean distinct = !union.all() || best.isPresent();
                boolean mayMergeLater = best.isEmpty() && !RecursionPaths.areAskedFor(item);
                SetOperations.requireOwnKeys(
                        columns.stream()
                                .filter(column -> !mayMergeLater || !SpacedRecursions.holdsSpaces(column))
                                .toList(),
                        distinct);
                if (best.isPresent()) {
                    // Its LIMITs are settled below, but are known only as they were written.
                    binding.naturalOrders().needBeneathLimits(sides.getLast());
                }
                Plan checked = Linearity.checked(sides.getLast(), id, name, distinct);
                Plan.Recursion recursion = BestValueRounding.settle(
                        new Plan.Recursion(id, sides.getFirst(), checked, distinct, columns, best));
                if (!Improvement.holds(recursion)) {
                    throw new SqlException(
                            SqlState.INVALID_RECURSION,
                            "With USING KEY a better value must pass the same conditions, reach the same keys and give a value"
                                    + " that is no worse. No rule proves that of this recursive term.");
                }
                if (RecursionPaths.areAskedFor(item)) {
                    return RecursionPaths.addedTo(scope, item, recursion, converted(start, columns));
                }
                // After an error in the step, its inputs are read again to learn whether the error counts.
                Result all = best.isPresent()
                        ? Result.of(binding, Repeatable.of(binding, recursion))
                        : Depths.inOrder(union, recursion, converted(start, columns));
                return SpacedRecursions.merged(recursion, all);
            }
            columns = needed;
        }
        throw SqlException.notSupported(
                "A recursion whose column types keep growing (cast them in the recursive term)");
    }

    private static Result converted(Result result, List<Column> columns) {
        List<Expression> values = new ArrayList<>();
        for (TypedExpression term : result.terms()) {
            values.add(Coercions.assign(term, columns.get(values.size())));
        }
        return Result.of(result.relation(), result.names(), values);
    }

    private static boolean haveSameFields(List<Column> some, List<Column> others) {
        return IntStream.range(0, some.size())
                .allMatch(at -> some.get(at).type().isDeclaredAs(others.get(at).type()));
    }

    private static Column roomy(Column column) {
        return column.type().kind() == Type.Kind.DECIMAL
                ? new Column(
                        column.name(),
                        Type.decimal(Type.MAX_PRECISION, column.type().scale()),
                        column.nullable())
                : column;
    }
}
