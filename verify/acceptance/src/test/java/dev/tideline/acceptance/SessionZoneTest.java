package dev.tideline.acceptance;

import static dev.tideline.acceptance.TestCluster.query;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** PostgreSQL makes of a date a time in the session's zone. In London, 29 March 2020 had 23 hours. */
class SessionZoneTest extends SharedCluster {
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
    void aMidnightThatWasSkippedIsOneOClock() throws SQLException {
        assertThat(select("America/Santiago", "date_trunc('day', DATE '2023-09-03')::timestamp::text"))
                .containsExactly("2023-09-03 01:00:00");
    }

    @Test
    void aZoneThatSkipsMidnightsCountsAChangeOfClocksToo() throws SQLException {
        assertThat(select("America/Santiago", "(DATE '2023-09-04' - date_trunc('day', DATE '2023-09-03'))::text"))
                .containsExactly("23:00:00");
    }

    @Test
    void aStoredShiftKeepsItsLength() throws SQLException {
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
    void theLatestOfADaysHoursIsAnswered() throws SQLException {
        assertThat(
                        select(
                                "Europe/London",
                                "max(date_trunc('day', DATE '2020-03-29') + h * INTERVAL '1 hour')::timestamp::text FROM generate_series(0, 12) h"))
                .containsExactly("2020-03-29 13:00:00");
    }

    @Test
    void aPlainTimeAmongSumsWithVaryingHoursIsAnswered() throws SQLException {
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
