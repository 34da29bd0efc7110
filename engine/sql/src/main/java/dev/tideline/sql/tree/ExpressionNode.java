package dev.tideline.sql.tree;

import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An expression. Parentheses that only group leave no node. */
public sealed interface ExpressionNode extends SyntaxNode {
    /** The column's name, after those of any table, schema and database. */
    record ColumnName(List<String> path, Span span) implements ExpressionNode {}

    /** {@code *}, or {@code table.*}. */
    record Star(List<String> table, Span span) implements ExpressionNode {}

    /**
     * A minus before a number is a part of it.
     *
     * @param isInteger whether it was written with neither a point nor an exponent
     */
    record NumberLiteral(BigDecimal value, boolean isInteger, Span span) implements ExpressionNode {}

    record StringLiteral(String value, Span span) implements ExpressionNode {}

    record BooleanLiteral(boolean value, Span span) implements ExpressionNode {}

    record NullLiteral(Span span) implements ExpressionNode {}

    /** {@code $number}. The occurrence counts all parameters in the statement's text, from zero. */
    record Placeholder(int number, int occurrence, Span span) implements ExpressionNode {}

    /** DEFAULT, as in the VALUES of an INSERT. */
    record DefaultValue(Span span) implements ExpressionNode {}

    /** {@code CAST(x AS type)}, {@code x::type} or {@code type 'x'}. */
    record Cast(ExpressionNode value, TypeNode type, Span span) implements ExpressionNode {}

    /**
     * A call. One with keywords inside, such as {@code trim(LEADING 'x' FROM t)}, is the plain call that it stands for.
     *
     * @param name with its schema and a dot before it, unless that is pg_catalog
     * @param order the ORDER BY after the arguments
     * @param isBare whether a user wrote the name without a schema, so that it may mean an aggregate of theirs. Like the span,
     *     it does not count when calls are compared.
     * @param body what the call stands for, once it is known to be of a user's function
     */
    record FunctionCall(
            String name,
            List<ExpressionNode> arguments,
            boolean distinct,
            List<SortItem> order,
            List<SortItem> withinGroup,
            @Nullable ExpressionNode filter,
            boolean isBare,
            Body body,
            Span span)
            implements ExpressionNode {
        public enum Body {
            NONE,
            FORMULA,
            /** The call counts as a subquery. */
            QUERY
        }

        public FunctionCall(String name, List<ExpressionNode> arguments, Span span) {
            this(name, arguments, false, List.of(), List.of(), null, false, Body.NONE, span);
        }

        public FunctionCall named(String other, boolean bare) {
            return new FunctionCall(other, arguments, distinct, order, withinGroup, filter, bare, body, span);
        }

        /** Its name then ends in a parenthesis, so that nothing takes it for a built-in. */
        public FunctionCall ofUsers(Body kind) {
            return new FunctionCall(name + "(", arguments, distinct, order, withinGroup, filter, false, kind, span);
        }

        /** As in the text. */
        public String written() {
            return body == Body.NONE ? name : name.substring(0, name.length() - 1);
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof FunctionCall call
                    && name.equals(call.name)
                    && arguments.equals(call.arguments)
                    && distinct == call.distinct
                    && order.equals(call.order)
                    && withinGroup.equals(call.withinGroup)
                    && Objects.equals(filter, call.filter);
        }

        @Override
        public int hashCode() {
            return Objects.hash(name, arguments, distinct, order, withinGroup, filter);
        }

        /** Whether it has ORDER BY, WITHIN GROUP or FILTER. */
        public boolean hasAggregateClause() {
            return !order.isEmpty() || !withinGroup.isEmpty() || filter != null;
        }
    }

    /** {@code name => value}, among a call's arguments. */
    record NamedArgument(String name, ExpressionNode value, Span span) implements ExpressionNode {}

    record VariadicArgument(ExpressionNode array, Span span) implements ExpressionNode {}

    record Over(FunctionCall call, boolean ignoresNulls, WindowNode window, Span span) implements ExpressionNode {}

    record Prefix(String operator, ExpressionNode operand, Span span) implements ExpressionNode {}

