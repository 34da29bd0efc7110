package dev.tideline.catalog.state;

import dev.tideline.columns.table.RelationName;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * What is kept for AS OF and UNDROP while {@code keep_history} is set. {@link PastRules} moves it on.
 *
 * @param marks oldest first, and never empty. The first is the oldest version that may be read.
 * @param dropped oldest first
 */
public record KeptPast(List<Mark> marks, List<DroppedTable> dropped) {
    private static final int MARKS = 32;
    private static final long LEAST_STEP_MILLIS = 250;

    public record Mark(long version, long clockMillis) {}

    /** It stays an ordinary table, and so is repaired and moved, but in a temporary schema that no session has. */
    public record DroppedTable(long id, String name, long version, long clockMillis) {
        public String hiddenName() {
            return new RelationName(
                            RelationName.TEMPORARY + "_dropped_" + id,
                            RelationName.of(name).name())
                    .key();
        }
    }

    public static Duration window(Users users) {
        return Duration.ofSeconds(users.limit(Limit.Kind.KEEP_HISTORY, Limit.EVERYONE));
    }

    /** How far apart the marks are. Things may be kept for about so much longer than the window. */
    public static long stepMillis(Users users) {
        return Math.max(LEAST_STEP_MILLIS, window(users).toMillis() / MARKS);
    }

    KeptPast withDropped(Stream<DroppedTable> changed) {
        return new KeptPast(marks, changed.toList());
    }
}
