package dev.tideline.bench.day;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Option;

/** The day's traffic. The defaults are those for which the targets are stated. */
final class DayOptions {
    @Option(
            names = "--phases",
            split = ",",
            paramLabel = "PHASE",
            description =
                    "They run in the default's order. There is also no_reuse, after rate. On disk they are warm, lone_scans,"
                            + " like_scans, idle_disks, busy_disks, slow_disk and slow_disk_scans, and there is also slow_disk_repair.")
    List<DayPhase> phases = DayPhase.IN_MEMORY;

    @Option(
            names = "--seconds",
            description = "Of warm, settled, events and slow. Unloaded takes half, and each step of rate a fifth.")
    int seconds = 40;

    @Option(names = "--analysts", description = "Connections for queries. Every node gets at least one.")
    int analysts = 400;

    @Option(names = "--rate", description = "Queries a second.")
    int rate = 50;

    @Option(
            names = "--events",
            description = "Events a second, and a third of those at a peak. With 0, the faults meet settled data.")
    int events = 20_000;

    @Option(names = "--commits", description = "Commits a second at a peak.")
    int commits = 50;

    @Option(
            names = "--patience",
            description = "Seconds after a phase's last arrival at which the unanswered are cut off.")
    int patience = 10;

    @Option(
            names = "--set",
            paramLabel = "NAME=VALUE",
            description = "A setting for the analysts' connections, such as tideline.hedging=off.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Option(
            names = "--kafka",
            description =
                    "Events come through a broker on this machine, and each is appended and upserted. A commit's time is then until its events are seen.")
    boolean kafka;

    @Option(names = "--audit", description = "Keep an audit trail.")
    boolean audit;

    String settings() {
        return settings.entrySet().stream()
                .map(setting -> "SET %s = '%s';"
                        .formatted(setting.getKey(), setting.getValue().replace("'", "''")))
                .collect(Collectors.joining());
    }

    String describe() {
        return "%d analysts, %d queries and %d events a second, up to %d commits a second, phases of %d s. %s"
                .formatted(
                        analysts,
                        rate,
                        events,
                        commits,
                        seconds,
                        settings()
                                + (audit ? " With an audit trail." : "")
                                + (kafka ? " From Kafka, appended and upserted." : ""))
                .strip();
    }
}
