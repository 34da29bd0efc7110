package dev.tideline.sql.parse;

import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.FrameClause;
import dev.tideline.sql.tree.FrameClause.Bound;
import dev.tideline.sql.tree.FrameClause.Form;
import dev.tideline.sql.tree.QueryNode.Select;
import dev.tideline.sql.tree.SortItem;
import dev.tideline.sql.tree.WindowNode;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Windows and their frames. */
final class WindowGrammar {
    private static final Set<String> UNITS = Set.of("rows", "range", "groups");

    private WindowGrammar() {}

    static WindowNode afterOver(Tokens tokens) {
        Token first = tokens.peek();
        return first.is("(")
                ? window(tokens)
                : new WindowNode(Keywords.name(tokens), true, List.of(), List.of(), null, Spans.from(first, tokens));
    }

    /** One entry of a WINDOW clause. */
    static Select.NamedWindow definition(Tokens tokens) {
        String name = Keywords.name(tokens);
        tokens.expect("as");
        return new Select.NamedWindow(name, window(tokens));
    }

    private static WindowNode window(Tokens tokens) {
        Token first = tokens.peek();
        tokens.expect("(");
        String base = seesBase(tokens) ? tokens.name() : null;
        List<ExpressionNode> partition =
                tokens.accept("partition", "by") ? ExpressionGrammar.expressions(tokens) : List.of();
        List<SortItem> order = OrderGrammar.orderBy(tokens);
        FrameClause frame = tokens.peek().isOneOf(UNITS) ? frame(tokens) : null;
        tokens.expect(")");
        return new WindowNode(base, false, partition, order, frame, Spans.from(first, tokens));
    }

    /** The words that start a window's clauses are not reserved, so what follows one tells whether it is a name. */
    private static boolean seesBase(Tokens tokens) {
        Token second = tokens.peek(1);
        return tokens.peek().isOneOf(UNITS)
                ? second.is(")") || second.is("order") || second.isOneOf(UNITS)
                : Keywords.seesName(tokens) && !tokens.sees("partition", "by");
    }

    private static FrameClause frame(Tokens tokens) {
        Token first = tokens.peek();
        FrameClause.Unit unit = tokens.acceptOneOf(FrameClause.Unit.values()).orElseThrow();
        boolean hasEnd = tokens.accept("between");
        Bound start = bound(tokens);
        Bound end = new Bound(Form.CURRENT_ROW, null);
        if (hasEnd) {
            tokens.expect("and");
            end = bound(tokens);
        }
        FrameClause.Exclusion exclusion = tokens.accept("exclude")
                ? tokens.acceptOneOf(FrameClause.Exclusion.values())
                        .orElseThrow(() -> tokens.peek().syntaxError())
                : FrameClause.Exclusion.NO_OTHERS;
        return new FrameClause(unit, start, end, exclusion, Spans.from(first, tokens));
    }

    private static Bound bound(Tokens tokens) {
        Optional<Form> fixed = tokens.acceptOneOf(Form.UNBOUNDED_PRECEDING, Form.CURRENT_ROW, Form.UNBOUNDED_FOLLOWING);
        if (fixed.isPresent()) {
            return new Bound(fixed.get(), null);
        }
        ExpressionNode offset = ExpressionGrammar.expression(tokens);
        return new Bound(
                tokens.acceptOneOf(Form.PRECEDING, Form.FOLLOWING)
                        .orElseThrow(() -> tokens.peek().syntaxError()),
                offset);
    }
}
