package dev.tideline.acceptance;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static dev.tideline.acceptance.TestCluster.query;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** PostgreSQL makes of a date a time in the session's zone. In London, 29 March 2020 had 23 hours. */
class SessionZoneTest extends SharedCluster {
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            Europe/London; extract(epoch FROM g) FROM generate_series(DATE '2020-06-01', DATE '2020-06-01', '1 day') g
            Europe/London; count(*) FROM generate_series(DATE '2020-03-29', DATE '2020-03-30', INTERVAL '1 hour')
            Europe/London; count(*) FROM generate_series('2020-03-30', '2020-03-29', INTERVAL '-24 hours')
            Europe/London; count(*) FROM generate_series(date_trunc('week', DATE '2020-03-29'), DATE '2020-03-30', '1 hour')
            Europe/London; count(*) FROM (VALUES (DATE '2020-03-29')) v (d), generate_series(d, d + 1, '1 hour')
            Europe/London; date_bin('7 days', DATE '2020-06-03', DATE '2020-01-01')
            Europe/London; extract(epoch FROM date_bin('1 day', DATE '2020-06-03', DATE '2020-06-01'))
            UTC; g FROM generate_series('2020-06-01 00:00+02', '2020-06-02', INTERVAL '1 day') g
            UTC; g FROM generate_series(DATE '2020-06-01', DATE '2020-06-02', '1 day') g WHERE g > '2020-06-01 01:00+02'
            """)
    void whatTheZoneWouldChangeIsRefused(String zone, String query) {
        assertFails("0A000", () -> select(zone, query));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            366; Europe/London; count(*) FROM generate_series(DATE '2020-01-01', DATE '2020-12-31', '1 day')
            25; Europe/London; count(*) FROM generate_series(DATE '2020-06-01', DATE '2020-06-02', '1 hour')
            25; Europe/London; count(*) FROM generate_series(TIMESTAMP '2020-03-29', DATE '2020-03-30', '1 hour')
            25; GMT+03:00; count(*) FROM (VALUES (DATE '2020-03-29')) v (d), generate_series(d, d + 1, '1 hour')
            25; UTC; count(*) FROM generate_series('2020-03-29 00:00+00', DATE '2020-03-30', INTERVAL '1 hour')
            2020-06-03 00:00:00; Europe/London; date_bin('7 days', DATE '2020-06-03', TIMESTAMP '2020-01-01')::text
            """)
    void whatItWouldNotIsAnswered(String answer, String zone, String query) throws SQLException {
        assertThat(select(zone, query)).containsExactly(answer);
    }

    @Test
    @KnownIssue(name = "series-of-dates-ignores-the-zone", failsWith = "1 day")
    void theTimeBetweenTruncatedDatesShouldCountAChangeOfClocks() throws SQLException {
        assertThat(select(
                        "Europe/London",
                        "(date_trunc('day', DATE '2020-03-30') - date_trunc('day', DATE '2020-03-29'))::text"))
                .containsExactly("23:00:00");
    }

    private static List<String> select(String zone, String query) throws SQLException {
        try (Connection connection = CLUSTER.connect(0)) {
            connection.createStatement().execute("SET TIME ZONE '" + zone + "'");
            return query(connection, "SELECT " + query);
        }
    }
}
