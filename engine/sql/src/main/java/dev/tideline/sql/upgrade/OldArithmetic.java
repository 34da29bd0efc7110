package dev.tideline.sql.upgrade;

import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.Span;
import dev.tideline.sql.tree.SyntaxNode;
import dev.tideline.sql.typing.FixedDecimals;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;

/** Spells the operators and casts of a view from before NUMERIC as {@link FixedDecimals}, which round where it did. */
final class OldArithmetic {
    private static final Set<String> OPERATORS = Set.of("+", "-", "*", "/");

    private final String text;

    /** How many calls begin, and end, before each character. */
    private final int[] opening;

    private final int[] closing;
    private final BitSet operators = new BitSet();
    private final Set<SyntaxNode> seen = Collections.newSetFromMap(new IdentityHashMap<>());

    private OldArithmetic(String text) {
        this.text = text;
        this.opening = new int[text.length() + 1];
        this.closing = new int[text.length() + 1];
    }

    static String respelled(String stored, String function) {
        OldArithmetic view = new OldArithmetic(Statements.split(stored).getFirst());
        view.mark(((Statement.Query) Statements.parseOldView(view.text)).tree());
        return view.written(function);
    }

    private void mark(SyntaxNode node) {
        if (!seen.add(node)) {
            return;
        }
        Span span = node.span();
        if (node instanceof ExpressionNode.Infix infix
                && OPERATORS.contains(infix.operator())
                && text.startsWith(infix.operator(), span.caret())) {
            operators.set(span.caret());
            enclose(span);
        } else if (node instanceof ExpressionNode.Cast cast
                && cast.type().name().isOpenDecimal()
                && span.isInText()) {
            enclose(span);
        }
        node.children().forEach(this::mark);
    }

    private void enclose(Span span) {
        opening[span.start()]++;
        closing[span.end()]++;
    }

    private String written(String function) {
        StringBuilder out = new StringBuilder();
        for (int at = 0; at < text.length(); at++) {
            out.repeat(" " + function + "(", opening[at]);
            out.append(operators.get(at) ? ", '" + text.charAt(at) + "'," : text.substring(at, at + 1));
            out.repeat(")", closing[at + 1]);
        }
        return out.toString();
    }
}
