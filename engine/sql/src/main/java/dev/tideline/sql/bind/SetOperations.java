package dev.tideline.sql.bind;

import dev.tideline.columns.Column;
import dev.tideline.columns.OrderedKey;
import dev.tideline.columns.PaddedTextType;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.WindowCall;
import dev.tideline.sql.tree.QueryNode.SetOperation;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** UNION, INTERSECT and EXCEPT. */
final class SetOperations {
    private SetOperations() {}

    static Result of(SetOperation operator, Result left, Result right) {
        return left.isCorrelated() || right.isCorrelated()
                ? correlated(operator, left, right)
                : uncorrelated(operator, left, right);
    }

    /** Runs for all values of the outer columns at once. Each row carries, in further columns, the values that it is for. */
    private static Result correlated(SetOperation operator, Result left, Result right) {
        Set<Reference> outer = new TreeSet<>(Comparator.comparingInt(Reference::column));
        outer.addAll(Decorrelation.outerVariables(left));
        outer.addAll(Decorrelation.outerVariables(right));
        List<Expression> keys = Decorrelation.keysOf(outer).stream()
                .map(key -> asHeld(TypedExpression.of(key)).value())
                .toList();
        requireOwnKeys(
                keys.stream().map(key -> new Column("", key.type(), true)).toList(),
                operator.kind() != SetOperation.Kind.UNION || !operator.all());
        Result both = uncorrelated(operator, forAll(left, outer), forAll(right, outer));
        int width = left.fields().size();
        List<Expression> ties = IntStream.range(0, keys.size())
                .<Expression>mapToObj(at ->
                        Expressions.test(Function.NOT_DISTINCT, both.values().get(width + at), keys.get(at)))
                .toList();
        return new Result(both.relation().withCorrelations(ties), both.fields().subList(0, width));
    }

    private static Result forAll(Result side, Set<Reference> outer) {
        Result all = Decorrelation.forAll(side, outer);
        List<Field> fields = new ArrayList<>(all.fields());
        fields.subList(side.fields().size(), fields.size())
                .replaceAll(key -> new Field(key.name(), asHeld(key.term())));
        return new Result(all.relation(), fields);
    }

    /** Outer values that differ in their spaces may give different rows. */
    private static TypedExpression asHeld(TypedExpression key) {
        return PaddedTextType.holdsSpaces(key.value().type()) ? Coercions.withPadding(key) : key;
    }

    private static Result uncorrelated(SetOperation operator, Result left, Result right) {
        List<Plan> sides = aligned(left, right);
        Plan first = sides.getFirst();
        Plan second = sides.getLast();
        if (operator.kind() == SetOperation.Kind.UNION
                && !operator.all()
                && !first.types().stream().allMatch(Type::isItsOwnKey)) {
            Result all = Result.of(left.relation().binding(), unionAll(sides));
            Relation.With groups = Aggregation.byValue(all.relation(), all.values(), List.of());
            return Result.of(groups.relation(), all.names(), groups.values());
        }
        requireOwnKeys(
                first.columns().stream()
                        .filter(column ->
                                !PaddedTextType.holdsSpaces(column.type().element()))
                        .toList(),
                operator.kind() != SetOperation.Kind.UNION);
        boolean intersects = operator.kind() == SetOperation.Kind.INTERSECT;
        if (operator.kind() != SetOperation.Kind.UNION
                && !first.types().stream().allMatch(Type::isItsOwnKey)) {
            Binding binding = left.relation().binding();
            return byKeys(intersects, operator.all(), Result.of(binding, first), Result.of(binding, second));
        }
        Plan plan;
        if (operator.kind() == SetOperation.Kind.UNION) {
            List<Plan> branches = new ArrayList<>(branchesOf(first, !operator.all()));
            branches.add(second);
            plan = operator.all() ? unionAll(branches) : Plans.distinct(unionAll(branches));
        } else if (operator.all()) {
            plan = new Plan.SetOperation(
                    intersects ? Plan.SetOperation.Kind.INTERSECT : Plan.SetOperation.Kind.EXCEPT, first, second);
        } else {
            List<Plan.Join.Key> keys = Plans.positions(0, Plans.width(first)).stream()
                    .map(column -> new Plan.Join.Key(column, column, true))
                    .toList();
            plan = new Plan.Join(
                    intersects ? JoinKind.SEMI : JoinKind.ANTI,
                    Plans.distinct(first),
                    Plans.distinct(second),
                    keys,
                    Expression.TRUE);
        }
        return Result.of(left.relation().binding(), plan);
    }

    /** INTERSECT or EXCEPT of values that may be equal though they are held differently. */
    private static Result byKeys(boolean intersects, boolean keepsRepeats, Result left, Result right) {
        Relation.With kept =
                keepsRepeats ? numbered(left) : Aggregation.byValue(left.relation(), left.values(), List.of());
        Relation.With others = keepsRepeats ? numbered(right) : new Relation.With(right.relation(), right.values());
        List<Expression> own = keysOf(kept.values());
        List<Expression> theirs = keysOf(others.values());
        Expression same = Expressions.and(IntStream.range(0, own.size())
                .<Expression>mapToObj(at -> Expressions.test(Function.NOT_DISTINCT, own.get(at), theirs.get(at)))
                .toList());
        return Result.of(
                kept.relation().join(intersects ? JoinKind.SEMI : JoinKind.ANTI, others.relation(), same),
                left.names(),
                kept.values().subList(0, left.fields().size()));
    }

    /** The values, and then each row's number among those that equal it. */
    private static Relation.With numbered(Result rows) {
        WindowStep step = new WindowStep(
                rows.relation().binding(),
                keysOf(rows.values()),
                rows.values().stream()
                        .filter(value -> !value.type().isItsOwnKey())
                        .map(WindowStep.Key::ascending)
                        .toList());
        List<Expression> values = new ArrayList<>(rows.values());
        values.add(step.position(WindowCall.Position.Kind.ROW_NUMBER));
        return new Relation.With(step.over(rows.relation()), values);
    }

    private static List<Expression> keysOf(List<Expression> values) {
        return values.stream().map(TypedExpression::of).map(Coercions::sortable).toList();
    }

    /** A chain of thousands of unions is one step, and not a plan too deep for any stack. */
    private static List<Plan> branchesOf(Plan side, boolean repeatsGo) {
        if (side instanceof Plan.Project(Plan input, List<Expression> values, List<Column> columns)
                && columns.equals(input.columns())
                && values.equals(Expressions.references(columns))) {
            Plan rows =
                    repeatsGo && input instanceof Plan.Aggregate groups && input.equals(Plans.distinct(groups.input()))
                            ? groups.input()
                            : input;
            if (rows instanceof Plan.Union union) {
                return union.inputs();
            }
        }
        return List.of(side);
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
