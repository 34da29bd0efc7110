package dev.tideline.dataflow.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.SpillFile;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.host.Tempo;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.Message.Fetched.Part;
import dev.tideline.dataflow.protocol.Outbox;
import dev.tideline.dataflow.protocol.Page;
import dev.tideline.dataflow.protocol.QueryId;
import dev.tideline.dataflow.protocol.Selection;
import dev.tideline.dataflow.protocol.SplitData.Buckets;
import dev.tideline.dataflow.protocol.TaskOutput.Location;
import dev.tideline.dataflow.simulation.SimulatedDisk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** What a reader does when pieces are made again while it fetches. Node n holds the piece with id n. */
@ParameterizedClass(name = "buffering {0} bytes")
@ValueSource(longs = {2, 1 << 20})
class FetcherTest {
    private final Reader reader;

    FetcherTest(long bufferBytes) {
        reader = new Reader(bufferBytes);
    }

    @Test
    void aPieceThatWasReadToItsEndIsNotFetchedAgain() {
        reader.need(piece(1, 0), piece(2, 1));
        reader.hear(1, Part.END, 10, 11);
        reader.need(piece(3, 0), piece(4, 0), piece(2, 1));
        reader.need(piece(5, 0), piece(4, 0), piece(2, 1));
        reader.hear(2, Part.END, 20);
        assertThat(reader.asked).containsExactly(1, 2);
        assertThat(reader.rows()).containsExactlyInAnyOrder(10L, 11L, 20L);
    }

    @Test
    void aPieceThatWasPartlyReadIsReplacedWhole() {
        reader.need(piece(1, 0));
        reader.hear(1, 1, 10);
        reader.need(piece(3, 0));
        reader.hear(3, Part.END, 11, 10);
        assertThat(reader.rows()).containsExactlyInAnyOrder(10L, 11L);
    }

    @Test
    void readAndUnreadPiecesOfOneLotAreReplacedTogether() {
        reader.need(piece(1, 0), piece(2, 0));
        reader.hear(1, Part.END, 10);
        reader.need(piece(3, 0));
        reader.hear(3, Part.END, 10, 20);
        assertThat(reader.rows()).containsExactlyInAnyOrder(10L, 20L);
    }

    @Test
    void rowsThatCameUnderAnEarlierNameAreNotCountedTwice() {
        reader.need(piece(1, 0), piece(2, 0));
        reader.hear(1, Part.END, 10, 11);
        reader.need(piece(3, 0), piece(4, 0), piece(2, 0));
        reader.need(piece(3, 0), piece(5, 0));
        reader.hear(5, Part.END, 11, 20);
        reader.hear(3, Part.END, 10);
        assertThat(reader.rows()).containsExactlyInAnyOrder(10L, 11L, 20L);
    }

    private static Location piece(int node, int lot) {
        return new Location(node, node, 1, 100, lot, 0, Buckets.COUNT, false);
    }

    /** A fetcher on a node where time stands still, and whose peers answer when the test says. */
    private static final class Reader implements Host, Fetcher.Client {
        final List<Integer> asked = new ArrayList<>();
        private final Map<Integer, Message.Fetch> lastRequest = new HashMap<>();
        private final ArrayDeque<Runnable> due = new ArrayDeque<>();
        private final SimulatedDisk disk = new SimulatedDisk();
        private final FetchRequests requests =
                new FetchRequests(new Outbox(this, _ -> {}, (_, failure) -> failed(failure)), () -> Tempo.ONE_CELL);
        private final Sizes sizes;
        private final TaskInput input;
        private final Fetcher fetcher;
        private long drawn;
        private boolean fetched;

        Reader(long bufferBytes) {
            sizes = Sizes.USUAL.with(new Memory(bufferBytes, 0, bufferBytes / 2, 0));
            Selection all = new Selection.Hashes(0, Buckets.COUNT * Buckets.WIDTH);
            input = new TaskInput(this, new MemoryBudget(1 << 30), all, Map.of(0, List.of(0)), 1);
            fetcher = new Fetcher(requests, new QueryId(0, 1, 1), 0, input, this);
        }

        void need(Location... pieces) {
            fetcher.need(Map.of(0, List.of(pieces)));
            settle();
        }

        void hear(int holder, long cursor, long... values) {
            Batch rows = Batch.ofRows(
                    List.of(Type.BIGINT),
                    LongStream.of(values).mapToObj(List::<Object>of).toList());
            Part part = new Part(List.of(new Page.Plain(rows)), cursor);
            requests.receive(new Message.Fetched(lastRequest.remove(holder).request(), List.of(part)));
            settle();
        }

        List<Object> rows() {
            assertThat(fetched).isTrue();
            List<Object> rows = new ArrayList<>();
            for (Batch batch : input.whole().get(0)) {
                IntStream.range(0, batch.size())
                        .forEach(row -> rows.add(batch.column(0).get(row)));
            }
            return rows;
        }

        private void settle() {
            while (!due.isEmpty()) {
                due.poll().run();
            }
        }

        @Override
        public void send(int node, byte[] message) {
            asked.add(node);
            lastRequest.put(node, (Message.Fetch) Outbox.MESSAGES.decode(message));
        }

        @Override
        public void fetched() {
            fetched = true;
        }

        @Override
        public void stalled(List<Long> pieces, boolean gone) {
            throw new AssertionError("stalled");
        }

        @Override
        public void gaveUp() {
            throw new AssertionError("gave up");
        }

        @Override
        public void failed(Throwable failure) {
            throw new AssertionError(failure);
        }

        @Override
        public int self() {
            return 0;
        }

        @Override
        public int nodeCount() {
            return 6;
        }

        @Override
        public int cores() {
            return 1;
        }

        @Override
        public Sizes sizes() {
            return sizes;
        }

        @Override
        public long nanos() {
            return 0;
        }

        @Override
        public long random() {
            return ++drawn;
        }

        @Override
        public void control(Runnable task) {
            due.add(task);
        }

        @Override
        public void controlAfter(long delayNanos, Runnable task) {}

        @Override
        public void compute(Runnable task) {
            due.add(task);
        }

        @Override
        public void computeFirst(Runnable task) {
            due.add(task);
        }

        @Override
        public void read(Runnable task) {
            due.add(task);
        }

        @Override
        public int computeBacklog() {
            return 0;
        }

        @Override
        public boolean isTurnOver(long startedAt) {
            return false;
        }

        @Override
        public Snapshot latestSnapshot() {
            return new Snapshot(0, Map.of());
        }

        @Override
        public SpillFile newSpillFile() {
            return disk.newFile();
        }
    }
}
