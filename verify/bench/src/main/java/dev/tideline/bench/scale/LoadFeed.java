package dev.tideline.bench.scale;

import dev.tideline.bench.run.Runner;
import dev.tideline.bench.workload.GeneratedTable;
import dev.tideline.bench.workload.Workload;
import dev.tideline.cli.Loader;
import dev.tideline.columns.LongVector;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/** Keeps loading rows into all 800 partitions of a table, and after each commit reads back whether all that was acknowledged is there. */
final class LoadFeed {
    private static final String TABLE = "incoming_events";
    private static final int COMMIT_ROWS = 250_000;
    private static final Duration INTERVAL = Duration.ofMillis(2500);

    private final Machines machines;
    private final GeneratedTable table;
    private final Thread thread = Thread.ofPlatform().daemon().unstarted(this::keepLoading);
    private final List<Integer> gateways;
    private volatile boolean over;
    private int commits;
    private long rows;
    private long cents;
    private int failures;
    private int mismatches;
    private double slowestSeconds;

    LoadFeed(Machines machines, Workload freight) throws SQLException {
        Workload twin = freight.twin("shipment_events", TABLE);
        this.machines = machines;
        this.table = twin.tables().getFirst();
        this.gateways = machines.gateways(4);
        machines.rows("DROP TABLE IF EXISTS " + TABLE + ";" + twin.schema());
        thread.start();
    }

    void stop() {
        over = true;
    }

    void finish(RunRecords records) throws InterruptedException, SQLException {
        if (!thread.join(Duration.ofMinutes(2))) {
            throw new IllegalStateException("A commit has not ended in two minutes.");
        }
        readBack();
        records.put("crowd_loaded_rows", rows);
        records.put("crowd_failed_writes", failures);
        records.put("crowd_lost_writes", mismatches);
        records.put("crowd_slowest_write_s", slowestSeconds);
        System.out.printf(
                "  %d commits, %,d rows, slowest %.1f s; %d failed; %d read back wrong%n",
                commits, rows, slowestSeconds, failures, mismatches);
    }

    /** A commit that fails is repeated under its id until it is saved, so the table's contents are never in doubt. */
    private void keepLoading() {
        int slices = (int) (table.rows() / COMMIT_ROWS);
        String run = Long.toString(System.currentTimeMillis());
        boolean inDoubt = false;
        for (int turn = 0; !over || inDoubt; turn++) {
            long start = System.nanoTime();
            long[] sent = {0};
            try {
                inDoubt = true;
                rows += new Loader(machines.url(gateways.get(turn % gateways.size())))
                        .load(TABLE, run + " " + commits, out -> {
                            sent[0] = 0;
                            table.generate(commits % slices, slices, batch -> {
                                sent[0] += Arrays.stream(((LongVector) batch.column(8)).values(), 0, batch.size())
                                        .sum();
                                out.accept(batch);
                            });
                        });
                inDoubt = false;
                cents += sent[0];
                commits++;
                slowestSeconds = Math.max(slowestSeconds, Runner.secondsSince(start));
                readBack();
                Thread.sleep(INTERVAL.minusNanos(System.nanoTime() - start));
            } catch (SQLException | IOException | InterruptedException failure) {
                failures++;
                System.out.println("  The feed: " + failure);
            }
        }
    }

    private void readBack() throws SQLException {
        String[] found = machines.rows("SELECT count(*), CAST(coalesce(sum(charge), 0) * 100 AS BIGINT) FROM " + TABLE)
                .getFirst();
        if (Long.parseLong(found[0]) != rows || Long.parseLong(found[1]) != cents) {
            mismatches++;
            System.out.printf(
                    "  LOST: %d rows and %d cents were acknowledged, but %s were found.%n",
                    rows, cents, List.of(found));
        }
    }
}
