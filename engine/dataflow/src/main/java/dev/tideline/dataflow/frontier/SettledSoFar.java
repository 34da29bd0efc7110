package dev.tideline.dataflow.frontier;

import dev.tideline.plan.Expression;
import dev.tideline.plan.physical.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The conditions for the passes of a sealed step on reducers. A pass gives the rows that meet its own condition and not
 * the one before, so a row that has met one must meet all the later ones. Merging boxes could spoil that, so an earlier
 * condition is kept as an alternative until a later one plainly implies no less. Lives on the strand.
 */
public final class SettledSoFar {
    private record Look(Frontier threats, Expression settled) {}

    private final Operation.Sealable step;
    private final Supplier<Frontier> all;
    private final List<Look> looks = new ArrayList<>();

    /** @param all covers all the step's input */
    public SettledSoFar(Operation.Sealable step, Supplier<Frontier> all) {
        this.step = step;
        this.all = all;
    }

    /** The condition for a pass whose input lacks only these rows. Empty if it could settle nothing new. */
    public Optional<Expression> next(Frontier pending) {
        KeyedRule rule = rule(pending);
        Frontier before = looks.isEmpty() ? rule(all.get()).threats() : looks.getFirst().threats;
        Expression settled = rule.settled();
        if (settled.equals(Expression.FALSE) && looks.isEmpty()
                || step.seal().orElseThrow().readsOnlyKeys() && rule.threats().covers(before)) {
            return Optional.empty();
        }
        looks.removeIf(look -> look.threats.covers(rule.threats()));
        looks.addFirst(new Look(rule.threats(), settled));
        return Optional.of(SealConditions.any(looks.stream().map(Look::settled).toList()));
    }

    private KeyedRule rule(Frontier pending) {
        return (KeyedRule) Rule.of(step, List.of(new Edge(pending, all))).orElseThrow();
    }
}
