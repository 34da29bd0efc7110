package dev.tideline.dataflow.soundness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.table.Snapshot;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certify.Certifier;
import dev.tideline.plan.rewrite.CarefulPlan;
import dev.tideline.plan.rewrite.RewriteOptions;
import dev.tideline.sql.bind.Repeatable;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Hiding errors raises no new one, and gives no answer that depends on a value that failed. */
class CarefulPlanTest {
    private static final int SEEDS = Integer.getInteger("tideline.plans", 600);

    /** Each has the columns k and v, and divides by zero in some rows. */
    static final List<String> RISKY = List.of(
            "SELECT day AS k, 4 / count AS v FROM t1",
            "SELECT 4 / count AS k, day AS v FROM t1",
            "SELECT day AS k, count AS v FROM t1 WHERE 4 / count > 1",
            "SELECT 4 / count AS k, max(day) AS v FROM t1 GROUP BY 1",
            "SELECT DISTINCT day AS k, 4 / count AS v FROM t1",
            "SELECT day AS k, count(*) AS v FROM t1 WHERE 4 / count > 1 GROUP BY 1",
            "SELECT day AS k, rank() OVER (PARTITION BY day ORDER BY 4 / count) AS v FROM t1",
            "SELECT day AS k, count(*) OVER (PARTITION BY 4 / count) AS v FROM t1",
            "SELECT day AS k, 4 / count AS v FROM t1 ORDER BY 2, 1 LIMIT 2",
            "SELECT day AS k, count AS v FROM t1 WHERE 4 / count > 1 ORDER BY 1, 2 LIMIT 2 OFFSET 1",
            "SELECT day AS k, count AS v FROM t2 EXCEPT ALL SELECT day, 4 / count FROM t1",
            "SELECT a.day AS k, b.count AS v FROM t1 a JOIN t2 b ON a.key <= b.key AND 4 / a.count = 4 / b.day",
            "SELECT a.day AS k, b.count AS v FROM t1 a LEFT JOIN t2 b ON a.key < b.key AND 4 / b.count = a.day",
            "SELECT a.day AS k, b.count AS v FROM t1 a FULL JOIN t2 b ON a.key = b.key AND 4 / b.count > a.day",
            "SELECT day AS k, count AS v FROM t1 a WHERE EXISTS (SELECT 1 FROM t2 b WHERE a.key = b.key AND 4 / b.count > 1)",
            "SELECT day AS k, count AS v FROM t1 a WHERE NOT EXISTS (SELECT 1 FROM t2 b WHERE 4 / a.count = b.day)",
            "SELECT day AS k, count AS v FROM t1 WHERE 4 / count IN (SELECT day FROM t2)");

    private static final List<String> ASKING = List.of(
            "SELECT key, v FROM t0 JOIN (%s) i ON k = day",
            "SELECT key, v FROM t0 LEFT JOIN (%s) i ON count > 1 AND k = day",
            "SELECT key, v FROM t0 LEFT JOIN (%s) i ON count > v AND k = 4 / count",
            "SELECT key FROM t0 WHERE day IN (SELECT k FROM (%s) i WHERE v <> count)",
            "SELECT key FROM t0 WHERE day NOT IN (SELECT k FROM (%s) i)",
            "SELECT key FROM t0 WHERE NOT EXISTS (SELECT 1 FROM (%s) i WHERE k IS NOT DISTINCT FROM day AND v = count)",
            "SELECT CASE WHEN count > 1 THEN (SELECT max(v) FROM (%s) i WHERE k = day) END FROM t0",
            "SELECT count > 1 OR EXISTS (SELECT 1 FROM (%s) i WHERE k < day AND v = count) FROM t0");

    @Test
    void inRandomPlans() {
        int spared = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            Random random = new Random(seed);
            RandomTables tables = new RandomTables(random);
            RandomPlans plans = new RandomPlans(random, tables);
            for (int count = 0; count < 20; count++) {
                spared += check(plans.plan(2 + random.nextInt(3)), tables, seed) ? 1 : 0;
            }
        }
        assertThat(spared).isPositive();
    }

    @ParameterizedTest
    @FieldSource("RISKY")
    void inEachKindOfSubquery(String rows) {
        int spared = 0;
        for (int seed = 0; seed < SEEDS / 10; seed++) {
            RandomTables tables = new RandomTables(new Random(seed));
            for (String query : ASKING) {
                spared += check(QueriesInEveryOrderTest.plan(query.formatted(rows), tables), tables, seed) ? 1 : 0;
            }
        }
        assertThat(spared).isPositive();
    }

    /** Says whether an error was spared. */
    private static boolean check(Plan plan, RandomTables tables, int seed) {
        Snapshot snapshot = tables.snapshot();
        Plan careful = new CarefulPlan(plan, snapshot, RewriteOptions.DEFAULT, Repeatable::of)
                .planAfterAnError()
                .orElse(null);
        if (careful == null) {
            return false;
        }
        Certificate certificate = Certifier.certify(careful, snapshot, false);
        Supplier<String> story = RewritesTest.story(seed, Certifier.certify(plan, snapshot, false), certificate);
        assertThat(certificate.reason()).as(story).doesNotContain("rejected");
        SingleNode node = new SingleNode(tables.rows);
        var expected = node.answer(plan);
        var actual = node.answer(careful);
        if (expected.isPresent() || actual.isEmpty()) {
            assertThat(actual).as(story).isEqualTo(expected);
            return false;
        }
        for (long quotient = 0; quotient < 4; quotient++) {
            node.answer(dividingByZero(plan, quotient))
                    .ifPresent(possible -> assertThat(actual).as(story).contains(possible));
        }
        return true;
    }

    private static Plan dividingByZero(Plan plan, long quotient) {
        return Plans.transformUp(plan, step -> switch (step) {
            case Plan.Filter filter -> new Plan.Filter(filter.input(), dividingByZero(filter.condition(), quotient));
            case Plan.Project project ->
                new Plan.Project(
                        project.input(),
                        project.expressions().stream()
                                .map(value -> dividingByZero(value, quotient))
                                .toList(),
                        project.columns());
            case Plan.Join join ->
                new Plan.Join(
                        join.kind(), join.left(), join.right(), join.keys(), dividingByZero(join.residual(), quotient));
            default -> step;
        });
    }

    private static Expression dividingByZero(Expression value, long quotient) {
        if (!(value instanceof Call call)) {
            return value;
        }
        Call inside = new Call(
                call.function(),
                call.arguments().stream()
                        .map(argument -> dividingByZero(argument, quotient))
                        .toList(),
                call.type());
        return call.function() == Function.DIVIDE && call.type().isInteger()
                ? new Call(Function.TRY, List.of(inside, new Literal(quotient, call.type())), call.type())
                : inside;
    }
}
