package dev.tideline.bench.workload;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A query of the mix, whose parameters are drawn afresh for every run.
 *
 * @param waits the most waiting that it may do: streams, sealed or barrier
 */
public record Template(String name, int weight, String waits, String kind, String text, Filler filler) {
    /** Begins a query that divides decimals, which DuckDB does only in doubles. */
    public static final String ROUNDED = "/* Long fractions are compared to 12 digits. */ ";

    /** Begins a query that leaves ties open, so that its answer cannot be compared by a hash. */
    public static final String ROW_BY_ROW = "/* Compared row by row. */ ";

    private static final Filler OWN_PARAMETERS = Template::fill;
    private static final Pattern PARAMETER = Pattern.compile("\\$\\{([^}]*)}");

    public record Instance(Template template, String sql) {}

    /** Draws the parameters of a query's text, for a workload of so many rows. */
    public interface Filler {
        String fill(String text, RandomGenerator random, long rows);
    }

    /** With parameters that are written as ${date} or ${1..9}. */
    public Template(String name, int weight, String waits, String kind, String text) {
        this(name, weight, waits, kind, text, OWN_PARAMETERS);
    }

    public boolean reads(String table) {
        return Pattern.compile("\\b" + table + "\\b").matcher(text).find();
    }

    /** The same query, under the same name, over another table. */
    Template reading(String table, String instead) {
        return withText(text.replace(table, instead));
    }

    Template withText(String other) {
        return new Template(name, weight, waits, kind, other, filler);
    }

    /** Whether it finds a few rows by their key. */
    public boolean isLookup() {
        return name.startsWith("filter_one_");
    }

    public boolean isRecursive() {
        return text.contains("RECURSIVE");
    }

    public Instance draw(RandomGenerator random, long rows) {
        return new Instance(this, filler.fill(text, random, rows));
    }

    /** A parameter that is written the same way twice gets the same value. */
    private static String fill(String text, RandomGenerator random, long rows) {
        Map<String, String> drawn = new HashMap<>();
        return PARAMETER
                .matcher(text)
                .replaceAll(
                        match -> drawn.computeIfAbsent(match.group(1), parameter -> value(parameter, random, rows)));
    }

    /** The values that were drawn for one of this query's instances, in the order of the text. */
    public List<String> parameters(String sql) {
        String pattern =
                Arrays.stream(PARAMETER.split(text, -1)).map(Pattern::quote).collect(Collectors.joining("([0-9-]+)"));
        Matcher match = Pattern.compile(pattern).matcher(sql);
        if (!match.matches()) {
            throw new IllegalArgumentException("This is not an instance of " + name + ": " + sql);
        }
        return IntStream.rangeClosed(1, match.groupCount())
                .mapToObj(match::group)
                .toList();
    }

    private static String value(String parameter, RandomGenerator random, long rows) {
        return switch (parameter) {
            case "date" -> LocalDate.of(2026, 1, 1).plusDays(random.nextInt(83)).toString();
            case "shipment" -> Long.toString(random.nextLong(rows / 32, rows / 8 + 1));
            default -> {
                String[] bounds = parameter.split("\\.\\.");
                yield Long.toString(random.nextLong(Long.parseLong(bounds[0]), Long.parseLong(bounds[1]) + 1));
            }
        };
    }
}
