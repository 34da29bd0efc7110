package dev.tideline.sql.bind;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.OrderedKey;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Makes aggregates that stand side by side settle ties alike, so that together they describe rows that exist. */
final class SharedTies {
    private SharedTies() {}

    /** Whether the measures beside it can change how it settles ties. */
    static boolean concern(Measure measure) {
        return picksRow(measure) || StringAggregate.keepsRepeats(measure);
    }

    /** Adds the tie-breakers that a measure shares with others in {@code all}, which includes it. */
    static Measure settle(Measure measure, List<Measure> all) {
        return picksRow(measure) ? afterEarlierPicks(measure, all) : StringAggregate.linedUp(measure, all);
    }

    private static boolean picksRow(Measure measure) {
        return measure.function() == BuiltIn.ARG_MIN || measure.function() == BuiltIn.ARG_MAX;
    }

    /** A call chooses only among the tied rows that earlier calls chose. A FILTER is part of the key by now. */
    private static Measure afterEarlierPicks(Measure measure, List<Measure> all) {
        Expression key = measure.arguments().getLast();
        List<Expression> arguments = new ArrayList<>(List.of(key));
        for (Measure other : all.subList(0, all.indexOf(measure) + 1)) {
            if (other.function().equals(measure.function())
                    && other.arguments().getLast().equals(key)) {
                Expression value = other.arguments().getFirst();
                orderOf(value).filter(order -> !order.equals(key)).ifPresent(arguments::addFirst);
                arguments.addFirst(value);
            }
        }
        return new Measure(measure.function(), arguments);
    }

    /** Of a value that does not sort as it is held, such as an enum's label. Packed intervals sort as they should, and a document's key may be too long to make. */
    private static Optional<Expression> orderOf(Expression value) {
        return value.type().key() instanceof OrderedKey.Derived
                        && !value.type().equals(Type.INTERVAL)
                        && value.type().kind() != Type.Kind.JSONB
                ? Optional.of(Coercions.sortable(TypedExpression.of(value)))
                : Optional.empty();
    }
}
