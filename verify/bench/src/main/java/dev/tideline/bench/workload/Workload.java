package dev.tideline.bench.workload;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/** A schema, its data and a mix of queries. */
public record Workload(long rows, String schema, List<GeneratedTable> tables, List<Template> templates) {
    private static final Pattern QUERY = Pattern.compile(
            "-- name: (\\w+)\\s+weight: (\\d+)\\s+waits: (\\w+)\\s+kind: (\\w+)\\n(?:--.*\\n)*([^;]*);");

    /** Takes schema.sql and queries.sql from the resource folder of this name. */
    static Workload read(String folder, long rows, List<GeneratedTable> tables) {
        return new Workload(rows, resource(folder + "/schema.sql"), tables, readTemplates(folder + "/queries.sql"));
    }

    static List<Template> readTemplates(String file) {
        return QUERY.matcher(resource(file))
                .results()
                .map(match -> new Template(
                        match.group(1),
                        Integer.parseInt(match.group(2)),
                        match.group(3),
                        match.group(4),
                        match.group(5)))
                .toList();
    }

    /** The table's CREATE TABLE, without comments. */
    public String definition(String table) {
        return Arrays.stream(schema.replaceAll("--.*", "").split(";"))
                .map(String::strip)
                .filter(statement -> statement.startsWith("CREATE TABLE " + table + " "))
                .findFirst()
                .orElseThrow();
    }

    /** One table under another name, and the queries that read it. */
    public Workload twin(String table, String name) {
        return new Workload(
                rows,
                definition(table).replace(table, name),
                tables.stream()
                        .filter(original -> original.name().equals(table))
                        .map(original -> new GeneratedTable(name, original.rows(), original.slices()))
                        .toList(),
                templates.stream()
                        .filter(query -> query.reads(table))
                        .map(query -> query.reading(table, name))
                        .toList());
    }

    public Workload with(List<Template> queries) {
        return new Workload(rows, schema, tables, queries);
    }

    public Workload only(Predicate<Template> wanted) {
        return with(templates.stream().filter(wanted).toList());
    }

    public GeneratedTable table(String name) {
        return tables.stream()
                .filter(table -> table.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    public Template template(String name) {
        return templates.stream()
                .filter(template -> template.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("There is no query named " + name));
    }

    public Workload only(List<String> names) {
        return with(names.stream().map(this::template).toList());
    }

    /** Every query once, and then again, so that a run that is cut short has still seen them all. */
    public List<Template.Instance> drawRounds(int rounds, RandomGenerator random) {
        return Collections.nCopies(rounds, templates).stream()
                .flatMap(List::stream)
                .map(template -> template.draw(random, rows))
                .toList();
    }

    /** Queries in the mix's own proportions. */
    public List<Template.Instance> drawMix(int count, RandomGenerator random) {
        return draw(templates, count, random);
    }

    /** Equally many of each kind, so that every kind's tail is as well measured. */
    public List<Template.Instance> drawEachKind(int count, RandomGenerator random) {
        List<Template.Instance> drawn = new ArrayList<>();
        for (String kind : templates.stream().map(Template::kind).distinct().toList()) {
            drawn.addAll(draw(
                    templates.stream()
                            .filter(template -> template.kind().equals(kind))
                            .toList(),
                    count,
                    random));
        }
        Collections.shuffle(drawn, random);
        return drawn;
    }

    /** Deals from shuffled decks, so that even a short run keeps the proportions. */
    private List<Template.Instance> draw(List<Template> among, int count, RandomGenerator random) {
        List<Template> deck = new ArrayList<>();
        among.forEach(template -> deck.addAll(Collections.nCopies(template.weight(), template)));
        List<Template.Instance> drawn = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            if (index % deck.size() == 0) {
                Collections.shuffle(deck, random);
            }
            drawn.add(deck.get(index % deck.size()).draw(random, rows));
        }
        return drawn;
    }

    static String resource(String name) {
        try (InputStream in = Workload.class.getResourceAsStream("/" + name)) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
