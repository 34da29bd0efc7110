package dev.tideline.plan.placement;

import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.Wait;
import dev.tideline.plan.check.PhysicalCheck;
import dev.tideline.plan.physical.PhysicalPlan;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What runs, given the checker's verdict on a physical plan. */
final class CheckedPlans {
    private static final Logger LOG = LoggerFactory.getLogger(CheckedPlans.class);

    private CheckedPlans() {}

    /**
     * The plan if the checker accepts it, and otherwise the cautious one.
     *
     * @param streams whether a client is waiting for its rows, so that its label means something
     */
    static PhysicalPlan choose(
            Certificate certificate, PhysicalPlan plan, boolean streams, Supplier<PhysicalPlan> cautiously) {
        PhysicalCheck check = new PhysicalCheck(plan);
        Optional<String> objection = check.objection(certificate);
        if (objection.isPresent()) {
            PhysicalPlan cautious = cautiously.get();
            new PhysicalCheck(cautious).objection(certificate).ifPresent(again -> {
                throw new IllegalStateException("The planner has no plan that the checker accepts: " + again);
            });
            return overruled(
                    cautious,
                    Wait.BARRIER,
                    "it rejected the first plan (" + objection.get()
                            + "), so this one has barriers and nothing co-located");
        }
        Wait label = plan.waits(certificate);
        Wait least = streams ? check.leastWait() : label;
        return label.compareTo(least) >= 0
                ? plan
                : overruled(plan, least, "the planner's label, '" + label.label() + "', was false");
    }

    private static PhysicalPlan overruled(PhysicalPlan plan, Wait waits, String reason) {
        LOG.error("The checker overruled the planner: {}. This is a bug in the planner.", reason);
        return new PhysicalPlan(
                plan.root(), plan.scans(), Optional.of(new PhysicalPlan.Overruling(waits, reason)), plan.followed());
    }
}
