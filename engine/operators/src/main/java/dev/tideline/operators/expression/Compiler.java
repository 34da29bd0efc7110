package dev.tideline.operators.expression;

import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import java.util.ArrayList;
import java.util.List;

/** Chooses an evaluator for each part of an expression. */
final class Compiler {
    private final boolean byDictionary;

    /** @param byDictionary whether parts that read just one text column may work on its dictionary */
    Compiler(boolean byDictionary) {
        this.byDictionary = byDictionary;
    }

    Evaluator compile(Expression expression) {
        return switch (expression) {
            case Reference reference -> new ColumnValue(reference.column());
            case Literal literal -> new Constant(literal);
            case Call call -> {
                List<Reference> read = byDictionary ? references(call) : List.of();
                yield read.size() == 1 && read.getFirst().type().equals(Type.TEXT)
                        ? new ByDictionary(read.getFirst().column(), new Compiler(false).compileCall(call))
                        : compileCall(call);
            }
        };
    }

    private Evaluator compileCall(Call written) {
        Call call = ExactArithmetic.withLiteralsScaled(written);
        List<Evaluator> arguments = new ArrayList<>(call.arguments().size());
        for (Expression argument : call.arguments()) {
            arguments.add(compile(argument));
        }
        return switch (call.function()) {
            case AND -> new Connective(false, arguments);
            case OR -> new Connective(true, arguments);
            case NOT, IS_NULL, IS_NOT_NULL, IS_TRUE -> new TruthTest(call.function(), arguments.getFirst());
            case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL, NOT_DISTINCT ->
                ComparisonEvaluator.of(call, arguments.get(0), arguments.get(1));
            case IN -> new Membership(call, arguments.getFirst());
            case ADD, SUBTRACT, MULTIPLY, DIVIDE, ORDERLY_DIVIDE, MODULO ->
                call.type().equals(Type.DOUBLE)
                        ? new DoubleArithmetic(call.function(), arguments.get(0), arguments.get(1))
                        : new ExactArithmetic(call, arguments.get(0), arguments.get(1));
            case NEGATE, ABS, SIGN, ROUND, TRUNC, FLOOR, CEIL -> NumberFunctions.rounding(call, arguments);
            case BIT_AND, BIT_OR, BIT_XOR -> NumberFunctions.bitwise(call, arguments);
            case GCD ->
                new RowByRow(
                        call.type(),
                        arguments,
                        values -> NumberFunctions.gcd((long) values[0], (long) values[1], call.type()));
            case SQRT, POWER, EXP, LN, LOG10, LOG ->
                call.type().equals(Type.DOUBLE)
                        ? NumberFunctions.powers(call, arguments)
                        : DecimalPowers.of(call, arguments);
            case CBRT, SIN, COS, TAN, ASIN, ACOS, ATAN, SINH, COSH, TANH ->
                NumberFunctions.onDoubles(call.function(), arguments.getFirst());
            case ATAN2 ->
                new RowByRow(
                        Type.DOUBLE, arguments, values -> StrictMath.atan2((double) values[0], (double) values[1]));
            case CAST -> CastEvaluators.of(call.arguments().getFirst().type(), call.type(), arguments.getFirst());
            case SATURATING_CAST ->
                CastEvaluators.saturating(call.arguments().getFirst().type(), call.type(), arguments.getFirst());
            case EXACT_CAST ->
                CastEvaluators.unrounded(call.arguments().getFirst().type(), call.type(), arguments);
            case CASE, COALESCE ->
                PlainDefault.suits(call, arguments) ? new PlainDefault(arguments) : new Choice(call, arguments);
            case GREATEST, LEAST -> new GreatestOrLeast(call, arguments);
            case ONLY_VALUE -> new OnlyValue(arguments.get(0), arguments.get(1));
            case SUCCEEDS -> new Success(arguments.getFirst());
            case DATE_TRUNC, EXTRACT, ADD_MONTHS, MAKE_DATE, TO_CHAR, TO_TIMESTAMP -> TimeFunctions.of(call, arguments);
            case MAKE_INTERVAL,
                    ELAPSED,
                    AGE,
                    SHIFT,
                    INTERVAL_ADD,
                    INTERVAL_NEGATE,
                    INTERVAL_MULTIPLY,
                    INTERVAL_DIVIDE,
                    INTERVAL_FIELD -> new RowByRow(call.type(), arguments, IntervalFunctions.of(call.function()));
            case TO_LOCAL, TO_MOMENT, SATURATING_TO_MOMENT, SHIFT_IN_ZONE, TRUNCATE_IN_ZONE, CAST_IN_ZONE ->
                ZoneFunctions.of(call, arguments);
            case RANDOM -> new Chance(arguments);
            case PARTITION_OF -> new PartitionOf(call, arguments);
            case SORT_KEY -> new SortKeyText(call, arguments.getFirst());
            case REGEXP_EXTRACT -> new RowByRow(Type.TEXT, arguments, new RegularExpressions()::extract);
            case LIKE -> new Like(arguments);
            case REGEXP_LIKE -> new RowByRow(Type.BOOLEAN, arguments, new RegularExpressions()::like);
            case REGEXP_REPLACE -> new RowByRow(Type.TEXT, arguments, new RegularExpressions()::replace);
            case CONCAT,
                    LENGTH,
                    OCTET_LENGTH,
                    LOWER,
                    UPPER,
                    INITCAP,
                    REVERSE,
                    SUBSTRING,
                    LEFT,
                    RIGHT,
                    STRPOS,
                    STARTS_WITH,
                    REPLACE,
                    SPLIT_PART,
                    LTRIM,
                    RTRIM,
                    LPAD,
                    RPAD,
                    REPEAT,
                    ASCII,
                    CHR,
                    TRANSLATE,
                    MD5 ->
                FixedSlice.of(call, arguments.getFirst())
                        .orElseGet(() -> new RowByRow(call.type(), arguments, TextFunctions.of(call.function())));
        };
    }

    /** The different columns that an expression reads. */
    static List<Reference> references(Expression expression) {
        List<Reference> found = new ArrayList<>();
        collect(expression, found);
        return found;
    }

    private static void collect(Expression expression, List<Reference> found) {
        if (expression instanceof Call call) {
            for (Expression argument : call.arguments()) {
                collect(argument, found);
            }
        } else if (expression instanceof Reference reference && !found.contains(reference)) {
            found.add(reference);
        }
    }
}
