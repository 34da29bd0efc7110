package dev.tideline.bench.day;

import static dev.tideline.bench.day.DayPhase.BUSY_DISKS;
import static dev.tideline.bench.day.DayPhase.IDLE_DISKS;
import static dev.tideline.bench.day.DayPhase.LIKE_SCANS;
import static dev.tideline.bench.day.DayPhase.LONE_SCANS;
import static dev.tideline.bench.day.DayPhase.SLOW_DISK;
import static dev.tideline.bench.day.DayPhase.SLOW_DISK_REPAIR;
import static dev.tideline.bench.day.DayPhase.SLOW_DISK_SCANS;
import static dev.tideline.bench.day.RequestClass.DASHBOARD;
import static dev.tideline.bench.day.RequestClass.LOOKUP;

import dev.tideline.bench.day.RequestResult.Outcome;
import dev.tideline.bench.day.Targets.Target;
import dev.tideline.bench.oracle.DayQueries;
import dev.tideline.bench.oracle.Kind;
import dev.tideline.bench.oracle.StoredSizes;
import dev.tideline.bench.report.Check;
import dev.tideline.bench.report.ReportTable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/** The figures and targets of a day on disk. What a run lacks the phase for is NaN. */
final class OnDiskReport {
    private static final List<RequestClass> SHORT = List.of(DASHBOARD, LOOKUP);

    private final Sample day;
    private final List<DiskUse> uses;
    private final DayQueries queries;
    private final StoredSizes sizes;

    OnDiskReport(DayRecord run) {
        this.day = new Sample(run.results());
        this.uses = run.diskUses();
        this.queries = run.queries();
        this.sizes = new StoredSizes(queries.data());
    }

    String text() {
        ReportTable disks = new ReportTable(
                "phase", "seconds", "MB read", "% of the caps", "MB needed", "% of the roofline", "system's cache, MB");
        ReportTable scans =
                new ReportTable("phase", "kind", "count", "first row", "90% of the rows", "final", "worst final");
        for (DiskUse use : uses) {
            disks.add(
                    use.phase().label(),
                    use.seconds(),
                    use.readBytes() / 1e6,
                    100 * use.readBytes() / use.seconds() / use.bytesPerSecond(),
                    needed(use.phase()) / 1e6,
                    roofline(use.phase()),
                    use.cachedBytes() / 1e6);
            for (Kind kind : Kind.values()) {
                Sample alike = scans(use.phase(), List.of(kind));
                if (alike.size() > 0) {
                    scans.add(
                            use.phase().label(),
                            DayReport.lowerCase(kind),
                            alike.size(),
                            median(alike, RowTimes::first),
                            median(alike, RowTimes::most),
                            alike.percentile(RequestResult::millis, 0.5),
                            alike.percentile(RequestResult::millis, 1));
                }
            }
        }
        return "\n### The disks\n\n%s\n### Long scans, medians\n\n%s".formatted(disks, scans);
    }

    List<Target> targets() {
        List<Target> targets = new ArrayList<>();
        for (RequestClass traffic : SHORT) {
            double busy = p99(BUSY_DISKS, traffic);
            add(targets, BUSY_DISKS, Check.atMost("busy disks: " + traffic.label(), busy, 1000, "ms"));
            add(
                    targets,
                    BUSY_DISKS,
                    Check.within("busy against idle: " + traffic.label(), busy, p99(IDLE_DISKS, traffic), 2, 0));
            add(
                    targets,
                    SLOW_DISK,
                    Check.within("slow disk: " + traffic.label(), p99(SLOW_DISK, traffic), busy, 1.25, 50));
            if (day.in(SLOW_DISK_REPAIR).size() > 0) {
                add(
                        targets,
                        SLOW_DISK_REPAIR,
                        Check.within(
                                "slow disk and repair: " + traffic.label(),
                                p99(SLOW_DISK_REPAIR, traffic),
                                busy,
                                1.25,
                                50));
            }
        }
        add(
                targets,
                SLOW_DISK_SCANS,
                Check.atMost("slow disk: scans over the disks' time", 100 / roofline(SLOW_DISK_SCANS), 1.25, "times"));
        add(targets, BUSY_DISKS, Check.atMost("bytes read over bytes needed", reads(BUSY_DISKS), 1.5, "times"));
        add(targets, LIKE_SCANS, Check.atMost("eight like scans: reads over one's", reads(LIKE_SCANS), 1.3, "times"));
        add(targets, LONE_SCANS, Check.atLeast("lone scans: share of the roofline", roofline(LONE_SCANS), 85, "%"));
        targets.add(new Target(
                Check.atMost("failed, wrong or cut off", day.size() - day.count(Outcome.DONE), 0, "requests"), true));
        return targets;
    }

