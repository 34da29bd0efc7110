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
}