    /** Any operator that is a symbol and not a {@link Comparison}. */
    record Infix(String operator, ExpressionNode left, ExpressionNode right, Span span) implements ExpressionNode {}

    record Comparison(ComparisonOperator operator, ExpressionNode left, ExpressionNode right, Span span)
            implements ExpressionNode {}

    /** Two or more conditions side by side. Tools write thousands, so they are a list and not a deep tree. */
    record Logical(Connective connective, List<ExpressionNode> operands, Span span) implements ExpressionNode {
        public enum Connective {
            AND,
            OR
        }
    }

    record Not(ExpressionNode operand, Span span) implements ExpressionNode {}

    /** {@code value IS [NOT] property}. */
    record Is(ExpressionNode value, Property property, boolean negated, Span span) implements ExpressionNode {
        public enum Property {
            NULL,
            TRUE,
            FALSE,
            UNKNOWN
        }
    }

    record Between(
            ExpressionNode value,
            ExpressionNode low,
            ExpressionNode high,
            boolean symmetric,
            boolean negated,
            Span span)
            implements ExpressionNode {}

    record Like(
            Kind kind,
            ExpressionNode value,
            ExpressionNode pattern,
            @Nullable ExpressionNode escape,
            boolean negated,
            Span span)
            implements ExpressionNode {
        public enum Kind {
            LIKE,
            ILIKE,
            SIMILAR
        }
    }

    record InList(ExpressionNode value, List<ExpressionNode> candidates, boolean negated, Span span)
            implements ExpressionNode {}

    /** With an operand, each WHEN is compared with that. Without one, each is a condition. */
    record Case(
            @Nullable ExpressionNode operand,
            List<When> branches,
            @Nullable ExpressionNode otherwise,
            Span span) implements ExpressionNode {
        /** It has one test, unless an earlier release stored {@code WHEN a, b} in a view. */
        public record When(List<ExpressionNode> tests, ExpressionNode result) {}
    }

    /** {@code ROW(...)}, or two or more values between parentheses. */
    record Row(List<ExpressionNode> members, Span span) implements ExpressionNode {}

    /** A query that stands for a value. */
    record Subquery(QueryNode query, Span span) implements ExpressionNode {}

    /** A question about the rows of a query. */
    sealed interface SubqueryTest extends ExpressionNode {}

    record Exists(QueryNode query, Span span) implements SubqueryTest {}

    record InSubquery(ExpressionNode value, QueryNode query, boolean negated, Span span) implements SubqueryTest {}

    /** {@code value operator ANY (query)}, or ALL. The operator may be words, such as NOT LIKE. */
    record QuantifiedSubquery(ExpressionNode value, String operator, boolean all, QueryNode query, Span span)
            implements SubqueryTest {}

    /** Likewise, over the elements of an array. */
    record QuantifiedArray(ExpressionNode value, String operator, boolean all, ExpressionNode array, Span span)
            implements ExpressionNode {}

    /** {@code ARRAY[...]}, or {@code [...]} inside one. */
    record ArrayValue(List<ExpressionNode> elements, Span span) implements ExpressionNode {}

    /** {@code ARRAY(query)}. */
    record ArraySubquery(QueryNode query, Span span) implements ExpressionNode {}

    record Subscript(ExpressionNode value, ExpressionNode index, Span span) implements ExpressionNode {}

    /** {@code value[low:high]}. */
    record Slice(
            ExpressionNode value,
            @Nullable ExpressionNode low,
            @Nullable ExpressionNode high,
            Span span) implements ExpressionNode {}

    /** {@code (row).field}, or without a field {@code (row).*}. */
    record FieldAccess(ExpressionNode row, @Nullable String field, Span span) implements ExpressionNode {}

    /** JSON_EXISTS, JSON_VALUE or JSON_QUERY. */
    record JsonPathCall(String function, ExpressionNode document, ExpressionNode path, JsonClauses clauses, Span span)
            implements ExpressionNode {}

    record Collate(ExpressionNode value, List<String> collation, Span span) implements ExpressionNode {}

    /** Without a zone, it is AT LOCAL. */
    record AtTimeZone(ExpressionNode value, @Nullable ExpressionNode zone, Span span) implements ExpressionNode {}
}
