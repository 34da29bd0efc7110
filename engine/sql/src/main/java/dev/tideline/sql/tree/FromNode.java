package dev.tideline.sql.tree;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One item of a FROM. */
public sealed interface FromNode extends SyntaxNode {
    /** A table, a view or a WITH query. */
    record TableName(List<String> path, Span span) implements FromNode {}

    /** {@code table AS OF COMMIT point}, or {@code AS OF TIMESTAMP}. */
    record PastTable(TableName table, boolean isCommit, ExpressionNode point, Span span) implements FromNode {}

    record DerivedTable(QueryNode query, boolean lateral, Span span) implements FromNode {}

    /** A call, or those of a ROWS FROM. It is always lateral. */
    record TableFunction(List<Member> members, boolean withOrdinality, Span span) implements FromNode {
        /** The query declares the columns of a function that returns records. */
        public record Member(ExpressionNode call, List<ColumnDefinition> columns) {}

        public record ColumnDefinition(String name, TypeNode type) {}
    }

    /** An item under another name, and perhaps new names for its first few columns. */
    record Aliased(FromNode item, String alias, List<String> columns, Span span) implements FromNode {}

    /** {@code item TABLESAMPLE method (arguments) [REPEATABLE (seed)]}. */
    record Sampled(
            FromNode item,
            String method,
            List<ExpressionNode> arguments,
            @Nullable ExpressionNode seed,
            Span span) implements FromNode {}

    record Join(Kind kind, FromNode left, FromNode right, Match match, Span span) implements FromNode {
        public enum Kind {
            INNER,
            LEFT,
            RIGHT,
            FULL
        }
    }

    /** Which pairs of rows a join matches. */
    sealed interface Match {
        record Cross() implements Match {}

        record Natural() implements Match {}

        /** Of the right rows that match, only the nearest. */
        record AsOf(Match among) implements Match {}

        record On(ExpressionNode condition) implements Match {}

        record Using(List<String> columns, @Nullable String alias) implements Match {}
    }
}
