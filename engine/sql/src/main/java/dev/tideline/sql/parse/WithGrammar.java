package dev.tideline.sql.parse;

import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import dev.tideline.sql.tree.CommonTable;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.tree.QueryNode.With;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** WITH, and the clauses of a recursion: USING KEY, SEARCH and CYCLE. */
final class WithGrammar {
    static final Set<String> WRITES = Set.of("insert", "update", "delete", "merge");

    private WithGrammar() {}

    static QueryNode with(Tokens tokens) {
        UnaryOperator<QueryNode> with = clause(tokens);
        refuseWrite(tokens.peek(), "after");
        return with.apply(QueryGrammar.body(tokens));
    }

    /** Reads up to the body. What it returns is to be given that, as soon as it has been read. */
    static UnaryOperator<QueryNode> clause(Tokens tokens) {
        Token first = tokens.next();
        // The word is not reserved, so it may be the first table's name.
        boolean recursive = !tokens.peek(1).is("as") && !tokens.peek(1).is("(") && tokens.accept("recursive");
        List<CommonTable> tables = tokens.separated(() -> table(tokens));
        return body -> new With(recursive, tables, body, Spans.from(first, tokens));
    }

    private static CommonTable table(Tokens tokens) {
        Token first = tokens.peek();
        String name = Keywords.name(tokens);
        List<String> columns = Keywords.names(tokens);
        List<ExpressionNode> key = tokens.accept("using", "key") ? ExpressionGrammar.list(tokens) : List.of();
        tokens.expect("as");
        // Hints, which cannot change an answer.
        if (!tokens.accept("materialized")) {
            tokens.accept("not", "materialized");
        }
        refuseWrite(tokens.peek(1), "inside");
        QueryNode query = QueryGrammar.parenthesized(tokens);
        return new CommonTable(
                name,
                columns,
                key,
                query,
                tokens.sees("search") ? search(tokens) : null,
                tokens.sees("cycle") ? cycle(tokens) : null,
                Spans.from(first, tokens));
    }

    private static void refuseWrite(Token command, String where) {
        if (command.isOneOf(WRITES)) {
            throw command.notSupported(command.keyword() + " " + where + " WITH");
        }
    }

    private static CommonTable.Search search(Tokens tokens) {
        Token first = tokens.next();
        boolean depthFirst = tokens.sees("depth");
        tokens.expect(depthFirst ? "depth" : "breadth", "first", "by");
        List<String> columns = tokens.separated(() -> Keywords.name(tokens));
        tokens.expect("set");
        return new CommonTable.Search(depthFirst, columns, Keywords.name(tokens), Spans.from(first, tokens));
    }

    private static CommonTable.Cycle cycle(Tokens tokens) {
        Token first = tokens.next();
        List<String> columns = tokens.separated(() -> Keywords.name(tokens));
        tokens.expect("set");
        String markColumn = Keywords.name(tokens);
        List<ExpressionNode> marks = List.of();
        if (tokens.accept("to")) {
            ExpressionNode inCycle = OperandGrammar.operand(tokens);
            tokens.expect("default");
            marks = List.of(inCycle, OperandGrammar.operand(tokens));
        }
        tokens.expect("using");
        return new CommonTable.Cycle(columns, markColumn, marks, Keywords.name(tokens), Spans.from(first, tokens));
    }
}
