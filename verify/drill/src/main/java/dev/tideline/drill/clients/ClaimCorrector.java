package dev.tideline.drill.clients;

import dev.tideline.drill.history.Call;
import dev.tideline.drill.history.Event;
import dev.tideline.drill.history.Recorder;
import dev.tideline.drill.model.Claims;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;

/** Takes one owner's steps, each under a load id and through any node, until it is known to be saved. */
final class ClaimCorrector {
    private static final String SETTINGS =
            "SET tideline.partition_deadline = '10s'; SET tideline.task_failure_rate = 0.05";

    private final Gateways gateways;
    private final Recorder recorder;
    private final int owner;
    private final Claims claims;
    private List<String> statements;
    private int step = 1;

    ClaimCorrector(Gateways gateways, Recorder recorder, int owner) {
        this.gateways = gateways;
        this.recorder = recorder;
        this.owner = owner;
        this.claims = new Claims(owner);
        this.statements = claims.step();
    }

    /** For one thread. A block idles before its COMMIT, so that upkeep moves its rows. */
    void attempt(SplittableRandom random) {
        boolean inBlock = statements.size() > 1 || random.nextInt(3) == 0;
        String begin = random.nextBoolean() ? "BEGIN" : "BEGIN ISOLATION LEVEL REPEATABLE READ";
        long idleNanos = random.nextLong(3_000_000_000L);
        Call call = gateways.converse(random.nextInt(gateways.count()), client -> {
            client.run("%s; SET tideline.load_id = 'drill-claims-%d-%d'".formatted(SETTINGS, owner, step));
            if (inBlock) {
                client.run(begin);
            }
            for (String statement : statements) {
                client.run(statement);
            }
            if (inBlock) {
                LockSupport.parkNanos(idleNanos);
                client.run("COMMIT");
            }
        });
        Event.Correction attempt = new Event.Correction(call, owner, step);
        recorder.add(attempt);
        if (attempt.showsItSaved()) {
            statements = claims.step();
            step++;
        }
    }

    /** For any thread. */
    void recount(int node) {
        List<String> rows = new ArrayList<>();
        Call call = gateways.run(node, SETTINGS, Claims.query(owner), values -> rows.add(String.join("|", values)));
        recorder.add(new Event.Recount(call, owner, rows));
    }
}
