package dev.tideline.operators.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.KeyRange;
import dev.tideline.columns.Sink;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class KeyRangeScanTest {
    private static final List<Column> COLUMNS =
            RandomTable.TYPES.stream().map(type -> new Column("c", type, true)).toList();

    @Property(tries = 60, shrinking = ShrinkingMode.OFF)
    void aRangeGivesExactlyTheRowsWhoseKeysLieInIt(@ForAll Random random) {
        int size = 1 + random.nextInt(random.nextInt(8) == 0 ? 140_000 : 6000);
        RandomTable table = new RandomTable(random, size);
        List<Integer> key =
                random.ints(1 + random.nextInt(2), 0, COLUMNS.size()).boxed().toList();
        Plan.Scan scan = new Plan.Scan(new Table(1, "t", COLUMNS, key, 1), List.of(0));
        Scanner scanner = new Scanner(scan, Expression.TRUE, List.of(0), List.of());
        long[] positions = KeyRange.positions(table.rows.columns(key), size);

        int parts = 1 + random.nextInt(7);
        int total = 0;
        for (int part = 0; part < parts; part++) {
            KeyRange range = KeyRange.ALL.part(part, parts);
            List<Object> found = new ArrayList<>();
            Sink numbers = Sink.of(
                    batch -> {
                        for (int row = 0; row < batch.size(); row++) {
                            found.add(batch.column(0).get(row));
                        }
                    },
                    () -> {});
            scanner.scan(1, table.segment, 0, size, range, numbers);
            List<Long> expected = LongStream.range(0, size)
                    .filter(row -> range.contains(positions[(int) row]))
                    .boxed()
                    .toList();
            assertThat(found.equals(expected)).as("%s of key %s", range, key).isTrue();
            total += found.size();
        }
        assertThat(total).isEqualTo(size);
    }
}
