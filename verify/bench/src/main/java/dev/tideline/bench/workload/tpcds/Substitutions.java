package dev.tideline.bench.workload.tpcds;

import dev.tideline.bench.workload.SqlText;
import io.trino.tpcds.PseudoTableScalingInfos;
import io.trino.tpcds.Scaling;
import io.trino.tpcds.Table;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** One drawing of a template's parameters. A template defines them in a small language, which this evaluates. */
final class Substitutions {
    private static final Pattern USE = Pattern.compile("\\[(\\w+)(?:\\.(\\d+))?\\s*]");
    private static final Pattern CALL = Pattern.compile("(?s)(\\w+)\\s*\\((.*)\\)(?:/(\\d+))?");
    private static final DateTimeFormatter DAY = DateTimeFormatter.ofPattern("y-M-d");

    /** A list of different values may repeat one after this many tries, since small scales have too few to choose from. */
    private static final int TRIES = 100;

    record Definition(String name, String expression) {}

    private final Map<String, String> expressions = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final Map<String, List<String>> values = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final Scaling scaling;
    private final RandomGenerator random;

    Substitutions(List<Definition> definitions, Scaling scaling, RandomGenerator random) {
        this.scaling = scaling;
        this.random = random;
        definitions.forEach(definition -> expressions.put(definition.name(), definition.expression()));
        // The three places where a dialect may put its limit.
        expressions.putAll(Map.of("_LIMITA", "", "_LIMITB", "", "_LIMITC", "limit [_LIMIT]"));
    }

    /** Replaces each [NAME] or [NAME.2]. A parameter is drawn when it is first used. */
    String fill(String text) {
        return USE.matcher(text).replaceAll(use -> {
            String name = use.group(1);
            if (!values.containsKey(name)) {
                values.put(name, evaluate(expressions.get(name)));
            }
            int index = use.group(2) == null ? 1 : Integer.parseInt(use.group(2));
            return Matcher.quoteReplacement(values.get(name).get(index - 1));
        });
    }

    private List<String> evaluate(String expression) {
        Matcher call = CALL.matcher(expression.strip());
        if (!call.matches()) {
            return List.of(SqlText.split(expression, "\\+").stream()
                    .map(part -> fill(part).replace("\"", ""))
                    .collect(Collectors.joining()));
        }
        List<String> arguments = SqlText.split(call.group(2), ",");
        String function = call.group(1).toLowerCase(Locale.ROOT);
        if (function.equals("ulist")) {
            return different(arguments.get(0), number(arguments.get(1)));
        }
        String value = apply(function, arguments);
        return List.of(call.group(3) == null ? value : "" + Long.parseLong(value) / number(call.group(3)));
    }

    private String apply(String function, List<String> arguments) {
        String first = arguments.getFirst();
        return switch (function) {
            case "random" -> "" + random.nextInt(number(first), number(arguments.get(1)) + 1);
            // Every choice in every template has the weight 1.
            case "text" -> arguments.get(random.nextInt(arguments.size())).split("\"")[1];
            case "date" -> day(LocalDate.parse(text(first), DAY), LocalDate.parse(text(arguments.get(1)), DAY));
            case "dist" ->
                WeightedList.named(text(first)).draw(number(arguments.get(1)), weight(arguments.get(2)), random);
            case "distmember" ->
                WeightedList.named(text(first)).member(number(arguments.get(1)), number(arguments.get(2)));
            case "rowcount" -> "" + rowCount(arguments.stream().map(this::text).toList());
            default -> throw new IllegalArgumentException("A template calls the unknown function " + function);
        };
    }

    private List<String> different(String expression, int count) {
        List<String> list = new ArrayList<>();
        while (list.size() < count) {
            String value = text(expression);
            for (int tries = 0; tries < TRIES && list.contains(value); tries++) {
                value = text(expression);
            }
            list.add(value);
        }
        return list;
    }

    private String day(LocalDate first, LocalDate last) {
        return first.plusDays(random.nextLong(ChronoUnit.DAYS.between(first, last) + 1))
                .toString();
    }

    /** Of a table, of the categories, or of the places (cities, counties or states) in which a table has rows. */
    private long rowCount(List<String> names) {
        if (names.getFirst().equals("categories")) {
            return WeightedList.named("categories").entries().size();
        }
        long rows = scaling.getRowCount(Table.getTable(names.getLast()));
        return switch (names.getFirst()) {
            case "active_cities" ->
                Math.clamp(PseudoTableScalingInfos.ACTIVE_CITIES.getRowCountForScale(scaling.getScale()), 1, rows);
            case "active_counties", "active_states" ->
                Math.clamp(PseudoTableScalingInfos.ACTIVE_COUNTIES.getRowCountForScale(scaling.getScale()), 1, rows);
            default -> rows;
        };
    }

    /** Only the cities' third set of weights is asked for by name. */
    private int weight(String nameOrNumber) {
        return nameOrNumber.equals("large") ? 3 : number(nameOrNumber);
    }

    private int number(String expression) {
        return Integer.parseInt(text(expression));
    }

    private String text(String expression) {
        return evaluate(expression).getFirst();
    }
}
