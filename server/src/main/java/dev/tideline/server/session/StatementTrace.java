package dev.tideline.server.session;

import dev.tideline.catalog.state.AuditEvent;
import dev.tideline.catalog.state.Users;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/** What the statement that a session is starting has reached and cost. For the session's thread. */
public final class StatementTrace {
    /** The rest follow in a step of their own, which counts towards the size of its transaction. */
    private static final int MAX_TABLES_OF_A_NOTE = 200;

    /** One statement's. Its query keeps it, and may end after others have started. */
    public static final class Entry {
        private final Set<String> tables = new TreeSet<>();

        /** Those that it has reached since its note was made. */
        private final List<String> unnoted = new ArrayList<>();

        private Optional<Function<List<String>, AuditEvent>> definition = Optional.empty();
        private long processorNanos;
        private boolean isNoted;

        public void addTable(String name) {
            if (tables.add(name) && isNoted) {
                unnoted.add(name);
            }
        }

        public List<String> tables() {
            return List.copyOf(tables);
        }

        public void addProcessorNanos(long nanos) {
            processorNanos += nanos;
        }

        public long processorNanos() {
            return processorNanos;
        }

        /** Takes what makes its entry for the audit trail, given its tables. */
        public void ifItDefines(Function<List<String>, AuditEvent> event) {
            definition = Optional.of(event);
        }

        /** For the commit of a definition to carry. Empty if there is no audit trail. */
        public Optional<AuditEvent> note() {

            return definition.map(event -> event.apply(tables()));
        }

        /** Whether the commit of its changes is to carry its entry. */
        public boolean isDefinition() {
            return definition.isPresent();
        }

        /** What its transaction must add to the audit trail after a step: its note, and any tables that the note lacks. */
        public List<Users.Change> takeNews() {
            List<Users.Change> news = new ArrayList<>();
            if (!isNoted && definition.isPresent()) {
                isNoted = true;
                List<String> all = tables();
                int count = Math.min(all.size(), MAX_TABLES_OF_A_NOTE);
                news.add(new Users.Note(definition.get().apply(List.copyOf(all.subList(0, count)))));
                unnoted.addAll(all.subList(count, all.size()));
            }
            if (!unnoted.isEmpty()) {
                news.add(new Users.NoteTables(List.copyOf(unnoted)));
                unnoted.clear();
            }
            return news;
        }

        /** Call once its note is saved, or is among its transaction's changes. */
        public void markNoted() {
            isNoted = definition.isPresent();
        }

        public boolean isNoted() {
            return isNoted;
        }
    }

    private Entry current = new Entry();

    public Entry current() {
        return current;
    }

    /** Whatever is started from now on belongs to the entry that this returns. */
    public Entry next() {
        current = new Entry();
        return current;
    }
}
