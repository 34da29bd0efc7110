package dev.tideline.plan.certify;

import dev.tideline.plan.certificate.Prospect;
import dev.tideline.plan.certificate.Release.ByFrontier;
import dev.tideline.plan.certificate.Wait;

/** What statistics foretell of a release by frontier: whether it will pay, how long a row may wait, and why. */
record Forecast(Prospect prospect, Wait delay, String because) {
    /** Rows may still leave early, if the last splits happen not to affect them. */
    static Forecast none(String because) {
        return new Forecast(Prospect.NONE, Wait.BARRIER, because);
    }

    Verdict on(ByFrontier release) {
        return new Verdict(release.with(prospect), delay, because);
    }
}
