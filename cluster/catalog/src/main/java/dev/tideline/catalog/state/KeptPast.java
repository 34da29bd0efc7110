package dev.tideline.catalog.state;

import dev.tideline.columns.Since;
import dev.tideline.columns.table.RelationName;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What is kept for AS OF and UNDROP while {@code keep_history} is set, and for subscriptions that may resume.
 * {@link PastRules} moves it on.
 *
 * @param marks oldest first, and never empty. The first is the oldest version that may be read.
 * @param dropped oldest first
 * @param askedAtMillis when a subscription last asked for it, by the catalog's clock
 */
public record KeptPast(
        List<Mark> marks,
        List<DroppedTable> dropped,
        @Since(8) Optional<Long> askedAtMillis) {
    private static final int MARKS = 32;
    private static final long LEAST_STEP_MILLIS = 250;

    public record Mark(long version, long clockMillis) {}

    /**
     * It stays an ordinary table, and so is repaired and moved, but in a temporary schema that no session has.
     *
     * @param name follows the renames of its schema, if that is known
     * @param schema the id of the one that it was dropped from
     * @param needsAdmin whether that was dropped while the table's owner could not use it
     */
    public record DroppedTable(
            long id,
            String name,
            long version,
            long clockMillis,
            @Since(12) long schema,
            @Since(12) boolean needsAdmin) {
        static final int REVISION_OF_SCHEMAS = 12;

        /** For a drop from before that revision. No schema has this id. */
        static final long UNKNOWN_SCHEMA = 0;

        private static final String SCHEMA_PREFIX = RelationName.TEMPORARY + "_dropped_";

        public static boolean isHiddenName(String key) {
            return RelationName.of(key).schema().startsWith(SCHEMA_PREFIX);
        }

        public String hiddenName() {
            return new RelationName(SCHEMA_PREFIX + id, RelationName.of(name).name()).key();
        }

        CatalogObject lastSchema() {
            return new CatalogObject(
                    CatalogObject.Kind.SCHEMA, schema, RelationName.of(name).schema());
        }

        boolean wasIn(CatalogObject other) {
            return schema == UNKNOWN_SCHEMA ? lastSchema().name().equals(other.name()) : schema == other.id();
        }

        DroppedTable withSchemaNamed(String renamed) {
            String key = new RelationName(renamed, RelationName.of(name).name()).key();
            return new DroppedTable(id, key, version, clockMillis, schema, needsAdmin);
        }

        DroppedTable leftToAdmins() {
            return new DroppedTable(id, name, version, clockMillis, schema, true);
        }
    }

    /** The setting {@code keep_history}. Dropped tables go by this alone. */
    public static Duration history(Users users) {
        return Duration.ofSeconds(users.limit(Limit.Kind.KEEP_HISTORY, Limit.EVERYONE));
    }

    /** How much of the past is kept now, for either purpose. */
    public static Duration window(CatalogState state) {
        return window(state.users(), askedAt(state.registry), state.clockMillis());
    }

    /** Subscriptions ask again after an eighth of their period. So a quarter more outlasts the last of them by a whole one. */
    static Duration window(Users users, Optional<Long> askedAtMillis, long clockMillis) {
        Duration period = forResuming(users);
        boolean isAsked = askedAtMillis.isPresent() && clockMillis - askedAtMillis.get() < period.toMillis() * 5 / 4;
        return isAsked && period.compareTo(history(users)) > 0 ? period : history(users);
    }

    /** Whether a subscription that may want to resume must now send {@link Command.KeepPast}. */
    public static boolean needsAsking(CatalogState state) {
        long periodMillis = forResuming(state.users()).toMillis();
        return periodMillis > history(state.users()).toMillis()
                && askedAt(state.registry)
                        .filter(asked -> state.clockMillis() - asked < periodMillis / 8)
                        .isEmpty();
    }

    static Optional<Long> askedAt(Registry registry) {
        return registry.past().flatMap(KeptPast::askedAtMillis);
    }

    private static Duration forResuming(Users users) {
        Duration wanted = Duration.ofSeconds(users.limit(Limit.Kind.RESUME_WITHIN, Limit.EVERYONE));
        return Collections.min(List.of(wanted, ErasureBound.of(users).longestHistory()));
    }

    /** How far apart the marks are. Things may be kept for about so much longer than the window. */
    public static long stepMillis(Duration window) {
        return Math.max(LEAST_STEP_MILLIS, window.toMillis() / MARKS);
    }

    KeptPast withDropped(Stream<DroppedTable> changed) {
        return new KeptPast(marks, changed.toList(), askedAtMillis);
    }
}
