package dev.tideline.drill.check;

import dev.tideline.drill.history.Answer;
import dev.tideline.drill.history.Call;
import dev.tideline.drill.history.ClientHistory;
import dev.tideline.drill.history.Event;
import dev.tideline.drill.model.Claims;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Checks that each owner's {@link Claims} are always those after some whole number of its steps, and never go back. */
final class Corrections {
    static final Set<String> DOCUMENTED = Set.of(
            Call.OK,
            Call.NOT_SENT,
            Call.CONNECTION_LOST,
            Call.CLIENT_GAVE_UP,
            Call.UNREACHABLE,
            Call.OUTCOME_UNKNOWN,
            Call.STOPPING,
            "53200");

    /** A read, and the fewest steps that explain it. */
    private record Seen(Call call, int steps) {}

    private final ClientHistory history;
    private final List<Violation> violations = new ArrayList<>();

    Corrections(ClientHistory history) {
        this.history = history;
    }

    List<Violation> violations() {
        history.all(Event.Correction.class).stream()
                .collect(Collectors.groupingBy(Event.Correction::owner))
                .forEach(this::checkOwner);
        return violations;
    }

    private void checkOwner(int owner, List<Event.Correction> attempts) {
        attempts.forEach(attempt -> checkOutcome(attempt, attempts));
        if (attempts.stream().noneMatch(Event.Correction::showsItSaved)) {
            violations.add(new Violation(Promise.ENOUGH_EVIDENCE, "no correction of owner " + owner + " was saved"));
        }
        for (Event.Audit audit : history.all(Event.Audit.class)) {
            history.all(Event.Recount.class).stream()
                    .filter(read -> read.owner() == owner
                            && read.call().start() >= audit.start()
                            && !read.call().succeeded())
                    .forEach(read -> report(Promise.DURABLE, "the claims cannot be read at the end", read.call()));
        }
        Claims claims = new Claims(owner);
        List<List<String>> after = new ArrayList<>(List.of(claims.rows()));
        int steps = attempts.stream().mapToInt(Event.Correction::step).max().orElse(0);
        while (after.size() <= steps) {
            claims.step();
            after.add(claims.rows());
        }
        List<Seen> earlier = new ArrayList<>();
        history.all(Event.Recount.class).stream()
                .filter(read -> read.owner() == owner)
                .sorted(Comparator.comparingLong(read -> read.call().start()))
                .forEach(read -> checkRead(read, attempts, after, earlier));
    }

    private void checkRead(
            Event.Recount read, List<Event.Correction> attempts, List<List<String>> after, List<Seen> earlier) {
        Call call = read.call();
        int fewest = IntStream.concat(
                        attempts.stream()
                                .filter(attempt ->
                                        attempt.showsItSaved() && attempt.call().end() < call.start())
                                .mapToInt(Event.Correction::step),
                        earlier.stream()
                                .filter(seen -> seen.call().end() < call.start())
                                .mapToInt(Seen::steps))
                .max()
                .orElse(0);
        int most = attempts.stream()
                .filter(attempt ->
                        attempt.call().mayHaveSaved() && attempt.call().start() <= call.end())
                .mapToInt(Event.Correction::step)
                .max()
                .orElse(0);
        Answer answer = Answer.of(read.rows());
        IntStream.rangeClosed(fewest, most)
                .filter(steps -> call.succeeded()
                        ? Answer.of(after.get(steps)).sameRowsAs(answer)
                        : new HashSet<>(after.get(steps)).containsAll(read.rows()))
                .findFirst()
                .ifPresentOrElse(
                        steps -> earlier.add(new Seen(call, steps)),
                        () -> report(
                                hasDeletedRow(read, after.subList(0, fewest + 1))
                                        ? Promise.STAYS_DELETED
                                        : Promise.CORRECTED,
                                "owner %d has %d rows that no step from %d to %d leaves"
                                        .formatted(read.owner(), answer.count(), fewest, most),
                                call));
    }

    private static boolean hasDeletedRow(Event.Recount read, List<List<String>> past) {
        Set<String> deleted = past.stream().flatMap(List::stream).collect(Collectors.toSet());
        past.getLast().forEach(deleted::remove);
        return read.rows().stream().anyMatch(deleted::contains);
    }

    /** Only an attempt that is in doubt can be in the way of a later one. But a node that has been away may not know that. */
    private void checkOutcome(Event.Correction attempt, List<Event.Correction> attempts) {
        Call call = attempt.call();
        boolean isRepeat = attempts.stream()
                .anyMatch(other -> other.step() == attempt.step()
                        && other.call().start() < call.start()
                        && other.call().mayHaveSaved());
        if (call.ended(Call.CONFLICT)) {
            boolean wasAway = history.all(Event.Fault.class).stream()
                    .anyMatch(fault ->
                            fault.nodes().contains(call.node()) && call.overlaps(fault.start(), fault.settled()));
            if (!isRepeat && !wasAway) {
                report(Promise.CONFLICTS, "nobody else changed its rows", call);
            }
        } else if (!DOCUMENTED.contains(call.state()) && !(isRepeat && call.ended(Call.ID_IS_SAVED))) {
            report(Promise.EXPLICIT_ERRORS, "an undocumented error", call);
        }
    }

    private void report(Promise promise, String problem, Call call) {
        violations.add(new Violation(promise, problem + ": " + Violation.describe(call)));
    }
}
