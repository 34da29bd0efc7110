package dev.tideline.sql.parse;

import dev.tideline.sql.syntax.Lexer;
import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import dev.tideline.sql.tree.ComparisonOperator;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.AtTimeZone;
import dev.tideline.sql.tree.ExpressionNode.Cast;
import dev.tideline.sql.tree.ExpressionNode.Collate;
import dev.tideline.sql.tree.ExpressionNode.Comparison;
import dev.tideline.sql.tree.ExpressionNode.Infix;
import dev.tideline.sql.tree.ExpressionNode.Logical;
import dev.tideline.sql.tree.ExpressionNode.Not;
import dev.tideline.sql.tree.ExpressionNode.NumberLiteral;
import dev.tideline.sql.tree.ExpressionNode.Prefix;
import dev.tideline.sql.tree.ExpressionNode.QuantifiedArray;
import dev.tideline.sql.tree.ExpressionNode.QuantifiedSubquery;
import dev.tideline.sql.tree.ExpressionNode.Subquery;
import dev.tideline.sql.tree.Span;
import dev.tideline.sql.tree.TypeNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Operators and their precedence. {@link OperandGrammar} reads what stands between them. */
public final class ExpressionGrammar {
    static final Set<String> QUANTIFIERS = Set.of("any", "some", "all");

    private ExpressionGrammar() {}

    public static ExpressionNode expression(Tokens tokens) {
        return tighterThan(Precedence.NONE, tokens);
    }

    /** One or more, separated by commas. */
    static List<ExpressionNode> expressions(Tokens tokens) {
        return tokens.separated(() -> expression(tokens));
    }

    /** One or more, between parentheses. */
    public static List<ExpressionNode> list(Tokens tokens) {
        tokens.expect("(");
        List<ExpressionNode> members = expressions(tokens);
        tokens.expect(")");
        return members;
    }

    /** The value of an output, whose alias may look like an operator: {@code SELECT 1 and, 2 like}. */
    static ExpressionNode output(Tokens tokens) {
        return chain(Precedence.NONE, true, tokens);
    }

    /** Reads up to the first operator that binds no more tightly than the floor. */
    static ExpressionNode tighterThan(Precedence floor, Tokens tokens) {
        return chain(floor, false, tokens);
    }

    private static ExpressionNode chain(Precedence floor, boolean mayHaveAlias, Tokens tokens) {
        tokens.descend();
        ExpressionNode left = prefixed(tokens);
        for (int length = 1; ; length++) {
            Precedence level = next(mayHaveAlias, tokens);
            if (!level.isTighterThan(floor)) {
                tokens.ascend();
                return left;
            }
            tokens.checkChain(length);
            left = switch (level) {
                case OR, AND -> logical(left, level, mayHaveAlias, tokens);
                case IS -> PredicateGrammar.is(left, tokens);
                case MEMBERSHIP -> PredicateGrammar.membership(left, tokens);
                case COMPARISON, OLD_QUANTIFIED, OTHER, SUM, PRODUCT, POWER -> infix(left, level, tokens);
                case AT_TIME_ZONE -> atTimeZone(left, tokens);
                case COLLATE -> collate(left, tokens);
                case CAST -> cast(left, tokens);
                case NONE, NOT, SIGN -> throw new IllegalStateException(level + " does not follow an operand");
            };
        }
    }

    private static Precedence next(boolean mayHaveAlias, Tokens tokens) {
        boolean isAlias = mayHaveAlias
                && Keywords.isBareAlias(tokens.peek())
                && (tokens.peek(1).is(",") || Keywords.endsSelectList(tokens.peek(1)));
        return isAlias ? Precedence.NONE : Precedence.ofNext(tokens);
    }

    private static ExpressionNode prefixed(Tokens tokens) {
        Token first = tokens.peek();
        if (tokens.accept("not")) {
            return new Not(tighterThan(Precedence.NOT, tokens), Spans.from(first, tokens));
        }
        Precedence level = Precedence.ofNext(tokens);
        if (level != Precedence.SUM && level != Precedence.OTHER) {
            return OperandGrammar.operand(tokens);
        }
        String operator = operator(tokens);
        ExpressionNode operand = tighterThan(level == Precedence.SUM ? Precedence.SIGN : level, tokens);
        // The least INTEGER and BIGINT owe their types to this.
        return first.is("-") && operand instanceof NumberLiteral number
                ? new NumberLiteral(number.value().negate(), number.isInteger(), Spans.from(first, tokens))
                : new Prefix(operator, operand, Spans.from(first, tokens));
    }

