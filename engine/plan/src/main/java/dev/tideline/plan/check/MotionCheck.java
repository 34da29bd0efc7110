package dev.tideline.plan.check;

import dev.tideline.algebra.Motion;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Function;
import dev.tideline.plan.check.RuleTable.Relation;
import java.util.List;

/**
 * Works out by the {@link RuleTable} how expressions move, and which conditions keep their truth.
 *
 * @param finite whether moving doubles may be taken for ordinary numbers
 * @param neverNull whether no moving column starts as NULL
 */
record MotionCheck(List<Motion> claimed, boolean finite, boolean neverNull) {
    boolean keeps(boolean truth, Expression condition) {
        // A boolean value is true when it is above FALSE.
        if (RuleTable.keeps(Relation.ABOVE, truth, motion(condition), Motion.FIXED)) {
            return true;
        }
        if (!(condition instanceof Call(Function function, List<Expression> arguments, Type _))) {
            return false;
        }
        Motion left = motion(arguments.getFirst());
        Motion right = motion(arguments.getLast());
        return switch (function) {
            case NOT -> keeps(!truth, arguments.getFirst());
            case AND, OR -> arguments.stream().allMatch(argument -> keeps(truth, argument));
            case GREATER, GREATER_OR_EQUAL -> RuleTable.keeps(Relation.ABOVE, truth, left, right);
            case LESS, LESS_OR_EQUAL -> RuleTable.keeps(Relation.BELOW, truth, left, right);
            case EQUAL -> RuleTable.keeps(Relation.SAME, truth, left, right);
            case IS_NOT_NULL -> truth && left != Motion.UNKNOWN;
            default -> false;
        };
    }

    Motion motion(Expression expression) {
        return switch (expression) {
            case Literal _ -> Motion.FIXED;
            case Reference reference -> claimed.get(reference.column());
            case Call call ->
                motion(call, call.arguments().stream().map(this::motion).toList());
        };
    }

    private Motion motion(Call call, List<Motion> arguments) {
        // Only a USING KEY skips rows that fail, and its query fails after all if a row that it keeps is one of them.
        if (call.function() == Function.SUCCEEDS || arguments.stream().allMatch(Motion.FIXED::equals)) {
            return Motion.FIXED;
        }
        Motion first = arguments.getFirst();
        Motion last = arguments.getLast();
        boolean onNumbers = isNumber(call) && call.arguments().stream().allMatch(this::isNumber);
        Motion slope = OrderCheck.slope(call);
        if (slope == Motion.RISING || slope == Motion.FALLING && onNumbers) {
            Motion variable = arguments.get(OrderCheck.variable(call));
            return slope == Motion.RISING ? variable : RuleTable.negate(variable);
        }
        if (call.function() == Function.LEAST || call.function() == Function.GREATEST) {
            // As in Greatest.v. A fixed argument may be infinite, and the result would then not be finite throughout.
            boolean skipsNulls = !neverNull;
            Motion allowed = call.function() == Function.LEAST ? Motion.FALLING : Motion.RISING;
            return skipsNulls && finite && call.type().layout() == Type.Layout.DOUBLE
                    ? Motion.UNKNOWN
                    : arguments.stream().reduce(skipsNulls ? allowed : Motion.FIXED, RuleTable::add);
        }
        if (!onNumbers) {
            return Motion.UNKNOWN;
        }
        return switch (call.function()) {
            case CAST -> first;
            case ADD -> RuleTable.add(first, last);
            case SUBTRACT -> RuleTable.add(first, RuleTable.negate(last));
            case MULTIPLY ->
                call.arguments().stream().anyMatch(factor -> Checker.signOf(factor) == 0)
                        ? RuleTable.add(first, last)
                        : Motion.UNKNOWN;
            default -> Motion.UNKNOWN;
        };
    }

    /** Dates and timestamps are counts of days and microseconds. */
    private boolean isNumber(Expression expression) {
        return switch (expression.type().kind()) {
            case SMALLINT, INTEGER, BIGINT, DECIMAL, NUMERIC, DATE, TIMESTAMP, TIMESTAMPTZ -> true;
            case DOUBLE, REAL -> finite;
            case BOOLEAN,
                    TEXT,
                    INTERVAL,
                    TIME,
                    UUID,
                    BYTEA,
                    JSON,
                    JSONB,
                    GEOMETRY,
                    GEOGRAPHY,
                    BPCHAR,
                    ENUM,
                    ARRAY,
                    RECORD,
                    OID,
                    REGCLASS,
                    REGTYPE,
                    REGPROC,
                    REGNAMESPACE,
                    REGROLE,
                    CHAR,
                    INT2VECTOR,
                    OIDVECTOR,
                    PLACED_ELEMENT -> false;
        };
    }
}
