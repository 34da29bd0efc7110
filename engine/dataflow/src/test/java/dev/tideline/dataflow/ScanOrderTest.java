package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A range seal is of use only if the scan goes through the days in order, with no fault to force it to. */
class ScanOrderTest {
    private static final int DAYS = 100;
    private static final int PARTITIONS = 20;
    private static final Sizes SMALL_PORTIONS = new Sizes(20, 1000, 1000, DAYS + 1, 0, 0, 20, 1 << 20, Memory.USUAL);

    /** Daily loads list segments day by day. One large load lists them partition by partition. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void earlyDaysLeaveWhileLaterOnesAreNotYetHandedOut(boolean dayByDay) {
        Trial trial = new Trial();
        Table table = new Table(1, "t", List.of(new Column("day", Type.BIGINT, true)), List.of(), PARTITIONS);
        for (int segment = 0; segment < DAYS * PARTITIONS; segment++) {
            long day = dayByDay ? segment / PARTITIONS : segment % DAYS;
            int partition = dayByDay ? segment % PARTITIONS : segment / DAYS;
            trial.dataset.addSegment(table, partition, Collections.nCopies(100, List.of(day)));
        }
        Client client =
                trial.on(SMALL_PORTIONS).start("SELECT day, count(*) FROM t GROUP BY day", QueryOptions.DEFAULT);

        trial.cluster.runUntil(() -> client.counts().tasks() > DAYS * PARTITIONS * 3 / 4, 60 * SECOND);
        assertThat(client.rows()).hasSizeGreaterThan(DAYS / 4);

        trial.cluster.runUntil(client::isOver, 60 * SECOND);
        assertThat(client.rows()).hasSize(DAYS).allMatch(row -> row.getLast().equals(100L * PARTITIONS));
    }
}
