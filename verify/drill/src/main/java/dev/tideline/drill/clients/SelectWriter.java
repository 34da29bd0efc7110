package dev.tideline.drill.clients;

import dev.tideline.drill.history.Call;
import dev.tideline.drill.history.Event;
import dev.tideline.drill.model.Load;
import dev.tideline.drill.model.ModelQuery;
import dev.tideline.drill.model.Row;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/**
 * Writes with INSERT ... SELECT and CREATE TABLE AS, which the drill's low thresholds leave to the workers. The rows
 * come from a table that is loaded for the purpose, so the history holds the statement as it does any other write.
 */
record SelectWriter(RecordingClient client, AtomicInteger nextWrite, Queue<String> dropped) {

    private static final int MOST_ATTEMPTS = 4;

    /** That of events, which then needs no shuffle, another, and none. */
    private static final List<String> LAYOUTS =
            List.of("PARTITION BY HASH (a) PARTITIONS 24", "PARTITION BY HASH (b) PARTITIONS 5", "");

    void write(SplittableRandom random) {
        int id = nextWrite.getAndIncrement();
        boolean creates = random.nextInt(3) == 0;
        String table = creates ? "made_" + id : random.nextInt(4) == 0 ? Load.NOTES : Load.EVENTS;
        Load load = new Load(id, table, random.nextInt(1, 1_500));
        boolean spoiled = !creates && random.nextInt(10) == 0;
        String source = "source_" + id;
        if (stage(source, load, spoiled, random)) {
            if (creates) {
                create(load, source, random);
            } else {
                insert(load, source, spoiled, random);
            }
        }
        client.gateways().run(anyNode(random), "DROP TABLE IF EXISTS " + source);
    }

    private boolean stage(String source, Load load, boolean spoiled, SplittableRandom random) {
        String columns = Row.COLUMNS.replace(" NOT NULL", "");
        String csv = load.rows().stream().map(row -> row.csv() + "\n").collect(Collectors.joining())
                + (spoiled ? load.id() + ",0,0,0,,\n" : "");
        Gateways gateways = client.gateways();
        return gateways.run(anyNode(random), "CREATE TABLE %s (%s) %s".formatted(source, columns, anyLayout(random)))
                        .succeeded()
                && gateways.copy(anyNode(random), "", source, csv).succeeded();
    }

    private void insert(Load load, String source, boolean spoiled, SplittableRandom random) {
        boolean withLoadId = random.nextInt(4) > 0;
        String sql = "INSERT INTO %s SELECT * FROM %s".formatted(load.table(), source);
        Call call = send(sql, load, withLoadId, spoiled, random);
        // One in doubt is repeated, and now and then one that was acknowledged.
        boolean repeat = withLoadId && (call.succeeded() ? random.nextInt(5) == 0 : call.mayHaveSaved());
        for (int attempt = 1; repeat && attempt < MOST_ATTEMPTS; attempt++) {
            repeat = !send(sql, load, true, spoiled, random).succeeded();
        }
        client.countCopies(anyNode(random));
    }

    private void create(Load load, String source, SplittableRandom random) {
        String sql = "CREATE TABLE %s %s AS SELECT * FROM %s".formatted(load.table(), anyLayout(random), source);
        if (send(sql, load, false, false, random).succeeded()) {
            client.read(anyNode(random), ModelQuery.census(List.of(load.table()), 0), "");
            if (client.drop(anyNode(random), load.table()).succeeded()) {
                dropped.add(load.table());
            }
        }
    }

    private Call send(String sql, Load load, boolean withLoadId, boolean spoiled, SplittableRandom random) {
        String settings = "SET tideline.partition_deadline = '10s'; SET tideline.task_failure_rate = "
                + (random.nextBoolean() ? "0.3" : "0.01")
                + (withLoadId ? "; SET tideline.load_id = 'drill-" + load.id() + "'" : "");
        Call call = client.gateways().run(anyNode(random), settings, sql, _ -> {});
        client.recorder().add(new Event.Write(call, load, withLoadId, spoiled));
        return call;
    }

    private int anyNode(SplittableRandom random) {
        return random.nextInt(client.gateways().count());
    }

    private static String anyLayout(SplittableRandom random) {
        return LAYOUTS.get(random.nextInt(LAYOUTS.size()));
    }
}
