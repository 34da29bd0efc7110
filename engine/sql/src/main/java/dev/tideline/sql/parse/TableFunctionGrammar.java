package dev.tideline.sql.parse;

import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.FromNode;
import dev.tideline.sql.tree.FromNode.Aliased;
import dev.tideline.sql.tree.FromNode.TableFunction;
import dev.tideline.sql.tree.Span;
import java.util.List;

/** A function in FROM, or several in a ROWS FROM. Its alias may give its columns types as well as names. */
final class TableFunctionGrammar {
    private TableFunctionGrammar() {}

    static boolean seesFunction(Tokens tokens) {
        return tokens.sees("rows", "from", "(") || CallGrammar.seesCall(tokens);
    }

    static FromNode function(Tokens tokens) {
        Token first = tokens.peek();
        List<TableFunction.Member> members = tokens.accept("rows", "from")
                ? tokens.list(() ->
                        new TableFunction.Member(call(tokens), tokens.accept("as") ? definitions(tokens) : List.of()))
                : List.of(new TableFunction.Member(call(tokens), List.of()));
        boolean withOrdinality = tokens.accept("with", "ordinality");
        Span span = Spans.from(first, tokens);
        boolean onlyDefines = tokens.peek(1).is("(") && tokens.accept("as");
        String alias = onlyDefines ? null : FromGrammar.alias(tokens);
        if (onlyDefines || (alias != null && tokens.sees("(") && tokens.peek(2).isName())) {
            if (members.size() > 1 || !members.getFirst().columns().isEmpty()) {
                throw tokens.peek().syntaxError();
            }
            members = List.of(new TableFunction.Member(members.getFirst().call(), definitions(tokens)));
        }
        FromNode function = new TableFunction(members, withOrdinality, span);
        return alias == null
                ? function
                : new Aliased(function, alias, Keywords.names(tokens), Spans.from(first, tokens));
    }

    private static ExpressionNode call(Tokens tokens) {
        if (!CallGrammar.seesCall(tokens)) {
            throw tokens.peek().syntaxError();
        }
        return CallGrammar.call(tokens);
    }

    private static List<TableFunction.ColumnDefinition> definitions(Tokens tokens) {
        if (!tokens.sees("(")) {
            throw tokens.peek().syntaxError();
        }
        return tokens.list(() -> new TableFunction.ColumnDefinition(Keywords.name(tokens), TypeGrammar.type(tokens)));
    }
}
