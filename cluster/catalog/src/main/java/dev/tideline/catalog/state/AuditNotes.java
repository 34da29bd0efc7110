package dev.tideline.catalog.state;

import dev.tideline.columns.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The entries of the audit trail that were committed with their definitions, and are yet to be moved to its table.
 *
 * @param moved how many came before them
 */
public record AuditNotes(long moved, List<AuditEvent> waiting) {
    public static final AuditNotes NONE = new AuditNotes(0, List.of());

    /** They are outside the {@link Budget}, so that a full catalog can still shrink. */
    private static final int MOST = 10_000;

    AuditNotes plus(AuditEvent event) {
        if (waiting.size() >= MOST) {
            throw new Refusal(
                    SqlState.RESOURCE_LIMIT,
                    "Too many definitions are waiting to be written to the audit trail. Try again in a while.");
        }
        return new AuditNotes(
                moved, Stream.concat(waiting.stream(), Stream.of(event)).toList());
    }

    AuditNotes withMoreTables(List<String> tables) {
        if (waiting.isEmpty()) {
            throw new Refusal(SqlState.CONCURRENT_CHANGE, "the statement's entry in the audit trail is missing");
        }
        List<AuditEvent> changed = new ArrayList<>(waiting);
        AuditEvent last = changed.removeLast();
        changed.add(last.withTables(
                Stream.concat(last.tables().stream(), tables.stream()).sorted().toList(), last.cost()));
        return new AuditNotes(moved, List.copyOf(changed));
    }

    AuditNotes without(Users.ForgetNotes forget) {
        if (forget.first() != moved || forget.count() > waiting.size()) {
            throw new Refusal(SqlState.CONCURRENT_CHANGE, "another node has moved them");
        }
        return new AuditNotes(moved + forget.count(), List.copyOf(waiting.subList(forget.count(), waiting.size())));
    }
}
