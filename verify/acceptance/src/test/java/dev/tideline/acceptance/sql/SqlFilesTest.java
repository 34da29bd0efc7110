package dev.tideline.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The quick way to try the SQL files: on nodes in this process, beside PostgreSQL. {@link SameAsPostgresTest} and
 * {@link ValuesTest} list the files, and run them on real processes.
 */
class SqlFilesTest {
    @AutoClose
    private static Postgres postgres;

    private static Twins twins;

    @BeforeAll
    @Timeout(300)
    static void start() throws Exception {
        postgres = new Postgres();
        twins = new Twins(postgres.connect(), new InProcessCluster().connect());
        twins.createTables();
        ValuesTest.createTables(twins);
    }

    static Stream<String> files() {
        return Stream.of(SameAsPostgresTest.CASE_FILES, ValuesTest.CASE_FILES, SameAsPostgresTest.SCRIPT_FILES)
                .flatMap(List::stream)
                .filter(file -> file.matches(System.getProperty("files", ".*")));
    }

    @ParameterizedTest
    @MethodSource("files")
    void eachLineAnswersAsInPostgres(String file) throws IOException {
        assertThat(SameAsPostgresTest.cases(file).flatMap(line -> twins.difference(line).stream()))
                .isEmpty();
    }

    @Test
    void unsupportedStatementsAreRefused() throws IOException, SQLException {
        SameAsPostgresTest.checkUnsupported(postgres, twins);
    }

    @Test
    void aKeysZeroShowsAsZero() throws SQLException {
        ZeroKeys.check(twins);
    }

    @Test
    void sequencesKeepTheirOrder() throws IOException {
        SameAsPostgresTest.checkSequences(twins);
    }

    @Test
    void parametersGetTheirTypes() throws IOException, SQLException {
        SameAsPostgresTest.checkParameters(twins);
    }
}
