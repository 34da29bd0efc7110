package dev.tideline.bench.targets;

import dev.tideline.bench.report.Plots;
import dev.tideline.bench.report.ReportTable;
import dev.tideline.bench.run.Timings;
import dev.tideline.bench.workload.Shop;
import dev.tideline.bench.workload.Template;
import dev.tideline.bench.workload.Workload;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Comparisons that need tables of their own. */
record OtherData(Study study) {

    /** Gains must be general, so the main comparisons are repeated on another schema. */
    void shop() throws Exception {
        if (!study.isFreight()) {
            return;
        }
        Workload shop = Shop.workload(study.workload().rows() / 10, study.seed());
        study.runner().prepare(shop);
        compare("shop", "The shop workload: text keys, many groups and large joins", shop);
    }

    /** The same comparison, where the study's own workload is not the freight mix. */
    void medians() throws Exception {
        if (!study.isFreight()) {
            compare("medians", "Each query: healthy, hindered, and on DuckDB", study.workload());
        }
    }

    private void compare(String name, String title, Workload workload) throws Exception {
        int rounds = study.effort().rounds(20);
        List<Template.Instance> queries = study.rounds(workload, rounds);
        study.run("warm-up", "healthy", queries);
        Map<String, Timings> runs = new LinkedHashMap<>();
        for (String condition : List.of("healthy", "slow+failing")) {
            runs.put(
                    condition,
                    study.run(name + ": " + condition, condition, queries).timings());
        }
        runs.put("DuckDB", new Rivals(study).onDuckDb(name + ": DuckDB", workload, queries));
        ReportTable table = new ReportTable("query", "healthy", "slow+failing", "DuckDB");
        for (Template query : workload.templates()) {
            table.add(Stream.concat(
                            Stream.of(query.name()),
                            runs.values().stream()
                                    .map(run -> run.only(query::equals).median()))
                    .toArray());
        }
        table.add(Stream.concat(
                        Stream.of("geometric mean"), runs.values().stream().map(Timings::typical))
                .toArray());
        study.scorecard()
                .note(
                        title,
                        "Milliseconds to final, medians of %d runs, with %,d rows in the largest tables."
                                .formatted(rounds, workload.rows()),
                        table);
        study.scorecard().plot(name, Plots.dots("Median time to final", runs, Timings::byQuery, Timings::median));
    }
}
