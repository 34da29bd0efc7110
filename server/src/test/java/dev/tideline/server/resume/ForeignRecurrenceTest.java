package dev.tideline.server.resume;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.Plan;
import dev.tideline.plan.source.FileSource;
import java.util.List;
import org.junit.jupiter.api.Test;

class ForeignRecurrenceTest {
    @Test
    void aSecondReadOfFilesMayGiveOtherRows() {
        Table table = new Table(1, "t", List.of(new Column("id", Type.BIGINT, true)), List.of(), 1);
        assertThat(Recurrence.of(new Plan.Scan(table, List.of(0)), false)).isEqualTo(Recurrence.SAME_ROWS);
        assertThat(Recurrence.of(new Plan.Scan(table, List.of(0), new FileSource(2, List.of("id"), false)), false))
                .isEqualTo(Recurrence.MAYBE_SAME_ROWS);
    }
}
