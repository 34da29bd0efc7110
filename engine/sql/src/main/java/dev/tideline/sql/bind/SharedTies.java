package dev.tideline.sql.bind;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.plan.Expression;
import java.util.ArrayList;
import java.util.List;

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
                arguments.addFirst(other.arguments().getFirst());
            }
        }
        return new Measure(measure.function(), arguments);
    }
}
