package dev.tideline.dataflow.frontier;

import dev.tideline.operators.Operator;
import dev.tideline.plan.Plan;

/** A sorted row is settled if it comes before every box. */
record SortRule(Plan.Sort step, Edge input) implements Rule {
    @Override
    public void release(Operator operator) {
        BoxOrder order = new BoxOrder(step.keys(), step.columns(), false);
        Frontier threats = input.pending()
                .map(box -> new Box(box.ranges()).only(order.keys().toList()));
        operator.seal(0, threats.simplified().forAll(order::precedes));
    }

    @Override
    public Frontier rest() {
        return input.all().map(Box::uncounted);
    }
}
