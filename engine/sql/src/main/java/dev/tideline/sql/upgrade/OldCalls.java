package dev.tideline.sql.upgrade;

import dev.tideline.columns.Type;
import dev.tideline.columns.wire.Dialects;
import dev.tideline.plan.Casts;
import dev.tideline.sql.typing.FixedDecimals;
import dev.tideline.sql.upgrade.ViewText.Call;
import dev.tideline.sql.upgrade.ViewText.Span;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Spells the calls of an earlier dialect so that they have their old types today.
 *
 * @param types those of the calls' arguments, as far as they are known
 * @param integerSums the sums that were BIGINTs if their arguments are
 * @param datesAreLocal whether a function that takes either kind of timestamp took a date for a plain one
 * @param constants gives an expression's value if it is a constant integer, and otherwise zero
 */
record OldCalls(
        ViewText view,
        int dialect,
        Map<Span, Type> types,
        Set<Call> integerSums,
        boolean datesAreLocal,
        ToLongFunction<String> constants)
        implements ViewText.Rewrite {
    private static final int MOST_FACTORS = 8;
    private static final Set<String> CLOCKS =
            Set.of("now", "current_timestamp", "statement_timestamp", "transaction_timestamp", "clock_timestamp");
    private static final Set<String> MEANS =
            Set.of("avg", "variance", "var_pop", "var_samp", "stddev", "stddev_pop", "stddev_samp");
    private static final Set<String> ROOTS = Set.of("sqrt", "exp", "ln", "log", "log10", "power", "pow");
    private static final Set<String> OTHERS = Set.of(
            "sum",
            "localtimestamp",
            "current_date",
            "to_timestamp",
            "to_char",
            "date_trunc",
            "date_bin",
            "age",
            "generate_series");

    /** Gives a mean so many digits that rounding it a second time does no harm. */
    private static final String LONG_ONE = "1." + "0".repeat(60) + " ";

    static boolean mayChange(String function, int dialect) {
        return CLOCKS.contains(function)
                || OTHERS.contains(function)
                || (dialect <= Dialects.FIXED_QUOTIENTS && MEANS.contains(function))
                || tookDoubles(function, dialect);
    }

    @Override
    public String argument(Call call, int index, String text) {
        Span argument = call.arguments().get(index);
        if (tookDoubles(call.name(), dialect)) {
            return argumentOfRoot(call, index, text);
        }
        if (fixedMean(call).isPresent()) {
            return "(" + text + ") * " + LONG_ONE;
        }
        if (call.name().equals("to_timestamp") && index == 1) {
            return text + ", 'UTC'";
        }
        if (call.name().equals("to_char") && Type.DATE.equals(types.get(argument))) {
            // It would become a moment, and some zones skip a midnight.
            return cast(text, Type.TIMESTAMP);
        }
        boolean becomesMoment = takesEitherTimestamp(call, index)
                && (view.isUntyped(argument) || Type.DATE.equals(types.get(argument)));
        String time = becomesMoment && datesAreLocal ? cast(text, Type.TIMESTAMP) : text;
        return call.name().equals("age") && call.arguments().size() == 1 ? today() + ", " + time : time;
    }

    @Override
    public String call(Call call, String text) {
        if (wasDouble(call.name(), dialect)) {
            return hasArgument(call, Casts::isExact) ? cast(text, Type.DOUBLE) : text;
        }
        Optional<Type> fixed = fixedMean(call);
        if (fixed.isPresent()) {
            return cast(text, fixed.get());
        }
        return switch (call.name()) {
            case "sum" ->
                integerSums.contains(call) && hasArgument(call, Type.BIGINT::equals) ? cast(text, Type.BIGINT) : text;
            case "current_date" -> today() + endOfLine(text);
            case "localtimestamp" -> inUtc("now()") + endOfLine(text);
            case "to_timestamp" -> inUtc(text);
            default -> CLOCKS.contains(call.name()) ? inUtc(text) : text;
        };
    }

    /** The output keeps its name through this. */
    static String cast(String value, Type type) {
        return "CAST(" + value + " AS " + type + ")";
    }

    private String inUtc(String moment) {
        return inUtc(view, moment);
    }

    static String inUtc(ViewText view, String moment) {
        return view.builtIn("timezone") + "('UTC', " + moment + ")";
    }

    private String today() {
        return cast(inUtc("now()"), Type.DATE);
    }

    private static String endOfLine(String replaced) {
        return replaced.contains("\n") ? "\n" : "";
    }

    private static boolean wasDouble(String function, int dialect) {
        return dialect <= Dialects.INTEGER_SUMS && MEANS.contains(function);
    }

    /** The DECIMAL that a mean of exact numbers was. */
    private Optional<Type> fixedMean(Call call) {
        return dialect == Dialects.FIXED_QUOTIENTS && MEANS.contains(call.name())
                ? call.arguments().stream()
                        .findFirst()
                        .map(types::get)
                        .filter(Casts::isExact)
                        .map(argument -> FixedDecimals.ofMean(call.name(), argument))
                : Optional.empty();
    }

    private static boolean tookDoubles(String function, int dialect) {
        return dialect <= Dialects.FIXED_QUOTIENTS && ROOTS.contains(function);
    }

    /** A small whole power of a decimal was a product, of so many factors. Zero for any other call. */
    private int factors(Call call) {
        Span exponent = call.arguments().getLast();
        if (!call.name().startsWith("pow") || !hasType(call.arguments().getFirst(), Type::isDecimal)) {
            return 0;
        }
        long factors = constants.applyAsLong(view.source(exponent));
        return factors > 0 && factors <= MOST_FACTORS ? (int) factors : 0;
    }

    private String argumentOfRoot(Call call, int index, String text) {
        int factors = factors(call);
        if (factors == 0) {
            return hasType(call.arguments().get(index), Type::isDecimal) ? cast(text, Type.DOUBLE) : text;
        }
        if (hasType(
                call.arguments().getFirst(),
                base -> factors * (base.wholeDigits() + base.scale()) <= Type.MAX_PRECISION)) {
            return text;
        }
        // It was rounded at each factor.
        return index == 0
                ? (view.builtIn(FixedDecimals.NAME) + "(").repeat(factors - 1)
                        + text
                        + (", '*', " + text + ")").repeat(factors - 1)
                : "1";
    }

    private boolean takesEitherTimestamp(Call call, int index) {
        return switch (call.name()) {
            case "age" -> true;
            case "date_trunc", "date_bin" -> index > 0;
            case "generate_series" ->
                index < 2 && hasArgument(call, type -> type.isTime() || type.equals(Type.INTERVAL));
            default -> false;
        };
    }

    private boolean hasArgument(Call call, Predicate<Type> test) {
        return call.arguments().stream().anyMatch(argument -> hasType(argument, test));
    }

    private boolean hasType(Span argument, Predicate<Type> test) {
        Type type = types.get(argument);
        return type != null && test.test(type);
    }
}
