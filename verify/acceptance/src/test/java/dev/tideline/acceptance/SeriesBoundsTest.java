package dev.tideline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeriesBoundsTest extends SharedCluster {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "generate_series(abs(-1), 3)",
                "generate_series(CAST('2' AS INTEGER) - 1, abs(3))",
                "generate_series(CASE WHEN 1 IN (1, 2) THEN least(1, 2) END, 3)",
                "generate_series(current_date, current_date + 2, '1 day')",
                "generate_series(date_trunc('month', now()), now() + INTERVAL '1 year', '5 months')",
                "(VALUES (-1)) v (n), LATERAL generate_series(abs(n), 3)"
            })
    void aSeriesMayStartWithACall(String from) throws SQLException {
        assertThat(CLUSTER.query(0, "SELECT count(*) FROM " + from)).containsExactly("3");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(n) FROM generate_series(1, 3) generate_series (n)",
                "SELECT a * b FROM (VALUES (2, 3)) generate_series (a, b)",
                "WITH generate_series (n) AS (SELECT 6) SELECT n FROM generate_series",
                "SELECT sum(n) FROM (VALUES (1)) v (k), LATERAL generate_series(k, 3) g (n)"
            })
    void aListOfColumnsMayFollowThatName(String query) throws SQLException {
        assertThat(CLUSTER.query(0, query)).containsExactly("6");
    }
}
