package dev.tideline.sql.upgrade;

import dev.tideline.columns.Type;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.ExpressionNode.Infix;
import dev.tideline.sql.tree.Span;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** Gives a view's quoted constants and NULLs the types that they had in earlier dialects. */
final class OldConstants {
    private OldConstants() {}

    /** What was rounded to digits was a double. */
    static String withRoundedDoubles(String query, boolean hasOldGrammar) {
        TextEdits text = new TextEdits(query, hasOldGrammar);
        for (FunctionCall call : text.find(FunctionCall.class)) {
            if (List.of("round", "trunc").contains(call.name())
                    && call.arguments().size() == 2
                    && isUntyped(call.arguments().getFirst())) {
                cast(text, call.arguments().getFirst(), Type.DOUBLE);
            }
        }
        return text.edited();
    }

    /** What was joined to a TIME or a JSON was an array of those. Each cast may change the types around it. */
    static WithdrawnFormTrial withJoinedArrays(WithdrawnFormTrial trial) {
        TextEdits text = new TextEdits(trial.query(), false);
        IdentityHashMap<Span, ExpressionNode> constantBeside = new IdentityHashMap<>();
        for (Infix join : text.find(Infix.class)) {
            if (join.operator().equals("||") && isUntyped(join.left()) != isUntyped(join.right())) {
                boolean isFirst = isUntyped(join.left());
                ExpressionNode other = isFirst ? join.right() : join.left();
                // No join gives a TIME or a JSON, and probes would nest too deeply in a long chain.
                if (!(other instanceof Infix inner && inner.operator().equals("||"))) {
                    constantBeside.put(other.span(), isFirst ? join.left() : join.right());
                }
            }
        }
        Map<Span, Type> types = trial.typesOf(constantBeside.keySet());
        constantBeside.forEach((other, constant) -> {
            Type type = types.get(other);
            if (Type.TIME.equals(type) || Type.JSON.equals(type)) {
                cast(text, constant, Type.arrayOf(type));
            }
        });
        String edited = text.edited();
        return edited.equals(trial.query()) ? trial : withJoinedArrays(trial.of(edited));
    }

    private static boolean isUntyped(ExpressionNode node) {
        return node instanceof ExpressionNode.StringLiteral || node instanceof ExpressionNode.NullLiteral;
    }

    private static void cast(TextEdits text, ExpressionNode constant, Type type) {
        text.enclose(constant.span(), "(CAST(", " AS " + type + "))");
    }
}
