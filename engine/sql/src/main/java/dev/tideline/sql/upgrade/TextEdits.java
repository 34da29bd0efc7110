package dev.tideline.sql.upgrade;

import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import dev.tideline.sql.tree.Span;
import dev.tideline.sql.tree.SyntaxNode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Puts text around parts of a query, and leaves the rest as it was written. */
final class TextEdits {
    private final String query;
    private final SyntaxNode tree;
    private final NavigableMap<Integer, String> insertions = new TreeMap<>();

    TextEdits(String query, boolean hasOldGrammar) {
        this.query = query;
        this.tree =
                ((Statement.Query) (hasOldGrammar ? Statements.parseOldView(query) : Statements.parse(query))).tree();
    }

    /** Each comes before those inside it. */
    <T extends SyntaxNode> List<T> find(Class<T> kind) {
        Map<List<Integer>, T> found = new LinkedHashMap<>();
        Deque<SyntaxNode> pending = new ArrayDeque<>(List.of(tree));
        while (!pending.isEmpty()) {
            SyntaxNode node = pending.remove();
            if (kind.isInstance(node) && node.span().isInText()) {
                found.putIfAbsent(List.of(node.span().start(), node.span().end()), kind.cast(node));
            }
            pending.addAll(node.children());
        }
        return List.copyOf(found.values());
    }

    /** A part must be enclosed before those inside it. */
    void enclose(Span part, String before, String after) {
        insertions.merge(part.start(), before, String::concat);
        insertions.merge(part.end(), after, (outer, inner) -> inner + outer);
    }

    String edited() {
        StringBuilder text = new StringBuilder(query);
        insertions.descendingMap().forEach(text::insert);
        return text.toString();
    }
}
