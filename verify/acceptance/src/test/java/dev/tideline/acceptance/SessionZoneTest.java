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
            Europe/London; count(*) FROM generate_series(DATE '2020-03-29', DATE '2020-03-29', '1 day') d, generate_series(d, d + INTERVAL '1 day', '1 hour') h
            Europe/London; count(*) FROM (SELECT date_trunc('month', min(d)), date_trunc('month', max(d)) FROM (VALUES (DATE '2020-03-09'), (DATE '2020-06-09')) v (d)) m (a, b), generate_series(a, b, '1 hour')
            Europe/London; count(*) FROM generate_series(DATE '2020-10-25', DATE '2020-10-26', '1 hour')
            America/Santiago; count(*) FROM generate_series(DATE '2023-09-03', DATE '2023-09-04', '1 hour')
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
            25; Europe/London; count(*) FROM generate_series(DATE '2020-10-24', DATE '2020-10-25', '1 hour')
            25; Europe/London; count(*) FROM generate_series(DATE '2020-03-30', DATE '2020-03-31', '1 hour')
            0; Europe/London; count(*) FROM generate_series(DATE '2020-01-31', NULL, INTERVAL '1 hour')
            745; America/New_York; count(*) FROM generate_series(DATE '2020-10-01', DATE '2020-11-01', '1 hour')
            25; Europe/London; count(*) FROM (VALUES (TIMESTAMP '2020-03-29')) v (t), generate_series(t, t + INTERVAL '1 day', '1 hour')
            25; Europe/London; count(*) FROM generate_series(DATE '2020-03-29', DATE '2020-03-29', '1 day') d, generate_series(d::date::timestamp, d::date + 1, '1 hour') h
            25; GMT+03:00; count(*) FROM (VALUES (DATE '2020-03-29')) v (d), generate_series(d, d + 1, '1 hour')
            25; UTC; count(*) FROM generate_series('2020-03-29 00:00+00', DATE '2020-03-30', INTERVAL '1 hour')
            2020-06-03 00:00:00; Europe/London; date_bin('7 days', DATE '2020-06-03', TIMESTAMP '2020-01-01')::text
            """)
    void whatItWouldNotIsAnswered(String answer, String zone, String query) throws SQLException {
        assertThat(select(zone, query)).containsExactly(answer);
    }

    /** Arithmetic that follows the zone for only some operands gets these wrong. The answers are PostgreSQL's. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            31; America/Asuncion; date_trunc('month', d) = '2023-10-01'
            92; America/Asuncion; d >= date_trunc('month', DATE '2023-10-15')
            1; Africa/Cairo; date_trunc('day', d) = '2023-04-28'
            3; America/Santiago; date_trunc('day', d) BETWEEN '2023-09-01' AND '2023-09-03'
            365; America/Santiago; d IN (SELECT date_trunc('day', d) FROM days)
            365; America/Santiago; EXISTS (SELECT 1 FROM generate_series(d, d, '1 day') g WHERE g = d)
            365; America/Santiago; t BETWEEN date_trunc('day', d) AND date_trunc('day', d) + INTERVAL '23:59:59'
            365; Europe/London; t > date_trunc('day', d) + INTERVAL '1 hour'
            181; Europe/London; d < '2023-07-01' AND date_trunc('day', d) + INTERVAL '1 hour' = d + INTERVAL '1 hour'
            365; Europe/London; date_trunc('day', d) + (t - date_trunc('day', d)) = t
            365; Europe/London; date_trunc('day', d) + INTERVAL '1 hour' - date_trunc('day', d) = INTERVAL '1 hour'
            365; Europe/London; 1 = ALL (SELECT count(*) OVER (ORDER BY date_trunc('day', d) RANGE BETWEEN CURRENT ROW AND '1 hour' FOLLOWING) FROM days)
            """)
    void aFilterKeepsTheDaysWhenTheClocksChange(String answer, String zone, String filter) throws SQLException {
        String count = """
                (WITH days AS (SELECT DATE '2023-01-01' + i AS d, DATE '2023-01-01' + i + INTERVAL '10 hours' AS t
                               FROM generate_series(0, 364) i)
                 SELECT count(*) FROM days WHERE %s)""";
        assertThat(select(zone, count.formatted(filter))).containsExactly(answer);
    }

    @Test
    @KnownIssue(name = "series-of-dates-ignores-the-zone", failsWith = "12:00:00")
    void hoursAddedToATruncatedDateShouldCountAChangeOfClocks() throws SQLException {
        assertThat(select(
                        "Europe/London",
                        "(date_trunc('day', DATE '2020-03-29') + INTERVAL '12 hours')::timestamp::text"))
                .containsExactly("2020-03-29 13:00:00");
    }

    @Test
    @KnownIssue(name = "series-of-dates-ignores-the-zone", failsWith = "00:00:00")
    void aMidnightThatWasSkippedShouldBeOneOClock() throws SQLException {
        assertThat(select("America/Santiago", "date_trunc('day', DATE '2023-09-03')::timestamp::text"))
                .containsExactly("2023-09-03 01:00:00");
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
