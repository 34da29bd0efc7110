package dev.tideline.server.access;

import dev.tideline.columns.table.RelationName;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Where a session looks for a table whose name has no schema.
 *
 * @param listed as the setting has them. Those that do not exist, or that the user may not use, are passed over.
 * @param temporary the session's temporary schema, once it has one
 */
public record SearchPath(List<String> listed, Optional<String> temporary) {
    public static final String CATALOG = "pg_catalog";

    /** They hold only the system's own relations, and everyone may use them. */
    public static final List<String> BUILT_IN = List.of(CATALOG, "information_schema", "system");

    private static final Pattern ELEMENT =
            Pattern.compile("\\G\\s*(?:\"((?:[^\"]|\"\")*+)\"|([^\\s,\"]++))\\s*(?:,(?!\\s*$)|$)");

    /** Reads the setting. Throws {@link IllegalArgumentException} unless it is a list of names. */
    public static List<String> parse(String setting) {
        List<String> names = new ArrayList<>();
        int end = 0;
        for (Matcher element = ELEMENT.matcher(setting); element.find(); end = element.end()) {
            names.add(
                    element.group(1) == null
                            ? element.group(2).toLowerCase(Locale.ROOT)
                            : element.group(1).replace("\"\"", "\""));
        }
        if (!setting.substring(end).isBlank()) {
            throw new IllegalArgumentException("expected names, with commas between them");
        }
        return List.copyOf(names);
    }

    /**
     * The listed schemas that count, with pg_temp as it is written. The first is where new tables go.
     *
     * @param own what $user stands for, if anything
     */
    public Stream<String> usable(Supplier<Optional<String>> own, Predicate<String> mayUse) {
        return listed.stream()
                .flatMap(schema -> schema.equals("$user") ? own.get().stream() : Stream.of(schema))
                .filter(schema ->
                        BUILT_IN.contains(schema) || schema.equals(RelationName.TEMPORARY) || mayUse.test(schema));
    }

    /** The schemas to look in, in order. As in PostgreSQL, the temporary one and pg_catalog come first unless they are listed. */
    public List<String> searched(Supplier<Optional<String>> own, Predicate<String> mayUse) {
        return Stream.concat(
                        Stream.of(RelationName.TEMPORARY, CATALOG).filter(schema -> !listed.contains(schema)),
                        usable(own, mayUse))
                .flatMap(schema -> schema.equals(RelationName.TEMPORARY) ? temporary.stream() : Stream.of(schema))
                .toList();
    }
}
