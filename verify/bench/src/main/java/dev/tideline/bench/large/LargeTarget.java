package dev.tideline.bench.large;

import java.util.Locale;

/** The rows of the large set-up's table, in the order that they are measured. */
enum LargeTarget {
    ALONE(SpeedTargets::alone, "No query fails alone."),
    DUCKDB(SpeedTargets::againstDuckDb, "Geometric mean at most 0.7x DuckDB's; no query above 2x, plus 20 ms."),
    GATEWAY(
            TrafficTargets::gateway,
            "Where the result is small, the gateway receives under twice the average node's bytes, plus 1 MB."),
    SEALED(SpeedTargets::sealed, "The first row within a tenth of the time to final, and half of the rows within 60%."),
    CROWD(
            SpeedTargets::crowd,
            "Sixteen heavy queries at once take at most 1.2x the sum of their times, and a lookup under 250 ms at p99."),
    MEMORY(SizeTargets::memory, "Queries can use 60% of a node's memory, and the node stays within it."),
    LOCAL(
            TrafficTargets::local,
            "Steps by the partition key shuffle no rows (under 0.1 byte is sent for each event), in 8, 32 or 800 partitions."),
    STEPS(
            FaultTargets::steps,
            "Each heavy query is right with 1% of tasks failing, with a node 20x slow, and with one killed halfway."),
    SLOW(
            (study, row) -> FaultTargets.heavy(study, row, Mishap.Kind.SLOW),
            "A node turns 20x slow at a random moment, and 1% of tasks fail: heavy queries within 1.35x, plus 50 ms, at p95."),
    KILLED((study, row) -> FaultTargets.heavy(study, row, Mishap.Kind.KILLED), "The same, with the node killed."),
    MIX(FaultTargets::mix, "The same for the freight mix and a slow node, at each kind's p99."),
    WEEK(TrafficTargets::week, "A filter on one week of 90 days reads under a sixth of the bytes."),
    DISK(FaultTargets::disk, "One disk 20x slow and caches cold: within 1.35x, plus 50 ms, on a sample of both."),
    STATE(
            SizeTargets::state,
            "Each operator finishes with state of five times the cluster's memory, and at every size below."),
    CORES(SizeTargets::cores, "One query keeps nodes of several cores as busy (to a twentieth) as nodes of one.");

    interface Method {
        void measure(LargeStudy study, TargetRow row) throws Exception;
    }

    private final Method method;
    private final String statement;

    LargeTarget(Method method, String statement) {
        this.method = method;
        this.statement = statement;
    }

    Method method() {
        return method;
    }

    String statement() {
        return statement;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
