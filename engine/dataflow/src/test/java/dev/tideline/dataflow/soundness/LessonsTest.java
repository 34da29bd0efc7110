package dev.tideline.dataflow.soundness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.text.ValueText;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.Dataset;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certify.Certifier;
import dev.tideline.plan.explain.Explain;
import dev.tideline.plan.rewrite.Rewriter;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Plays the files in {@code lessons/}. Beneath each query's dashes are its plan, the rows that reached the
 * client while one partition was held back, and its final rows. To rewrite them after a deliberate change,
 * run with {@code -Dtideline.record}, and review the difference.
 */
class LessonsTest {
    private static final Path FOLDER = Path.of("src/test/resources/lessons");
    private static final String DASHES = "----";
    private static final int EARLY_NODE = 1;
    private static final int LATE_NODE = 2;
    private static final int MOST_PRINTED = 100;

    private final Map<String, Table> tables = new LinkedHashMap<>();
    private final Map<String, String> contents = new HashMap<>();

    @ParameterizedTest
    @ValueSource(strings = {"thresholds", "merges", "seals", "zones", "bounds", "joins", "recursion", "rewrites"})
    void lessonsHold(String name) throws IOException {
        Path file = FOLDER.resolve(name + ".lessons");
        String written = Files.readString(file);
        String played =
                Stream.of(written.strip().split("\n\n")).map(this::play).collect(Collectors.joining("\n\n", "", "\n"));
        // Off unless a change was meant: PlacementTest explains this switch, and names the journal entry.
        if (Boolean.getBoolean("tideline.record")) {
            Files.writeString(file, played);
        }
        assertThat(file).hasContent(played);
    }

    private String play(String paragraph) {
        List<String> lines = new ArrayList<>(
                paragraph.lines().takeWhile(line -> !line.equals(DASHES)).toList());
        StringBuilder query = new StringBuilder();
        for (String line : lines) {
            if (line.startsWith("CREATE")) {
                create((Statement.CreateTable) Statements.parse(line));
            } else if (line.startsWith("rows ")) {
                contents.put(
                        line.substring("rows ".length(), line.indexOf(':')), line.substring(line.indexOf(':') + 1));
            } else if (!line.startsWith("#")) {
                query.append(line).append('\n');
            }
        }
        if (!query.isEmpty()) {
            lines.add(DASHES);
            lines.addAll(run(query.toString()));
        }
        return String.join("\n", lines);
    }

    private void create(Statement.CreateTable create) {
        int partitions = create.partitionKey().isEmpty() ? 2 : create.partitions();
        tables.put(
                create.name(),
                new Table(tables.size(), create.name(), create.columns(), create.partitionKey(), partitions));
    }

    private List<String> run(String sql) {
        Dataset dataset = new Dataset();
        List<Integer> nodeOfSegment = new ArrayList<>();
        tables.values().forEach(table -> load(table, dataset, nodeOfSegment));
        Snapshot snapshot = dataset.place(segment -> List.of(nodeOfSegment.get((int) segment.id())));
        Certificate certificate;
        try {
            Planner.Context context = new Planner.Context(dataset::table, List.of(), Instant.EPOCH);
            Plan plan = new Planner(Evaluator::fold).plan((Statement.Query) Statements.parse(sql), context);
            certificate = Certifier.certify(Rewriter.rewrite(plan, snapshot), snapshot, false);
        } catch (SqlException refusal) {
            return List.of("Refused: " + refusal.state());
        }
        Arrival arrival = Arrival.of(certificate, dataset, snapshot, List.of(EARLY_NODE, LATE_NODE), Sizes.USUAL, 0);
        Client client = arrival.client();
        assertThat(client.isOver()).as(sql).isTrue();
        List<String> lines = new ArrayList<>(Explain.text(certificate));
        lines.add("Early: " + print(arrival.early(), certificate.plan()));
        lines.add(
                client.isFinal()
                        ? "Final: " + print(client.rows(), certificate.plan())
                        : "Fails: " + client.error().state());
        return lines;
    }

    private void load(Table table, Dataset dataset, List<Integer> nodeOfSegment) {
        dataset.load(table, List.of());
        String[] halves =
                contents.containsKey(table.name()) ? contents.get(table.name()).split(";") : new String[0];
        for (int half = 0; half < halves.length; half++) {
            int spread = half;
            Map<Integer, List<List<Object>>> segments = Stream.of(halves[half].split(","))
                    .map(row -> parse(row.strip().split(" "), table))
                    .collect(Collectors.groupingBy(
                            row -> table.partitionKey().isEmpty() ? spread : Dataset.partitionOf(table, row)));
            segments.forEach((partition, rows) -> dataset.addSegment(table, partition, rows));
            nodeOfSegment.addAll(Collections.nCopies(segments.size(), half == 0 ? EARLY_NODE : LATE_NODE));
        }
    }

    private static List<Object> parse(String[] values, Table table) {
        return IntStream.range(0, values.length)
                .mapToObj(i -> values[i].equals("NULL")
                        ? null
                        : ValueText.parse(table.columns().get(i).type(), values[i]))
                .toList();
    }

    private static String print(List<List<Object>> rows, Plan plan) {
        if (rows.size() > MOST_PRINTED) {
            return "more than %d rows".formatted(MOST_PRINTED);
        }
        return rows.isEmpty()
                ? "nothing"
                : rows.stream().map(row -> print(row, plan.types())).sorted().collect(Collectors.joining(", "));
    }

    private static String print(List<Object> row, List<Type> types) {
        return IntStream.range(0, row.size())
                .mapToObj(i -> row.get(i) == null ? "NULL" : ValueText.format(types.get(i), row.get(i)))
                .collect(Collectors.joining(" "));
    }
}
