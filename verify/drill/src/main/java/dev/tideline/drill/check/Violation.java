package dev.tideline.drill.check;

import dev.tideline.drill.history.Call;
import dev.tideline.drill.history.Event;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

public record Violation(Promise promise, String evidence) {
    static Violation of(Promise promise, Event.Read read, String problem) {
        return new Violation(
                promise,
                "%s: %s [%s] %s"
                        .formatted(
                                problem,
                                describe(read.call()),
                                read.settings(),
                                read.query().sql()));
    }

    static String describe(Call call) {
        return "through node %d at %s for %d ms, %s %s"
                .formatted(
                        call.node(),
                        time(call.start()),
                        (call.end() - call.start()) / 1000,
                        call.state(),
                        call.message());
    }

    static Instant time(long micros) {
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
    }
}
