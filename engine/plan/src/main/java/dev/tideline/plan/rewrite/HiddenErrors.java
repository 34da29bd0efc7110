package dev.tideline.plan.rewrite;

import dev.tideline.columns.Column;
import dev.tideline.columns.RowErrors;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Bounds;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;

/**
 * A step's rows, with their errors in ordinary text columns, which are NULL where nothing failed. A value that has an
 * error is unknown. A row that has one is <i>doubtful</i>: it may or may not exist. No step may drop a doubtful row
 * unless it would whatever the unknown values are, so an answer that raises no error depends on none.
 *
 * @param values the step's own columns, over those of the plan
 * @param errors one for each value
 */
record HiddenErrors(Plan plan, List<Expression> values, List<Expression> errors, Expression rowError) {
    static final Expression NONE = new Literal(null, Type.TEXT);
    static final Column COLUMN = new Column("error", Type.TEXT, true);

    static HiddenErrors none(Plan plan) {
        List<Expression> values = Expressions.references(plan.columns());
        return new HiddenErrors(plan, values, Collections.nCopies(values.size(), NONE), NONE);
    }

    static Expression firstOf(Expression... errors) {
        return firstOf(List.of(errors));
    }

    static Expression firstOf(List<Expression> errors) {
        List<Expression> possible =
                errors.stream().filter(error -> !error.equals(NONE)).distinct().toList();
        return switch (possible.size()) {
            case 0 -> NONE;
            case 1 -> possible.getFirst();
            default -> new Call(Function.COALESCE, possible, Type.TEXT);
        };
    }

    /** NULL unless the condition is true. */
    static Expression onlyIf(Expression condition, Expression value) {
        return value.equals(NONE) || Expressions.isTrue(condition)
                ? value
                : new Call(Function.CASE, List.of(condition, value, new Literal(null, value.type())), value.type());
    }

    static Expression isAbsent(Expression error) {
        return error.equals(NONE) ? Expression.TRUE : Expressions.test(Function.IS_NULL, error);
    }

    static Expression isPresent(Expression error) {
        return error.equals(NONE) ? Expression.FALSE : Expressions.test(Function.IS_NOT_NULL, error);
    }

    static Expression checked(Expression error, Expression value) {
        return error.equals(NONE) ? value : new Call(Function.CHECKED, List.of(error, value), value.type());
    }

    /** Rows that each raise the error if they are counted or any of their values is read. */
    static Plan raising(SqlException error, List<Column> columns, int count) {
        Plan text = new Plan.Rows(List.of(COLUMN), Collections.nCopies(count, List.of(RowErrors.text(error))));
        Expression stored = new Reference(0, Type.TEXT);
        return new Plan.Project(
                new Plan.Filter(text, checked(stored, Expression.TRUE)),
                Lists.map(columns, column -> checked(stored, new Literal(null, column.type()))),
                Lists.map(columns, Column::orNull));
    }

    int width() {
        return values.size();
    }

    boolean hasAny() {
        return !anyError().equals(NONE);
    }

    Expression anyError() {
        return firstOf(Lists.join(List.of(rowError), errors));
    }

    Expression errorIn(List<Integer> columns) {
        return firstOf(Lists.map(columns, errors::get));
    }

    /** Restates an expression over the plan. It raises the error of each value that it comes to read, so CASE still guards. */
    Expression read(Expression written) {
        return Expressions.replace(
                written, column -> checked(errors.get(column.column()), values.get(column.column())));
    }

    boolean mayFail(Expression written, Bounds bounds) {
        return read(written) instanceof Call call && bounds.mayFail(plan, call);
    }

    /** True also where the condition fails. */
    Expression possibly(Expression condition, Bounds bounds) {
        return orElse(condition, Expression.TRUE, bounds);
    }

    Expression orElse(Expression written, Expression ifItFails, Bounds bounds) {
        return mayFail(written, bounds)
                ? new Call(Function.TRY, List.of(read(written), ifItFails), written.type())
                : read(written);
    }

    /** It never fails, and means nothing where {@link #errorOf} is not NULL. */
    Expression valueOf(Expression written, Bounds bounds) {
        return written instanceof Reference column
                ? values.get(column.column())
                : orElse(written, new Literal(null, written.type()), bounds);
    }

    Expression errorOf(Expression written, Bounds bounds) {
        if (written instanceof Reference column) {
            return errors.get(column.column());
        }
        return mayFail(written, bounds) ? new Call(Function.ERROR_OF, List.of(read(written)), Type.TEXT) : NONE;
    }

    /** Over a plan that begins with the same columns. */
    HiddenErrors over(Plan other) {
        return new HiddenErrors(other, values, errors, rowError);
    }

