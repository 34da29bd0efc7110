package dev.tideline.server.keys;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Tentative;
import dev.tideline.columns.table.BadRowException;
import dev.tideline.columns.table.RowChecks;
import dev.tideline.columns.table.Table;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.Conditions;
import dev.tideline.sql.typing.Literals;
import dev.tideline.storage.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A table's CHECK constraints, as one statement has bound them. */
public record TableChecks(Table table, List<Condition> conditions) {
    /** Its expression is over the table's columns. */
    public record Condition(String name, Expression isBroken) {}

    /** The rows as they are to be stored. Throws {@link BadRowException} for one that its table does not allow. */
    public Batch admit(Batch rows) {
        Batch admitted = RowChecks.admit(table, rows);
        for (Condition condition : conditions) {
            int[] broken = new int[admitted.size()];
            if (Evaluator.of(condition.isBroken()).select(admitted, broken) > 0) {
                int column = Math.max(
                        0, Expressions.columnsUsed(condition.isBroken()).nextSetBit(0));
                throw new BadRowException(SqlState.CHECK_VIOLATION, violation(condition), broken[0], column);
            }
        }
        return admitted;
    }

    /** As {@link #admit}, for as many from the first on as are surely allowed. Empty if that is none. */
    public Optional<Batch> admittedStart(Batch rows) {
        for (int count = rows.size(); count > 0; ) {
            try {
                return Optional.of(admit(count == rows.size() ? rows : Batches.slice(rows, 0, count)));
            } catch (BadRowException refused) {
                count = Math.min(count - 1, refused.row());
            } catch (SqlException failure) {
                Tentative.requireCausedByValues(failure);
                count /= 2;
            }
        }
        return Optional.empty();
    }

    /** For rows on their way to a {@link Write}, which checks the rest. */
    public Consumer<Batch> before(Write write) {
        return conditions.isEmpty() ? write::add : rows -> write.add(admit(rows));
    }

    /**
     * The same plan, but it fails for a row that breaks a condition, wherever that is stored. Its first columns are the table's.
     *
     * @param isStored false for a row that only names one to delete
     */
    public Plan guarding(Plan plan, Expression isStored) {
        if (conditions.isEmpty()) {
            return plan;
        }
        List<Expression> values = Expressions.references(plan.columns());
        List<Expression> stored = IntStream.range(0, table.columns().size())
                .mapToObj(ordinal -> Coercions.fitted(values.get(ordinal), table.column(ordinal)))
                .toList();
        // Any column can carry the test. One of the partition key would hide from the planner where rows belong.
        int carrier = table.visibleOrdinals().stream()
                .filter(ordinal -> !table.partitionKey().contains(ordinal))
                .findFirst()
                .orElse(0);
        List<Expression> cases = new ArrayList<>();
        for (Condition condition : conditions) {
            cases.add(
                    Conditions.choose(isStored, Expressions.substitute(condition.isBroken(), stored), Literals.FALSE));
            cases.add(new Expression.Call(
                    Function.RAISE,
                    List.of(Literals.text(SqlState.CHECK_VIOLATION.code()), Literals.text(violation(condition))),
                    values.get(carrier).type()));
        }
        cases.add(values.get(carrier));
        values.set(carrier, Conditions.choose(cases.toArray(Expression[]::new)));
        return new Plan.Project(plan, values, plan.columns());
    }

    private String violation(Condition condition) {
        return "new row for relation \"%s\" violates check constraint \"%s\"".formatted(table.name(), condition.name());
    }
}
