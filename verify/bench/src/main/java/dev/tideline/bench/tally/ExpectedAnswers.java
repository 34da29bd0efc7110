package dev.tideline.bench.tally;

import dev.tideline.bench.check.Digest;
import dev.tideline.bench.check.Reference;
import dev.tideline.bench.workload.Freight;
import dev.tideline.bench.workload.Template;
import dev.tideline.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;

/** Queries of the freight mix with the digests of their answers, worked out on one machine before any cluster exists. */
public record ExpectedAnswers(long rows, long seed, List<Template.Instance> queries, Map<String, Digest> digests) {
    /** Reads every byte of its table, so the bytes that it needs from disk are known. */
    public static final Template EVERY_COLUMN = new Template("every_column", 0, "barrier", "scan", """
            SELECT status, carrier, SUM(shipment_id), SUM(customer_id), SUM(depot_id), SUM(pieces), SUM(charge), \
            COUNT(*) FILTER (WHERE weight_kg > 100), MAX(event_time), MAX(delay_minutes) FROM shipment_events GROUP BY status, carrier""");

    /** Recursions read only the small tables, so DuckDB answers those. */
    public static ExpectedAnswers workOut(long rows, long seed, int rounds, Random random) throws SQLException {
        Workload workload = Freight.workload(rows, seed);
        List<Template.Instance> queries = new ArrayList<>(workload.drawRounds(rounds, random));
        queries.add(EVERY_COLUMN.draw(random, rows));
        OnePass pass = new OnePass(workload, queries);
        Map<String, Digest> digests = new HashMap<>(queries.stream()
                .filter(query -> !query.template().isRecursive())
                .distinct()
                .parallel()
                .collect(Collectors.toMap(Template.Instance::sql, pass::answer)));
        Workload small = new Workload(
                rows, workload.schema(), List.of(workload.table("route_legs"), workload.table("depots")), List.of());
        try (Reference reference = new Reference(small, Path.of(":memory:"))) {
            List<String> recursions = queries.stream()
                    .filter(query -> query.template().isRecursive())
                    .map(Template.Instance::sql)
                    .toList();
            reference.workOut(recursions.stream());
            recursions.forEach(sql -> digests.put(sql, reference.answer(sql)));
        }
        return new ExpectedAnswers(rows, seed, queries, digests);
    }

    public static ExpectedAnswers read(Path file) throws IOException {
        List<String> lines = Files.readAllLines(file);
        String[] header = lines.getFirst().split("\t");
        ExpectedAnswers answers = new ExpectedAnswers(
                Long.parseLong(header[1]), Long.parseLong(header[3]), new ArrayList<>(), new HashMap<>());
        Workload workload = answers.workload();
        for (String line : lines.subList(1, lines.size())) {
            String[] fields = line.split("\t");
            Template template = fields[0].equals(EVERY_COLUMN.name()) ? EVERY_COLUMN : workload.template(fields[0]);
            String sql = fields[2].replace("\\n", "\n");
            answers.queries.add(new Template.Instance(template, sql));
            answers.digests.put(sql, Digest.parse(fields[1]));
        }
        return answers;
    }

    public void write(Path file) throws IOException {
        List<String> lines = new ArrayList<>(List.of("rows\t%d\tseed\t%d".formatted(rows, seed)));
        queries.forEach(query -> lines.add("%s\t%s\t%s"
                .formatted(
                        query.template().name(),
                        digests.get(query.sql()),
                        query.sql().replace("\n", "\\n"))));
        Files.write(file, lines);
    }

    public Workload workload() {
        return Freight.workload(rows, seed);
    }

    public List<Template.Instance> of(String name) {
        return queries.stream()
                .filter(query -> query.template().name().equals(name))
                .toList();
    }

    /** The same queries in the same order, but each with the next parameters whose answer is known. */
    public List<Template.Instance> like(List<Template.Instance> drawn) {
        Map<Template, List<Template.Instance>> known =
                queries.stream().collect(Collectors.groupingBy(Template.Instance::template));
        Map<Template, Integer> used = new HashMap<>();
        return drawn.stream()
                .map(Template.Instance::template)
                .map(template -> known.get(template)
                        .get(used.merge(template, 1, Integer::sum)
                                % known.get(template).size()))
                .toList();
    }
}
