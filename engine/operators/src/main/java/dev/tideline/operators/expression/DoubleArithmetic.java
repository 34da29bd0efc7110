package dev.tideline.operators.expression;

import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.plan.Function;
import java.util.Arrays;

/** Arithmetic on doubles. As in PostgreSQL, finite operands may neither overflow nor underflow to zero. */
final class DoubleArithmetic extends Evaluator {
    private final Function function;
    private final Evaluator left;
    private final Evaluator right;

    DoubleArithmetic(Function function, Evaluator left, Evaluator right) {
        this.function = function;
        this.left = left;
        this.right = right;
    }

    @Override
    Vector evaluate(ActiveRows input) {
        int size = input.size();
        DoubleVector first = (DoubleVector) left.evaluate(input);
        DoubleVector second = (DoubleVector) right.evaluate(input);
        boolean[] nulls = Masks.either(first.nulls(), second.nulls(), size);
        double[] result = compute(first.values(), second.values(), size);
        for (int i = 0; i < size; i++) {
            if ((result[i] == 0 || !Double.isFinite(result[i])) && !Masks.isSet(nulls, i)) {
                check(first.values()[i], second.values()[i], result[i]);
            }
        }
        return new DoubleVector(result, nulls, size);
    }

    private double[] compute(double[] first, double[] second, int size) {
        double[] result = new double[size];
        switch (function) {
            case ADD -> {
                for (int i = 0; i < size; i++) {
                    result[i] = first[i] + second[i];
                }
            }
            case SUBTRACT -> {
                for (int i = 0; i < size; i++) {
                    result[i] = first[i] - second[i];
                }
            }
            case MULTIPLY -> {
                for (int i = 0; i < size; i++) {
                    result[i] = first[i] * second[i];
                }
            }
            case DIVIDE -> {
                for (int i = 0; i < size; i++) {
                    result[i] = first[i] / second[i];
                }
            }
            default -> Arrays.setAll(result, i -> first[i] % second[i]);
        }
        return result;
    }

    private void check(double first, double second, double result) {
        if ((function == Function.DIVIDE || function == Function.MODULO) && second == 0 && !Double.isNaN(first)) {
            throw Exact.divisionByZero();
        }
        boolean scales = function == Function.MULTIPLY || function == Function.DIVIDE;
        boolean underflows = scales && result == 0 && first != 0 && second != 0;
        if (Double.isFinite(first) && Double.isFinite(second) && (underflows || Double.isInfinite(result))) {
            throw Exact.outOfRange(Type.DOUBLE);
        }
    }
}