    /** As name=value pairs, each after a space. */
    String figures() {
        StringBuilder line = new StringBuilder();
        for (DayPhase phase : List.of(IDLE_DISKS, BUSY_DISKS, SLOW_DISK, SLOW_DISK_REPAIR)) {
            for (RequestClass traffic : List.of(DASHBOARD, LOOKUP, RequestClass.AD_HOC)) {
                append(line, phase.label() + "_" + traffic.label() + "_ms", p99(phase, traffic));
            }
        }
        for (DayPhase phase : List.of(LONE_SCANS, LIKE_SCANS, BUSY_DISKS, SLOW_DISK, SLOW_DISK_SCANS)) {
            append(line, phase.label() + "_reads", reads(phase));
            append(line, phase.label() + "_roofline", roofline(phase));
        }
        for (DayPhase phase : List.of(LONE_SCANS, BUSY_DISKS)) {
            Sample streaming = scans(phase, List.of(Kind.FILTER, Kind.DISTINCT));
            append(line, phase.label() + "_first_row_ms", median(streaming, RowTimes::first));
            append(line, phase.label() + "_most_rows_ms", median(streaming, RowTimes::most));
            append(line, phase.label() + "_final_ms", streaming.percentile(RequestResult::millis, 0.5));
        }
        return line.toString();
    }

    private static void append(StringBuilder line, String name, double figure) {
        if (!Double.isNaN(figure)) {
            line.append((figure < 10 ? " %s=%.2f" : " %s=%.0f").formatted(name, figure));
        }
    }

    private void add(List<Target> targets, DayPhase phase, Check check) {
        targets.add(Targets.beside(day.in(phase), check));
    }

    private double p99(DayPhase phase, RequestClass traffic) {
        return day.in(phase).of(traffic).p99();
    }

    private double reads(DayPhase phase) {
        return figure(phase, use -> use.readBytes() / needed(phase));
    }

    /** In percent. Scans that share their reads can pass 100. */
    private double roofline(DayPhase phase) {
        return figure(phase, use -> 100 * needed(phase) / use.bytesPerSecond() / use.seconds());
    }

    /** By the ad hoc queries that got their answer. Dashboards and lookups count as needing nothing, and like scans as one. */
    private double needed(DayPhase phase) {
        var bytes = day.in(phase).results().stream()
                .filter(result -> result.outcome() == Outcome.DONE)
                .map(RequestResult::request)
                .filter(request -> request.traffic() == RequestClass.AD_HOC
                        || request.traffic().isScan())
                .mapToDouble(request -> sizes.bytesNeededBy(request.query(queries)))
                .summaryStatistics();
        return phase == LIKE_SCANS ? bytes.getAverage() : bytes.getSum();
    }

    private double figure(DayPhase phase, ToDoubleFunction<DiskUse> measure) {
        return uses.stream()
                .filter(use -> use.phase() == phase)
                .mapToDouble(measure)
                .findFirst()
                .orElse(Double.NaN);
    }

    private Sample scans(DayPhase phase, List<Kind> kinds) {
        return day.in(phase)
                .only(result -> result.request().traffic().isScan()
                        && kinds.contains(DayQueries.scanKind(result.request().number())));
    }

    /** An answer without rows has them all when it is final. */
    private static double median(Sample scans, ToLongFunction<RowTimes> moment) {
        return scans.percentile(
                result -> result.outcome() != Outcome.DONE || result.rowTimes().equals(RowTimes.NONE)
                        ? result.millis()
                        : (moment.applyAsLong(result.rowTimes()) - result.planned()) / 1e6,
                0.5);
    }
}
