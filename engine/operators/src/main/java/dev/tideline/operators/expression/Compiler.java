package dev.tideline.operators.expression;

import dev.tideline.columns.Type;
import dev.tideline.operators.pattern.RegularExpressions;
import dev.tideline.operators.state.SizeHint;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.function.Implementation;
import dev.tideline.plan.function.Implementation.IntervalKernel;
import dev.tideline.plan.function.Implementation.Kernel;
import dev.tideline.plan.function.Implementation.OfDouble;
import dev.tideline.plan.function.Implementation.OfTexts;
import dev.tideline.plan.function.Implementation.OfValues;
import dev.tideline.plan.function.Implementation.PowerKernel;
import dev.tideline.plan.function.Implementation.RoundingKernel;
import dev.tideline.plan.function.Implementation.TimeKernel;
import dev.tideline.plan.function.Implementation.ZoneKernel;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Chooses an evaluator for each part of an expression. */
final class Compiler {
    /** A dictionary may have an empty entry for its NULLs, which is a value of only these. */
    private static final Set<Type.Kind> TABULATED = EnumSet.of(Type.Kind.TEXT, Type.Kind.BYTEA, Type.Kind.ARRAY);

    private final boolean byDictionary;
    private final SizeHint hint;
    private int tabulatedParts;

    /** @param byDictionary whether parts that read just one text column may work on its dictionary */
    Compiler(boolean byDictionary, SizeHint hint) {
        this.hint = hint;
        this.byDictionary = byDictionary;
    }

    Evaluator compile(Expression expression) {
        return switch (expression) {
            case Reference reference -> new ColumnValue(reference.column());
            case Literal literal -> new Constant(literal);
            case Call call -> {
                List<Reference> read = byDictionary ? references(call) : List.of();
                yield read.size() == 1
                                && TABULATED.contains(read.getFirst().type().kind())
                        ? new ByDictionary(
                                read.getFirst().column(),
                                new Compiler(false, SizeHint.NONE).compileCall(call),
                                hint.ownPart(tabulatedParts++))
                        : compileCall(call);
            }
        };
    }

    private Evaluator compileCall(Call written) {
        if (LenientCast.suits(written)) {
            return new LenientCast(written);
        }
        if (JsonbField.suits(written)) {
            return new JsonbField(written, this);
        }
        Call call = ExactArithmetic.withLiteralsScaled(written);
        List<Evaluator> arguments = new ArrayList<>(call.arguments().size());
        for (Expression argument : call.arguments()) {
            arguments.add(compile(argument));
        }
        return InfiniteArguments.around(call, arguments, finite -> compileBody(call, finite));
    }

    private static Evaluator compileBody(Call call, List<Evaluator> arguments) {
        return switch (call.function().declaration().implementation()) {
            case Implementation.SeeingNulls _ when ArraySearch.suits(call) -> new ArraySearch(call, arguments);
            case Implementation.SeeingNulls _ when ArrayConstructor.suits(call) -> new ArrayConstructor(arguments);
            case OfValues plain -> RowByRow.of(call, arguments, plain, false);
            case Implementation.SeeingNulls(OfValues body) -> RowByRow.of(call, arguments, body, true);
            case OfTexts body -> new TextRows(call.type(), arguments, body);
            case OfDouble plain -> NumberFunctions.onDoubles(arguments.getFirst(), plain.body());
            case RoundingKernel kernel -> NumberFunctions.rounding(kernel, call, arguments);
            case PowerKernel kernel ->
                call.type().equals(Type.DOUBLE)
                        ? NumberFunctions.powers(kernel, arguments)
                        : DecimalPowers.of(kernel, call, arguments);
            case TimeKernel kernel -> TimeFunctions.of(kernel, call, arguments);
            case IntervalKernel kernel -> new RowByRow(call.type(), arguments, IntervalFunctions.of(kernel));
            case ZoneKernel kernel -> ZoneFunctions.of(kernel, call, arguments);
            case Implementation.ErrorKernel kernel -> new ErrorEvaluator(kernel, call, arguments);
            case Kernel kernel -> compileKernel(kernel, call, arguments);
        };
    }

    private static Evaluator compileKernel(Kernel kernel, Call call, List<Evaluator> arguments) {
        return switch (kernel) {
            case AND -> new Connective(false, arguments);
            case OR -> new Connective(true, arguments);
            case TRUTH_TEST -> new TruthTest(call.function(), arguments.getFirst());
            case COMPARISON ->
                RoughComparison.before(ComparisonEvaluator.of(call, arguments.get(0), arguments.get(1)), call);
            case IN -> new Membership(call, arguments.getFirst());
            case ARITHMETIC ->
                call.type().equals(Type.DOUBLE)
                        ? new DoubleArithmetic(call.function(), arguments.get(0), arguments.get(1))
                        : new ExactArithmetic(call, arguments.get(0), arguments.get(1));
            case GCD ->
                new RowByRow(
                        call.type(),
                        arguments,
                        values -> NumberFunctions.gcd((long) values[0], (long) values[1], call.type()));
            case CAST -> CastEvaluators.of(call.arguments().getFirst().type(), call.type(), arguments.getFirst());
            case SATURATING_CAST ->
                CastEvaluators.saturating(call.arguments().getFirst().type(), call.type(), arguments.getFirst());
            case EXACT_CAST ->
                CastEvaluators.unrounded(call.arguments().getFirst().type(), call.type(), arguments);
            case CHOICE ->
                PlainDefault.suits(call, arguments) ? new PlainDefault(arguments) : new Choice(call, arguments);
            case GREATEST_OR_LEAST -> new GreatestOrLeast(call, arguments);
            case ONLY_VALUE -> new OnlyValue(arguments.get(0), arguments.get(1));
            case RANDOM -> new Chance(arguments);
            case PARTITION_OF -> new PartitionOf(call, arguments);
            case SORT_KEY -> new SortKeyText(call, arguments.getFirst());
            case REGEXP_EXTRACT -> new TextRows(Type.TEXT, arguments, new RegularExpressions()::extract);
            case REGEXP_MATCH -> RowByRow.of(call, arguments, new RegularExpressions()::match, false);
            case REGEXP_SPLIT -> RowByRow.of(call, arguments, new RegularExpressions()::split, false);
            case REGEXP_MATCHES -> RowByRow.of(call, arguments, new RegularExpressions()::matches, false);
            case REGEXP_COUNT -> new TextRows(Type.INTEGER, arguments, new RegularExpressions()::count);
            case REGEXP_SUBSTR -> new TextRows(Type.TEXT, arguments, new RegularExpressions()::substring);
            case ARRAY_ELEMENT -> new ArraySubscript(call.type(), arguments);
            case NAME_OID -> ListedFacts.naming(call, arguments.getFirst());
            case LOOK_UP -> ListedFacts.lookingUp(call, arguments.getFirst());
            case OPAQUE -> arguments.getFirst();
            case LIKE -> new Like(arguments);
            case REGEXP_LIKE -> new TextRows(Type.BOOLEAN, arguments, new RegularExpressions()::like);
            case REGEXP_REPLACE -> new TextRows(Type.TEXT, arguments, new RegularExpressions()::replace);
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
