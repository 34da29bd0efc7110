package dev.tideline.sql.bind;

import dev.tideline.columns.Column;
import dev.tideline.columns.OrderedKey;
import dev.tideline.columns.SqlException;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.WindowCall;
import dev.tideline.sql.tree.QueryNode.SetOperation;
import dev.tideline.sql.typing.Coercions;
import java.util.ArrayList;
import java.util.List;

/** UNION, INTERSECT and EXCEPT. */
final class SetOperations {
    private SetOperations() {}

    static Result of(SetOperation operator, Result left, Result right) {
        List<Plan> sides = aligned(left, right);
        Plan first = sides.getFirst();
        Plan second = sides.getLast();
        Binding binding = left.relation().binding();
        if (operator.kind() == SetOperation.Kind.UNION) {
            List<Plan> branches = new ArrayList<>(branchesOf(first, !operator.all()));
            branches.add(second);
            return operator.all() ? Result.of(binding, unionAll(branches)) : distinct(binding, unionAll(branches));
        }
        requireOwnKeys(first.columns(), true);
        boolean intersects = operator.kind() == SetOperation.Kind.INTERSECT;
        boolean hasDoubles = first.types().stream().anyMatch(Aggregation::hasSpellings);
        if (operator.all() && !hasDoubles) {
            return Result.of(
                    binding,
                    new Plan.SetOperation(
                            intersects ? Plan.SetOperation.Kind.INTERSECT : Plan.SetOperation.Kind.EXCEPT,
                            first,
                            second));
        }
        Result kept = operator.all() ? numberingCopies(binding, first) : distinct(binding, first);
        Plan others =
                operator.all() ? numberingCopies(binding, second).relation().plan() : Plans.distinct(second);
        List<Plan.Join.Key> keys = Plans.positions(0, Plans.width(others)).stream()
                .map(column -> new Plan.Join.Key(column, column, true))
                .toList();
        Plan joined = new Plan.Join(
                intersects ? JoinKind.SEMI : JoinKind.ANTI, kept.relation().plan(), others, keys, Expression.TRUE);
        return new Result(kept.relation().withPlan(joined), kept.fields());
    }

    /** Its plan begins with the keys. */
    private static Result distinct(Binding binding, Plan rows) {
        if (rows.types().stream().noneMatch(Aggregation::hasSpellings)) {
            return Result.of(binding, Plans.distinct(rows));
        }
        Result all = Result.of(binding, rows);
        Relation.With groups = Aggregation.byValue(all.relation(), all.values(), List.of());
        return Result.of(groups.relation(), all.names(), groups.values());
    }

    /** Its plan has one more column, which tells equal rows apart. Merely counting them would lose the signs of their zeros. */
    private static Result numberingCopies(Binding binding, Plan rows) {
        Result all = Result.of(binding, rows);
        WindowStep copies = new WindowStep(binding, all.values(), List.of());
        copies.position(WindowCall.Position.Kind.ROW_NUMBER);
        return new Result(copies.over(all.relation()), all.fields());
    }

    /** A chain of thousands of unions is one step, and not a plan too deep for any stack. */
    private static List<Plan> branchesOf(Plan side, boolean repeatsGo) {
        if (!(side instanceof Plan.Project(Plan input, List<Expression> values, List<Column> columns))) {
            return List.of(side);
        }
        boolean isDistinct = repeatsGo
                && input instanceof Plan.Aggregate groups
                && groups.keys().equals(Plans.positions(0, Plans.width(groups.input())))
                && groups.calls().stream().allMatch(groups::spellsAKey);
        List<Expression> read =
                isDistinct ? values.stream().map(Expressions::unspelled).toList() : values;
        return (isDistinct ? input.inputs().getFirst() : input) instanceof Plan.Union union
                        && columns.equals(union.columns())
                        && read.equals(Expressions.references(columns))
                ? union.inputs()
                : List.of(side);
    }

    /** These steps compare bits, and equal values of some types can differ in them. */
    static void requireOwnKeys(List<Column> columns, boolean comparesRows) {
        for (Column column : columns) {
            if (comparesRows && !column.type().isItsOwnKey()) {
                throw column.type().key() instanceof OrderedKey.None
                        ? column.type().noEquality()
                        : SqlException.notSupported("A column of type %s in INTERSECT, EXCEPT or a recursive UNION"
                                .formatted(column.type()));
            }
        }
    }

    /** Both sides' outputs, converted to the same types and named as on the left. */
    static List<Plan> aligned(Result left, Result right) {
        if (left.fields().size() != right.fields().size()) {
            throw Syntax.syntaxError("both sides of a set operation must have the same number of columns");
        }
        List<Expression> first = new ArrayList<>();
        List<Expression> second = new ArrayList<>();
        for (int index = 0; index < left.fields().size(); index++) {
            List<Expression> pair = Coercions.unify(
                    List.of(
                            left.fields().get(index).term(),
                            right.fields().get(index).term()),
                    "Set operation");
            first.add(pair.getFirst());
            second.add(pair.getLast());
        }
        return List.of(
                left.relation().project(first, left.names(), "a set operation"),
                right.relation().project(second, left.names(), "a set operation"));
    }

    static Plan unionAll(List<Plan> branches) {
        return branches.size() == 1 ? branches.getFirst() : new Plan.Union(branches, columnsOfAny(branches));
    }

    /** The first branch's columns, each nullable if it is in any branch. */
    static List<Column> columnsOfAny(List<Plan> branches) {
        List<Column> columns = new ArrayList<>(branches.getFirst().columns());
        for (Plan branch : branches) {
            List<Column> own = branch.columns();
            for (int index = 0; index < own.size(); index++) {
                columns.set(
                        index, own.get(index).nullable() ? columns.get(index).orNull() : columns.get(index));
            }
        }
        return columns;
    }
}
