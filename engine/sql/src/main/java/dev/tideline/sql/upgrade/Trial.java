package dev.tideline.sql.upgrade;

import dev.tideline.algebra.AggregateFunction.Defined;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Column;
import dev.tideline.columns.Interval;
import dev.tideline.columns.Type;
import dev.tideline.columns.Zone;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import dev.tideline.plan.estimate.ZoneRanges;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import dev.tideline.sql.bind.Namespace;
import dev.tideline.sql.syntax.Lexer;
import dev.tideline.sql.syntax.Token;
import java.math.BigInteger;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Binds a text by today's rules, in a zone other than UTC, and notes what in it may differ from an earlier dialect. */
final class Trial {
    enum Trait {
        /** It converts between a moment and a local time. */
        USES_ZONE,
        /** It adds hours to a moment, or subtracts moments. */
        COUNTS_HOURS,
        PRINTS_MOMENT,
        COMPUTES_NUMERIC,
        PRINTS_NUMERIC
    }

    private static final String NAME = "system.view_on_trial";

    private final Set<Trait> traits = EnumSet.noneOf(Trait.class);
    private final List<Column> columns;

    /** Expressions are seen on their way to the folder, since a constant keeps no trace of what made it. */
    Trial(String query, Planner.Context context, UnaryOperator<Expression> folder) {
        Planner watching = new Planner(expression -> {
            note(expression);
            return folder.apply(expression);
        });
        Plan plan = watching.plan(reader(), asView(query, context));
        noteSeries(plan);
        this.columns = plan.columns();
    }

    /** The types that the occurrences of a view's parameters are asked to have. */
    static Map<Integer, Type> rehearse(String query, Planner.Context context, UnaryOperator<Expression> folder) {
        return new Planner(folder).rehearse(reader(), asView(query, context));
    }

    private static Statement.Query reader() {
        return (Statement.Query) Statements.parse("SELECT * FROM " + NAME);
    }

    /** The binder forgives a view some mistakes that earlier builds accepted. */
    private static Planner.Context asView(String query, Planner.Context context) {
        return new Planner.Context(
                _ -> Optional.of(new Namespace.View(
                        NAME,
                        query,
                        List.of(),
                        true,
                        Optional.empty(),
                        context.names(),
                        List.of(),
                        aggregatesIn(query, context),
                        Optional.empty(),
                        Optional.empty())),
                context.aggregates(),
                List.of(),
                context.user(),
                context.now(),
                context.statementStart(),
                context.seed(),
                Zone.ofId("Europe/London"));
    }

    static Map<String, Defined> aggregatesIn(String query, Planner.Context context) {
        return Lexer.tokens(query).stream()
                .filter(Token::isName)
                .map(Token::text)
                .distinct()
                .flatMap(name -> context.aggregates().apply(name).stream())
                .collect(Collectors.toMap(aggregate -> aggregate.definition().name(), aggregate -> aggregate));
    }

    boolean has(Trait trait) {
        return traits.contains(trait);
    }

    List<Column> columns() {
        return columns;
    }

    /** The step of a series is never folded. */
    private void noteSeries(Plan plan) {
        if (plan instanceof Plan.Recursion recursion && recursion.step() instanceof Plan.Project step) {
            step.expressions().forEach(this::note);
        }
        plan.inputs().forEach(this::noteSeries);
    }

    private void note(Expression expression) {
        if (!(expression instanceof Call(Function function, List<Expression> arguments, Type type))
                || arguments.isEmpty()) {
            return;
        }
        Cancellation.check();
        arguments.forEach(this::note);
        Type from = arguments.getFirst().type();
        if (function == Function.SHIFT_IN_ZONE
                || ZoneRanges.convertedTime(expression).isPresent()) {
            traits.add(Trait.USES_ZONE);
        }
        if ((function == Function.SHIFT_IN_ZONE && mayHaveHours(arguments.get(1)))
                || ((function == Function.ADD || function == Function.SUBTRACT) && from.equals(Type.TIMESTAMPTZ))) {
            traits.add(Trait.COUNTS_HOURS);
        }
        if (type.isNumeric()) {
            traits.add(Trait.COMPUTES_NUMERIC);
        }
        if (function == Function.CAST_IN_ZONE
                && (from.element().equals(Type.TIMESTAMPTZ) || type.element().equals(Type.TIMESTAMPTZ))) {
            traits.add(Trait.PRINTS_MOMENT);
        }
        if (function == Function.CAST && from.isNumeric() && type.equals(Type.TEXT)) {
            traits.add(Trait.PRINTS_NUMERIC);
        }
        if (arguments.stream()
                .anyMatch(argument ->
                        argument instanceof Literal && argument.type().equals(Type.TIMESTAMPTZ))) {
            traits.add(Trait.USES_ZONE);
        }
    }

    private static boolean isWholeMultiple(Call interval) {
        return interval.function() == Function.INTERVAL_MULTIPLY
                && interval.arguments().getLast() instanceof Call factor
                && factor.function() == Function.CAST
                && factor.arguments().getFirst().type().isInteger();
    }

    private static boolean mayHaveHours(Expression interval) {
        if (interval instanceof Call call && (call.function() == Function.INTERVAL_NEGATE || isWholeMultiple(call))) {
            return mayHaveHours(call.arguments().getFirst());
        }
        return !(interval instanceof Literal(BigInteger packed, Type _))
                || Interval.unpack(packed).micros() != 0;
    }
}
