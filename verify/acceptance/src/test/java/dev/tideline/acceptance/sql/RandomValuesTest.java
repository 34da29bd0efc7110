package dev.tideline.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Compares {@link RandomValues} and {@link RandomAnalysis} with PostgreSQL. For a longer hunt, set {@code -Dfuzz.count} and {@code -Dfuzz.firstSeed}. */
class RandomValuesTest {
    private static final int COUNT = Integer.getInteger("fuzz.count", 2500);
    private static final long FIRST_SEED = Long.getLong("fuzz.firstSeed", 0);

    @AutoClose
    private static Postgres postgres;

    private static Twins twins;

    @BeforeAll
    @Timeout(300)
    static void start() throws Exception {
        postgres = new Postgres();
        twins = new Twins(postgres.connect(), new InProcessCluster().connect());
        twins.execute("SET TIME ZONE 'America/St_Johns'");
        twins.execute(RandomAnalysis.TABLE);
        for (int firstId = 0; firstId < 60; firstId += 15) {
            twins.execute(new RandomAnalysis(FIRST_SEED + firstId * 7919L).rows(firstId));
        }
        twins.execute(RandomValues.TABLE);
        twins.execute(new RandomValues(FIRST_SEED).rows());
    }

    @Test
    @Timeout(900)
    void valuesAnswerAsInPostgres() {
        compare(RandomValues::query);
    }

    @Test
    @Timeout(900)
    void patternsAnswerAsInPostgres() {
        compare(RandomValues::patternQuery);
    }

    @Test
    @Timeout(900)
    void analyticFormsAnswerAsInPostgres() throws SQLException {
        List<String> differences = new ArrayList<>();
        int answered = 0;
        for (long seed = FIRST_SEED; seed < FIRST_SEED + COUNT / 4; seed++) {
            RandomAnalysis.Pair query = new RandomAnalysis(seed * 7919).query();
            for (String statement : query.first()) {
                twins.execute(statement);
            }
            Answer ours = Answer.of(twins.tideline(), query.ours());
            answered += ours.error() == null ? 1 : 0;
            Answer.of(twins.postgres(), query.postgres())
                    .difference(ours, false)
                    .ifPresent(how -> differences.add(query.ours() + "\n    " + how));
        }
        assertThat(differences).isEmpty();
        assertThat(answered).isGreaterThan(COUNT / 5);
    }

    /** Where a query has two faults, either may be found first. PostgreSQL also spares an operand beside a constant NULL, so a few may fail only here. */
    private static void compare(Function<RandomValues, String> queries) {
        List<String> differences = new ArrayList<>();
        List<String> failOnlyHere = new ArrayList<>();
        int answered = 0;
        for (long seed = FIRST_SEED; seed < FIRST_SEED + COUNT; seed++) {
            String query = queries.apply(new RandomValues(seed * 7919));
            Answer expected = Answer.of(twins.postgres(), query);
            Answer ours = Answer.of(twins.tideline(), query);
            answered += ours.error() == null ? 1 : 0;
            boolean bothFail = expected.error() != null
                    && ours.error() != null
                    && !ours.error().startsWith("XX");
            if (expected.error() == null && ours.error() != null && ours.error().startsWith("22")) {
                failOnlyHere.add(query + "\n    " + ours.message());
            } else if (!bothFail && !"0A000".equals(ours.error())) {
                expected.difference(ours, Twins.isOrdered(query))
                        .ifPresent(how -> differences.add(query + "\n    " + how));
            }
        }
        assertThat(differences).isEmpty();
        assertThat(failOnlyHere).hasSizeLessThan(COUNT / 200);
        assertThat(answered).isGreaterThan(COUNT / 2);
    }
}
