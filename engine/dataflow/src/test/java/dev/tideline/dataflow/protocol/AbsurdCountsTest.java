package dev.tideline.dataflow.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.Batch;
import dev.tideline.columns.table.RowSet;
import dev.tideline.columns.wire.Codec;
import dev.tideline.columns.wire.MalformedException;
import dev.tideline.columns.wire.WireWriter;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** A number of five bytes must not make its reader allocate gigabytes. Each case is read well with an honest number. */
class AbsurdCountsTest {
    private static final JobId JOB = new JobId(new QueryId(0, 1, 2), 0, 3);
    private static final int HUGE = Integer.MAX_VALUE;

    /** These are written as their namesakes are, and check nothing. */
    private interface Forged {
        record Assign(JobId job, int sequence, byte[] definition, int[] splits) {}

        record Lacking(JobId job, int[] firstSplits) {}

        record TaskOutput(int[] splits) {}

        record Held(int node, long id, int pieces, long rows, long bytes, int fromBucket, int toBucket) {}

        record Morsel(long segment, long checksum, int fromRow, int toRow, RowSet deleted) {}

        record Cut(int splitRows, int joinedRows) {}

        record Divided(int first, int partition, int ranges) {}

        record Named(int first) {}

        record Spelled(int first, List<Split> splits) {}
    }

    @Test
    void theNumbersOfSplitsGoIntoBitSets() {
        assertBounded(Message.Assign.class, split -> new Forged.Assign(JOB, 1, new byte[0], new int[] {split}));
        assertBounded(Message.Lacking.class, split -> new Forged.Lacking(JOB, new int[] {split}));
        assertBounded(TaskOutput.class, split -> new Forged.TaskOutput(new int[] {split}));
        assertBounded(SplitListing.Named.class, Forged.Named::new);
        assertBounded(SplitListing.Divided.class, first -> new Forged.Divided(first, 0, 1));
        assertBounded(SplitListing.Spelled.class, first -> new Forged.Spelled(first, List.of()));
    }

    @Test
    void aRelayMakesASplitForEachKeyRange() {
        assertBounded(SplitListing.Divided.class, ranges -> new Forged.Divided(0, 0, ranges));
    }

    @Test
    void andOneForEverySoManyRows() {
        assertRead(RowCut.class, rows -> new Forged.Cut(rows, 0), 1 << 16, 1);
    }

    @Test
    void aSchedulerHasAPlaceForEveryNodeUpToTheLastReplica() {
        assertBounded(
                SplitListing.Spelled.class,
                node -> new Forged.Spelled(0, List.of(new Split(new SplitData.Scan(0, List.of()), List.of(node)))));
    }

    @Test
    void joinedPiecesHaveACountForEachBucket() {
        assertBounded(TaskOutput.Held.class, to -> new Forged.Held(0, 1, 1, 1, 1, 0, to));
        assertRead(TaskOutput.Held.class, from -> new Forged.Held(0, 1, 1, 1, 1, from, 1), 0, -HUGE);
    }

    @Test
    void aPassCutsAMorselIntoSteps() {
        assertBounded(SplitData.Morsel.class, to -> new Forged.Morsel(1, 1, 0, to, RowSet.EMPTY));
        assertRead(SplitData.Morsel.class, from -> new Forged.Morsel(1, 1, from, 1, RowSet.EMPTY), 0, -HUGE);
    }

    @Test
    void aRunOfSplitsIsNoLongerThanItsJob() {
        WireWriter run = new WireWriter();
        run.writeUnsigned(0);
        run.writeUnsigned(1001);
        var piece = new TaskOutput.Packed(run.toBytes(), TaskOutput.Held.nothing(0), Readings.NONE);

        assertThat(piece.unpacked(1001).splits()).hasSize(1001);
        assertThatThrownBy(() -> piece.unpacked(1000)).isInstanceOf(MalformedException.class);
    }

    @Test
    void rowsWithoutColumnsTakeRoomToo() {
        Codec<Batch> batches = Codec.of(Batch.class);
        Batch honest = new Batch(1_000_001, List.of());
        assertThat(batches.decode(batches.encode(honest))).isEqualTo(honest);

        WireWriter forged = new WireWriter();
        forged.writeBoolean(true);
        forged.writeUnsigned(HUGE - 1);
        forged.writeUnsigned(0);
        assertThatThrownBy(() -> batches.decode(forged.toBytes())).isInstanceOf(MalformedException.class);
    }

    private static void assertBounded(Class<?> type, IntFunction<Record> forgery) {
        assertRead(type, forgery, 256, HUGE);
    }

    private static void assertRead(Class<?> type, IntFunction<Record> forgery, int honest, int absurd) {
        assertThat(Codec.of(type).decode(encode(forgery.apply(honest)))).isInstanceOf(type);
        byte[] forged = encode(forgery.apply(absurd));
        assertThatThrownBy(() -> Codec.of(type).decode(forged)).isInstanceOf(MalformedException.class);
    }

    @SuppressWarnings("unchecked")
    private static byte[] encode(Record forgery) {
        return Codec.of((Class<Record>) forgery.getClass()).encode(forgery);
    }
}
