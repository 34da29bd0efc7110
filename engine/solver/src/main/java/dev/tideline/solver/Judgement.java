package dev.tideline.solver;

import com.microsoft.z3.BoolExpr;
import com.microsoft.z3.Context;
import com.microsoft.z3.Model;
import com.microsoft.z3.Params;
import com.microsoft.z3.Solver;
import java.time.Duration;

/** Z3's answer to whether a claim holds for every value of its variables. */
public sealed interface Judgement {
    record Proved() implements Judgement {}

    record Refuted(Model counterexample) implements Judgement {}

    record Undecided(String reason) implements Judgement {}

    static Judgement on(Context z3, BoolExpr claim, Duration limit) {
        Params parameters = z3.mkParams();
        parameters.add("timeout", (int) limit.toMillis());
        Solver solver = z3.mkSolver();
        solver.setParameters(parameters);
        solver.add(new BoolExpr[] {z3.mkNot(claim)});
        return switch (solver.check()) {
            case UNSATISFIABLE -> new Proved();
            case SATISFIABLE -> new Refuted(solver.getModel());
            case UNKNOWN -> new Undecided(solver.getReasonUnknown());
        };
    }
}
