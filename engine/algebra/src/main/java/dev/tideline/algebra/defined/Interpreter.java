package dev.tideline.algebra.defined;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;

/** Runs a definition's formulas. A state is an array with a number or null for each field. */
public final class Interpreter {
    private interface Code {
        Ratio run(Ratio[] variables);
    }

    private final List<Code> lift;
    private final List<Code> merge;
    private final Code finalizer;

    public Interpreter(Definition definition) {
        this.lift = definition.lift().stream().map(Interpreter::compile).toList();
        this.merge = definition.merge().stream().map(Interpreter::compile).toList();
        this.finalizer = compile(definition.finalizer());
    }

    public Ratio[] lift(Ratio[] row) {
        return run(lift, row);
    }

    /** The first state may be null, for no rows. So that is the identity, whatever the formulas say. */
    public Ratio[] merge(Ratio[] first, Ratio[] second) {
        if (first == null) {
            return second;
        }
        Ratio[] both = Arrays.copyOf(first, 2 * first.length);
        System.arraycopy(second, 0, both, first.length, second.length);
        return run(merge, both);
    }

    public Ratio result(Ratio[] state) {
        return finalizer.run(state);
    }

    private static Ratio[] run(List<Code> fields, Ratio[] variables) {
        Ratio[] state = new Ratio[fields.size()];
        Arrays.setAll(state, field -> fields.get(field).run(variables));
        return state;
    }

    private static Code compile(Formula formula) {
        return switch (formula) {
            case Formula.Constant(String text) -> {
                Ratio value = text == null ? null : Ratio.parse(text);
                yield _ -> value;
            }
            case Formula.Variable(int index) -> variables -> variables[index];
            case Formula.Apply apply ->
                compile(
                        apply.operation(),
                        apply.operands().stream().map(Interpreter::compile).toList());
        };
    }

    private static Code compile(Formula.Operation operation, List<Code> operands) {
        Code first = operands.getFirst();
        Code last = operands.getLast();
        return switch (operation) {
            case ADD -> strict(first, last, Ratio::plus);
            case SUBTRACT -> strict(first, last, (a, b) -> a.plus(b.negated()));
            case MULTIPLY -> strict(first, last, Ratio::times);
            case DIVIDE -> strict(first, last, Ratio::over);
            case LESS -> strict(first, last, (a, b) -> truth(a.compareTo(b) < 0));
            case EQUAL -> strict(first, last, (a, b) -> truth(a.compareTo(b) == 0));
            case ABS -> strict(first, a -> a.sign() < 0 ? a.negated() : a);
            case TO_DOUBLE -> strict(first, a -> Ratio.of(BigDecimal.valueOf(a.toDouble())));
            case IS_NULL -> variables -> truth(first.run(variables) == null);
            case AND ->
                variables -> {
                    Ratio a = first.run(variables);
                    Ratio b = isFalse(a) ? a : last.run(variables);
                    return a == null && !isFalse(b) ? null : b;
                };
            case IF ->
                variables -> {
                    Ratio condition = first.run(variables);
                    return (condition == null || isFalse(condition) ? last : operands.get(1)).run(variables);
                };
            case COALESCE -> variables -> first.run(variables) instanceof Ratio a ? a : last.run(variables);
            case GREATEST -> both(first, last, (a, b) -> a == null || b != null && a.compareTo(b) < 0 ? b : a);
            case NULLIF -> both(first, last, (a, b) -> a != null && b != null && a.compareTo(b) == 0 ? null : a);
        };
    }

    private static Code strict(Code operand, UnaryOperator<Ratio> operation) {
        return variables -> operand.run(variables) instanceof Ratio a ? operation.apply(a) : null;
    }

    private static Code strict(Code first, Code last, BinaryOperator<Ratio> operation) {
        return both(first, last, (a, b) -> a == null || b == null ? null : operation.apply(a, b));
    }

    private static Code both(Code first, Code last, BinaryOperator<Ratio> operation) {
        return variables -> operation.apply(first.run(variables), last.run(variables));
    }

    private static boolean isFalse(Ratio value) {
        return value != null && value.sign() == 0;
    }

    private static Ratio truth(boolean value) {
        return value ? Ratio.ONE : Ratio.ZERO;
    }
}
