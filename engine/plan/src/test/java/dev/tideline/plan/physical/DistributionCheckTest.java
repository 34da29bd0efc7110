package dev.tideline.plan.physical;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.Expression;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.physical.Operation.Aggregate.OnSight;
import dev.tideline.plan.physical.Operation.Join.Method;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Each plan that is refused would give a wrong answer, and stands beside its nearest neighbour that is right. */
class DistributionCheckTest {
    private static final List<Column> COLUMNS =
            List.of(new Column("k", Type.BIGINT, true), new Column("v", Type.BIGINT, true));
    private static final Plan ROWS = new Plan.RemoteSource(0, COLUMNS);

    private int lastId;

    @Test
    void aGroupingNeedsEachKeyInOneSplit() {
        assertThat(isAccepted(distinct(0, wholePartitions(8)))).isTrue();
        assertThat(isAccepted(distinct(1, wholePartitions(8)))).isFalse();
        assertThat(isAccepted(distinct(0, scan(8, new Operation.Scan.RowRanges()))))
                .isFalse();
    }

    @Test
    void aGroupingThatWaitsCannotTakeItsRowsInPasses() {
        assertThat(isAccepted(distinct(1, shuffle(1, false)))).isTrue();
        assertThat(isAccepted(distinct(1, shuffle(1, true)))).isFalse();
    }

    @Test
    void coLocatedTablesMustBePartitionedAlikeByTheJoinsKey() {
        assertThat(isAccepted(join(0, Method.CO_LOCATED, wholePartitions(8), wholePartitions(8))))
                .isTrue();
        assertThat(isAccepted(join(0, Method.CO_LOCATED, wholePartitions(8), wholePartitions(16))))
                .isFalse();
        assertThat(isAccepted(join(1, Method.CO_LOCATED, wholePartitions(8), wholePartitions(8))))
                .isFalse();
    }

    /** Each table's partition key is among the join's keys, but is compared with the other's second column. */
    @Test
    void partitionKeysMustBeComparedWithEachOther() {
        List<Plan.Join.Key> crossed = List.of(new Plan.Join.Key(0, 1, false), new Plan.Join.Key(1, 0, false));
        assertThat(isAccepted(join(crossed, Method.CO_LOCATED, wholePartitions(8), wholePartitions(8))))
                .isFalse();
    }

    @Test
    void aShufflesBucketsAreNotATablesPartitions() {
        assertThat(isAccepted(join(0, Method.SHUFFLED, shuffle(0, false), shuffle(0, false))))
                .isTrue();
        assertThat(isAccepted(join(0, Method.SHUFFLED, shuffle(0, false), wholePartitions(8))))
                .isFalse();
    }

    @Test
    void aBroadcastJoinNeedsAllOfItsRightSide() {
        PhysicalNode everywhere = exchange(Distribution.REPLICATED, false, gather(wholePartitions(8)));
        assertThat(isAccepted(join(0, Method.BROADCAST, wholePartitions(8), everywhere)))
                .isTrue();
        assertThat(isAccepted(join(0, Method.BROADCAST, wholePartitions(8), wholePartitions(8))))
                .isFalse();
    }

    private boolean isAccepted(PhysicalNode top) {
        return DistributionCheck.objection(new PhysicalPlan(gather(top), Map.of()))
                .isEmpty();
    }

    private PhysicalNode distinct(int key, PhysicalNode input) {
        Plan.Grouped step = new Plan.Aggregate(ROWS, List.of(key), List.of());
        return node(new Operation.Aggregate(step, false, OnSight.NONE, Optional.empty()), input);
    }

    private PhysicalNode join(int key, Method method, PhysicalNode left, PhysicalNode right) {
        return join(List.of(new Plan.Join.Key(key, key, false)), method, left, right);
    }

    private PhysicalNode join(List<Plan.Join.Key> keys, Method method, PhysicalNode left, PhysicalNode right) {
        return node(
                new Operation.Join(new Plan.Join(JoinKind.INNER, ROWS, ROWS, keys, Expression.TRUE), method),
                left,
                right);
    }

    private PhysicalNode shuffle(int key, boolean eager) {
        return exchange(Distribution.shuffledBy(List.of(key), eager), eager, wholePartitions(8));
    }

    private PhysicalNode gather(PhysicalNode input) {
        return exchange(Distribution.SINGLE, false, input);
    }

    private PhysicalNode exchange(Distribution to, boolean eager, PhysicalNode input) {
        return node(new Operation.Exchange(to, OutputForm.Rows.ALL, eager, input.columns()), input);
    }

    private PhysicalNode wholePartitions(int partitions) {
        return scan(partitions, new Operation.Scan.WholePartitions());
    }

    private PhysicalNode scan(int partitions, Operation.Scan.Cut cut) {
        Plan.Scan scan = new Plan.Scan(new Table(1, "t", COLUMNS, List.of(0), partitions), List.of(0, 1));
        return node(new Operation.Scan(scan, Expression.TRUE, List.of(0, 1), cut));
    }

    private PhysicalNode node(Operation operation, PhysicalNode... inputs) {
        return PhysicalNode.of(
                ++lastId, operation, List.of(inputs), new PhysicalNode.Origin(Optional.empty(), 1, List.of()));
    }
}
