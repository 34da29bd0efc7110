package dev.tideline.sql.parse;

import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.Cast;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.ExpressionNode.NumberLiteral;
import dev.tideline.sql.tree.ExpressionNode.StringLiteral;
import dev.tideline.sql.tree.TypeNode;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The standard's calls that have keywords between their arguments. All but CAST become the plain calls that they stand for. */
final class KeywordCallGrammar {
    static final Set<String> NORMAL_FORMS = Set.of("nfc", "nfd", "nfkc", "nfkd");

    /** Each of these has a grammar of its own, which is not read. */
    private static final Set<String> XML_AND_JSON = Keywords.words("""
            json_array json_arrayagg json_objectagg json_serialize json_table xmlelement xmlexists xmlforest xmlparse xmlpi
            xmlroot xmlserialize xmltable""");

    private KeywordCallGrammar() {}

    /** What follows the opening parenthesis. Null, with nothing read, if the function has no form of its own. */
    static @Nullable ExpressionNode rest(String name, Token first, Tokens tokens) {
        if (OldViewGrammar.wasPlainCall(name, tokens)) {
            return null;
        }
        if (XML_AND_JSON.contains(name)) {
            throw first.notSupported("The function " + name);
        }
        return switch (name) {
            case "cast" -> cast(first, tokens);
            case "try_cast" -> new FunctionCall(name, List.of(cast(first, tokens)), Spans.from(first, tokens));
            case "extract" -> closed(name, extract(tokens), first, tokens);
            case "position" -> closed(name, position(tokens), first, tokens);
            case "substring" -> closed(name, substring(tokens), first, tokens);
            case "overlay" -> closed(name, overlay(tokens), first, tokens);
            case "normalize" -> closed(name, normalize(tokens), first, tokens);
            case "trim" -> closed(trimFunction(tokens), trim(tokens), first, tokens);
            case "json", "json_object" -> closed(name, withoutJsonClauses(first, tokens), first, tokens);
            case "json_exists", "json_value", "json_query" -> JsonGrammar.pathCall(name, first, tokens);
            default -> null;
        };
    }

    private static ExpressionNode closed(String name, List<ExpressionNode> arguments, Token first, Tokens tokens) {
        tokens.expect(")");
        return new FunctionCall(name, arguments, Spans.from(first, tokens));
    }

    private static ExpressionNode cast(Token first, Tokens tokens) {
        ExpressionNode value = ExpressionGrammar.expression(tokens);
        TypeNode type;
        if (OldViewGrammar.acceptSeparator(tokens, ",")) {
            type = TypeGrammar.type(new Tokens(tokens.string()));
        } else {
            tokens.expect("as");
            type = TypeGrammar.type(tokens);
        }
        tokens.expect(")");
        return new Cast(value, type, Spans.from(first, tokens));
    }

    /** {@code field FROM time}. */
    private static List<ExpressionNode> extract(Tokens tokens) {
        Token field = tokens.peek();
        if (!tokens.peek(1).is("from") || !(field.isName() || field.kind() == Token.Kind.STRING)) {
            ExpressionNode first = CallGrammar.argument(tokens);
            return OldViewGrammar.acceptSeparator(tokens, "from")
                    ? List.of(first, CallGrammar.argument(tokens))
                    : plain(first, tokens);
        }
        ExpressionNode name = new StringLiteral(tokens.next().text(), Spans.from(field, tokens));
        tokens.expect("from");
        return List.of(name, ExpressionGrammar.expression(tokens));
    }

    /** {@code part IN text}. */
    private static List<ExpressionNode> position(Tokens tokens) {
        ExpressionNode first = ExpressionGrammar.tighterThan(Precedence.MEMBERSHIP, tokens);
        return tokens.accept("in") ? List.of(ExpressionGrammar.expression(tokens), first) : plain(first, tokens);
    }

    /** {@code text FROM start FOR length}, in either order or with just one, or {@code text SIMILAR pattern ESCAPE mark}. */
    private static List<ExpressionNode> substring(Tokens tokens) {
        ExpressionNode text = CallGrammar.argument(tokens);
        if (tokens.sees("similar")) {
            return List.of(text, after("similar", tokens), after("escape", tokens));
        }
        if (tokens.sees("from")) {
            ExpressionNode start = after("from", tokens);
            return tokens.accept("for") || OldViewGrammar.acceptSeparator(tokens, ",")
                    ? List.of(text, start, ExpressionGrammar.expression(tokens))
                    : List.of(text, start);
        }
        if (tokens.sees("for")) {
            ExpressionNode length = after("for", tokens);
            return List.of(
                    text,
                    tokens.sees("from")
                            ? after("from", tokens)
                            : new NumberLiteral(BigDecimal.ONE, true, length.span()),
                    length);
        }
        return plain(text, tokens);
    }

    /** {@code text PLACING part FROM start [FOR length]}. */
    private static List<ExpressionNode> overlay(Tokens tokens) {
        ExpressionNode text = CallGrammar.argument(tokens);
        if (!tokens.sees("placing")) {
            return plain(text, tokens);
        }
        ExpressionNode part = after("placing", tokens);
        ExpressionNode start = after("from", tokens);
        return tokens.sees("for") ? List.of(text, part, start, after("for", tokens)) : List.of(text, part, start);
    }

    private static List<ExpressionNode> normalize(Tokens tokens) {
        ExpressionNode text = ExpressionGrammar.expression(tokens);
        return tokens.accept(",") ? List.of(text, normalForm(tokens)) : List.of(text);
    }

    static ExpressionNode normalForm(Tokens tokens) {
        Token form = tokens.next();
        if (!form.isOneOf(NORMAL_FORMS)) {
            throw form.syntaxError();
        }
        return new StringLiteral(form.keyword(), Spans.from(form, tokens));
    }

    private static String trimFunction(Tokens tokens) {
        if (tokens.accept("leading")) {
            return "ltrim";
        }
        return !tokens.accept("both") && tokens.accept("trailing") ? "rtrim" : "btrim";
    }

    /** {@code [characters] FROM text}, or plain arguments. */
    private static List<ExpressionNode> trim(Tokens tokens) {
        if (tokens.accept("from")) {
            return ExpressionGrammar.expressions(tokens);
        }
        ExpressionNode first = CallGrammar.argument(tokens);
        return tokens.accept("from")
                ? Stream.concat(ExpressionGrammar.expressions(tokens).stream(), Stream.of(first))
                        .toList()
                : plain(first, tokens);
    }

    /** These are plain functions too. */
    private static List<ExpressionNode> withoutJsonClauses(Token first, Tokens tokens) {
        List<ExpressionNode> arguments =
                tokens.sees(")") || tokens.sees("returning") ? List.of() : CallGrammar.arguments(tokens);
        if (!tokens.sees(")")) {
            throw first.notSupported("The function " + first.text());
        }
        return arguments;
    }

    private static ExpressionNode after(String keyword, Tokens tokens) {
        tokens.expect(keyword);
        return ExpressionGrammar.expression(tokens);
    }

    /** Arguments between commas, of which the first has been read. */
    private static List<ExpressionNode> plain(ExpressionNode first, Tokens tokens) {
        return tokens.accept(",")
                ? Stream.concat(Stream.of(first), CallGrammar.arguments(tokens).stream())
                        .toList()
                : List.of(first);
    }
}
