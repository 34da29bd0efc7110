package dev.tideline.sql.bind;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.table.Privilege;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.QueryNode.ValuesList;
import dev.tideline.sql.typing.Coercions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Binds an {@code INSERT ... VALUES} of bare parameters, which a driver sends once for each row of a batch. The values are
 * converted as {@link ValuesBinder} converts them, but need no scopes, variables or projections.
 */
public final class ParameterRows {
    /** Of the rows that are bound in one go. They are boxed meanwhile. */
    private static final int MAX_VALUES = 1 << 15;

    private final Binding binding;
    private final Namespace.Target target;
    private final List<Column> columns;

    /** For each column, its place in a row of VALUES, or -1. */
    private final int[] outputs;

    private final @Nullable Expression[] defaults;

    private ParameterRows(Binding binding, Namespace.Target target, List<Integer> targets) {
        this.binding = binding;
        this.target = target;
        this.columns = target.table().columns();
        this.outputs = new int[columns.size()];
        this.defaults = new Expression[columns.size()];
        Arrays.fill(outputs, -1);
        for (int output = 0; output < targets.size(); output++) {
            outputs[targets.get(output)] = output;
        }
    }

    /** The table's rows. Empty unless that is all that there is to the statement, and every value is a sound constant. */
    public static Optional<Plan> bind(
            Binding binding, ValuesList values, Namespace.Target target, List<Integer> targets) {
        if (binding.isDescribing() || !isBare(values, targets)) {
            return Optional.empty();
        }
        ParameterRows binder = new ParameterRows(binding, target, targets);
        List<List<Object>> rows = new ArrayList<>();
        for (List<ExpressionNode> given : values.rows()) {
            if (!binder.tryToAdd(given, rows)) {
                return Optional.empty();
            }
        }
        return Optional.of(new Plan.Rows(
                binder.columns.stream()
                        .map(column -> new Column(column.name(), column.type(), true))
                        .toList(),
                rows));
    }

    /**
     * Binds its one row again and again, for as long as that gives sound constants. The caller has checked the privileges.
     *
     * @param advance gives the binding's parameters their next values, if there are any
     */
    public static Optional<Batch> bindEach(
            Binding binding, ValuesList values, String table, List<String> listed, BooleanSupplier advance) {
        Namespace.Target target = binding.lookups().target(table, Privilege.INSERT);
        List<Integer> targets = ColumnLists.ordinals(listed, target.table());
        if (!isBare(values, targets)
                || !target.access().rowTests(Privilege.INSERT, Access.Rows.NEW).isEmpty()) {
            return Optional.empty();
        }
        ParameterRows binder = new ParameterRows(binding, target, targets);
        List<List<Object>> rows = new ArrayList<>();
        boolean isSound = true;
        while (isSound
                && rows.size() < Math.min(Batch.USUAL_ROWS, MAX_VALUES / binder.columns.size())
                && advance.getAsBoolean()) {
            isSound = binder.tryToAdd(values.rows().getFirst(), rows);
        }
        return rows.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        Batch.ofRows(binder.columns.stream().map(Column::type).toList(), rows));
    }

    private static boolean isBare(ValuesList values, List<Integer> targets) {
        return values.rows().stream()
                .allMatch(row -> row.size() == targets.size()
                        && row.stream().allMatch(ExpressionNode.Placeholder.class::isInstance));
    }

    private boolean tryToAdd(List<ExpressionNode> given, List<List<Object>> rows) {
        Cancellation.check();
        List<Object> row = new ArrayList<>(columns.size());
        try {
            for (int ordinal = 0; ordinal < columns.size(); ordinal++) {
                if (!(binding.fold(valueOf(ordinal, given)) instanceof Expression.Literal literal)) {
                    return false;
                }
                row.add(literal.value());
            }
        } catch (SqlException error) {
            // The usual way raises it again, with its place in the text.
            if (Binding.mayBeOfTypes(error)) {
                return false;
            }
            throw error;
        }
        return rows.add(row);
    }

    private Expression valueOf(int ordinal, List<ExpressionNode> given) {
        if (outputs[ordinal] >= 0) {
            int occurrence = ((ExpressionNode.Placeholder) given.get(outputs[ordinal])).occurrence();
            return Coercions.store(binding.parameter(occurrence), columns.get(ordinal));
        }
        Expression known = defaults[ordinal];
        if (known == null) {
            known = Defaults.of(binding, target, ordinal);
            defaults[ordinal] = known;
        }
        return known;
    }
}