    private static ExpressionNode logical(ExpressionNode first, Precedence level, boolean mayHaveAlias, Tokens tokens) {
        Token operator = tokens.peek();
        List<ExpressionNode> operands = new ArrayList<>(List.of(first));
        while (next(mayHaveAlias, tokens) == level) {
            tokens.checkChain(operands.size());
            tokens.next();
            operands.add(tighterThan(level, tokens));
        }
        return new Logical(
                level == Precedence.AND ? Logical.Connective.AND : Logical.Connective.OR,
                List.copyOf(operands),
                Spans.from(first, operator, tokens));
    }

    private static ExpressionNode infix(ExpressionNode left, Precedence level, Tokens tokens) {
        Token place = tokens.peek();
        String operator = operator(tokens);
        if (seesQuantifier(tokens)) {
            return quantified(left, operator, place, tokens);
        }
        ExpressionNode right = tighterThan(level, tokens);
        if (level == Precedence.COMPARISON) {
            refuseAnother(level, tokens);
        }
        Span span = Spans.from(left, place, tokens);
        Optional<ComparisonOperator> comparison = ComparisonOperator.of(operator);
        return comparison.isPresent()
                ? new Comparison(comparison.get(), left, right, span)
                : new Infix(operator, left, right, span);
    }

    /** For operators that do not chain: {@code a < b < c} means neither of the things that it might. */
    static void refuseAnother(Precedence level, Tokens tokens) {
        if (Precedence.ofNext(tokens) == level && !OldViewGrammar.chainsComparisons(tokens)) {
            throw tokens.peek().syntaxError();
        }
    }

    /** A symbol, or {@code OPERATOR(schema.symbol)}. */
    static String operator(Tokens tokens) {
        boolean wrapped = tokens.accept("operator", "(");
        List<String> path = new ArrayList<>();
        while (wrapped && tokens.peek().isName()) {
            path.add(tokens.name());
            tokens.expect(".");
        }
        Token symbol = tokens.next();
        if (symbol.kind() != Token.Kind.SYMBOL
                || !Lexer.isOperator(symbol.text().charAt(0))) {
            throw symbol.syntaxError();
        }
        path.add(symbol.text());
        if (wrapped) {
            tokens.expect(")");
        }
        return CallGrammar.nameOf(path);
    }

    static boolean seesQuantifier(Tokens tokens) {
        return tokens.peek().isOneOf(QUANTIFIERS);
    }

    /** ANY, SOME or ALL and its operand, after an operator. */
    static ExpressionNode quantified(ExpressionNode left, String operator, Token place, Tokens tokens) {
        boolean all = tokens.next().is("all");
        tokens.expect("(");
        ExpressionNode right = OperandGrammar.queryOrExpression(tokens);
        tokens.expect(")");
        Span span = Spans.from(left, place, tokens);
        return right instanceof Subquery subquery
                ? new QuantifiedSubquery(left, operator, all, subquery.query(), span)
                : new QuantifiedArray(left, operator, all, right, span);
    }

    private static ExpressionNode atTimeZone(ExpressionNode value, Tokens tokens) {
        Token at = tokens.next();
        if (tokens.accept("local")) {
            return new AtTimeZone(value, null, Spans.from(value, at, tokens));
        }
        tokens.expect("time", "zone");
        return new AtTimeZone(value, tighterThan(Precedence.AT_TIME_ZONE, tokens), Spans.from(value, at, tokens));
    }

    private static ExpressionNode collate(ExpressionNode value, Tokens tokens) {
        Token collate = tokens.next();
        return new Collate(value, tokens.dottedName(), Spans.from(value, collate, tokens));
    }

    /** Most errors of a cast are about the value, so they point at that. */
    private static ExpressionNode cast(ExpressionNode value, Tokens tokens) {
        Token operator = tokens.next();
        TypeNode type = TypeGrammar.type(tokens);
        Span whole = Spans.from(value, operator, tokens);
        return new Cast(
                value, type, new Span(whole.start(), whole.end(), value.span().start()));
    }
}
