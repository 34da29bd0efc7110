package dev.tideline.dataflow.soundness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class ExpectedMemoryTest {
    private static final String RANKED =
            "SELECT MAX(n) FROM (SELECT rank() OVER (PARTITION BY %s ORDER BY event_time) AS n FROM shipment_events) a";

    @Test
    void onlyRowsThatAreHeldAllAtOnceCountInFull() throws IOException {
        FreightStatistics freight = new FreightStatistics(100);
        long shuffled = freight.expectedBytesPerNode(RANKED.formatted("customer_id"));
        assertThat(shuffled).isGreaterThan(1L << 30);

        assertThat(freight.expectedBytesPerNode("SELECT carrier, SUM(pieces) FROM shipment_events GROUP BY carrier"))
                .isZero();
        assertThat(freight.expectedBytesPerNode(RANKED.formatted("shipment_id")))
                .as("a partition at a time")
                .isBetween(1L, shuffled / 10);
        assertThat(freight.expectedBytesPerNode(RANKED.formatted("customer_id") + " WHERE n = 1"))
                .as("only the best rows of each key")
                .isBetween(1L, shuffled / 10);
    }
}
