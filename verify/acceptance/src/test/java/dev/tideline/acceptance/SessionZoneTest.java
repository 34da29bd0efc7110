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
import org.junit.jupiter.params.provider.ValueSource;

/** PostgreSQL makes of a date a time in the session's zone. In London, 29 March 2020 had 23 hours. */
class SessionZoneTest extends SharedCluster {
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            Europe/London; extract(epoch FROM g) FROM generate_series(DATE '2020-06-01', DATE '2020-06-01', '1 day') g
            Europe/London; date_bin('7 days', DATE '2020-06-03', DATE '2020-01-01')
            Europe/London; extract(epoch FROM date_bin('1 day', DATE '2020-06-03', DATE '2020-06-01'))
            Europe/London; count(*) FROM generate_series(DATE '2020-10-25', DATE '2020-10-26', '1 hour')
            Europe/London; date_trunc('day', DATE '2020-10-25') + INTERVAL '90 minutes'
            CET-1CEST; count(*) FROM generate_series(DATE '2020-03-29', DATE '2020-03-30', '1 hour')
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

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            24; count(*) FROM generate_series(DATE '2020-03-29', DATE '2020-03-30', INTERVAL '1 hour')
            1; count(*) FROM generate_series('2020-03-30', '2020-03-29', INTERVAL '-24 hours')
            168; count(*) FROM generate_series(date_trunc('week', DATE '2020-03-29'), DATE '2020-03-30', '1 hour')
            24; count(*) FROM (VALUES (DATE '2020-03-29')) v (d), generate_series(d, d + 1, '1 hour')
            24; count(*) FROM generate_series(DATE '2020-03-29', DATE '2020-03-29', '1 day') d, generate_series(d, d + INTERVAL '1 day', '1 hour') h
            """)
    void aSeriesCountsTheHoursThatPassed(String answer, String query) throws SQLException {
        assertThat(select("Europe/London", query)).containsExactly(answer);
    }

    /** The table {@code days} has the two truncated dates as {@code g}, and as plain timestamps in {@code t}. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            23:00:00; date_trunc('day', DATE '2020-03-30') - date_trunc('day', DATE '2020-03-29')
            23:00:00; SELECT max(g) - min(g) FROM days
            23:00:00; SELECT max(g) - DATE '2020-03-29' FROM generate_series(DATE '2020-03-29', DATE '2020-03-30', '1 day') g
            23:00:00; SELECT g - lag(g) OVER (ORDER BY g) FROM days ORDER BY 1 LIMIT 1
            23:00:00; SELECT max(g) OVER () - t FROM days ORDER BY t LIMIT 1
            23:00:00; SELECT g - '2020-03-29' FROM days GROUP BY ROLLUP (g) ORDER BY g DESC NULLS LAST LIMIT 1
            23:00:00; SELECT max(t) - min(t) FROM (SELECT t FROM days UNION SELECT g FROM days) u
            23:00:00; SELECT max(g) - min(g) FROM (SELECT t AS g FROM days) p JOIN days USING (g)
            23:00:00; SELECT max(g) - min(g) FROM (VALUES (date_trunc('day', DATE '2020-03-29')), ('2020-03-30')) v (g)
            2020-03-29 13:00:00; SELECT min(g + INTERVAL '12 hours') FROM days
            2020-03-30 01:00:00; WITH RECURSIVE r (x) AS (SELECT min(g) FROM days UNION ALL SELECT x + '24 hours' FROM r WHERE x < '2020-03-30') SELECT max(x) FROM r
            2020-03-29 00:00:00; SELECT max(date_bin('1 day', g, TIMESTAMP '2020-01-01')) FROM days
            2; SELECT count(*) OVER (ORDER BY g RANGE '23 hours' PRECEDING) FROM days ORDER BY g DESC LIMIT 1
            2020-03-31 23:59:59; SELECT max(date_trunc('month', g) + INTERVAL '1 month' - INTERVAL '1 second') FROM days
            1 day; SELECT max(t) - min(t) FROM days GROUP BY date_trunc('month', g)
            1 day; SELECT max(g::timestamp) - min(g)::timestamp FROM days
            1 day; SELECT max(date_trunc('day', g::date::timestamp)) - min(t) FROM days
            """)
    void arithmeticCountsAChangeOfClocksWherePostgresDoes(String answer, String query) throws SQLException {
        String withDays = """
                (WITH days AS (SELECT date_trunc('day', d) AS g, d::timestamp AS t
                               FROM (VALUES (DATE '2020-03-29'), (DATE '2020-03-30')) v (d))
                 SELECT (%s))::text""";
        assertThat(select("Europe/London", withDays.formatted(query))).containsExactly(answer);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "date_trunc('day', DATE '2018-11-04')::text",
                "(date_trunc('month', DATE '2018-11-04') + INTERVAL '3 days')::text",
                "max(g)::text FROM generate_series(DATE '2018-11-01', DATE '2018-11-05', '1 day') g"
            })
    void aMidnightThatWasSkippedIsOneOClock(String query) throws SQLException {
        assertThat(select("America/Sao_Paulo", query)).containsExactly("2018-11-04 01:00:00");
    }

    @Test
    @KnownIssue(name = "series-of-dates-ignores-the-zone", failsWith = "01:30:00")
    void daysThatEndInASkippedHourShouldMoveOn() throws SQLException {
        String halfPastOne = "date_trunc('day', DATE '2020-03-28') + INTERVAL '90 minutes'";
        assertThat(select("Europe/London", "(" + halfPastOne + " + INTERVAL '1 day')::text"))
                .containsExactly("2020-03-29 02:30:00");
    }

    private static List<String> select(String zone, String query) throws SQLException {
        try (Connection connection = CLUSTER.connect(0)) {
            connection.createStatement().execute("SET TIME ZONE '" + zone + "'");
            return query(connection, "SELECT " + query);
        }
    }
}
