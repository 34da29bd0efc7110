package dev.tideline.sql.bind;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Column;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Frame;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.WindowCall;
import dev.tideline.sql.tree.FromNode;
import dev.tideline.sql.typing.Conditions;
import dev.tideline.sql.typing.Literals;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Joins each left row to the nearest right row that passes some equalities and one inequality. It is spelled in steps that
 * have rules already. One window over both sides counts the right rows that each left row has passed, another numbers the right
 * rows, and a join matches count and number. So the work grows with the rows, and not with the pairs.
 */
record AsOfJoin(Scope outer, FromNode.Join join, FromBinder.Source left, FromBinder.Source right) {
    private static final Map<Function, Function> MIRRORED = Map.of(
            Function.EQUAL,
            Function.EQUAL,
            Function.NOT_DISTINCT,
            Function.NOT_DISTINCT,
            Function.LESS,
            Function.GREATER,
            Function.GREATER,
            Function.LESS,
            Function.LESS_OR_EQUAL,
            Function.GREATER_OR_EQUAL,
            Function.GREATER_OR_EQUAL,
            Function.LESS_OR_EQUAL);

    /** A comparison of a value of the left side with one of the right. */
    private record Test(Function function, Expression left, Expression right) {
        boolean isEquality() {
            return function == Function.EQUAL || function == Function.NOT_DISTINCT;
        }
    }

    FromBinder.Source bind(FromNode.Match match) {
        Names both = left.names().plus(right.names());
        return switch (match) {
            case FromNode.Match.On on
            when !Syntax.hasSubquery(on.condition()) -> {
                Block pairs = new Block(left.relation().join(JoinKind.INNER, right.relation(), Expression.TRUE));
                yield new FromBinder.Source(
                        rows(Expressions.conjuncts(
                                new ExpressionBinder(outer.inside(pairs, both)).condition(on.condition(), "JOIN/ON"))),
                        both);
            }
            case FromNode.Match.Using using
            when using.alias() == null -> {
                List<Field> columns = new ArrayList<>(left.names().columns());
                right.names().columns().stream()
                        .filter(field -> !using.columns().contains(field.name()))
                        .forEach(columns::add);
                yield new FromBinder.Source(
                        rows(using.columns().stream()
                                .map(name -> Conditions.compare(
                                        name.equals(using.columns().getLast())
                                                ? Function.GREATER_OR_EQUAL
                                                : Function.EQUAL,
                                        column(left, name),
                                        column(right, name)))
                                .toList()),
                        both.withColumns(columns));
            }
            default -> throw otherCondition();
        };
    }

    private TypedExpression column(FromBinder.Source side, String name) {
        return outer.read(Names.find(side.names().columns(), name).orElseThrow(() -> Scope.undefinedColumn(name)));
    }

    private Relation rows(List<Expression> conditions) {
        if (join.kind() != FromNode.Join.Kind.INNER && join.kind() != FromNode.Join.Kind.LEFT) {
            throw Syntax.unsupported(join.span(), "ASOF " + join.kind() + " JOIN");
        }
        // The inequality comes last.
        List<Test> tests = conditions.stream()
                .map(this::oriented)
                .sorted(Comparator.comparing(test -> !test.isEquality()))
                .toList();
        if (tests.stream().filter(test -> !test.isEquality()).count() != 1) {
            throw otherCondition();
        }
        Relation.With candidates = right.relation()
                .repeatable()
                .compute(tests.stream().map(Test::right).toList());
        Relation usable = candidates
                .relation()
                .filter(Expressions.and(IntStream.range(0, tests.size())
                        .filter(index -> tests.get(index).function() != Function.NOT_DISTINCT)
                        .mapToObj(index -> Expressions.test(
                                Function.IS_NOT_NULL, candidates.values().get(index)))
                        .toList()));
        Relation.With mixed = mixed(tests, usable, candidates.values());
        Function inequality = tests.getLast().function();
        Expression isRight = mixed.values().getLast();

        boolean isStrict = inequality == Function.LESS || inequality == Function.GREATER;
        WindowStep counting = step(
                mixed.values().subList(0, tests.size()),
                inequality,
                isStrict ? List.of(new WindowStep.Key(isRight, false, true)) : List.of());
        WindowStep numbering = step(candidates.values(), inequality, List.of());
        List<Expression> same = new ArrayList<>(List.of(Expressions.test(
                Function.EQUAL,
                counting.total(Measure.of(BuiltIn.COUNT, isRight), Frame.THROUGH_PEERS),
                numbering.position(WindowCall.Position.Kind.ROW_NUMBER))));
        for (int index = 0; index < tests.size() - 1; index++) {
            same.add(Expressions.test(
                    tests.get(index).function(),
                    mixed.values().get(index),
                    candidates.values().get(index)));
        }
        return counting.over(mixed.relation())
                .filter(Expressions.test(Function.IS_NULL, isRight))
                .join(
                        join.kind() == FromNode.Join.Kind.LEFT ? JoinKind.LEFT : JoinKind.INNER,
                        numbering.over(usable),
                        Expressions.and(same));
    }

    /** The left rows, and a padded one for each right row. The values are those tested, and then one that is NULL in left rows. */
    private Relation.With mixed(List<Test> tests, Relation rightRows, List<Expression> rightValues) {
        List<Expression> wanted = new ArrayList<>(tests.stream().map(Test::left).toList());
        wanted.add(Literals.UNKNOWN);
        Relation.With computed = left.relation().compute(wanted);
        Relation.With own = computed.relation().withoutRepeats(computed.values());
        List<Expression> columns = List.copyOf(own.relation().variables());
        List<Expression> padded = columns.stream()
                .map(column -> {
                    int index = own.values().indexOf(column);
                    return index < 0
                            ? new Literal(null, column.type())
                            : index < tests.size() ? rightValues.get(index) : Expression.TRUE;
                })
                .toList();
        List<String> names =
                own.relation().plan().columns().stream().map(Column::name).toList();
        Plan union = SetOperations.unionAll(List.of(
                own.relation().project(columns, names, "an ASOF JOIN"),
                rightRows.project(padded, names, "an ASOF JOIN")));
        return new Relation.With(own.relation().withPlan(union), own.values());
    }

    /** NULLs come first, where they have passed no right row. */
    private WindowStep step(List<Expression> values, Function inequality, List<WindowStep.Key> tieBreakers) {
        boolean descending = inequality == Function.LESS || inequality == Function.LESS_OR_EQUAL;
        return new WindowStep(
                outer.binding(),
                values.subList(0, values.size() - 1),
                Stream.concat(Stream.of(new WindowStep.Key(values.getLast(), descending, true)), tieBreakers.stream())
                        .toList());
    }

    private Test oriented(Expression condition) {
        if (condition instanceof Call call && MIRRORED.containsKey(call.function())) {
            Function mirrored = Objects.requireNonNull(MIRRORED.get(call.function()));
            Expression first = call.arguments().getFirst();
            Expression second = call.arguments().getLast();
            if (isOf(left, first) && isOf(right, second)) {
                return new Test(call.function(), first, second);
            }
            if (isOf(left, second) && isOf(right, first)) {
                return new Test(mirrored, second, first);
            }
        }
        throw otherCondition();
    }

    private static boolean isOf(FromBinder.Source side, Expression value) {
        return side.relation().covers(value) && !Expressions.columnsUsed(value).isEmpty();
    }

    private RuntimeException otherCondition() {
        return Syntax.unsupported(
                join.span(), "An ASOF JOIN on anything but one inequality, and any equalities, between its two sides");
    }
}
