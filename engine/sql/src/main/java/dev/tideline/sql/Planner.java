package dev.tideline.sql;

import dev.tideline.algebra.AggregateFunction.Defined;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.DeepStack;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Zone;
import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import dev.tideline.plan.PlanSize;
import dev.tideline.sql.bind.Binding;
import dev.tideline.sql.bind.ColumnLists;
import dev.tideline.sql.bind.ConversionBinder;
import dev.tideline.sql.bind.CorrectionBinder;
import dev.tideline.sql.bind.Defaults;
import dev.tideline.sql.bind.FunctionBody;
import dev.tideline.sql.bind.LocatedError;
import dev.tideline.sql.bind.Lookups;
import dev.tideline.sql.bind.Namespace;
import dev.tideline.sql.bind.NaturalOrders;
import dev.tideline.sql.bind.ParameterRows;
import dev.tideline.sql.bind.PortableText;
import dev.tideline.sql.bind.QueryBinder;
import dev.tideline.sql.bind.Returning;
import dev.tideline.sql.bind.RowFormulas;
import dev.tideline.sql.bind.SqlFunction;
import dev.tideline.sql.bind.UpsertBinder;
import dev.tideline.sql.bind.UserAggregates;
import dev.tideline.sql.tree.Correction;
import dev.tideline.sql.tree.OnConflict;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.tree.SelectItem;
import dev.tideline.sql.tree.TreeCopy;
import dev.tideline.sql.typing.DeclaredScales;
import dev.tideline.sql.typing.Library;
import dev.tideline.sql.typing.SessionZone;
import dev.tideline.sql.typing.TypedExpression;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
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

    /**
     * @param now the one moment that now() gives, in every attempt at every piece of the query
     * @param statementStart likewise for statement_timestamp(). In a transaction block, it is later
     * @param seed likewise decides every value of random()
     * @param timeZone the session's
     * @param preparedIn the zone of the statement's quoted times, if that may be another
     */
    public record Context(
            Namespace names,
            java.util.function.Function<String, Optional<Defined>> aggregates,
            List<Parameter> parameters,
            String user,
            Instant now,
            Instant statementStart,
            long seed,
            Zone timeZone,
            int backendPid,
            Optional<Zone> preparedIn) {
        /** For a stored query, which has no parameters. */
        public Context within(Namespace other) {
            return new Context(
                    other,
                    aggregates,
                    List.of(),
                    user,
                    now,
                    statementStart,
                    seed,
                    timeZone,
                    backendPid,
                    Optional.empty());
        }

        /** As for another run of the statement, with other random numbers. Every field of its moments differs. */
        private Context later() {
            Duration by = Duration.ofDays(400_000).plusSeconds(3_661).plusNanos(1_001_000);
            return new Context(
                    names,
                    aggregates,
                    parameters,
                    user,
                    now.plus(by),
                    statementStart.plus(by),
                    seed + 1,
                    timeZone,
                    backendPid + 1,
                    preparedIn);
        }

        /** Where no client is connected. */
        public Context(
                Namespace names,
                java.util.function.Function<String, Optional<Defined>> aggregates,
                List<Parameter> parameters,
                String user,
                Instant now,
                Instant statementStart,
                long seed,
                Zone timeZone) {
            this(names, aggregates, parameters, user, now, statementStart, seed, timeZone, 0, Optional.empty());
        }

        /** Where no views or aggregates have been created. */
        public Context(
                java.util.function.Function<String, Optional<Table>> tables, List<Parameter> parameters, Instant now) {
            this(
                    Namespace.of(tables),
                    _ -> Optional.empty(),
                    parameters,
                    "tideline",
                    now,
                    now,
                    now.toEpochMilli(),
                    Zone.USUAL);
        }
    }

    /**
     * A checked view: its columns, and what its own text names.
     *
     * @param relations each as it is written, with the positions of the columns that are read
     * @param functions likewise, with the keys of those that it means
     * @param asksOfSession whether it, or a view beneath, calls a function that tells of the session or the catalog
     */
    public record ViewDescription(
            List<Column> columns,
            Map<String, Set<Integer>> relations,
            Map<String, Set<String>> functions,
            List<String> aggregates,
            boolean asksOfSession) {}

    /** A formula is one expression with no subquery. */
    public record FunctionDescription(ViewDescription body, boolean isFormula) {}

    public record Description(List<Type> parameterTypes, List<Column> columns) {}

    /** Each read becomes a stage, which takes some of the gateway's memory before it can be charged for. */
    private static final int MOST_READS = Math.clamp(Runtime.getRuntime().maxMemory() / 100_000, 500, 10_000);

    private static final Statement.Query WHOLE_VIEW = (Statement.Query) Statements.parse("TABLE v");

    private final UnaryOperator<Expression> folder;

    /** @param folder replaces the constant parts of an expression with their values */
    public Planner(UnaryOperator<Expression> folder) {
        this.folder = folder;
    }

    public Plan plan(Statement.Query query, Context context) {
        return DeepStack.call(() -> plan(query, context, new Parameters(query, context.parameters())));
    }

    /** Whether a query's rows depend on neither the clock nor chance. */
    public boolean isTimeless(Statement.Query query, Context context) {
        return DeepStack.call(() -> plan(query, context).equals(plan(query, context.later())));
    }

    /** All of a view's rows. */
    public Plan plan(Namespace.View view, Context context) {
        return plan(WHOLE_VIEW, context.within(_ -> Optional.of(view)));
    }

    /** Gives all of the table's columns, in order and of their own types. Any of RETURNING follow. NOT NULL is left to the writer. */
    public Plan plan(Statement.Insert insert, Context context) {
        if (insert.onConflict().isPresent()) {
            return planUpsert(insert, context).rows();
        }
        return DeepStack.call(() -> plan(insert, context, new Parameters(insert.parts(), context.parameters())));
    }

    /**
     * The table's rows for further runs of an INSERT that has been planned, one for each list of values. Empty unless it has one row
     * of bare parameters, and no others. It stops before the first list that is not a row of sound constants.
     */
    public Optional<Batch> rowsOfRepeats(Statement.Insert insert, Context context, Iterable<List<Parameter>> repeats) {
        List<Integer> numbers = insert.parts().parameters();
        if (!(insert.source().tree() instanceof QueryNode.ValuesList values)
                || values.rows().size() != 1
                || values.rows().getFirst().size() != numbers.size()
                || Set.copyOf(numbers).size() != numbers.size()) {
            return Optional.empty();
        }
        Supplier<Optional<Batch>> rows = () -> {
            Iterator<List<Parameter>> each = repeats.iterator();
            Parameters[] current = {new Parameters(insert.parts(), context.parameters())};
            Binding binding = binding(
                    context,
                    occurrence -> current[0].term(occurrence),
                    Binding.Purpose.PLAN,
                    Optional.empty(),
                    NaturalOrders.ignored());
            return ParameterRows.bindEach(binding, values, insert.table(), insert.columns(), () -> {
                boolean hasNext = each.hasNext();
                if (hasNext) {
                    current[0] = new Parameters(insert.parts(), each.next());
                }
                return hasNext;
            });
        };
        return DeepStack.call(() ->
                SessionZone.during(context.timeZone(), () -> SessionZone.inPrepared(context.preparedIn(), rows::get)));
    }

    /** For an INSERT whose rows the gateway settles, as with ON CONFLICT. */
    public UpsertBinder.Upsert planUpsert(Statement.Insert insert, Context context) {
        return DeepStack.call(() -> planUpsert(insert, context, new Parameters(insert.parts(), context.parameters())));
    }

    /** The condition of a CHECK for this statement, over all the table's columns. */
    public Expression conditionOf(Namespace.Default check, Table table, Context context) {
        return DeepStack.call(() -> SessionZone.during(
                context.timeZone(),
                () -> RowFormulas.check(
                        binding(
                                context,
                                _ -> new TypedExpression.Untyped(null),
                                Binding.Purpose.PLAN,
                                Optional.empty(),
                                NaturalOrders.ignored()),
                        check,
                        table)));
    }

    /** The WHERE of a COPY, over a whole row of its table. */
    public Expression filterOf(Namespace.Default where, Table table, Context context) {
        return DeepStack.call(() -> SessionZone.during(
                context.timeZone(),
                () -> RowFormulas.filter(
                        binding(
                                context,
                                _ -> new TypedExpression.Untyped(null),
                                Binding.Purpose.PLAN,
                                Optional.empty(),
                                NaturalOrders.ignored()),
                        where,
                        table,
                        tree -> resolved(tree, resolver(tree, context)))));
    }

    /** The types that a CHECK's quoted constants take, by where each ends in its text. It stops at the first error of type. */
    public Map<Integer, Type> typesOfConstants(Namespace.Default check, Table table, Context context) {
        Map<Integer, Type> types = new HashMap<>();
        return DeepStack.call(() -> SessionZone.during(context.timeZone(), () -> {
            rehearse(_ -> new TypedExpression.Untyped(null), context, rehearsal -> {
                rehearsal.tellOfConstants((literal, type) -> {
                    if (literal.span().isInText()) {
                        types.put(literal.span().end() - RowFormulas.BEFORE_CHECK.length(), type);
                    }
                });
                RowFormulas.check(rehearsal, check, table);
            });
            return types;
        }));
    }

    /** See {@link ConversionBinder}. Each target has the text of its value. */
    public Plan planConversion(Table before, Table after, List<Column> targets, List<String> values, Context context) {
        return DeepStack.call(() -> {
            Statement.Query row = (Statement.Query) Statements.parse("VALUES (" + String.join(", ", values) + ")");
            QueryNode.ValuesList tree = (QueryNode.ValuesList) resolved(row, context);
            return guarded(
                    row,
                    context,
                    () -> NaturalOrders.bind(natural -> ConversionBinder.plan(
                            binding(context, new Parameters(row, List.of()), natural), before, after, targets, tree)));
        });
    }

    /** Gives a row for each change: see {@link CorrectionBinder}. */
    public Plan plan(Statement.Correct statement, Context context) {
        return DeepStack.call(() -> plan(statement, context, new Parameters(statement.parts(), context.parameters())));
    }

    /** Ignores the parameters' values. Their list may be short. */
    public Description describe(Statement.Query query, Context context) {
        return DeepStack.call(() -> {
            Parameters parameters = Parameters.withoutValues(query, context.parameters());
            List<Column> columns = plan(query, context, parameters).columns();
            return new Description(parameters.types(), columns);
        });
    }

    public Description describe(Statement.Correct statement, Context context) {
        return DeepStack.call(() -> {
            Parameters parameters = Parameters.withoutValues(statement.parts(), context.parameters());
            Plan plan = plan(statement, context, parameters);
            return new Description(parameters.types(), CorrectionBinder.returned(plan, statement.correction()));
        });
    }

    public Description describe(Statement.Insert insert, Context context) {
        return DeepStack.call(() -> {
            Parameters parameters = Parameters.withoutValues(insert.parts(), context.parameters());
            if (insert.onConflict().isPresent()) {
                List<Column> returned =
                        planUpsert(insert, context, parameters).action().returned();
                return new Description(parameters.types(), returned);
            }
            List<Column> columns = plan(insert, context, parameters).columns();
            int width = targetOf(insert, context, parameters).table().columns().size();
            return new Description(parameters.types(), columns.subList(width, columns.size()));
        });
    }

    /**
     * Binds a query whose parameters have no types, and tells what type each occurrence is asked to have, counting from zero.
     * It gets past as many errors of type as it can, and raises none.
     */
    public Map<Integer, Type> rehearse(Statement.Query query, Context context) {
        return DeepStack.call(() -> SessionZone.during(context.timeZone(), () -> {
            Map<Integer, Type> types = new HashMap<>();
            rehearse(
                    occurrence -> new TypedExpression.Untyped(null, type -> types.put(occurrence, type), true),
                    context,
                    rehearsal -> QueryBinder.rehearse(rehearsal, resolved(query, context)));
            return types;
        }));
    }

    /**
     * Binds a stored query in order to spell it anew.
     *
     * @param function present if the query is the body of one
     * @param writtenIn the context's zone, or empty to leave its times as they are
     */
    public PortableText portable(
            String query,
            boolean hasOldGrammar,
            Optional<SqlFunction> function,
            Optional<Zone> writtenIn,
            Predicate<RelationName> isOverloaded,
            Context context) {
        return DeepStack.call(() -> SessionZone.during(context.timeZone(), () -> {
            QueryNode tree = UserAggregates.inStored(
                    stored(query, hasOldGrammar),
                    context.names(),
                    name -> context.aggregates().apply(name).isPresent());
            PortableText text = new PortableText(query, tree, writtenIn, isOverloaded);
            rehearse(_ -> new TypedExpression.Untyped(null), context, rehearsal -> text.bind(rehearsal, function));
            return text;
        }));
    }

    /** Checks the body and the defaults of a new function. */
    public FunctionDescription describe(String name, SqlFunction.Head head, Statement.Query body, Context context) {
        return DeepStack.call(() -> SessionZone.during(context.timeZone(), () -> {
            Binding binding = binding(
                    context,
                    _ -> new TypedExpression.Untyped(null),
                    Binding.Purpose.DESCRIPTION,
                    Optional.empty(),
                    NaturalOrders.ignored());
            try {
                FunctionBody.checkDefaults(binding, head);
                boolean isFormula = FunctionBody.check(binding, name, head, resolved(body, context));
                return new FunctionDescription(described(head.results(), binding.lookups()), isFormula);
            } catch (LocatedError inBody) {
                throw inBody.error();
            }
        }));
    }

    /** The columns of the table that the statement makes. */
    public List<Column> columns(Statement.CreateTableAs create, Context context) {
        try {
            return columns(create.query(), context, new DeclaredScales(true));
        } catch (SqlException error) {
            if (!Binding.mayBeOfTypes(error)) {
                throw error;
            }
            // A mark may part two expressions that must be the same, as in SELECT t ... GROUP BY t::text.
            return columns(create.query(), context, new DeclaredScales(false));
        }
    }

    private List<Column> columns(Statement.Query query, Context context, DeclaredScales scales) {
        Planner marking = new Planner(scales.watching(folder));
        return DeepStack.call(() -> scales.columns(
                marking.plan(query, context, new Parameters(query, context.parameters()), Optional.of(scales))));
    }

    /** A default's value for this statement, as an expression of the column's type that reads no row. */
    public Expression valueOf(Namespace.Default saved, Column column, Context context) {
        return DeepStack.call(() -> SessionZone.during(
                context.timeZone(),
                () -> Defaults.bind(
                        binding(
                                context,
                                _ -> new TypedExpression.Untyped(null),
                                Binding.Purpose.PLAN,
                                Optional.empty(),
                                NaturalOrders.ignored()),
                        saved,
                        column)));
    }

    public ViewDescription describe(Statement.CreateView view, Context context) {
        return DeepStack.call(() -> describeView(view, context));
    }

    private ViewDescription describeView(Statement.CreateView view, Context context) {
        Binding binding = binding(context, new Parameters(view.query(), List.of()), NaturalOrders.ignored());
        List<Column> columns = new ArrayList<>(guarded(
                        view.query(), context, () -> QueryBinder.planView(binding, resolved(view.query(), context)))
                .columns());
        if (view.columns().size() > columns.size()) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "CREATE VIEW specifies more column names than columns");
        }
        for (int index = 0; index < view.columns().size(); index++) {
            columns.set(
                    index,
                    new Column(view.columns().get(index), columns.get(index).type(), true));
        }
        ColumnLists.positions(columns.stream().map(Column::name).toList(), columns, view.name());
        return described(columns, binding.lookups());
    }

    private static ViewDescription described(List<Column> columns, Lookups lookups) {
        lookups.requireStorable();
        return new ViewDescription(
                columns,
                lookups.relationsNamed(),
                lookups.functionsNamed(),
                lookups.aggregatesNamed(),
                lookups.hasAskedOfSession());
    }

    private Plan plan(Statement.Query query, Context context, Parameters parameters) {
        return plan(query, context, parameters, Optional.empty());
    }

    private Plan plan(Statement.Query query, Context context, Parameters parameters, Optional<DeclaredScales> scales) {
        QueryNode tree = resolved(query, context);
        return guarded(query, context, () -> {
            settleTypes(parameters, context, rehearsal -> QueryBinder.rehearse(rehearsal, tree));
            return NaturalOrders.bind(natural ->
                    QueryBinder.plan(binding(context, parameters::term, parameters.purpose(), scales, natural), tree));
        });
    }

    private static Optional<TreeCopy> resolver(Statement.Query query, Context context) {
        return resolver(query.tree(), context);
    }

    private static Optional<TreeCopy> resolver(QueryNode tree, Context context) {
        return UserAggregates.inStatement(
                tree, context.names(), name -> context.aggregates().apply(name).isPresent());
    }

    private static QueryNode resolved(Statement.Query query, Context context) {
        return resolved(query.tree(), resolver(query, context));
    }

    private static <T> T resolved(T part, Optional<TreeCopy> resolver) {
        return resolver.map(copy -> copy.of(part)).orElse(part);
    }

    private Namespace.Target targetOf(Statement.Insert insert, Context context, Parameters parameters) {
        return binding(context, parameters, NaturalOrders.ignored()).lookups().target(insert.table(), Privilege.INSERT);
    }

    private Plan plan(Statement.Insert insert, Context context, Parameters parameters) {
        Namespace.Target table = targetOf(insert, context, parameters);
        List<Integer> targets = ColumnLists.ordinals(insert.columns(), table.table());
        Optional<TreeCopy> resolver = resolver(insert.parts(), context);
        QueryNode parts = resolved(insert.parts().tree(), resolver);
        QueryNode source = resolved(insert.source().tree(), resolver);
        List<SelectItem> returning = resolved(insert.returning(), resolver);
        java.util.function.Function<Binding, Plan> bind = binding -> insert.returnsRows()
                ? Returning.ofInsert(binding, parts, source, returning, insert.table(), insert.columns())
                : QueryBinder.rowsFor(
                        binding, parts, table, targets, !insert.columns().isEmpty());
        return guarded(insert.parts(), context, () -> {
            settleTypes(parameters, context, bind::apply);
            return NaturalOrders.bind(natural -> bind.apply(binding(context, parameters, natural)));
        });
    }

    private UpsertBinder.Upsert planUpsert(Statement.Insert insert, Context context, Parameters parameters) {
        Optional<TreeCopy> resolver = resolver(insert.parts(), context);
        QueryNode parts = resolved(insert.parts().tree(), resolver);
        QueryNode source = resolved(insert.source().tree(), resolver);
        Optional<OnConflict> onConflict = insert.onConflict().map(clause -> resolved(clause, resolver));
        List<SelectItem> returning = resolved(insert.returning(), resolver);
        AtomicReference<UpsertBinder.Upsert> last = new AtomicReference<>();
        java.util.function.Function<Binding, Plan> bind = binding -> {
            UpsertBinder.Upsert upsert = new UpsertBinder(binding, parts, insert.table(), onConflict)
                    .bind(source, insert.columns(), returning);
            last.set(upsert);
            return upsert.rows();
        };
        Plan rows = guarded(insert.parts(), context, () -> {
            settleTypes(parameters, context, bind::apply);
            return NaturalOrders.bind(natural -> bind.apply(binding(context, parameters, natural)));
        });
        return new UpsertBinder.Upsert(rows, last.get().action(), last.get().givenColumns());
    }

    private Plan plan(Statement.Correct statement, Context context, Parameters parameters) {

        Optional<TreeCopy> resolver = resolver(statement.parts(), context);
        QueryNode parts = resolved(statement.parts().tree(), resolver);
        Correction correction = resolved(statement.correction(), resolver);
        java.util.function.Function<Binding, Plan> bind = binding -> CorrectionBinder.plan(binding, correction, parts);
        return guarded(statement.parts(), context, () -> {
            settleTypes(parameters, context, bind::apply);
            return NaturalOrders.bind(natural -> bind.apply(binding(context, parameters, natural)));
        });
    }

    /** If a rehearsal's error is a true one, binding the statement raises it again. */
    private void settleTypes(Parameters parameters, Context context, Consumer<Binding> bind) {
        parameters.settleTypes(terms -> rehearse(terms, context, bind));
    }

    private void rehearse(IntFunction<TypedExpression> terms, Context context, Consumer<Binding> bind) {
        try {
            bind.accept(binding(context, terms, Binding.Purpose.REHEARSAL, Optional.empty(), NaturalOrders.ignored()));
        } catch (SqlException | LocatedError failure) {
            if (!Binding.mayBeOfTypes(
                    failure instanceof LocatedError located ? located.error() : (SqlException) failure)) {
                throw failure;
            }
        }
    }

    private Binding binding(Context context, Parameters parameters, NaturalOrders natural) {
        return binding(context, parameters::term, parameters.purpose(), Optional.empty(), natural);
    }

    private Binding binding(
            Context context,
            IntFunction<TypedExpression> parameters,
            Binding.Purpose purpose,
            Optional<DeclaredScales> scales,
            NaturalOrders natural) {
        Lookups lookups = new Lookups(
                new Namespace.Asker(context.user(), context.names()), Planner::stored, context.aggregates());
        return new Binding(
                lookups,
                parameters,
                purpose,
                new Library(
                        lookups::user,
                        lookups::sessionUser,
                        context.backendPid(),
                        context.now(),
                        context.statementStart(),
                        folder,
                        scales),
                context.seed(),
                natural,
                folder);
    }

    private static QueryNode stored(String query, boolean hasOldGrammar) {
        return ((Statement.Query) (hasOldGrammar ? Statements.parseOldView(query) : Statements.parse(query))).tree();
    }

    private static Plan guarded(Statement.Query query, Context context, Supplier<Plan> binding) {
        try {
            Plan plan =
                    SessionZone.during(context.timeZone(), () -> SessionZone.inPrepared(context.preparedIn(), binding));
            PlanSize.check(plan);
            countReads(plan, 0);
            return plan;
        } catch (LocatedError located) {
            throw located.placed();
        }
    }

    private static int countReads(Plan plan, int before) {
        int reads = before + (plan instanceof Plan.Scan ? 1 : 0);
        if (reads > MOST_READS) {
            throw new SqlException(
                    SqlState.RESOURCE_LIMIT,
                    "The statement reads tables in more than %,d places, counting each use of a WITH query. Store a part with CREATE TABLE AS."
                            .formatted(MOST_READS));
        }
        for (Plan input : plan.inputs()) {
            reads = countReads(input, reads);
        }
        return reads;
    }
}
