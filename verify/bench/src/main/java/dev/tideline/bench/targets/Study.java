package dev.tideline.bench.targets;

import dev.tideline.bench.check.Reference;
import dev.tideline.bench.report.Scorecard;
import dev.tideline.bench.run.Condition;
import dev.tideline.bench.run.Runner;
import dev.tideline.bench.run.TimedRun;
import dev.tideline.bench.run.Timings;
import dev.tideline.bench.run.Venue;
import dev.tideline.bench.workload.Template;
import dev.tideline.bench.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** What the parts of the table share: the cluster, the parameters, and the runs that several of them need. */
public final class Study {
    /**
     * @param perKind queries of each kind behind the main job's p99 figures
     * @param secondary the same for lesser conditions; the costliest runs take a stated share of it
     * @param peerTime the limit on each of a peer's runs
     */
    public record Effort(int warmUp, int perKind, int secondary, Duration peerTime) {
        /** How often each query runs where only its median matters. */
        int rounds(int share) {
            return Math.max(1, secondary / share);
        }
    }

    private final Workload workload;
    private final Effort effort;
    private final Venue venue;
    private final Runner runner;
    private final Reference reference;
    private final Random random;
    private final Scorecard scorecard;
    private final Map<Template, List<Template.Instance>> drawn = new HashMap<>();
    private final Map<String, Timings> mixRuns = new LinkedHashMap<>();

    public Study(
            Workload workload,
            Effort effort,
            Venue venue,
            Runner runner,
            Reference reference,
            Random random,
            Scorecard scorecard) {
        this.workload = workload;
        this.effort = effort;
        this.venue = venue;
        this.runner = runner;
        this.reference = reference;
        this.random = random;
        this.scorecard = scorecard;
    }

    Timings healthy() throws Exception {
        return mix("healthy", effort.perKind());
    }

    Timings slowAndFailing() throws Exception {
        return mix("slow+failing", effort.perKind());
    }

    /** One client's run of equally many queries of each kind. Each condition is run only once. */
    Timings mix(String condition, int perKind) throws Exception {
        if (!mixRuns.containsKey(condition)) {
            Timings timings =
                    run(condition, condition, eachKind(workload, perKind)).timings();
            System.out.printf("%n== %s%n", condition);
            timings.print(System.out);
            mixRuns.put(condition, timings);
        }
        return mixRuns.get(condition);
    }

    Map<String, Timings> mixRuns() {
        return mixRuns;
    }

    TimedRun run(String name, String condition, List<Template.Instance> queries) throws Exception {
        return runner.run(name, Condition.parse(condition), 1, queries);
    }

    void warmUp(Workload some, int count) throws Exception {
        run("warm-up", "healthy", shared(some.drawMix(count, random)));
    }

    List<Template.Instance> eachKind(Workload some, int perKind) {
        return shared(some.drawEachKind(perKind, random));
    }

    List<Template.Instance> rounds(Workload some, int rounds) {
        return shared(some.drawRounds(rounds, random));
    }

    /**
     * Gives the nth run of a query the same parameters under every condition and on every system. Comparisons are
     * then of like with like, and the reference works out each answer only once.
     */
    List<Template.Instance> shared(List<Template.Instance> fresh) {
        Map<Template, Integer> seen = new HashMap<>();
        List<Template.Instance> queries = new ArrayList<>();
        for (Template.Instance query : fresh) {
            List<Template.Instance> earlier = drawn.computeIfAbsent(query.template(), _ -> new ArrayList<>());
            int turn = seen.merge(query.template(), 1, Integer::sum) - 1;
            if (turn == earlier.size()) {
                earlier.add(query);
            }
            queries.add(earlier.get(turn));
        }
        return queries;
    }

    /** The first table under a name that nothing has used. */
    Workload scratchTable() {
        return workload.twin(workload.tables().getFirst().name(), "scratch_" + System.currentTimeMillis());
    }

    Workload workload() {
        return workload;
    }

    Effort effort() {
        return effort;
    }

    Venue venue() {
        return venue;
    }

    Runner runner() {
        return runner;
    }

    Reference reference() {
        return reference;
    }

    Random random() {
        return random;
    }

    Scorecard scorecard() {
        return scorecard;
    }
}
