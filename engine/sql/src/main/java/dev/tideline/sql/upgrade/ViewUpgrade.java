package dev.tideline.sql.upgrade;

import dev.tideline.columns.Column;
import dev.tideline.columns.DeepStack;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.columns.wire.Dialects;
import dev.tideline.plan.Expression;
import dev.tideline.plan.function.QuotingFunctions;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import dev.tideline.sql.bind.Binding;
import dev.tideline.sql.bind.Namespace;
import dev.tideline.sql.typing.FixedDecimals;
import dev.tideline.sql.upgrade.Trial.Trait;
import dev.tideline.sql.upgrade.ViewText.Call;
import dev.tideline.sql.upgrade.ViewText.Span;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Translates a view of an earlier dialect into today's SQL, with the same types and meaning, so that the binder knows only one
 * dialect. The result depends on nothing but the view and the columns of what it reads.
 */
public final class ViewUpgrade {
    public sealed interface Outcome {}

    public record Kept(String query) implements Outcome {}

    public record Lost(String reason) implements Outcome {
        static Lost ofType(String column, Type was, Type is) {
            return new Lost("its column %s was of type %s, and would now be %s".formatted(column, was, is));
        }
    }

    /** A cast changes the types of the calls around it, as in a sum of sums. This bounds such nesting. */
    private static final int MOST_REHEARSALS = 32;

    private final ViewText text;
    private final int dialect;
    private final List<Column> recorded;
    private final Planner.Context context;
    private final UnaryOperator<Expression> folder;
    private boolean computesNumeric;

    private ViewUpgrade(
            String query,
            int dialect,
            List<Column> recorded,
            Planner.Context context,
            UnaryOperator<Expression> folder) {
        this.text = new ViewText(
                query,
                function -> OldCalls.mayChange(function, dialect),
                name -> context.aggregates().apply(name).isPresent());
        this.dialect = dialect;
        this.recorded = recorded;
        this.context = context;
        this.folder = folder;
    }

    /**
     * Translates one view.
     *
     * @param recorded the columns that the view was saved with
     * @param context must give other stored views as tables
     */
    public static Outcome of(
            String query,
            int dialect,
            List<Column> recorded,
            Planner.Context context,
            UnaryOperator<Expression> folder) {
        return DeepStack.call(() -> unlessRefused(() -> {
            boolean hasOldGrammar = dialect <= Dialects.IMITATED_ZONES;
            String unnamed = OldSelects.respelled(query, hasOldGrammar);
            if (dialect == Dialects.UNNAMED_STARS) {
                return new Kept(unnamed);
            }
            String rounded = OldConstants.withRoundedDoubles(unnamed, hasOldGrammar);
            if (dialect == Dialects.ROUNDED_DOUBLES) {
                return new Kept(rounded);
            }
            String bare = OldAggregateCalls.withoutCatalog(
                    rounded, name -> context.aggregates().apply(name).isPresent());
            if (dialect == Dialects.AGGREGATES_IN_CATALOG) {
                return WithdrawnForms.outcome(withOldArrays(bare, context, folder), recorded);
            }
            String withCalls = dialect <= Dialects.FIXED_QUOTIENTS ? OldArithmetic.withPowersAsCalls(bare) : bare;
            ViewUpgrade plain = new ViewUpgrade(withCalls, dialect, recorded, context, folder);
            Outcome outcome = plain.translate();
            return plain.computesNumeric && dialect <= Dialects.FIXED_QUOTIENTS
                    ? new ViewUpgrade(
                                    OldArithmetic.respelled(withCalls, plain.text.builtIn(FixedDecimals.NAME)),
                                    dialect,
                                    recorded,
                                    context,
                                    folder)
                            .translate()
                    : outcome;
        }));
    }

    /** Translates only some types and withdrawn forms, which is all that has changed since there have been defaults. */
    public static String ofDefault(
            String query, int dialect, Planner.Context context, UnaryOperator<Expression> folder) {
        return DeepStack.call(() -> {
            String rounded = OldConstants.withRoundedDoubles(query, false);
            if (dialect == Dialects.ROUNDED_DOUBLES) {
                return rounded;
            }
            WithdrawnFormTrial trial = withOldArrays(rounded, context, folder);
            return WithdrawnForms.outcome(trial, List.of()) instanceof Kept kept ? kept.query() : trial.query();
        });
    }

    private static WithdrawnFormTrial withOldArrays(
            String query, Planner.Context context, UnaryOperator<Expression> folder) {
        return OldConstants.withJoinedArrays(OldVectors.asArrays(new WithdrawnFormTrial(query, context, folder)));
    }

    private Outcome translate() {
        List<Call> sums =
                text.calls().stream().filter(call -> call.name().equals("sum")).toList();
        if (dialect == Dialects.INTEGER_SUMS) {
            return translate(Set.copyOf(sums));
        }
        Outcome plain = translate(Set.of());
        if (plain instanceof Kept || binds(Set.of()) || !binds(Set.copyOf(sums))) {
            return plain;
        }
        // It has lost its origin in an earlier upgrade, after which a sum was a BIGINT only where nothing else would
        // do.
        Set<Call> needed = new HashSet<>(sums);
        for (Call sum : sums) {
            needed.remove(sum);
            if (!binds(needed)) {
                needed.add(sum);
            }
        }
        return translate(needed);
    }

