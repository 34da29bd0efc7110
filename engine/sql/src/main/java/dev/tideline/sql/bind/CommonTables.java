package dev.tideline.sql.bind;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certify.Improvement;
import dev.tideline.sql.syntax.Respelling;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlSetOperator;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;

/** WITH. A common table is bound afresh at each use, so each use can be optimised for its place. */
final class CommonTables {
    /** A decimal's scale can grow with each round, as in a running product. No one type holds that. */
    private static final int MOST_WIDENINGS = 22;

    private CommonTables() {}

    static Scope declare(Scope outer, SqlWith with) {
        Scope scope = outer;
        for (SqlNode node : with.withList) {
            SqlWithItem item = (SqlWithItem) node;
            if (item.recursive.booleanValue()) {
                // Under RECURSIVE, a later name hides a table from the very start.
                scope = scope.withTable(item.name.getSimple(), () -> {
                    throw SqlException.notSupported("Using a WITH query before its definition");
                });
            }
        }
        Set<String> declared = new HashSet<>();
        for (SqlNode node : with.withList) {
            SqlWithItem item = (SqlWithItem) node;
            String name = item.name.getSimple();
            if (!declared.add(name)) {
                throw new SqlException(
                        SqlState.DUPLICATE_ALIAS, "WITH query name \"" + name + "\" specified more than once");
            }
            Scope before = scope;
            // One mention declares it. Another table that is used twice settles the copy inside itself.
            boolean usedTwice = Syntax.mentions(with, name) - Syntax.mentions(item.query, name) > 2;
            scope = scope.withTable(name, () -> {
                RandomDraws draws = before.binding().draws();
                Result result = draws.once(() -> draws.unlessCorrelated(() -> bind(before, item)))
                        .computed();
                return usedTwice ? new Result(result.relation().repeatable(), result.fields()) : result;
            });
        }
        return scope;
    }

    private static Result bind(Scope scope, SqlWithItem item) {
        List<String> aliases = Syntax.simpleNames(item.columnList);
        String name = item.name.getSimple();
        SqlNode first =
                item.query instanceof SqlSelect select ? select.getSelectList().getFirst() : item.query;
        boolean keyed = Syntax.functionName(first).equals(Respelling.USING_KEY);
        SqlNode query = keyed ? ((SqlSelect) item.query).getFrom() : item.query;
        if (keyed && (!item.recursive.booleanValue() || query.getKind() != SqlKind.UNION)) {
            throw Syntax.syntaxError("USING KEY needs WITH RECURSIVE and a UNION");
        }
        if (!item.recursive.booleanValue()) {
            return QueryBinder.bind(scope, item.query).renamed(aliases);
        }
        Scope withoutItself = scope.withTable(name, () -> {
            throw Linearity.invalid(
                    name, "must follow a UNION that has a non-recursive term on its left, and no ORDER BY or LIMIT");
        });
        if (query.getKind() != SqlKind.UNION) {
            return QueryBinder.bind(withoutItself, item.query).renamed(aliases);
        }
        SqlCall union = (SqlCall) query;
        Result start = QueryBinder.bind(withoutItself, union.operand(0)).renamed(aliases);
        Optional<Plan.Recursion.Best> best =
                keyed ? Optional.of(best(Syntax.children(first), start.names())) : Optional.empty();
        Result all = recursion(scope, name, union, start, best);
        return best.map(wanted -> bestOfEachKey(all, wanted)).orElse(all);
    }

    private static Plan.Recursion.Best best(List<SqlNode> clause, List<String> columns) {
        List<String> keys = new ArrayList<>();
        List<Plan.Recursion.Best> wanted = new ArrayList<>();
        for (SqlNode part : clause) {
            String function = Syntax.functionName(part);
            SqlNode column =
                    function.matches("min|max") && Syntax.children(part).size() == 1
                            ? ((SqlCall) part).operand(0)
                            : part;
            if (!(column instanceof SqlIdentifier name) || !name.isSimple()) {
                throw SqlException.notSupported("In USING KEY, anything but columns and the min or max of a column");
            }
            if (!columns.contains(name.getSimple())) {
                throw Scope.undefinedColumn(name.getSimple());
            }
            keys.add(name.getSimple());
            if (!function.isEmpty()) {
                wanted.add(new Plan.Recursion.Best(columns.indexOf(name.getSimple()), function.equals("min")));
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
            Scope scope, String name, SqlCall union, Result start, Optional<Plan.Recursion.Best> best) {
        Binding binding = scope.binding();
        SqlSetOperator operator = (SqlSetOperator) union.getOperator();
        int id = binding.freshNumber();
        List<Column> columns = start.relation()
                .project(start.values(), start.names(), "a recursion")
                .columns();
        for (int attempt = 0; attempt < MOST_WIDENINGS; attempt++) {
            Plan found = new Plan.WorkTable(id, columns);
            Result step = QueryBinder.bind(scope.withTable(name, () -> Result.of(binding, found)), union.operand(1));
            if (Linearity.reads(step.relation().plan(), id) == 0) {
                return operator.isAll() ? OrderedUnion.of(union, start, step) : SetOperations.of(operator, start, step);
            }
            List<Plan> sides = SetOperations.aligned(converted(start, columns), step);
            List<Column> needed = SetOperations.columnsOfAny(sides).stream()
                    .map(CommonTables::roomy)
                    .toList();
            if (needed.equals(columns)) {
                boolean distinct = !operator.isAll() || best.isPresent();
                SetOperations.refuseIntervals(columns, distinct);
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
                // After an error in the step, its inputs are read again to learn whether the error counts.
                Result all = best.isPresent()
                        ? Result.of(binding, Repeatable.of(binding, recursion))
                        : Depths.inOrder(union, recursion, converted(start, columns));
                return all;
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

    private static Column roomy(Column column) {
        return column.type().kind() == Type.Kind.DECIMAL
                ? new Column(
                        column.name(),
                        Type.decimal(Type.MAX_PRECISION, column.type().scale()),
                        column.nullable())
                : column;
    }
}