    HiddenErrors where(Expression overPlan) {
        return over(Plans.filter(plan, Expressions.conjuncts(overPlan)));
    }

    HiddenErrors doubtfulIf(Expression error) {
        return new HiddenErrors(plan, values, errors, firstOf(rowError, error));
    }

    /** Makes some values unknown in the rows that have this error. */
    HiddenErrors unknownIf(Expression error, IntPredicate columns) {
        List<Expression> more = Lists.map(
                Plans.positions(0, width()),
                column -> columns.test(column) ? firstOf(error, errors.get(column)) : errors.get(column));
        return new HiddenErrors(plan, values, more, rowError);
    }

    /** Every pair of one of these rows and one of the others. */
    HiddenErrors beside(HiddenErrors right) {
        int before = Plans.width(plan);
        UnaryOperator<Expression> moved = value -> Expressions.remap(value, column -> column + before);
        return new HiddenErrors(
                new Plan.Join(JoinKind.INNER, plan, right.plan, List.of(), Expression.TRUE),
                Lists.join(values, Lists.map(right.values, moved)),
                Lists.join(errors, Lists.map(right.errors, moved)),
                firstOf(rowError, moved.apply(right.rowError)));
    }

    /** With one more column in the plan, which is not among the values. */
    HiddenErrors plus(Expression overPlan, String name) {
        List<Column> columns = plan.columns();
        return over(new Plan.Project(
                plan,
                Lists.join(Expressions.references(columns), List.of(overPlan)),
                Lists.join(columns, List.of(new Column(name, overPlan.type(), true)))));
    }

    Reference lastColumn() {
        List<Column> columns = plan.columns();
        return new Reference(columns.size() - 1, columns.getLast().type());
    }

    /** The same, over a plan that has just the values, under these names, and then each error once. */
    HiddenErrors stored(List<Column> names) {
        List<Expression> all = new ArrayList<>(values);
        List<Column> columns = Lists.map(
                Plans.positions(0, width()),
                column -> errors.get(column).equals(NONE)
                        ? names.get(column)
                        : names.get(column).orNull());
        Map<Expression, Expression> places = new HashMap<>(Map.of(NONE, NONE));
        UnaryOperator<Expression> store = error -> places.computeIfAbsent(error, _ -> {
            all.add(error);
            columns.add(COLUMN);
            return new Reference(all.size() - 1, Type.TEXT);
        });
        List<Expression> ofValues = Lists.map(errors, store);
        Expression ofRow = store.apply(rowError);
        return new HiddenErrors(
                all.equals(Expressions.references(plan.columns())) ? plan : new Plan.Project(plan, all, columns),
                Expressions.references(names),
                ofValues,
                ofRow);
    }

    /** Raises the error of any doubtful row. */
    HiddenErrors certain() {
        return new HiddenErrors(where(checked(rowError, Expression.TRUE)).plan, values, errors, NONE);
    }

    /** Raises the errors of these columns. */
    HiddenErrors known(BitSet columns, List<Column> names) {
        List<Expression> read = new ArrayList<>(values);
        List<Expression> left = new ArrayList<>(errors);
        columns.stream().forEach(column -> read.set(column, checked(left.set(column, NONE), values.get(column))));
        return new HiddenErrors(plan, read, left, rowError).stored(names);
    }

    /** UNION ALL. Columns that share an error in every branch go on sharing it. */
    static HiddenErrors union(List<HiddenErrors> branches, List<Column> names) {
        List<List<Expression>> kinds = new ArrayList<>();
        List<Expression> errors = new ArrayList<>();
        List<Column> columns = new ArrayList<>(names);
        for (int column : Plans.positions(0, names.size() + 1)) {
            boolean isRow = column == names.size();
            List<Expression> kind = Lists.map(branches, branch -> isRow ? branch.rowError : branch.errors.get(column));
            if (firstOf(kind).equals(NONE)) {
                errors.add(NONE);
                continue;
            }
            if (!kinds.contains(kind)) {
                kinds.add(kind);
                columns.add(COLUMN);
            }
            errors.add(new Reference(names.size() + kinds.indexOf(kind), Type.TEXT));
            columns.set(column, columns.get(column).orNull());
        }
        List<Plan> aligned = Lists.map(
                Plans.positions(0, branches.size()),
                index -> new Plan.Project(
                        branches.get(index).plan,
                        Lists.join(branches.get(index).values, Lists.map(kinds, kind -> kind.get(index))),
                        columns));
        Expression ofRow = errors.removeLast();
        return new HiddenErrors(new Plan.Union(aligned, columns), Expressions.references(names), errors, ofRow);
    }
}
