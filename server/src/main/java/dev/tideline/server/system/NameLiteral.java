package dev.tideline.server.system;

import dev.tideline.columns.Cancellation;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.StringLiteral;
import dev.tideline.sql.tree.SyntaxNode;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** A quoted name that PostgreSQL would turn into an OID as it stored the expression. */
record NameLiteral(String type, StringLiteral text) {
    private static final Set<String> TYPES = Set.of("regclass", "regnamespace", "regrole");
    /** The catalog's other functions also take a text, which PostgreSQL too looks up at each call. */
    private static final Set<String> TAKE_REGCLASS = Set.of(
            "pg_relation_size",
            "pg_table_size",
            "pg_total_relation_size",
            "pg_indexes_size",
            "pg_partition_ancestors",
            "pg_relation_is_publishable");

    /** The last in the text comes first. */
    static List<NameLiteral> in(String query) {
        Set<NameLiteral> found = new TreeSet<>(
                Comparator.comparingInt(literal -> -literal.text().span().start()));
        Deque<SyntaxNode> nodes = new ArrayDeque<>(List.of(((Statement.Query) Statements.parse(query)).tree()));
        while (!nodes.isEmpty()) {
            SyntaxNode node = nodes.remove();
            Cancellation.check();
            of(node).filter(literal -> TYPES.contains(literal.type())
                            && !literal.text().value().matches("\\d+|-"))
                    .ifPresent(found::add);
            nodes.addAll(node.children());
        }
        return List.copyOf(found);
    }

    private static Optional<NameLiteral> of(SyntaxNode node) {
        if (node instanceof ExpressionNode.Cast cast
                && cast.type().dimensions() == 0
                && cast.value() instanceof StringLiteral text) {
            return Optional.of(new NameLiteral(cast.type().name().name(), text));
        }
        if (node instanceof ExpressionNode.FunctionCall call
                && call.arguments().size() == 1
                && call.arguments().getFirst() instanceof StringLiteral text) {
            return Optional.of(new NameLiteral(TAKE_REGCLASS.contains(call.name()) ? "regclass" : call.name(), text));
        }
        return Optional.empty();
    }
}
