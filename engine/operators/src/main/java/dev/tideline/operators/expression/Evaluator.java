package dev.tideline.operators.expression;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Scratchpad;
import dev.tideline.columns.Tentative;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.operators.state.SizeHint;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Function;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * Computes an expression for a batch of rows at a time. Only the columns that the expression names
 * are touched, and a value under a NULL never raises an error. One thread at a time.
 */
public abstract class Evaluator {
    private static final Batch ONE_ROW = new Batch(1, List.of());

    /** A plan is kept and sent whole. A longer text is better made where it is needed. */
    private static final int LONGEST_FOLDED = 1 << 16;

    private static final Set<Function> ARITHMETIC =
            EnumSet.of(Function.ADD, Function.SUBTRACT, Function.MULTIPLY, Function.DIVIDE, Function.MODULO);

    Evaluator() {}

    public static Evaluator of(Expression expression) {
        return of(expression, SizeHint.NONE);
    }

    /** @param hint of the rows that came with each dictionary */
    public static Evaluator of(Expression expression, SizeHint hint) {
        return new Compiler(true, hint).compile(expression);
    }

    /**
     * Replaces each constant part with its value. A part that fails is left as it is, since it may
     * sit in a branch that no row takes.
     */
    public static Expression fold(Expression expression) {
        if (!(expression instanceof Call call)) {
            return expression;
        }
        List<Expression> arguments = new ArrayList<>(call.arguments().size());
        for (Expression argument : call.arguments()) {
            arguments.add(fold(argument));
        }
        Call folded = new Call(call.function(), arguments, call.type());
        if (!Compiler.references(folded).isEmpty()) {
            return isSurelyNull(folded) ? new Literal(null, call.type()) : folded;
        }
        long longest = Math.max(LONGEST_FOLDED, textLength(arguments));
        return Tentative.<Expression>value(
                        () -> new Literal(of(folded).evaluate(ONE_ROW).get(0), call.type()))
                .filter(value -> !(value instanceof Literal(String text, Type _) && text.length() > longest))
                .orElse(folded);
    }

    private static long textLength(List<Expression> arguments) {
        return arguments.stream()
                .mapToLong(argument -> argument instanceof Literal(String text, Type _) ? text.length() : 0)
                .sum();
    }

    /** As in PostgreSQL, a NULL constant spares the other operand of arithmetic, which then cannot overflow. */
    private static boolean isSurelyNull(Call call) {
        return ARITHMETIC.contains(call.function())
                && call.arguments().stream()
                        .anyMatch(argument -> argument instanceof Literal literal && literal.value() == null)
                && !hasFailingConstant(call);
    }

    private static boolean hasFailingConstant(Expression folded) {
        return folded instanceof Call call
                && (Compiler.references(call).isEmpty()
                        || call.arguments().stream().anyMatch(Evaluator::hasFailingConstant));
    }

    /** @throws BatchTooLargeException if the caller should pass fewer rows at a time */
    public final Vector evaluate(Batch batch) {
        try (Scratchpad scratchpad = Scratchpad.open()) {
            return scratchpad.lasting(evaluate(batch, scratchpad));
        }
    }

    /** Likewise, but the result may last only as long as the scratchpad. */
    public final Vector evaluate(Batch batch, Scratchpad scratchpad) {
        Cancellation.check();
        return evaluate(ActiveRows.all(batch, scratchpad));
    }

    /** Writes the rows for which the expression is TRUE, in order, and returns how many. Needs room for all rows. */
    public final int select(Batch batch, int[] rowsOut) {
        try (Scratchpad scratchpad = Scratchpad.open()) {
            return select(ActiveRows.all(batch, scratchpad), rowsOut);
        } catch (BatchTooLargeException _) {
            int half = batch.size() / 2;
            int count = select(Batches.slice(batch, 0, half), rowsOut);
            int[] later = new int[batch.size() - half];
            int more = select(Batches.slice(batch, half, later.length), later);
            for (int i = 0; i < more; i++) {
                rowsOut[count++] = half + later[i];
            }
            return count;
        }
    }

    /** Roughly the memory that one of its results takes, beyond what its input does. */
    public long newBytes(Vector result) {
        return Batches.bytes(result);
    }

    /** One value for each selected row. */
    abstract Vector evaluate(ActiveRows input);

    /** There may be thousands of them. */
    static Vector[] evaluateAll(List<Evaluator> arguments, ActiveRows input) {
        Vector[] vectors = new Vector[arguments.size()];
        long bytes = 0;
        for (int index = 0; index < vectors.length; index++) {
            vectors[index] = arguments.get(index).evaluate(input);
            bytes += arguments.get(index).newBytes(vectors[index]);
            BatchTooLargeException.check(bytes, input.size());
        }
        return vectors;
    }

    /** Finds the positions, within the selection, at which the expression is TRUE. */
    int select(ActiveRows input, int[] positions) {
        LongVector truth = (LongVector) evaluate(input);
        long[] values = truth.values();
        int count = 0;
        for (int i = 0; i < input.size(); i++) {
            positions[count] = i;
            count += (int) values[i] & 1;
        }
        return Masks.dropNulls(positions, count, truth.nulls());
    }
}
