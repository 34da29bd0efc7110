package dev.tideline.drill.check;

import dev.tideline.drill.history.Call;
import dev.tideline.drill.history.Event;
import dev.tideline.drill.history.History;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A history, checked against every promise. */
public record Verdict(History history, List<Violation> violations) {
    private static final int EXAMPLES = 3;

    public static Verdict on(History history) {
        Censuses censuses = new Censuses(history);
        Answers answers = new Answers(censuses);
        List<Violation> violations = new ArrayList<>(censuses.violations());
        violations.addAll(history.all(Event.Read.class).parallelStream()
                .flatMap(read -> answers.check(read).stream())
                .toList());
        violations.addAll(new Service(history).violations());
        return new Verdict(history, violations);
    }

    public String report() {
        StringBuilder text = new StringBuilder(counts()).append('\n');
        for (Promise promise : Promise.values()) {
            List<Violation> found = violations.stream()
                    .filter(violation -> violation.promise() == promise)
                    .toList();
            String outcome = found.isEmpty() ? "kept" : "BROKEN x" + found.size();
            text.append("%-12s %-16s %s%n".formatted(outcome, promise, promise.text()));
            found.stream().limit(EXAMPLES).forEach(violation -> text.append("    " + violation.evidence() + "\n"));
        }
        return text.append(violations.size()).append(" violations").toString();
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
                drops    %s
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
                outcomes(history.all(Event.Drop.class).stream().map(Event.Drop::call)));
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
