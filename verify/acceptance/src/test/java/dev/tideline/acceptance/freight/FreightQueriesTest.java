package dev.tideline.acceptance.freight;

import static dev.tideline.acceptance.freight.FreightCluster.WORKLOAD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.bench.run.Condition;
import dev.tideline.bench.workload.Template;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The analysts' queries on their 800-partition schema, on eight nodes. */
class FreightQueriesTest extends ExactlyOnce {
    @Override
    FreightCluster startCluster() throws Exception {
        return FreightCluster.start(8, "1g");
    }

    @ParameterizedTest
    @ValueSource(strings = {"healthy", "unhedged", "barriers", "barriers+unhedged"})
    void everyAnswerEqualsDuckDbs(String condition) throws SQLException {
        freight.assertExact(7, Condition.parse(condition).settings(0), freight.queries(condition.length()));
    }

    @Test
    void explainGivesEachQueryItsLabel() throws SQLException {
        assertThat(WORKLOAD.templates()).hasSize(18);
        for (Template template : WORKLOAD.templates()) {
            String sql = template.draw(new Random(1), WORKLOAD.rows()).sql();
            List<String> plan = freight.cluster().query(7, "EXPLAIN (FORMAT JSON) " + sql);
            String waits = plan.getFirst().replaceFirst("(?s).*?\"waits\": ?\"(\\w+)\".*", "$1");
            assertThat(waits).as(template.name()).isEqualTo(template.waits());
        }
    }
}
