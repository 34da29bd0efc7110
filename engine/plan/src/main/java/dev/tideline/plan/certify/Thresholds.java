package dev.tideline.plan.certify;

import dev.tideline.algebra.Motion;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.List;

/** Recognises conditions on a group that, once true, stay true as its aggregates move. */
final class Thresholds {
    private Thresholds() {}

    static boolean staysTrue(Expression condition, List<Motion> columns) {
        return new Motions(columns, false, false).staysTrue(condition);
    }

    static String describe(Plan.Having having, List<Motion> motions) {
        List<String> claims = new ArrayList<>();
        for (int i = 0; i < having.calls().size(); i++) {
            boolean rises = motions.get(having.keys().size() + i) == Motion.RISING;
            claims.add(having.calls().get(i).print(having.input().columns()) + (rises ? " only rises" : " only falls"));
        }
        return claims.isEmpty() ? "it reads only keys" : String.join(" and ", claims);
    }
}