    private Outcome translate(Set<Call> integerSums) {
        return unlessRefused(() -> {
            boolean followsZone = dialect == Dialects.IMITATED_ZONES
                    && trial(respelled(integerSums, false)).has(Trait.COUNTS_HOURS)
                    && !readsStartOfQuery();
            String query = respelled(integerSums, !followsZone);
            Trial trial = trial(query);
            computesNumeric = trial.has(Trait.COMPUTES_NUMERIC);
            if (trial.has(Trait.PRINTS_MOMENT)) {
                return new Lost("it makes a text of a time that now has a time zone");
            }
            if (trial.has(Trait.PRINTS_NUMERIC) && dialect <= Dialects.FIXED_QUOTIENTS) {
                return new Lost("it makes a text of a number that now has other digits");
            }
            if (trial.has(Trait.USES_ZONE) && readsStartOfQuery()) {
                return new Lost("system.queries.started_at now has a time zone");
            }
            return withRecordedTypes(query, trial.columns(), followsZone);
        });
    }

    private boolean readsStartOfQuery() {
        return text.mentions("system") && text.mentions("queries") && text.mentions("started_at");
    }

    private boolean binds(Set<Call> integerSums) {
        return unlessRefused(() -> {
                    String query = respelled(integerSums, true);
                    trial(query);
                    return new Kept(query);
                })
                instanceof Kept;
    }

    private Trial trial(String query) {
        return new Trial(query, context, folder);
    }

    private String respelled(Set<Call> integerSums, boolean datesAreLocal) {
        Map<Span, Type> types = Map.of();
        for (int count = 0; count < MOST_REHEARSALS; count++) {
            OldCalls calls = new OldCalls(text, dialect, types, integerSums, datesAreLocal, this::constantOrZero);
            types = argumentTypes(calls);
            if (types.equals(calls.types())) {
                return text.rewritten(calls);
            }
        }
        throw SqlException.notSupported("Such deep nesting in a view of an earlier release");
    }

    private long constantOrZero(String number) {
        try {
            if (!trial("SELECT " + number).columns().getFirst().type().isInteger()) {
                return 0;
            }
            Expression value = new Planner(folder)
                    .valueOf(
                            new Namespace.Default(number, context.timeZone()),
                            new Column("constant", Type.BIGINT, true),
                            context);
            return value instanceof Expression.Literal(Long integer, Type _) ? integer : 0;
        } catch (SqlException error) {
            if (!Binding.mayBeOfTypes(error)) {
                throw error;
            }
            return 0;
        }
    }

    /** Puts each argument into {@code coalesce(argument, $n)}, where the parameter is asked to have its type. */
    private Map<Span, Type> argumentTypes(OldCalls calls) {
        List<Span> probed = new ArrayList<>();
        String probing = text.rewritten(new ViewText.Rewrite() {
            @Override
            public String argument(Call call, int index, String argument) {
                if (text.isUntyped(call.arguments().get(index))) {
                    return calls.argument(call, index, argument);
                }
                probed.add(call.arguments().get(index));
                return calls.argument(call, index, "coalesce(" + argument + ", $" + probed.size() + ")");
            }

            @Override
            public String call(Call call, String written) {
                return calls.call(call, written);
            }
        });
        Statement.Query query = (Statement.Query) Statements.parseOldView(probing);
        Map<Span, Type> types = new HashMap<>();
        Trial.rehearse(probing, context, folder)
                .forEach((occurrence, type) ->
                        types.put(probed.get(query.parameters().get(occurrence) - 1), type));
        return types;
    }

    /** A star over a system table may also have gained columns. */
    private Outcome withRecordedTypes(String query, List<Column> today, boolean followsZone) {
        if (today.size() < recorded.size()) {
            return new Lost("it now has fewer columns");
        }
        List<String> names = recorded.stream()
                .map(column -> QuotingFunctions.delimited(column.name()))
                .toList();
        List<String> outputs = new ArrayList<>();
        for (int index = 0; index < recorded.size(); index++) {
            String name = names.get(index);
            Type was = recorded.get(index).type();
            Type is = today.get(index).type();
            if (was.equals(is) || (was.isNumeric() && is.isNumeric())) {
                outputs.add(name);
            } else if (was.equals(Type.TIMESTAMP) && is.equals(Type.TIMESTAMPTZ)) {
                outputs.add(followsZone ? OldCalls.cast(name, was) : OldCalls.inUtc(text, name));
            } else if (differOnlyInDigits(was, is)) {
                outputs.add(OldCalls.cast(name, was));
            } else {
                return Lost.ofType(name, was, is);
            }
        }
        return new Kept(
                outputs.equals(names) && today.size() == recorded.size()
                        ? query
                        : "SELECT " + String.join(", ", outputs) + " FROM (\n" + query + "\n) AS saved ("
                                + String.join(", ", names) + ")");
    }

    /** Integers that now have fractions were divided otherwise, which no rounding undoes. */
    private static boolean differOnlyInDigits(Type was, Type is) {
        boolean areNumbers = Stream.of(was, is).allMatch(type -> type.isNumber() || type.equals(Type.REAL));
        return areNumbers
                && (!was.isInteger() || is.isInteger() || (is.kind() == Type.Kind.DECIMAL && is.scale() == 0));
    }

    /** A cancel or a shortage says nothing of the view, and is passed on. */
    private static Outcome unlessRefused(Supplier<Outcome> attempt) {
        try {
            return attempt.get();
        } catch (SqlException error) {
            if (!Binding.mayBeOfTypes(error)) {
                throw error;
            }
            return new Lost(String.valueOf(error.getMessage()));
        }
    }
}
