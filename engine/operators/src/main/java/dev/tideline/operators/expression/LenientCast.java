package dev.tideline.operators.expression;

import dev.tideline.columns.Tentative;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.columns.Zone;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Function;
import java.util.List;

/** TRY_CAST of a column of texts. Bad ones may be common there, so it reads each by itself, where a TRY would search for them. */
final class LenientCast extends Evaluator {
    private final Type type;
    private final Evaluator texts;
    private final Zone zone;

    LenientCast(Call attempt) {
        this.type = attempt.type();
        List<Expression> arguments = ((Call) attempt.arguments().getFirst()).arguments();
        this.texts = new ColumnValue(((Reference) arguments.getFirst()).column());
        this.zone = arguments.getLast() instanceof Literal(String id, Type _) ? Zone.ofId(id) : Zone.USUAL;
    }

    static boolean suits(Call call) {
        return call.function() == Function.TRY
                && ((Literal) call.arguments().getLast()).value() == null
                && call.type().layout() != Type.Layout.TEXT
                && call.arguments().getFirst() instanceof Call cast
                && (cast.function() == Function.CAST
                        || (cast.function() == Function.CAST_IN_ZONE
                                && cast.arguments().getLast() instanceof Literal))
                && cast.arguments().getFirst() instanceof Reference column
                && column.type().equals(Type.TEXT);
    }

    @Override
    Vector evaluate(ActiveRows input) {
        Vector source = texts.evaluate(input);
        VectorBuilder result = new VectorBuilder(type);
        for (int row = 0; row < input.size(); row++) {
            if (source.isNull(row) || !tryToAdd(Utf8Span.of(source, row), result)) {
                result.addNull();
            }
        }
        return result.build();
    }

    private boolean tryToAdd(Utf8Span text, VectorBuilder result) {
        // An error costs as much as a hundred values, so the usual marks of a missing number are known by sight.
        boolean isWord =
                text.length() == 0 || ((type.isInteger() || type.isDecimal()) && text.bytes()[text.to() - 1] > '9');
        return !isWord
                && Tentative.value(() -> {
                            type.parse(text.bytes(), text.from(), text.to(), result, zone);
                            return true;
                        })
                        .isPresent();
    }
}
