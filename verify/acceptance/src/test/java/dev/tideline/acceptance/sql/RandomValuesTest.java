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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
        twins.execute(RandomTexts.TABLE);
        RandomTexts texts = new RandomTexts(FIRST_SEED, false);
        for (int id = 0; id < 24; id++) {
            twins.execute(texts.row(id));
        }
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

    /** PostgreSQL refuses some mixes of arrays that have an answer here. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Timeout(900)
    void lastSpacesCountAsInPostgres(boolean hasParameters) throws SQLException {
        List<String> differences = new ArrayList<>();
        int answered = 0;
        for (long seed = FIRST_SEED; seed < FIRST_SEED + COUNT / 2; seed++) {
            RandomTexts texts = new RandomTexts(seed * 7919, hasParameters);
            String query = texts.query();
            String prepare = "PREPARE q AS " + query;
            String execute = "EXECUTE q" + texts.arguments();
            if (Answer.of(twins.postgres(), prepare).error() == null) {
                answered++;
                Answer prepared = Answer.of(twins.tideline(), prepare);
                Answer.of(twins.postgres(), execute)
                        .difference(prepared.error() == null ? Answer.of(twins.tideline(), execute) : prepared, false)
                        .ifPresent(how -> differences.add(prepare + "; " + execute + "\n    " + how));
            }
            twins.execute("DEALLOCATE ALL");
        }
        assertThat(differences).isEmpty();
        assertThat(answered).isGreaterThan(COUNT / 3);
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
