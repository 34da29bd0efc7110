package dev.tideline.plan;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * Bounds what a plan takes once it is written out, as it is for every node that runs it. Parts may be shared, so a plan
 * that is small in memory can be of any size as a tree. Measuring stops at the bound, however large that is.
 */
public final class PlanSize {
    private static final long MOST_BYTES = 16 << 20;
    private static final int STEP_BYTES = 256;
    private static final int CALL_BYTES = 64;
    private static final int VALUE_BYTES = 24;
    private static final int ROW_BYTES = 32;
    private static final int CELL_BYTES = 12;

    private long bytes;

    private PlanSize() {}

    /** Roughly its size, without any literal rows. Throws 53200 if that is too much. */
    public static long check(Plan plan) {
        PlanSize size = new PlanSize();
        size.add(plan);
        if (size.bytes > MOST_BYTES) {
            throw new SqlException(
                    SqlState.RESOURCE_LIMIT,
                    "With its views, WITH queries and constants written out, the statement takes over %d MB. Store a part in a table."
                            .formatted(MOST_BYTES >> 20));
        }
        return size.bytes;
    }

    /** Whether {@link #check} would accept it. */
    public static boolean fits(Plan plan) {
        PlanSize size = new PlanSize();
        size.add(plan);
        return size.bytes <= MOST_BYTES;
    }

    /** Roughly their size, or else something over the bound. */
    public static long of(List<Expression> expressions) {
        PlanSize size = new PlanSize();
        expressions.forEach(size::add);
        return size.bytes;
    }

    /** Roughly what its literal rows take, such as those of a system table. No bound applies to them here. */
    public static long ofRows(Plan plan) {
        return ofRows(plan, Collections.newSetFromMap(new IdentityHashMap<>()));
    }

    private static long ofRows(Plan plan, Set<Plan> seen) {
        if (!seen.add(plan)) {
            return 0;
        }
        long total = 0;
        if (plan instanceof Plan.Rows literal) {
            for (List<Object> row : literal.rows()) {
                total += ROW_BYTES;
                for (Object value : row) {
                    total += CELL_BYTES + (value instanceof String text ? text.length() : 0);
                }
            }
        }
        for (Plan input : plan.inputs()) {
            total += ofRows(input, seen);
        }
        return total;
    }

    private void add(Plan plan) {
        if (bytes > MOST_BYTES) {
            return;
        }
        add(STEP_BYTES);
        switch (plan) {
            case Plan.Filter filter -> add(filter.condition());
            case Plan.Project project -> project.expressions().forEach(this::add);
            case Plan.Having having -> add(having.condition());
            case Plan.Join join -> add(join.residual());
            default -> {
                // The other steps hold only the numbers of columns.
            }
        }
        for (Plan input : plan.inputs()) {
            add(input);
        }
    }

    private void add(Expression expression) {
        if (bytes > MOST_BYTES) {
            return;
        }
        switch (expression) {
            case Expression.Reference _ -> add(VALUE_BYTES);
            case Expression.Literal literal ->
                add(VALUE_BYTES + (literal.value() instanceof String text ? text.length() : 0));
            case Expression.Call call -> {
                add(CALL_BYTES);
                for (Expression argument : call.arguments()) {
                    add(argument);
                }
            }
        }
    }

    private void add(long more) {
        bytes += more;
    }
}
