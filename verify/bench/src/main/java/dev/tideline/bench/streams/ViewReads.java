package dev.tideline.bench.streams;

import dev.tideline.cli.client.Connections;
import dev.tideline.cli.client.StreamingClient;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A daily rollup: computed, and read as a materialized view with and without new rows. */
record ViewReads(SensorTable readings) {
    private static final String QUERY =
            "SELECT day, count(*), avg(celsius), max(celsius), sum(kg) FROM readings GROUP BY day";
    private static final String VIEW = "TABLE daily";
    private static final int TURNS = 300;

    void measure() throws SQLException, IOException {
        try (StreamingClient plain = new StreamingClient(readings.urls().getLast());
                StreamingClient reader = new StreamingClient(readings.urls().getLast());
                Connection writer = Connections.open(readings.urls().getFirst())) {
            plain.run("SET tideline.reuse = off");
            List<Long> computed = new ArrayList<>();
            Set<List<String>> answer = Set.of();
            for (int turn = 0; turn < 7; turn++) {
                answer = read(plain, QUERY, computed);
            }
            show("the rollup, computed", computed);
            reader.run("CREATE MATERIALIZED VIEW daily AS " + QUERY);
            List<Long> first = new ArrayList<>();
            for (String url : readings.urls()) {
                try (StreamingClient other = new StreamingClient(url)) {
                    require(read(other, VIEW, first), answer);
                }
            }
            show("the view, first on each node", first);
            List<Long> settled = new ArrayList<>();
            for (int turn = 0; turn < TURNS; turn++) {
                require(read(reader, VIEW, settled), answer);
            }
            show("the view, with no new rows", settled);
            List<Long> afterCommits = new ArrayList<>();

            for (int turn = 0; turn < TURNS; turn++) {
                readings.commit(writer, -turn);
                answer = read(reader, VIEW, afterCommits);
            }
            require(answer, read(plain, QUERY, computed));
            show("the view, after each commit", afterCommits);
            List<Long> afterDeletes = new ArrayList<>();
            for (int turn = 0; turn < 5; turn++) {
                plain.run("DELETE FROM readings WHERE day = '2026-06-01' AND trailer = " + turn);
                require(read(reader, VIEW, afterDeletes), read(plain, QUERY, computed));
            }
            show("the view, after each delete", afterDeletes);
            measureCommits(reader, writer);
        }
    }

    private void measureCommits(StreamingClient reader, Connection writer) throws SQLException, IOException {
        List<Long> with = new ArrayList<>();
        List<Long> without = new ArrayList<>();
        for (int turn = 0; turn < TURNS; turn++) {
            commit(writer, turn, with);
            reader.run("DROP MATERIALIZED VIEW daily");
            commit(writer, turn, without);
            reader.run("CREATE MATERIALIZED VIEW daily AS " + QUERY);
        }
        show("commits, with the view", with);
        show("commits, without it", without);
    }

    private void commit(Connection writer, int turn, List<Long> nanos) throws SQLException, IOException {
        long start = System.nanoTime();
        readings.commit(writer, -turn);
        nanos.add(System.nanoTime() - start);
    }

    private static Set<List<String>> read(StreamingClient client, String sql, List<Long> nanos) throws SQLException {
        Set<List<String>> rows = new HashSet<>();
        long start = System.nanoTime();
        client.run(sql, values -> rows.add(List.of(values)));
        nanos.add(System.nanoTime() - start);
        return rows;
    }

    private static void require(Set<List<String>> ofView, Set<List<String>> ofQuery) {
        if (!ofView.equals(ofQuery)) {
            throw new IllegalStateException("WRONG ANSWER: the view differs from its query");
        }
    }

    private static void show(String what, List<Long> nanos) {
        System.out.println(what + ": " + SensorTable.percentiles(nanos));
    }
}
