package dev.tideline.plan.jsonpath;

import static dev.tideline.plan.function.Arguments.truth;

import dev.tideline.columns.ByteBuilder;
import dev.tideline.columns.JsonKind;
import dev.tideline.columns.PackedArray;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Utf8Span;
import dev.tideline.plan.function.Arguments;
import dev.tideline.plan.function.CallLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The functions that take a document, a path, variables and whether to be silent. An operator has only the first two, and is silent. */
public final class JsonPaths {
    private static final int MAX_REMEMBERED = 256;
    private static final int LONGEST_REMEMBERED = 4096;
    private static final Map<String, PathParser.Parsed> REMEMBERED = new ConcurrentHashMap<>();
    private static final Utf8Span NO_VARIABLES = Utf8Span.of("{}");

    private JsonPaths() {}

    /** As an array of SQL. */
    public static Utf8Span query(Arguments in) {
        ByteBuilder out = new ByteBuilder();
        found(in).forEach(value -> PackedArray.add(out, value));
        return out.span();
    }

    public static Utf8Span queryArray(Arguments in) {
        ByteBuilder out = new ByteBuilder().int8('[');
        found(in).forEach(value -> out.add(out.size() == 1 ? "" : ", ").add(value));
        return out.int8(']').span();
    }

    public static @Nullable Utf8Span queryFirst(Arguments in) {
        List<Utf8Span> values = found(in);
        return values.isEmpty() ? null : values.getFirst();
    }

    public static @Nullable Long exists(Arguments in) {
        PathParser.Parsed parsed = parsed(in);
        try {
            return truth(walkOf(in, parsed).finds(parsed.path()));
        } catch (PathWalk.Misfit misfit) {
            requireSilent(in, misfit);
            return null;
        }
    }

    public static @Nullable Long match(Arguments in) {
        List<Utf8Span> values = found(in);
        JsonKind kind = values.size() == 1 ? JsonKind.of(values.getFirst()) : JsonKind.ARRAY;
        if (kind == JsonKind.BOOLEAN) {
            return truth(values.getFirst().first() == 't');
        }
        if (kind != JsonKind.NULL) {
            requireSilent(in, new PathWalk.Misfit(SqlState.JSON_NOT_SINGLE, "single boolean result is expected"));
        }
        return null;
    }

    /** A silent call keeps what it found before a misfit. */
    private static List<Utf8Span> found(Arguments in) {
        PathParser.Parsed parsed = parsed(in);
        PathWalk walk = walkOf(in, parsed);
        // Where a key is missing, the mode decides what an array or an error means.
        Utf8Span member = parsed.members() == null ? null : parsed.members().find(in.bytes(0));
        if (member != null) {
            return List.of(member);
        }
        List<Utf8Span> values = new ArrayList<>();
        long[] growth = {-in.bytes(0).length()};
        try {
            walk.walk(parsed.path(), value -> {
                growth[0] += value.length() + 2L;
                CallLimits.checkGrowth(growth[0]);
                values.add(value);
            });
        } catch (PathWalk.Misfit misfit) {
            requireSilent(in, misfit);
        }
        return values;
    }

    private static PathWalk walkOf(Arguments in, PathParser.Parsed parsed) {
        Utf8Span variables = in.size() > 2 ? in.bytes(2) : NO_VARIABLES;
        if (JsonKind.of(variables) != JsonKind.OBJECT) {
            throw new SqlException(SqlState.INVALID_PARAMETER, "\"vars\" argument is not an object");
        }
        return new PathWalk(in.bytes(0), variables, parsed.isStrict(), in.bytes(0), 0, false);
    }

    private static void requireSilent(Arguments in, PathWalk.Misfit misfit) {
        if (in.size() > 2 && !in.isTrue(3)) {
            throw misfit.forClient();
        }
    }

    private static PathParser.Parsed parsed(Arguments in) {
        return in.parsed(1, PathParser.Parsed.class, JsonPaths::parse);
    }

    private static PathParser.Parsed parse(String path) {
        if (REMEMBERED.size() > MAX_REMEMBERED) {
            REMEMBERED.clear();
        }
        return path.length() > LONGEST_REMEMBERED
                ? PathParser.parse(path)
                : REMEMBERED.computeIfAbsent(path, PathParser::parse);
    }
}
