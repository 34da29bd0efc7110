package dev.tideline.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.plan.Plan;
import dev.tideline.plan.rewrite.CarefulPlan;
import dev.tideline.plan.rewrite.RewriteOptions;
import dev.tideline.sql.bind.Repeatable;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A correlated subquery holds a copy of the outer rows, and the careful plan asks it by another. */
class CopiedRecursionTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT n, (SELECT sum(10 / x) FROM t WHERE x < n) FROM r",
                "SELECT n FROM r WHERE n = 2 OR n IN (SELECT 10 / x FROM t WHERE x <> n)"
            })
    void noCopyIsPutInsideAnother(String query) {
        Trial trial = new Trial().table("t", 100, 2);
        Plan plan = trial.bind("""
                WITH RECURSIVE r(n) AS (SELECT 100 / x FROM t UNION SELECT 100 / (n - 7) FROM r WHERE n < 50)
                """ + query);

        Plan careful = new CarefulPlan(
                        plan, trial.dataset.place(_ -> List.of(1, 2, 3)), RewriteOptions.DEFAULT, Repeatable::of)
                .plan()
                .orElseThrow();

        assertThat(recursions(careful))
                .hasSizeGreaterThan(1)
                .allSatisfy(copy -> assertThat(copy.inputs().stream().flatMap(CopiedRecursionTest::recursions))
                        .isEmpty());
    }

    private static Stream<Plan> recursions(Plan step) {
        Stream<Plan> beneath = step.inputs().stream().flatMap(CopiedRecursionTest::recursions);
        return step instanceof Plan.Recursion ? Stream.concat(Stream.of(step), beneath) : beneath;
    }
}
