package dev.tideline.plan.certify;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certificate.EdgeType;
import dev.tideline.plan.certificate.Wait;
import dev.tideline.plan.check.Checker;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides by the {@link Rules} when each step's rows may leave, and has that checked before anything runs. */
public final class Certifier {
    private static final Logger LOG = LoggerFactory.getLogger(Certifier.class);

    private Certifier() {}

    /** With {@code allBarriers}, plans as a conventional engine would: every exchange waits for all its input. */
    public static Certificate certify(Plan plan, Snapshot snapshot, boolean allBarriers) {
        if (!Checker.dropsOnlyWorseRows(plan)) {
            LOG.error("The checker rejected a USING KEY that the planner had accepted. This is a bug in the planner.");
            throw new SqlException(
                    SqlState.INVALID_RECURSION,
                    "The checker cannot confirm that this USING KEY drops only worse rows. Use a plain UNION and a GROUP BY.");
        }
        return allBarriers
                ? AllBarriers.certify(plan, "tideline.barriers is 'all'")
                : checked(infer(plan, snapshot), snapshot);
    }

    /** The certificate if the checker accepts it. If not, the plan still runs, only behind barriers. */
    static Certificate checked(Certificate certificate, Snapshot snapshot) {
        Optional<String> objection = Checker.objection(certificate, snapshot);
        if (objection.isEmpty()) {
            return certificate;
        }
        LOG.error(
                "A plan's certificate was rejected, so it runs with barriers. This is a bug in the planner: {}",
                objection.get());
        return AllBarriers.certify(
                certificate.plan(), "the checker rejected this plan's certificate (" + objection.get() + ")");
    }

    static Certificate infer(Plan plan, Snapshot snapshot) {
        List<Certificate> inputs = new ArrayList<>();
        for (Plan input : plan.inputs()) {
            inputs.add(infer(input, snapshot));
        }
        EdgeType type = EdgeTypes.of(plan, snapshot);
        Verdict verdict = Rules.judge(plan, inputs, type, snapshot);

        List<Certificate> awaited = awaitsOnlyRight(plan) ? inputs.subList(1, 2) : inputs;
        if (verdict.delay() == Wait.BARRIER && awaited.stream().noneMatch(Certifier::readsTable)) {
            verdict = new Verdict(verdict.release(), Wait.STREAMS, "only for constants, and for no partition");
        } else if (verdict.delay() == Wait.BARRIER && awaited.stream().allMatch(Certifier::endsWithBarrier)) {
            verdict = new Verdict(verdict.release(), Wait.STREAMS, "it shares the barrier beneath it");
        }
        return new Certificate(plan, inputs, verdict.release(), verdict.delay(), type, verdict.because());
    }

    static boolean readsTable(Certificate step) {
        return step.plan() instanceof Plan.Scan || step.inputs().stream().anyMatch(Certifier::readsTable);
    }

    /** Whether every partition beneath has already been waited for by the time the step's rows are out. */
    private static boolean endsWithBarrier(Certificate step) {
        if (step.delay() == Wait.BARRIER) {
            return !awaitsOnlyRight(step.plan())
                    || endsWithBarrier(step.inputs().getFirst());
        }
        return !step.inputs().isEmpty() && step.inputs().stream().allMatch(Certifier::endsWithBarrier);
    }

    /** Of a step that waits at all. */
    private static boolean awaitsOnlyRight(Plan plan) {
        return plan instanceof Plan.SetOperation || plan instanceof Plan.Join join && join.kind() != JoinKind.FULL;
    }
}
