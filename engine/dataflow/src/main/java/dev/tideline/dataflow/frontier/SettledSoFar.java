package dev.tideline.dataflow.frontier;

import dev.tideline.plan.Expression;
import dev.tideline.plan.certificate.Release;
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

    /** Which rows have left. Unless it goes by keys alone, a pass must work on the earlier passes' input too. */
    public record Condition(Expression settled, boolean byKeys) {
        public static final Condition NONE = new Condition(Expression.FALSE, true);
    }

    private final Operation.Sealable certified;
    private final Supplier<Frontier> all;
    private final List<Look> looks = new ArrayList<>();
    private Operation.Sealable step;

    /** @param all covers all the step's input */
    public SettledSoFar(Operation.Sealable step, Supplier<Frontier> all) {
        this.certified = step;
        this.step = atFirst(step);
        this.all = all;
    }

    /** A step whose keys are expected to settle goes by those alone, which is cheaper, until the query stalls. */
    static Operation.Sealable atFirst(Operation.Sealable step) {
        return step.sealedBy(step.seal()
                .map(seal -> seal.prospect().closesKeys() || step instanceof Operation.Window
                        ? Release.ByFrontier.byKeys(seal.keys(), seal.prospect())
                        : seal));
    }

    /** The condition for a pass whose input lacks only these rows. Empty if it could settle nothing new. */
    public Optional<Condition> next(Frontier pending, boolean isStalled) {
        step = isStalled ? certified : step;
        KeyedRule rule = rule(pending);
        Frontier before = looks.isEmpty() ? rule(all.get()).threats() : looks.getFirst().threats;
        Expression settled = rule instanceof WindowRule window ? window.settledStart() : rule.settled();
        if (settled.equals(Expression.FALSE) && looks.isEmpty()
                || step.seal().orElseThrow().readsOnlyKeys() && rule.threats().covers(before)) {
            return Optional.empty();
        }
        looks.removeIf(look -> look.threats.covers(rule.threats()));
        looks.addFirst(new Look(rule.threats(), settled));
        return Optional.of(new Condition(
                SealConditions.any(looks.stream().map(Look::settled).toList()),
                step.seal().orElseThrow().readsOnlyKeys()));
    }

    private KeyedRule rule(Frontier pending) {
        return (KeyedRule) Rule.of(step, List.of(new Edge(pending, all))).orElseThrow();
    }
}
