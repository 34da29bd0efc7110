package dev.tideline.acceptance;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static dev.tideline.acceptance.TestCluster.query;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.cli.client.Connections;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A setting or an option that could change an answer is obeyed or refused, never ignored. */
class SettingsTest extends SharedCluster {
    @Test
    void aClientMayNameItsZoneOnConnecting() throws SQLException {
        try (Connection connection = connectWith("-c TimeZone=Asia/Tokyo")) {
            assertThat(query(connection, "SHOW timezone")).containsExactly("Asia/Tokyo");
            assertThat(query(connection, "SELECT to_timestamp(0)")).containsExactly("1970-01-01 09:00:00+09");
            assertThat(query(connection, """
                    SELECT extract(epoch FROM TIMESTAMP '1970-01-02'), date_trunc('month', DATE '2026-01-02')::date,
                        to_date('2026-01-02', 'YYYY-MM-DD')""")).containsExactly("86400.000000|2026-01-01|2026-01-02");
            assertThat(query(connection, """
                    SELECT extract(epoch FROM date_trunc('day', t)) FROM (VALUES (TIMESTAMP '1970-01-02 10:00')) v (t)""")).containsExactly("86400.000000");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            0A000; SET IntervalStyle = iso_8601
            0A000; SET DateStyle = German
            22023; SET DateStyle = 'ISO, German'
            0A000; SELECT upper(set_config('search_path', 'archive', false))
            0A000; FETCH 0 FROM c
            0A000; COPY (SELECT 1) TO STDOUT (QUOTE '|')
            0A000; COPY (SELECT 1) TO STDOUT (FORMAT csv, FORCE_QUOTE *)
            42601; COPY (SELECT 1) TO STDOUT (FORMAT csv, FORMAT text)
            22023; COPY (SELECT 1) TO STDOUT (FORMAT csv, DELIMITER '"')
            22023; COPY (SELECT 1) TO STDOUT (DELIMITER 'n')
            22023; COPY (SELECT 1) TO STDOUT (FORMAT csv, NULL 'a,b')
            """)
    void whatCannotBeObeyedIsRefused(String state, String statement) {
        assertFails(state, () -> CLUSTER.execute(0, statement));
    }

    @ParameterizedTest
    @ValueSource(strings = {"-c IntervalStyle=sql_standard", "-e"})
    void soIsItOnConnecting(String options) {
        assertFails("0A000", () -> connectWith(options).close());
    }

    @Test
    void setConfigIsObeyed() throws SQLException {
        try (Connection connection = CLUSTER.connect(0)) {
            query(connection, "SELECT set_config('search_path', 'archive', false)");
            assertThat(query(connection, "SHOW search_path")).containsExactly("archive");
        }
    }

    @Test
    void whatChangesNothingIsKept() throws SQLException {
        try (Connection connection = connectWith("-c DateStyle=ISO,DMY")) {
            connection.createStatement().execute("SET search_path = \"$user\", archive, public, pg_catalog");
            assertThat(query(connection, "SHOW DateStyle")).containsExactly("ISO, DMY");
        }
    }

    private static Connection connectWith(String options) throws SQLException {
        return Connections.open(CLUSTER.url(0) + "?options=" + URLEncoder.encode(options, StandardCharsets.UTF_8));
    }
}
