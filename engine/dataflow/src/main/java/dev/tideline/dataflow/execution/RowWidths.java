package dev.tideline.dataflow.execution;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.PhysicalNode;
import dev.tideline.plan.physical.PhysicalPlan;
import dev.tideline.plan.source.ScanInput;
import java.util.List;

/**
 * The bytes that a node's rows take, erring on the large side. No statistic gives the length of a column's texts,
 * so each is taken to be as long as a whole file of its table, which may hold it once for all rows. It is followed through
 * the functions that lengthen it.
 */
record RowWidths(PhysicalPlan plan) {
    /** Enough for a number, a time or a hash as text. */
    private static final int LEAST_TEXT_BYTES = 64;

    /** For a REPEAT, LPAD or RPAD whose count is no constant. */
    private static final int UNKNOWN_COUNT = 1 << 12;

    double of(PhysicalNode node) {
        long texts = texts(node);
        return (node.columns().size() - texts) * Long.BYTES + texts * textBytes(node);
    }

    /** Of its longest column of text. */
    private double textBytes(PhysicalNode node) {
        if (texts(node) == 0) {
            return 0;
        }
        double input = node.inputs().stream().mapToDouble(this::textBytes).reduce(LEAST_TEXT_BYTES, Math::max);
        return switch (node.operation()) {
            case Operation.Scan _
            when plan.scans().get(node.id()) instanceof ScanInput.Segments stored ->
                Math.max(LEAST_TEXT_BYTES, stored.largestPlainBytes());
            case Operation.Project(var project) -> longest(project.expressions(), input);
            default -> input;
        };
    }

    private static double longest(List<Expression> values, double input) {
        return values.stream()
                .filter(value -> isText(value.type()))
                .mapToDouble(value -> textBytes(value, input))
                .reduce(LEAST_TEXT_BYTES, Math::max);
    }

    private static double textBytes(Expression text, double input) {
        return switch (text) {
            case Expression.Reference _ -> input;
            case Expression.Literal(Object value, Type _) -> value instanceof String written ? written.length() : 0;
            case Expression.Call(var function, List<Expression> arguments, Type _) ->
                switch (function) {
                    case CONCAT -> textBytes(arguments.getFirst(), input) + textBytes(arguments.getLast(), input);
                    case REPEAT -> textBytes(arguments.getFirst(), input) * count(arguments.get(1));
                    case LPAD, RPAD -> count(arguments.get(1));
                    case REPLACE -> afterReplacing(arguments, leastLength(arguments.get(1)), input);
                    case REGEXP_REPLACE -> Math.max(afterReplacing(arguments, 1, input), longest(arguments, input));
                    default -> longest(arguments, input);
                };
        };
    }

    /** As if the text were nothing but matches. */
    private static double afterReplacing(List<Expression> arguments, int matchBytes, double input) {
        return textBytes(arguments.getFirst(), input) * Math.max(1, textBytes(arguments.get(2), input) / matchBytes);
    }

    private static int leastLength(Expression sought) {
        return sought instanceof Expression.Literal(String written, Type _) ? Math.max(written.length(), 1) : 1;
    }

    private static double count(Expression number) {
        return number instanceof Expression.Literal(Long value, Type _) ? Math.max(value, 0) : UNKNOWN_COUNT;
    }

    private static long texts(PhysicalNode node) {
        return node.columns().stream()
                .map(Column::type)
                .filter(RowWidths::isText)
                .count();
    }

    private static boolean isText(Type type) {
        return type.layout() == Type.Layout.TEXT;
    }
}
