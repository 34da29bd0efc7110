package dev.tideline.sql;

import dev.tideline.algebra.AggregateFunction.Defined;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.sql.bind.Binding;
import dev.tideline.sql.bind.QueryBinder;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Turns a parsed query into a plan that means the same. It does not optimise. Thread-safe. */
public final class Planner {
    /**
     * The value of a {@code $n}, boxed as {@link Type.Layout} describes.
     *
     * @param type null if the client left it open; the value is then its text
     */
    public record Parameter(Type type, Object value) {}

    /** @param now the one moment that now() gives, in every attempt at every piece of the query */
    public record Context(
            java.util.function.Function<String, Optional<Table>> tables,
            java.util.function.Function<String, Optional<Defined>> aggregates,
            List<Parameter> parameters,
            Instant now) {
        /** Where no aggregates have been created. */
        public Context(
                java.util.function.Function<String, Optional<Table>> tables, List<Parameter> parameters, Instant now) {
            this(tables, _ -> Optional.empty(), parameters, now);
        }
    }

    public record Description(List<Type> parameterTypes, List<Column> columns) {}

    /** Each read becomes a stage, which takes memory on every node before it has any rows to be charged for. */
    private static final int MOST_READS = 500;

    private final UnaryOperator<Expression> folder;

    /** @param folder replaces the constant parts of an expression with their values */
    public Planner(UnaryOperator<Expression> folder) {
        this.folder = folder;
    }

    public Plan plan(Statement.Query query, Context context) {
        return plan(query, context, new Parameters(query, context.parameters()));
    }

    /** Gives all of the table's columns, in order and of their own types. NOT NULL is left to the writer. */
    public Plan plan(Statement.Insert insert, Context context) {
        return plan(insert, context, new Parameters(insert.source(), context.parameters()));
    }

    /** Ignores the parameters' values. Their list may be short. */
    public Description describe(Statement.Query query, Context context) {
        Parameters parameters = Parameters.withoutValues(query, context.parameters());
        List<Column> columns = plan(query, context, parameters).columns();
        return new Description(parameters.types(), columns);
    }

    public Description describe(Statement.Insert insert, Context context) {
        Parameters parameters = Parameters.withoutValues(insert.source(), context.parameters());
        plan(insert, context, parameters);
        return new Description(parameters.types(), List.of());
    }

    private Plan plan(Statement.Query query, Context context, Parameters parameters) {
        return guarded(() -> QueryBinder.plan(binding(context, parameters), query.tree()));
    }

    private Plan plan(Statement.Insert insert, Context context, Parameters parameters) {
        Binding binding = binding(context, parameters);
        Table table = binding.table(insert.table());
        boolean listed = !insert.columns().isEmpty();
        List<Integer> targets = listed
                ? ColumnLists.positions(insert.columns(), table.columns(), table.name())
                : Plans.positions(0, table.columns().size());
        return guarded(() -> QueryBinder.rowsFor(binding, insert.source().tree(), table, targets, listed));
    }

    private Binding binding(Context context, Parameters parameters) {
        return new Binding(
                context.tables(),
                context.aggregates(),
                parameters::term,
                parameters.lackValues(),
                context.now(),
                folder);
    }

    private static Plan guarded(Supplier<Plan> binding) {
        try {
            Plan plan = binding.get();
            countReads(plan, 0);
            return plan;
        } catch (StackOverflowError _) {
            throw tooDeep();
        }
    }

    private static int countReads(Plan plan, int before) {
        int reads = before + (plan instanceof Plan.Scan ? 1 : 0);
        if (reads > MOST_READS) {
            throw new SqlException(
                    SqlState.RESOURCE_LIMIT,
                    "The statement reads tables in more than %d places, counting each use of a WITH query. Store a part with CREATE TABLE AS."
                            .formatted(MOST_READS));
        }
        for (Plan input : plan.inputs()) {
            reads = countReads(input, reads);
        }
        return reads;
    }

    static SqlException tooDeep() {
        return new SqlException(SqlState.RESOURCE_LIMIT, "The statement is nested too deeply");
    }
}
