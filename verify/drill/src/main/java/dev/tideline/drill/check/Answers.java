package dev.tideline.drill.check;

import dev.tideline.drill.history.Answer;
import dev.tideline.drill.history.Call;
import dev.tideline.drill.history.Event;
import dev.tideline.drill.model.Load;
import dev.tideline.drill.model.Oracle;
import dev.tideline.drill.model.Shape;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Checks an ordinary query by looking for a snapshot that it may have read and that explains what it returned. */
record Answers(Censuses censuses, BooleanSupplier outOfTime) {
    Optional<Violation> check(Event.Read read) {
        Call call = read.call();
        boolean claimsSomething =
                call.succeeded() || call.ended(Call.OVERFLOW) || read.answer().count() > 0;
        if (read.query().shape() == Shape.CENSUS || !claimsSomething) {
            return Optional.empty();
        }
        List<Fate> covered = censuses.coveredBy(read.query()).toList();
        List<Load> certain = covered.stream()
                .filter(fate -> fate.knownAt < call.start())
                .map(fate -> fate.load)
                .toList();
        List<Fate> doubtful = covered.stream()
                .filter(fate ->
                        fate.knownAt >= call.start() && fate.sentAt <= call.end() && fate.absentAt <= call.end())
                .sorted(Comparator.comparingLong(fate -> fate.knownAt))
                .toList();
        boolean explained = choices(doubtful)
                .map(chosen -> Stream.concat(certain.stream(), chosen.stream().map(fate -> fate.load))
                        .toList())
                .anyMatch(snapshot -> {
                    if (outOfTime.getAsBoolean()) {
                        throw new CancellationException();
                    }
                    return explains(Oracle.answer(read.query(), snapshot), read);
                });
        if (explained) {
            return Optional.empty();
        }
        List<String> oldest = Oracle.answer(read.query(), certain);
        Promise broken = call.ended(Call.OVERFLOW) || oldest.contains(Oracle.OVERFLOW)
                ? Promise.OVERFLOW
                : call.succeeded() ? Promise.EXACT : Promise.EARLY_ROWS;
        return Optional.of(Violation.of(
                broken,
                read,
                "got %d rows %s, but the oldest allowed snapshot gives %d rows %s, and no choice of %d doubtful writes helps"
                        .formatted(
                                read.answer().count(),
                                sample(read.answer().rows()),
                                oldest.size(),
                                sample(oldest),
                                doubtful.size())));
    }

    /**
     * Every set of doubtful writes that respects real time: those that became known first, and some that overtook the
     * next one. Few overtakers are likelier than many, and are tried first.
     */
    private static Stream<List<Fate>> choices(List<Fate> doubtful) {
        return IntStream.rangeClosed(0, doubtful.size())
                .boxed()
                .flatMap(count -> IntStream.rangeClosed(0, doubtful.size())
                        .boxed()
                        .flatMap(first -> extend(doubtful.subList(0, first), mayOvertake(doubtful, first), count)));
    }

    private static List<Fate> mayOvertake(List<Fate> doubtful, int overtaken) {
        return doubtful.stream()
                .skip(overtaken + 1)
                .filter(fate -> Math.max(fate.sentAt, fate.absentAt) <= doubtful.get(overtaken).knownAt)
                .toList();
    }

    private static Stream<List<Fate>> extend(List<Fate> chosen, List<Fate> others, int count) {
        if (count == 0) {
            return Stream.of(chosen);
        }
        return IntStream.rangeClosed(0, others.size() - count)
                .boxed()
                .flatMap(next -> extend(
                        Stream.concat(chosen.stream(), Stream.of(others.get(next)))
                                .toList(),
                        others.subList(next + 1, others.size()),
                        count - 1));
    }

    private static boolean explains(List<String> truth, Event.Read read) {
        if (read.call().succeeded()) {
            return Answer.of(truth).sameRowsAs(read.answer());
        }
        Map<String, Integer> unsent = new HashMap<>();
        truth.forEach(row -> unsent.merge(row, 1, Integer::sum));
        return (!read.call().ended(Call.OVERFLOW) || truth.contains(Oracle.OVERFLOW))
                && read.answer().rows().stream().allMatch(row -> unsent.merge(row, -1, Integer::sum) >= 0);
    }

    private static List<String> sample(List<String> rows) {
        return rows.stream().sorted().limit(4).toList();
    }
}
