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
            Europe/London; count(*) FROM generate_series(date_trunc('week', DATE '2020-03-29'), DATE '2020-03-30', '1 hour')
            Europe/London; count(*) FROM (VALUES (DATE '2020-03-29')) v (d), generate_series(d, d + 1, '1 hour')
            Europe/London; count(*) FROM generate_series(DATE '2020-03-29', DATE '2020-03-29', '1 day') d, generate_series(d, d + INTERVAL '1 day', '1 hour') h
            Europe/London; count(*) FROM (SELECT date_trunc('month', min(d)), date_trunc('month', max(d)) FROM (VALUES (DATE '2020-03-09'), (DATE '2020-06-09')) v (d)) m (a, b), generate_series(a, b, '1 hour')
            Europe/London; count(*) FROM generate_series(DATE '2020-10-25', DATE '2020-10-26', '1 hour')
            America/Santiago; count(*) FROM generate_series(DATE '2023-09-03', DATE '2023-09-04', '1 hour')
            Europe/London; extract(epoch FROM date_bin('1 day', DATE '2020-06-03', DATE '2020-06-01'))
            Europe/London; date_trunc('day', DATE '2020-10-25') + h * INTERVAL '1 hour' FROM generate_series(0, 23) h
            Europe/London; date_trunc('day', DATE '2020-03-29') + h * INTERVAL '1 hour' FROM generate_series(0, 23) h
            Europe/London; t - TIMESTAMP '2020-10-25' FROM (SELECT date_trunc('day', DATE '2020-10-25') + INTERVAL '1 hour') v (t)
            Europe/London; t - TIMESTAMP '2020-10-25' FROM (SELECT date_trunc('day', DATE '2020-10-24') + INTERVAL '25 hours') v (t)
            Europe/London; t - TIMESTAMP '1975-10-26' FROM (SELECT date_trunc('day', DATE '1975-10-26') + INTERVAL '150 minutes') v (t)
            Europe/London; t - TIMESTAMP '2020-10-25' FROM (SELECT g + INTERVAL '7 hours' FROM generate_series(DATE '2020-10-24', DATE '2020-10-25', '18 hours') g) v (t)
            Europe/London; (WITH RECURSIVE back(t) AS (SELECT date_trunc('day', DATE '2020-10-26') UNION ALL SELECT t - INTERVAL '1 hour' FROM back WHERE t > '2020-10-25') SELECT count(*) FROM back)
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
            365; America/Santiago; d <> '2023-09-03' OR date_trunc('day', d) + INTERVAL '7 days' - date_trunc('day', d) = '7 days'
            365; Europe/London; t > date_trunc('day', d) + INTERVAL '1 hour'
            181; Europe/London; d < '2023-07-01' AND date_trunc('day', d) + INTERVAL '1 hour' = d + INTERVAL '1 hour'
            365; Europe/London; date_trunc('day', d) + (t - date_trunc('day', d)) = t
            365; Europe/London; date_trunc('day', d) + INTERVAL '1 hour' - date_trunc('day', d) = INTERVAL '1 hour'
            365; Europe/London; t > date_trunc('day', d) + (t - d::timestamp) / 10
            363; Europe/London; EXISTS (SELECT 1 FROM generate_series(0, 23) h WHERE h > 8 AND d + h * INTERVAL '1 hour' = date_trunc('day', d) + h * INTERVAL '1 hour')
            364; Europe/London; d + INTERVAL '1 hour' = date_trunc('day', d) + (t - d::timestamp) / 10
            365; Europe/London; t > greatest(d + INTERVAL '90 minutes', date_trunc('day', d) + INTERVAL '1 hour') + INTERVAL '4 hours'
            365; Europe/London; 1 = ALL (SELECT count(*) OVER (ORDER BY date_trunc('day', d) RANGE BETWEEN CURRENT ROW AND '1 hour' FOLLOWING) FROM days)
            """)
    void aFilterKeepsTheDaysWhenTheClocksChange(String answer, String zone, String filter) throws SQLException {
        String count = """
                (WITH days AS (SELECT DATE '2023-01-01' + i AS d, DATE '2023-01-01' + i + INTERVAL '10 hours' AS t
                               FROM generate_series(0, 364) i)
                 SELECT count(*) FROM days WHERE %s)""";
        assertThat(select(zone, count.formatted(filter))).containsExactly(answer);
    }

    /** The answers are PostgreSQL's. SPRING and AUTUMN stand for the starts of the days on which London's clocks changed. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            2020-03-29 13:00:00; (SPRING + INTERVAL '12 hours')::timestamp::text
            2020-03-29 12:00:00; (SPRING::timestamp + INTERVAL '12 hours')::text
            2020-03-29 12:00:00; (date_trunc('day', DATE '2020-03-29'::timestamp) + INTERVAL '12 hours')::text
            2020-03-30 12:00:00; (SPRING + INTERVAL '1 day 12 hours')::timestamp::text
            2020-10-25 01:00:00; (AUTUMN + INTERVAL '2 hours')::timestamp::text
            2020-10-25 02:00:00; (AUTUMN + INTERVAL '1 hour' + INTERVAL '2 hours')::timestamp::text
            2020-10-25 01:10:00; max(AUTUMN + m * INTERVAL '1 minute')::timestamp::text FROM generate_series(1, 70) m
            2020-10-25 11:00:00; (AUTUMN + (h || ' hours')::interval)::timestamp::text FROM (VALUES (12)) v (h)
            23:00:00; (date_trunc('day', DATE '2020-03-30') - SPRING)::text
            2020-03-29 00:00:00; (SPRING + (AUTUMN + INTERVAL '1 hour' - AUTUMN) - INTERVAL '1 hour')::timestamp::text
            11:00:00; (TIMESTAMP '2020-10-25 10:00' - AUTUMN)::text
            01:00:00; (least(TIMESTAMP '2020-10-25 01:30', AUTUMN + INTERVAL '1 hour') - AUTUMN)::text
            07:30:00; (TIMESTAMP '2020-10-25 09:00' - CASE WHEN late THEN AUTUMN + INTERVAL '1 hour' ELSE t END)::text FROM (VALUES (false, TIMESTAMP '2020-10-25 01:30')) v (late, t)
            09:00:00; (TIMESTAMP '2020-10-25 09:00' - CASE WHEN late THEN AUTUMN + INTERVAL '1 hour' ELSE t END)::text FROM (VALUES (true, TIMESTAMP '2020-10-25 01:30')) v (late, t)
            07:30:00; (TIMESTAMP '2020-10-25 09:00' - t)::text FROM (SELECT least(TIMESTAMP '2020-10-25 01:30', AUTUMN + INTERVAL '1 day' - INTERVAL '1 second')) v (t)
            07:30:00; (TIMESTAMP '2020-10-25 09:00' - t)::text FROM (SELECT greatest(TIMESTAMP '2020-10-25 01:30', g + INTERVAL '6 hours') FROM generate_series(DATE '2020-10-01', DATE '2020-10-02', '1 month') g) v (t)
            23:00:00; min(gap)::text FROM (SELECT g - lag(g) OVER (ORDER BY g) FROM generate_series(DATE '2020-03-01', DATE '2020-04-01', '1 day') g) v (gap)
            06:00:00; (g + INTERVAL '6 hours' - min(g))::text FROM (SELECT SPRING) v (g) GROUP BY g + INTERVAL '6 hours'
            23:00:00; (DATE '2020-03-30' - d)::text FROM (SELECT DATE '2020-03-29') a (d) JOIN (SELECT SPRING) b (d) USING (d)
            23:00:00; (DATE '2020-03-30' - d)::text FROM (SELECT NULL UNION ALL SELECT SPRING) v (d) GROUP BY ROLLUP (d) HAVING d IS NOT NULL
            2; max(n) FROM (SELECT count(*) OVER (ORDER BY g RANGE '23 hours' PRECEDING) FROM generate_series(DATE '2020-03-01', DATE '2020-04-01', '1 day') g) v (n)
            2020-05-27 01:00:00; date_bin('7 days', DATE '2020-06-03', DATE '2020-01-01')::timestamp::text
            2020-03-29 07:00:00; date_bin('6 hours', TIMESTAMP '2020-03-29 10:00', g)::timestamp::text FROM (SELECT SPRING) v (g)
            1; count(*) FROM generate_series('2020-03-30', '2020-03-29', INTERVAL '-24 hours')
            12; count(*) FROM generate_series(DATE '2020-03-29', DATE '2020-03-30', '2 hours')
            25; count(*) FROM (VALUES (DATE '2020-06-01')) v (d), generate_series(d, d + 1, '1 hour')
            25; count(*) FROM (SELECT SPRING::timestamp) v (t), generate_series(t, t + INTERVAL '1 day', '1 hour')
            """)
    void arithmeticCountsTheHoursThatPassed(String answer, String query) throws SQLException {
        String written = query.replace("SPRING", "date_trunc('day', DATE '2020-03-29')")
                .replace("AUTUMN", "date_trunc('day', DATE '2020-10-25')");
        assertThat(select("Europe/London", written)).containsExactly(answer);
    }

    /** Trying all pairs would mean some 90 billion. */
    @Test
    void anOuterJoinToAGridOfHoursKeepsItsKey() throws SQLException {
        assertThat(select("Europe/London", """
                count(t) FROM generate_series(DATE '2001-01-01', DATE '2020-12-31', '1 day') g CROSS JOIN generate_series(0, 23) h
                LEFT JOIN (SELECT TIMESTAMP '2020-06-01' + i % 24 * INTERVAL '1 hour' FROM generate_series(1, 500000) i) v (t)
                ON t = g + h * INTERVAL '1 hour'""")).containsExactly("500000");
    }

    @Test
    void soDoesOneFromASmallCalendar() throws SQLException {
        CLUSTER.execute(
                0,
                "CREATE TABLE zoned_calendar AS SELECT DATE '2023-01-01' + i AS d FROM generate_series(0, 364) i",
                "CREATE TABLE zoned_noons AS SELECT d + INTERVAL '12 hours' AS t, d FROM zoned_calendar");
        String join = """
                SELECT count(t) FROM zoned_calendar c
                LEFT JOIN zoned_noons n ON t = date_trunc('day', c.d) + INTERVAL '12 hours' AND n.d <> '2023-05-05'""";
        try (Connection connection = CLUSTER.connect(0)) {
            connection.createStatement().execute("SET TIME ZONE 'Europe/London'");
            assertThat(query(connection, join)).containsExactly("362");
            assertThat(String.join("\n", query(connection, "EXPLAIN " + join)))
                    .as("a condition in brackets is tried on all pairs")
                    .contains("join on ")
                    .doesNotContain("join on (");
        }
    }

    @Test
    @KnownIssue(name = "series-of-dates-ignores-the-zone", failsWith = "00:00:00")
    void aMidnightThatWasSkippedShouldBeOneOClock() throws SQLException {
        assertThat(select("America/Santiago", "date_trunc('day', DATE '2023-09-03')::timestamp::text"))
                .containsExactly("2023-09-03 01:00:00");
    }

    @Test
    @KnownIssue(name = "series-of-dates-ignores-the-zone", failsWith = "1 day")
    void aZoneThatSkipsMidnightsShouldCountAChangeOfClocksToo() throws SQLException {
        assertThat(select("America/Santiago", "(DATE '2023-09-04' - date_trunc('day', DATE '2023-09-03'))::text"))
                .containsExactly("23:00:00");
    }

    @Test
    @KnownIssue(name = "series-of-dates-ignores-the-zone", failsWith = "09:00:00")
    void aStoredShiftShouldKeepItsLength() throws SQLException {
        try (Connection connection = CLUSTER.connect(0)) {
            connection.createStatement().execute("SET TIME ZONE 'Europe/London'");
            connection.createStatement().execute("""
                    CREATE TABLE night_roster AS SELECT g + INTERVAL '22 hours' AS starts, g + INTERVAL '30 hours' AS ends
                    FROM generate_series(DATE '2020-03-28', DATE '2020-03-28', '1 day') g""");
            assertThat(query(connection, "SELECT (ends - starts)::text FROM night_roster"))
                    .containsExactly("08:00:00");
        }
    }

    @Test
    @KnownIssue(name = "series-of-dates-ignores-the-zone", failsWith = "skipped")
    void theLatestOfADaysHoursShouldBeAnswered() throws SQLException {
        assertThat(
                        select(
                                "Europe/London",
                                "max(date_trunc('day', DATE '2020-03-29') + h * INTERVAL '1 hour')::timestamp::text FROM generate_series(0, 12) h"))
                .containsExactly("2020-03-29 13:00:00");
    }

    @Test
    @KnownIssue(name = "series-of-dates-ignores-the-zone", failsWith = "showed twice")
    void aPlainTimeAmongSumsWithVaryingHoursShouldNotBeRefused() throws SQLException {
        assertThat(select("Europe/London", """
                (TIMESTAMP '2020-10-25 09:00' - t)::text
                FROM (SELECT greatest(TIMESTAMP '2020-10-25 01:30', date_trunc('month', DATE '2020-10-25') + h * INTERVAL '1 hour')
                      FROM (VALUES (6)) v (h)) v (t)""")).containsExactly("07:30:00");
    }

    private static List<String> select(String zone, String query) throws SQLException {
        try (Connection connection = CLUSTER.connect(0)) {
            connection.createStatement().execute("SET TIME ZONE '" + zone + "'");
            return query(connection, "SELECT " + query);
        }
    }
}
