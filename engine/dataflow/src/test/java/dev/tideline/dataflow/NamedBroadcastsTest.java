package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.table.RowSet;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.gateway.RunningQuery;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.Outbox;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certify.Certifier;
import dev.tideline.plan.rewrite.Rewriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that were broadcast lately go by their name, and a node that lacks them is sent them. */
class NamedBroadcastsTest {
    private static final Sizes SIZES = new Sizes(20, 1000, 1000, 100, 0, 1 << 20, 20, 1 << 18, Memory.USUAL);
    private static final int FACTS = 20_000;
    private static final int JOINED = 5000;

    @ParameterizedTest
    @ValueSource(ints = {8, 48})
    void anotherGatewayDoesNotSendTheSameRowsAgain(int nodes) {
        Trial trial = trial(nodes);
        long first = bytesOfJobs(trial, 1, 0);

        assertThat(bytesOfJobs(trial, nodes - 1, 0)).isLessThan(first / 4);
        assertThat(bytesOfJobs(trial, 2, 1)).as("as many rows, but others").isGreaterThan(first / 2);
    }

    /** The messages that are lost are some of those that ask for rows. */
    @ParameterizedTest
    @ValueSource(ints = {8, 48})
    void nodesThatForgetChangeNoAnswer(int nodes) {
        Trial trial = trial(nodes);
        SplittableRandom random = new SplittableRandom(nodes);
        List<Integer> askers = new ArrayList<>();
        for (int turn = 0; turn < 25; turn++) {
            random.ints(nodes / 4, 0, nodes)
                    .forEach(node -> trial.cluster.node(node).restart());
            trial.cluster.dropMessages((from, _, message) ->
                    message instanceof Message.LacksRows && askers.add(from) && random.nextInt(4) == 0);
            join(trial, random.nextInt(nodes), random.nextInt(3));
        }

        assertThat(askers).hasSizeGreaterThan(nodes);
    }

    @Test
    void anotherGatewayDoesNotGatherRowsThatItKeeps() {
        Trial trial = trial(48);
        int worker = workerOfAJoin(trial);

        assertThat(scansOfSmall(trial, () -> join(trial, worker, 0))).isZero();
        assertThat(scansOfSmall(trial, () -> join(trial, worker, 1)))
                .as("another condition")
                .isPositive();
        QueryOptions afresh =
                new QueryOptions(false, true, 0, Duration.ofSeconds(30), false, Optional.empty(), false, false);
        assertThat(scansOfSmall(trial, () -> sum(trial, worker, trial.snapshot(), sql(0), afresh)))
                .as("with reuse off")
                .isPositive();
    }

    @Test
    void keptRowsAreNotTakenForATableThatHasChanged() {
        Trial trial = trial(48);
        int worker = workerOfAJoin(trial);
        Snapshot before = trial.snapshot();
        TableSnapshot small = Objects.requireNonNull(before.tables().get("small"));
        List<TableSnapshot> versions = List.of(
                small,
                small.withEach(segment -> segment.without(RowSet.first(1), 0)),
                small.withEach(segment -> segment.without(RowSet.of(IntStream.of(1)), 0)),
                new TableSnapshot(small.table(), small.segments().subList(0, 2)),
                small);
        String sql = "SELECT sum(s.x) FROM facts f JOIN small s ON f.x / 2 = s.x";
        Set<Object> answers = new HashSet<>();
        for (TableSnapshot version : versions) {
            Map<String, TableSnapshot> tables = new HashMap<>(before.tables());
            tables.put("small", version);
            Snapshot snapshot = new Snapshot(2, tables);
            long whole = Long.parseLong(sum(trial, 0, snapshot, "SELECT sum(x) FROM small", QueryOptions.DEFAULT));
            for (int gateway : List.of(1, worker, 1)) {
                assertThat(sum(trial, gateway, snapshot, sql, QueryOptions.DEFAULT))
                        .isEqualTo(String.valueOf(2 * whole));
            }
            answers.add(whole);
        }

        assertThat(answers).hasSize(4);
    }

    /** Runs the join through node 1, and returns a node of the last cell that it gave work. */
    private static int workerOfAJoin(Trial trial) {
        int[] last = {0};
        trial.cluster.dropMessages((_, to, message) -> {
            last[0] = message instanceof Message.Assign ? Math.max(last[0], to) : last[0];
            return false;
        });
        join(trial, 1, 0);
        return last[0];
    }

    private static String sum(Trial trial, int gateway, Snapshot snapshot, String sql, QueryOptions options) {
        Certificate plan = Certifier.certify(Rewriter.rewrite(trial.bind(sql), snapshot), snapshot, false);
        try (RunningQuery query = trial.cluster.node(gateway).engine().start(plan, snapshot, options)) {
            assertThat(trial.cluster.runUntil(query::isReady, 60 * SECOND)).isTrue();
            return query.next().orElseThrow().row(0).getFirst().toString();
        }
    }

    private static int scansOfSmall(Trial trial, Runnable query) {
        int[] scans = {0};
        trial.cluster.dropMessages((_, _, message) -> {
            if (message instanceof Message.Assign assign && assign.definition().length > 0) {
                Optional<Table> table =
                        Outbox.JOBS.decode(assign.definition()).fragment().table();
                scans[0] += table.equals(trial.dataset.table("small")) ? 1 : 0;
            }
            return false;
        });
        query.run();
        return scans[0];
    }

    private static String sql(int from) {
        return "SELECT sum(f.x + s.x) FROM facts f JOIN small s ON f.x / 2 = s.x WHERE s.x >= %d AND s.x < %d"
                .formatted(from, from + JOINED);
    }

    private static Trial trial(int nodes) {
        Trial trial = new Trial().table("facts", FACTS, 2 * nodes).table("small", 2 * JOINED, 3);
        return trial.on(SIZES, nodes, segment -> {
            int cell = segment.partition() % nodes / 16 * 16;
            return IntStream.range(0, 3)
                    .mapToObj(copy -> cell + (segment.partition() + copy) % Math.min(16, nodes))
                    .toList();
        });
    }

    private static long bytesOfJobs(Trial trial, int gateway, int from) {
        long[] bytes = {0};
        trial.cluster.dropMessages((_, _, message) -> {
            bytes[0] += switch (message) {
                case Message.Assign assign -> assign.definition().length;
                case Message.Delegate delegate -> delegate.definition().length;
                case Message.Spread spread -> spread.definition().length;
                default -> 0;
            };
            return false;
        });
        join(trial, gateway, from);
        return bytes[0];
    }

    private static void join(Trial trial, int gateway, int from) {
        Client client =
                new Client(trial.cluster, gateway, trial.certify(sql(from)), QueryOptions.DEFAULT, SECOND / 1000);

        assertThat(trial.cluster.runUntil(client::isOver, 60 * SECOND)).isTrue();
        assertThat(client.error()).isNull();
        assertThat(client.rows().getFirst().getFirst())
                .hasToString(String.valueOf(LongStream.range(from, from + JOINED)
                        .map(x -> 6 * x + 1)
                        .sum()));
    }
}
