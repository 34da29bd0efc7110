package dev.tideline.server.kafka;

import dev.tideline.columns.JsonCursor;
import dev.tideline.columns.JsonKind;
import dev.tideline.columns.JsonNormalizer;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Utf8;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.table.MessageTarget.Origin;
import dev.tideline.columns.table.MessageTarget.Part;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds some fields' members in JSON objects, in one pass over each. For one thread. */
public final class JsonMembers {
    /** Beyond this, the keys are data, such as ids. */
    private static final int MOST_KEYS = 10_000;

    /** A field that one key of an object is for. */
    private record Taker(int field, boolean isExact) {}

    private final List<Origin> origins;
    private final List<List<Utf8Span>> paths;
    private final Map<Utf8Span, List<Taker>> byKey = new HashMap<>();
    private final @Nullable Utf8Span[] values;
    private final boolean[] isExact;
    private final boolean[] isTwice;

    public JsonMembers(List<Origin> origins) {
        this.origins = origins;
        this.paths = origins.stream()
                .map(origin -> origin.path().stream().map(Utf8Span::of).toList())
                .toList();
        this.values = new Utf8Span[origins.size()];
        this.isExact = new boolean[origins.size()];
        this.isTwice = new boolean[origins.size()];
    }

    /** Fails unless the bytes are one JSON object. */
    public static void requireObject(Utf8Span bytes) {
        if (bytes.length() > 0 && bytes.first() == 0) {
            throw new SqlException(
                    SqlState.INVALID_TEXT, "it starts with a zero byte, as for a schema registry, and is not JSON");
        }
        Utf8.check(bytes.bytes(), bytes.from(), bytes.to());
        if (JsonKind.of(JsonCursor.trimmed(JsonNormalizer.check(bytes))) != JsonKind.OBJECT) {
            throw new SqlException(SqlState.INVALID_TEXT, "it is not a JSON object");
        }
    }

    /** Whether it has a member for any field. Takes what has passed {@link #requireObject}. */
    public boolean hasAny(Utf8Span object) {
        for (JsonCursor cursor = new JsonCursor(JsonCursor.trimmed(object)); cursor.next(); ) {
            if (!takersOf(cursor.key()).isEmpty()) {
                return true;
            }
        }
        return false;
    }

    /** Takes what has passed {@link #requireObject}. */
    void read(Utf8Span object) {
        Arrays.fill(values, null);
        Arrays.fill(isExact, false);
        Arrays.fill(isTwice, false);
        for (JsonCursor cursor = new JsonCursor(JsonCursor.trimmed(object)); cursor.next(); ) {
            List<Taker> takers = takersOf(cursor.key());
            for (int index = 0; index < takers.size(); index++) {
                Taker taker = takers.get(index);
                int field = taker.field();
                if (taker.isExact() || !isExact[field]) {
                    isTwice[field] = !taker.isExact() && values[field] != null;
                    isExact[field] = taker.isExact();
                    values[field] = cursor.value();
                }
            }
        }
    }

    /** Of the object that was read last. Null if it has none. */
    @Nullable
    Utf8Span valueOf(int field) {
        if (isTwice[field]) {
            throw new SqlException(SqlState.AMBIGUOUS_COLUMN, "two members are named like it. Name one with FROM.");
        }
        Utf8Span value = values[field];
        List<Utf8Span> path = paths.get(field);
        for (int step = 1; value != null && step < path.size(); step++) {
            value = JsonKind.of(value) == JsonKind.OBJECT ? JsonCursor.member(value, path.get(step), true) : null;
        }
        return value;
    }

    private List<Taker> takersOf(Utf8Span key) {
        List<Taker> takers = byKey.get(key);
        if (takers == null) {
            takers = findTakers(key);
            if (byKey.size() < MOST_KEYS) {
                byKey.put(key, takers);
            }
        }
        return takers;
    }

    /** A column with exactly the key's name keeps it from those that are only named like it. */
    private List<Taker> findTakers(Utf8Span key) {
        String loose = loosely(key.toString());
        boolean isKept = loose.isEmpty()
                || IntStream.range(0, origins.size()).anyMatch(field -> isNamed(field) && startsAt(field, key));
        return IntStream.range(0, origins.size())
                .filter(field -> startsAt(field, key)
                        || (!isKept
                                && isNamed(field)
                                && loosely(origins.get(field).path().getFirst()).equals(loose)))
                .mapToObj(field -> new Taker(field, startsAt(field, key)))
                .toList();
    }

    private boolean isNamed(int field) {
        return origins.get(field).part() == Part.NAMED;
    }

    private boolean startsAt(int field, Utf8Span key) {
        return !paths.get(field).isEmpty() && paths.get(field).getFirst().equals(key);
    }

    private static String loosely(String name) {
        StringBuilder kept = new StringBuilder();
        name.toLowerCase(Locale.ROOT)
                .codePoints()
                .filter(Character::isLetterOrDigit)
                .forEach(kept::appendCodePoint);
        return kept.toString();
    }
}
