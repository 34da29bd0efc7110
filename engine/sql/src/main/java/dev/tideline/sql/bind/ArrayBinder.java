package dev.tideline.sql.bind;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.sql.syntax.TypeName;
import dev.tideline.sql.tree.ComparisonOperator;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.ArraySubquery;
import dev.tideline.sql.tree.ExpressionNode.ColumnName;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.ExpressionNode.Like;
import dev.tideline.sql.tree.ExpressionNode.QuantifiedArray;
import dev.tideline.sql.tree.ExpressionNode.Slice;
import dev.tideline.sql.tree.ExpressionNode.StringLiteral;
import dev.tideline.sql.tree.ExpressionNode.Subscript;
import dev.tideline.sql.tree.FromNode;
import dev.tideline.sql.tree.QueryNode;
import dev.tideline.sql.tree.QueryNode.Select;
import dev.tideline.sql.tree.SelectItem;
import dev.tideline.sql.tree.Span;
import dev.tideline.sql.typing.ArrayTerms;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.Conditions;
import dev.tideline.sql.typing.Library;
import dev.tideline.sql.typing.Literals;
import dev.tideline.sql.typing.TypedExpression;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Binds the syntax of arrays. */
final class ArrayBinder {
    private static final Pattern LIKE = Pattern.compile("(?i)(?<not>not |!)?(?:like|~~|(?<anyCase>ilike|~~\\*))");

    private ArrayBinder() {}

    /** Each element is cast by itself, so they need no type in common. */
    static TypedExpression cast(Library library, List<TypedExpression> elements, TypeName type) {
        if (elements.stream().anyMatch(element -> element.is(Type.Kind.ARRAY))) {
            throw SqlException.notSupported("An array of more than one dimension");
        }
        TypedExpression array = elements.isEmpty()
                ? new TypedExpression.Untyped("{}")
                : TypedExpression.of(ArrayTerms.of(elements.stream()
                        .map(element -> library.cast(element, type.element()))
                        .toList()));
        return library.cast(array, type);
    }

    static TypedExpression subscript(Subscript node, TypedExpression value, TypedExpression index) {
        if (!value.is(Type.Kind.JSONB)) {
            refuseSecondDimension(node.value());
        }
        return ArrayTerms.subscript(value, index);
    }

    static Expression slice(Slice node, java.util.function.Function<ExpressionNode, TypedExpression> binder) {
        refuseSecondDimension(node.value());
        return ArrayTerms.slice(
                binder.apply(node.value()),
                Optional.ofNullable(node.low()).map(binder),
                Optional.ofNullable(node.high()).map(binder));
    }

    /** Parentheses leave no node, so {@code (a[1:2])[1]} cannot be told from {@code a[1:2][1]}. */
    private static void refuseSecondDimension(ExpressionNode subscripted) {
        if (subscripted instanceof Subscript || subscripted instanceof Slice) {
            throw SqlException.notSupported("A subscript of a subscript or of a slice of an array");
        }
    }

    /** {@code ARRAY(query)} is {@code (SELECT coalesce(array_agg(element), '{}') FROM (query) AS elements (element))}. */
    static QueryNode asAggregate(ArraySubquery array) {
        Span span = array.span();
        if (array.query() instanceof Select select && select.items().size() > 1) {
            throw Syntax.syntaxError("subquery must return only one column");
        }
        ExpressionNode all =
                new FunctionCall("array_agg", List.of(new ColumnName(List.of("elements", " element"), span)), span);
        ExpressionNode value = new FunctionCall("coalesce", List.of(all, new StringLiteral("{}", span)), span);
        FromNode rows = new FromNode.Aliased(
                new FromNode.DerivedTable(array.query(), false, span), "elements", List.of(" element"), span);
        return new Select(List.of(new SelectItem(value, null, span)), rows, span);
    }

    /** Where the elements are known, they are compared one by one or by IN, which prunes as any other does. */
    static Expression quantified(Binding binding, QuantifiedArray test, TypedExpression value, TypedExpression right) {
        Expression array = ArrayTerms.toSearch(value, right);
        Optional<ComparisonOperator> comparison =
                ComparisonOperator.of(test.operator()).map(operator -> test.all() ? operator.negated() : operator);
        Expression known = Expressions.columnsUsed(array).isEmpty() ? binding.fold(array) : array;
        List<TypedExpression> elements;
        if (known instanceof Literal literal) {
            elements = literal.value() == null
                    ? List.of(TypedExpression.of(new Literal(null, array.type().element())))
                    : ArrayTerms.elements(literal);
        } else if (known instanceof Call listed && listed.function() == Function.ARRAY_OF) {
            elements = listed.arguments().stream().map(TypedExpression::of).toList();
        } else {
            return Conditions.notIf(
                    test.all(),
                    ArrayTerms.any(
                            value,
                            comparison.orElseThrow(() -> SqlException.notSupported(test.operator()
                                    + " with ANY or ALL of an array that is neither a constant nor an ARRAY[...]")),
                            array));
        }
        if (elements.isEmpty()) {
            // The value is still worked out, for its errors.
            return value instanceof TypedExpression.Typed(Expression computed)
                    ? Conditions.notIf(
                            test.all(),
                            Expressions.test(
                                    Function.AND, Expressions.test(Function.IS_NULL, computed), Literals.FALSE))
                    : test.all() ? Expression.TRUE : Literals.FALSE;
        }
        if (comparison.equals(Optional.of(ComparisonOperator.EQUAL))
                && !value.is(Type.Kind.REAL)
                && !array.type().element().equals(Type.REAL)) {
            return Conditions.notIf(test.all(), Conditions.in(value, elements, binding::fold));
        }
        List<Expression> each = elements.stream()
                .map(element -> one(binding, test, value, element))
                .toList();
        return test.all() ? Expressions.and(each) : Conditions.or(each);
    }

    private static Expression one(
            Binding binding, QuantifiedArray test, TypedExpression value, TypedExpression element) {
        Cancellation.check();
        Matcher like = LIKE.matcher(test.operator());
        if (like.matches()) {
            Like.Kind kind = like.group("anyCase") == null ? Like.Kind.LIKE : Like.Kind.ILIKE;
            Like asWritten = new Like(kind, test.value(), test.array(), null, like.group("not") != null, test.span());
            return OperatorBinder.like(binding.library(), asWritten, List.of(value, element));
        }
        return ComparisonOperator.of(test.operator())
                .map(comparison -> RowComparison.of(comparison, List.of(value), List.of(element)))
                .orElseGet(() ->
                        Coercions.condition(OperatorBinder.infix(binding, test.operator(), value, element), "ANY/ALL"));
    }
}
