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
import java.util.function.Predicate;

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
        return marked(stored, OldArithmetic::wasRounded).written(" " + function + "(", ", '%s',", ")");
    }

    /** Spells {@code a ^ b} as the call that it was, for {@link OldCalls}. The plus keeps its output without a name. */
    static String withPowersAsCalls(String stored) {
        return marked(
                        stored,
                        node -> node instanceof ExpressionNode.Infix infix
                                && infix.operator().equals("^"))
                .written("(+power(", ",", "))");
    }

    private static boolean wasRounded(SyntaxNode node) {
        return (node instanceof ExpressionNode.Infix infix && OPERATORS.contains(infix.operator()))
                || (node instanceof ExpressionNode.Cast cast
                        && cast.type().name().isOpenDecimal());
    }

    private static OldArithmetic marked(String stored, Predicate<SyntaxNode> isWanted) {
        OldArithmetic view = new OldArithmetic(Statements.split(stored).getFirst());
        view.mark(((Statement.Query) Statements.parseOldView(view.text)).tree(), isWanted);
        return view;
    }

    private void mark(SyntaxNode node, Predicate<SyntaxNode> isWanted) {
        if (!seen.add(node)) {
            return;
        }
        Span span = node.span();
        if (span.isInText() && isWanted.test(node)) {
            if (!(node instanceof ExpressionNode.Infix infix)) {
                enclose(span);
            } else if (text.startsWith(infix.operator(), span.caret())) {
                operators.set(span.caret());
                enclose(span);
            }
        }
        node.children().forEach(child -> mark(child, isWanted));
    }

    private void enclose(Span span) {
        opening[span.start()]++;
        closing[span.end()]++;
    }

    private String written(String open, String operator, String close) {
        StringBuilder out = new StringBuilder();
        for (int at = 0; at < text.length(); at++) {
            out.repeat(open, opening[at]);
            out.append(
                    operators.get(at)
                            ? operator.replace("%s", text.substring(at, at + 1))
                            : text.substring(at, at + 1));
            out.repeat(close, closing[at + 1]);
        }
        return out.toString();
    }
}
