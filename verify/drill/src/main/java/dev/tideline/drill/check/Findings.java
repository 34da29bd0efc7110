package dev.tideline.drill.check;

import dev.tideline.drill.history.Call;
import dev.tideline.drill.history.ClientHistory;
import dev.tideline.drill.history.Event;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A history, checked against every promise. */
public record Findings(ClientHistory history, List<Violation> violations) {
    private static final int EXAMPLES = 3;

    public static final Duration USUAL_LIMIT = Duration.ofMinutes(10);

    public static Findings on(ClientHistory history) {
        return on(history, USUAL_LIMIT);
    }

    /**
     * A wrong answer amid many doubtful writes takes exponential time to prove wrong. So a check that is not done in
     * time fails, with what it has found so far.
     */
    public static Findings on(ClientHistory history, Duration limit) {
        Queue<Violation> violations = new ConcurrentLinkedQueue<>();
        Set<Event.Read> underWay = ConcurrentHashMap.newKeySet();
        CompletableFuture<Boolean> finished = new CompletableFuture<>();
        finished.completeOnTimeout(false, limit.toNanos(), TimeUnit.NANOSECONDS);
        finished.completeAsync(
                () -> {
                    violations.addAll(new Service(history).violations());
                    violations.addAll(new Corrections(history).violations());
                    violations.addAll(new FeedReads(history).violations());
                    List<Event.Block> blocks = history.all(Event.Block.class);
                    blocks.forEach(block -> BlockReads.check(block, blocks).ifPresent(violations::add));
                    Censuses censuses = new Censuses(history);
                    violations.addAll(censuses.violations());
                    Answers answers = new Answers(censuses, finished::isDone);
                    history.all(Event.Read.class).parallelStream().forEach(read -> {
                        underWay.add(read);
                        answers.check(read).ifPresent(violations::add);
                        underWay.remove(read);
                    });
                    return true;
                },
                Thread.ofPlatform().daemon()::start);
        if (!finished.join()) {
            String late = "the check was not done in " + limit.toSeconds() + " s";
            violations.add(new Violation(Promise.ENOUGH_EVIDENCE, late));
            underWay.forEach(read -> violations.add(Violation.of(Promise.ENOUGH_EVIDENCE, read, "still unexplained")));
        }
        return new Findings(history, List.copyOf(violations));
    }

    /** What broke comes first. */
    public String report() {
        StringBuilder broken = new StringBuilder();
        StringBuilder rest = new StringBuilder(counts()).append('\n');
        for (Promise promise : Promise.values()) {
            List<Violation> found = violations.stream()
                    .filter(violation -> violation.promise() == promise)
                    .toList();
            StringBuilder text = found.isEmpty() ? rest : broken;
            String outcome = found.isEmpty() ? "kept" : "BROKEN x" + found.size();
            text.append("%-12s %-16s %s%n".formatted(outcome, promise, promise.text()));
            found.stream().limit(EXAMPLES).forEach(violation -> text.append("    " + violation.evidence() + "\n"));
        }
        return broken.append(rest)
                .append(violations.size())
                .append(" violations")
                .toString();
    }

    private String counts() {
        List<Event.Read> reads = history.all(Event.Read.class);
        List<Event.Write> writes = history.all(Event.Write.class);
        List<Event.Read> cutShort = reads.stream()
                .filter(read -> !read.call().succeeded() && read.answer().count() > 0)
                .toList();
        List<Event.Write> saved =
                writes.stream().filter(write -> write.call().succeeded()).toList();
        return """
                faults   %s
                writes   %s
                         %d distinct writes acknowledged, with %d rows
                reads    %s
                         %d sent %d rows before failing; %d named a partition of events
                streams  %s, and once resumed %s
                drops    %s
                claims   %s
                upserts  %s, and reads of the feed %s
                blocks   %s, meant to end in %s
                """.formatted(
                tally(history.all(Event.Fault.class).stream().map(Event.Fault::kind)),
                outcomes(writes.stream().map(Event.Write::call)),
                saved.stream().map(Event.Write::load).distinct().count(),
                saved.stream()
                        .map(Event.Write::load)
                        .distinct()
                        .mapToLong(load -> load.size())
                        .sum(),
                outcomes(reads.stream().map(Event.Read::call)),
                cutShort.size(),
                cutShort.stream().mapToLong(read -> read.answer().count()).sum(),
                reads.stream()
                        .map(Event.Read::call)
                        .filter(Service::namesAPartition)
                        .count(),
                outcomes(reads.stream()
                        .filter(read -> read.subscribes() && !read.resumes())
                        .map(Event.Read::call)),
                outcomes(reads.stream().filter(Event.Read::resumes).map(Event.Read::call)),
                outcomes(history.all(Event.Drop.class).stream().map(Event.Drop::call)),
                outcomes(history.all(Event.Correction.class).stream().map(Event.Correction::call)),
                outcomes(history.all(Event.Upsert.class).stream().map(Event.Upsert::call)),
                outcomes(history.all(Event.FeedRead.class).stream().map(Event.FeedRead::call)),
                outcomes(history.all(Event.Block.class).stream().map(Event.Block::call)),
                tally(history.all(Event.Block.class).stream()
                        .map(block -> block.script().ending().name())));
    }

    private static Map<String, Long> outcomes(Stream<Call> calls) {
        return tally(calls.map(call -> switch (call.state()) {
            case Call.OK -> "ok";
            case Call.NOT_SENT -> "could not connect";
            case Call.CONNECTION_LOST -> "connection lost";
            case Call.CLIENT_GAVE_UP -> "client gave up";
            default -> call.state();
        }));
    }

    private static Map<String, Long> tally(Stream<String> names) {
        return names.collect(Collectors.groupingBy(name -> name, TreeMap::new, Collectors.counting()));
    }
}
