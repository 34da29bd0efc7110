package dev.tideline.sql.typing;

import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import java.util.ArrayList;
import java.util.List;

/** {@code (start, end) OVERLAPS (start, end)}. An end may be a length. With a NULL, it is known only if any value there would give the same. */
final class Overlaps {
    /** Its ends in order. If only one is known, that is the start. */
    private record Period(Expression start, Expression end) {
        static Period of(List<Expression> ends) {
            Type type = ends.getFirst().type();
            Expression known = Expressions.and(ends.stream()
                    .map(end -> Expressions.test(Function.IS_NOT_NULL, end))
                    .toList());
            return new Period(
                    new Call(Function.LEAST, ends, type),
                    Conditions.choose(known, new Call(Function.GREATEST, ends, type), new Literal(null, type)));
        }

        Expression hasEnd() {
            return Expressions.test(Function.IS_NOT_NULL, end);
        }

        Expression reaches(Period later) {
            return Conditions.choose(
                    Expressions.test(Function.LESS, later.start, end),
                    Expression.TRUE,
                    Expressions.and(List.of(hasEnd(), later.hasEnd())),
                    Literals.FALSE,
                    Literals.UNKNOWN);
        }
    }

    private Overlaps() {}

    static TypedExpression of(Library library, List<TypedExpression> written) {
        List<TypedExpression> terms = new ArrayList<>(written);
        Type type =
                written.stream().anyMatch(term -> term.is(Type.Kind.TIME)) ? Type.TIME : Times.timestampType(written);
        terms.replaceAll(term ->
                term instanceof TypedExpression.Untyped ? TypedExpression.of(Coercions.typed(term, type)) : term);
        for (int end = 1; end < terms.size(); end += 2) {
            if (terms.get(end).is(Type.Kind.INTERVAL)) {
                terms.set(end, library.call("+", List.of(terms.get(end - 1), terms.get(end))));
            }
        }
        List<Expression> ends = Coercions.tryToUnify(terms)
                .filter(values -> values.getFirst().type().isTime()
                        || values.getFirst().type().equals(Type.TIME))
                .orElseThrow(() -> Coercions.undefined("overlaps", written));
        Period first = Period.of(List.copyOf(ends.subList(0, 2)));
        Period second = Period.of(List.copyOf(ends.subList(2, 4)));
        return TypedExpression.of(Conditions.choose(
                Expressions.test(Function.LESS, first.start, second.start),
                first.reaches(second),
                Expressions.test(Function.LESS, second.start, first.start),
                second.reaches(first),
                Expressions.and(List.of(first.hasEnd(), second.hasEnd())),
                Expression.TRUE,
                Literals.UNKNOWN));
    }
}
