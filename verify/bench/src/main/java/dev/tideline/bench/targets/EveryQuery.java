package dev.tideline.bench.targets;

import dev.tideline.bench.run.Condition;
import dev.tideline.bench.run.Runner;
import dev.tideline.bench.run.Timings;
import dev.tideline.bench.workload.Template;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Every query of a workload beside DuckDB, with each kind summed up apart. A query that fails does not end the run. */
public record EveryQuery(Study study, int clients) {
    /** Returns the number of templates that were answered, and rightly, every time. */
    public long measure(List<String> conditions, int rounds) throws Exception {
        Runner runner = study.runner();
        runner.carryOnAfterErrors();
        runner.run(
                "warm-up",
                Condition.parse("healthy"),
                clients,
                study.workload().drawMix(study.effort().warmUp(), study.random()));
        List<Template.Instance> queries = study.workload().drawRounds(rounds, study.random());
        Timings duckDb = new Rivals(study).onDuckDb("DuckDB", study.workload(), queries);
        for (String condition : conditions) {
            System.out.printf("%n== %s%n", condition);
            print(
                    runner.run(condition, Condition.parse(condition), clients, queries)
                            .timings(),
                    duckDb);
        }
        return right(_ -> true);
    }

    private void print(Timings ours, Timings duckDb) {
        System.out.printf("%-6s %-10s %10s %10s %7s%n", "query", "kind", "median ms", "DuckDB", "ratio");
        ours.byKind()
                .forEach((kind, ofKind) -> ofKind.byQuery().forEach((name, runs) -> {
                    double theirs = duckDb.byQuery().get(name).median();
                    System.out.printf(
                            "%-6s %-10s %10.1f %10.1f %7.2f%n",
                            name, kind, runs.median(), theirs, runs.median() / theirs);
                }));
        duckDb.byKind().forEach((kind, theirs) -> {
            Predicate<Template> ofKind = query -> query.kind().equals(kind);
            System.out.printf(
                    "%s: %d of %d right so far",
                    kind, right(ofKind), templates(ofKind).size());
            Timings answered = ours.only(ofKind);
            if (answered.count() > 0) {
                Set<String> names = answered.byQuery().keySet();
                System.out.printf(
                        "; those answered take %.2fx DuckDB's time, by geometric mean",
                        answered.typical()
                                / theirs.only(query -> names.contains(query.name()))
                                        .typical());
            }
            System.out.println();
        });
    }

    private long right(Predicate<Template> wanted) {
        return templates(wanted).size()
                - templates(wanted.and(study.runner()::hasMissed)).size();
    }

    /** The two statements q14a and q14b are one template. */
    private Set<String> templates(Predicate<Template> wanted) {
        return study.workload().templates().stream()
                .filter(wanted)
                .map(query -> query.name().replaceFirst("(?<=\\d)[ab]$", ""))
                .collect(Collectors.toSet());
    }
}
