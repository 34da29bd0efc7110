package dev.tideline.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.state.Member.Duty;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.wire.Versions;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MemberRulesTest {
    private CatalogState state = CatalogState.EMPTY;

    @BeforeEach
    void foundFiveAndAddOne() {
        apply(new Command.Found(
                1,
                IntStream.range(0, 5)
                        .mapToObj(node -> new Member(node, "seed", node, true))
                        .toList()));
        apply(new Command.Join("later", 5));
    }

    @Test
    void twoDrainsCannotBothTakeTheLastSpareNode() {
        apply(new Command.Drain(5)).orThrow();
        apply(new Command.Drain(5)).orThrow();
        assertRefused(new Command.Drain(4));
        apply(new Command.Resume(5));
        apply(new Command.Drain(4)).orThrow();
    }

    @Test
    void twoDrainsCannotBothCountOnANodeThatIsDown() {
        apply(new Command.Join("later", 6));
        apply(new Command.Drain(5, List.of(1))).orThrow();
        assertRefused(new Command.Drain(6, List.of(1)));
        apply(new Command.Drain(1, List.of(1))).orThrow();
    }

    @Test
    void whatARevisionAddedWaitsForEveryNodeThatIsNotDrained() {
        int next = Versions.REVISION + 1;
        IntStream.range(0, 5).forEach(node -> apply(new Command.SetRevision(node, next)));
        assertThat(Revisions.refusal(state, Versions.REVISION)).isEmpty();
        assertThat(Revisions.refusal(state, next).orElseThrow().toString()).contains("[5]");

        long began = apply(new Command.Drain(5)).orThrow().version();
        assertThat(Revisions.refusal(state, next)).isPresent();
        apply(new Command.FinishDrain(5, began));
        apply(new Command.Join("later", 6));
        apply(new Command.NameRack(0, "a"));
        apply(new Command.ChangeVoter(List.of(0, 1, 2, 3, 4), 1, false));
        assertThat(Revisions.refusal(state, next)).isEmpty();

        apply(new Command.SetRevision(2, Versions.REVISION));
        assertThat(Revisions.refusal(state, next).orElseThrow().toString()).contains("[2]");
    }

    @Test
    void aNumericColumnDoesNotWaitForNodesThatHaveBeenDownSinceTheUpgrade() {
        apply(new Command.SetRevision(3, 2));
        apply(new Command.SetRevision(4, 1));
        List<Column> columns = List.of(new Column("mean", Type.numeric(18), true));
        assertThat(Revisions.refusal(state, new Command.CreateTable("means", columns, List.of(), 1)))
                .isEmpty();
    }

    @Test
    void oneSeedStays() {
        for (int seed = 0; seed < 4; seed++) {
            apply(new Command.Join("later", 6 + seed));
            apply(new Command.Drain(seed)).orThrow();
        }
        assertRefused(new Command.Drain(4));
    }

    @Test
    void newsThatAnEarlierDrainEndedDoesNotEndThisOne() {
        long first = apply(new Command.Drain(5)).orThrow().version();
        apply(new Command.Resume(5));
        long second = apply(new Command.Drain(5)).orThrow().version();
        apply(new Command.FinishDrain(5, first));
        assertThat(state.members().get(5).duty()).isEqualTo(Duty.DRAINING);
        apply(new Command.FinishDrain(5, second));
        assertThat(state.members().get(5).duty()).isEqualTo(Duty.DRAINED);
    }

    @Test
    void aVoterIsNeverDrained() {
        apply(new Command.FinishDrain(0, apply(new Command.Drain(0)).orThrow().version()));
        assertThat(state.members().getFirst().duty()).isEqualTo(Duty.DRAINING);
    }

    /** A move or a merge is planned before its upload begins, so it can be older than a drain that it comes after. */
    @Test
    void workPlannedBeforeADrainLeavesThreeCopiesOnOtherNodes() {
        long segment = saveSegment();
        apply(new Command.FinishDrain(5, apply(new Command.Drain(5)).orThrow().version()));

        apply(moveToFive(segment)).orThrow();
        assertThat(state.segment(segment).orElseThrow().replicas()).contains(0, 1, 2);

        long upload = apply(new Command.BeginUpload(0)).orThrow().id();
        var merge = new Command.Merge(List.of(segment), segment(upload, List.of(0, 1, 5)));
        long table = state.table("t").orElseThrow().table().id();
        apply(new Command.MergeSegments(upload, table, List.of(merge))).orThrow();
        assertThat(state.segment(segment)).isPresent();
    }

    @Test
    void aCopyThatArrivesJustBeforeTheEndProlongsADrain() {
        long segment = saveSegment();
        long began = apply(new Command.Drain(5)).orThrow().version();
        apply(moveToFive(segment)).orThrow();
        apply(new Command.FinishDrain(5, began));
        assertThat(state.members().get(5).duty()).isEqualTo(Duty.DRAINING);
    }

    @Test
    void aLoadIsRefusedIfOneOfItsReplicasIsNotAMember() {
        saveSegment();
        long table = state.table("t").orElseThrow().table().id();
        for (int stranger : new int[] {6, -1}) {
            long upload = apply(new Command.BeginUpload(0)).orThrow().id();
            List<Segment> segments = List.of(segment(upload, List.of(0, 1, stranger)));
            assertThat(apply(new Command.CommitLoad(upload, table, segments, null)))
                    .isInstanceOf(Outcome.Refused.class);
            assertThat(state.segment(segments.getFirst().id())).isEmpty();
        }
    }

    private long saveSegment() {
        var table = new Command.CreateTable("t", List.of(new Column("id", Type.BIGINT, true)), List.of(), 1);
        long upload = apply(new Command.BeginUpload(0)).orThrow().id();
        Segment segment = segment(upload, List.of(0, 1, 2));
        apply(new Command.CreateAndLoad(upload, table, List.of(segment), null)).orThrow();
        return segment.id();
    }

    private static Segment segment(long upload, List<Integer> replicas) {
        return new Segment(Upload.segmentId(upload, 0), 1, 0, 1, 1, List.of(ColumnStatistics.EMPTY), replicas);
    }

    private static Command moveToFive(long segment) {
        return new Command.ChangeReplicas(0, List.of(new Command.ReplicaChange(segment, List.of(5), List.of(2), 3)));
    }

    private void assertRefused(Command command) {
        assertThat(apply(command))
                .isInstanceOfSatisfying(
                        Outcome.Refused.class,
                        refused -> assertThat(refused.state()).isEqualTo(SqlState.WRONG_STATE));
    }

    private Outcome apply(Command command) {
        CatalogState.Step step = state.apply(command, 0);
        state = step.state();
        return step.outcome();
    }
}
