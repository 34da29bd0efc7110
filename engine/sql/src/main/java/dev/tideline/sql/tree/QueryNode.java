package dev.tideline.sql.tree;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query. {@code TABLE t} is the SELECT that it stands for. */
public sealed interface QueryNode extends SyntaxNode {
    /**
     * A SELECT, without the clauses of {@link Ordered}.
     *
     * @param distinct plain DISTINCT, without ON
     * @param distinctSets GROUP BY DISTINCT
     */
    record Select(
            boolean distinct,
            List<ExpressionNode> distinctOn,
            List<SelectItem> items,
            List<FromNode> from,
            @Nullable ExpressionNode where,
            List<GroupingNode> groupBy,
            boolean distinctSets,
            @Nullable ExpressionNode having,
            List<NamedWindow> windows,
            @Nullable ExpressionNode qualify,
            Span span)
            implements QueryNode {
        public record NamedWindow(String name, WindowNode window) {}

        /** One with no clause at all. */
        public static Select of(List<? extends ExpressionNode> values) {
            return new Select(
                    false,
                    List.of(),
                    values.stream()
                            .map(value -> new SelectItem(value, null, value.span()))
                            .toList(),
                    List.of(),
                    null,
                    List.of(),
                    false,
                    null,
                    List.of(),
                    null,
                    values.getFirst().span());
        }

        public Select withItems(List<SelectItem> others) {
            return new Select(
                    distinct, distinctOn, others, from, where, groupBy, distinctSets, having, windows, qualify, span);
        }

        /** One with no clause but FROM. */
        public Select(List<SelectItem> items, FromNode from, Span span) {
            this(false, List.of(), items, List.of(from), null, List.of(), false, null, List.of(), null, span);
        }
    }

    record ValuesList(List<List<ExpressionNode>> rows, Span span) implements QueryNode {}

    record SetOperation(Kind kind, boolean all, QueryNode left, QueryNode right, Span span) implements QueryNode {
        public enum Kind {
            UNION,
            INTERSECT,
            EXCEPT
        }
    }

    record With(boolean recursive, List<CommonTable> tables, QueryNode body, Span span) implements QueryNode {}

    /** A query with ORDER BY, OFFSET, or a limit, which LIMIT or FETCH FIRST gives. */
    record Ordered(
            QueryNode query,
            List<SortItem> keys,
            @Nullable ExpressionNode offset,
            @Nullable ExpressionNode limit,
            boolean withTies,
            Span span)
            implements QueryNode {}

    /** {@code query FOR strength [OF tables] [NOWAIT | SKIP LOCKED]}. */
    record Locking(QueryNode query, Strength strength, List<List<String>> tables, IfLocked ifLocked, Span span)
            implements QueryNode {
        public enum Strength {
            UPDATE,
            NO_KEY_UPDATE,
            SHARE,
            KEY_SHARE
        }

        public enum IfLocked {
            WAIT,
            NOWAIT,
            SKIP_LOCKED
        }
    }
}
