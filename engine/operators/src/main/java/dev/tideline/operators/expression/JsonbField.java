package dev.tideline.operators.expression;

import dev.tideline.columns.JsonbPath;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Function;
import dev.tideline.plan.function.JsonFunctions;
import java.util.ArrayList;
import java.util.List;

/** A chain such as {@code detail -> 'to' ->> 'city'}, with constant keys, in one pass over each value. */
final class JsonbField extends Evaluator {
    private final Evaluator document;
    private final JsonbPath path;
    private final boolean asText;

    /** @param call one that {@link #suits} */
    JsonbField(Call call, Compiler compiler) {
        List<String> keys = new ArrayList<>();
        Expression inner = call;
        while (inner instanceof Call step && suits(step)) {
            keys.add((String) ((Literal) step.arguments().get(1)).value());
            inner = step.arguments().getFirst();
        }
        this.document = compiler.compile(inner);
        this.path = new JsonbPath(keys.reversed());
        this.asText = call.function() == Function.JSON_PART_TEXT;
    }

    static boolean suits(Call call) {
        return (call.function() == Function.JSON_PART || call.function() == Function.JSON_PART_TEXT)
                && call.arguments().getFirst().type().equals(Type.JSONB)
                && call.arguments().get(1) instanceof Literal key
                && key.value() instanceof String;
    }

    @Override
    Vector evaluate(ActiveRows input) {
        Vector documents = document.evaluate(input);
        VectorBuilder out = new VectorBuilder(Type.TEXT);
        RowPace pace = new RowPace();
        long bytes = 0;
        for (int row = 0; row < input.size(); row++) {
            Utf8Span value = null;
            if (!documents.isNull(row)) {
                Utf8Span json = Utf8Span.of(documents, row);
                pace.advance(json.length());
                value = asText ? JsonFunctions.asText(path.find(json)) : path.find(json);
            }
            if (value == null) {
                out.addNull();
            } else {
                bytes += value.length();
                BatchTooLargeException.check(bytes, input.size());
                out.addText(value.bytes(), value.from(), value.length());
            }
        }
        return out.build();
    }
}
