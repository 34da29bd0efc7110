package dev.tideline.acceptance.queries;

import dev.tideline.cli.client.StreamingClient;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** One thread's connections. It puts each question to PostgreSQL, and to the cluster under both barrier settings. */
final class Examiner implements AutoCloseable {
    /** Halves the cost of a long hunt: each query then runs under only one of the settings. */
    private static final boolean RUNS_ONCE = Boolean.getBoolean("fuzz.once");

    /** Sends all queries on small tables through one node, to try its settings more often. */
    static final int GATEWAY = Integer.getInteger("fuzz.gateway", -1);

    /** A node keeps a partial result when it meets a computation for the second time, and reuses it from the third. */
    private static final int TIMES_REPEATED = 4;

    private final StreamingClient postgres;
    private final List<StreamingClient> gateways = new ArrayList<>();
    private final Tally tally;

    Examiner(String postgresUrl, List<String> nodeUrls, Tally tally) throws SQLException {
        this.tally = tally;
        postgres = new StreamingClient(postgresUrl);
        postgres.run(
                "SET search_path = public, pg_catalog; SET statement_timeout = '20s'; SET max_parallel_workers_per_gather = 0");
        for (String url : nodeUrls) {
            gateways.add(new StreamingClient(url));
            // A hang must show as a mismatch.
            gateways.getLast().run("SET statement_timeout = '120s'");
        }
    }

    void build(World world) throws SQLException {
        for (Spelling statement : world.statements) {
            postgres.run(statement.postgres());
            gateways.getFirst().run(statement.tideline());
        }
        postgres.run("SET default_statistics_target = 5; ANALYZE " + world.tableNames());
    }

    void drop(World world) throws SQLException {
        String drop = "DROP TABLE " + world.tableNames() + " CASCADE";
        postgres.run(drop);
        gateways.getFirst().run(drop);
    }

    void examine(long seed, Question question) throws SQLException {
        tally.add("queries", 1);
        Reply reference = Reply.of(postgres, question.sql().postgres(), question.kinds());
        if (reference.error() != null) {
            if (question.trueRows().isEmpty()) {
                // It was too slow, or it refuses a FULL JOIN whose equality it has simplified away.
                tally.add("skipped", 1);
                tally.add("skipped: PostgreSQL said " + reference.error(), 1);
                // Prints each skipped query. Off because the tally already counts them; set it when that count grows.
                // It has no gain to measure, and no journal entry covers it.
                if (Boolean.getBoolean("fuzz.showSkipped")) {
                    System.out.println("SKIPPED " + seed + " " + reference.summary() + "\n  "
                            + question.sql().postgres());
                }
                return;
            }
            Reply trueRows = Reply.of(postgres, question.trueRows().get(), question.kinds());
            reference = new Reply(trueRows.rows(), reference.error(), reference.message());
        }
        tally.add("compared", 1);
        tally.add(
                "compared: "
                        + (reference.error() != null
                                ? "an error"
                                : reference.rows().isEmpty() ? "no rows" : "rows"),
                1);
        Dice dice = new Dice(seed * 31 + 7);
        boolean isRepeated = new Dice(seed * 41 + 3).oneIn(20);
        for (String barriers : RUNS_ONCE ? List.of(dice.oneIn(4) ? "all" : "needed") : List.of("needed", "all")) {
            // The large table needs no shrunken sizes, and would take minutes in portions of ten rows.
            int node = question.forTideline().contains("_large ")
                    ? dice.below(2)
                    : GATEWAY < 0 ? dice.below(gateways.size()) : GATEWAY;
            String settings = "SET tideline.barriers = '%s'; SET tideline.task_failure_rate = %s"
                    .formatted(barriers, dice.pick("0.01", "0.05", "0.2"));
            gateways.get(node).run(settings);
            int times = isRepeated && barriers.equals("needed") ? TIMES_REPEATED : 1;
            for (int time = 1; time <= times; time++) {
                Reply reply = Reply.of(gateways.get(node), question.forTideline(), question.kinds());
                tally.add(
                        reply.error() == null ? "rows checked" : "rows checked that came before an error",
                        reply.rows().size());
                String fault = question.fault(reference, reply).orElse(null);
                if (fault != null) {
                    tally.mismatch("seed %d on node %d, barriers %s, run %d: %s%n  %s"
                            .formatted(seed, node, barriers, time, fault, question.forTideline()));
                    return;
                }
            }
            if (times > 1 && reference.error() == null) {
                countReuse(gateways.get(node), question);
            }
        }
    }

    private void countReuse(StreamingClient gateway, Question question) {
        Reply plan = Reply.of(gateway, "EXPLAIN ANALYZE " + question.forTideline(), List.of(Kind.TEXT));
        if (plan.error() != null) {
            tally.mismatch("EXPLAIN ANALYZE gave %s%n  %s".formatted(plan.summary(), question.forTideline()));
        }
        tally.add("repeated", 1);
        tally.add("repeated: with reuse", plan.rows().toString().contains(" reused") ? 1 : 0);
    }

    @Override
    public void close() {
        postgres.close();
        gateways.forEach(StreamingClient::close);
    }
}
