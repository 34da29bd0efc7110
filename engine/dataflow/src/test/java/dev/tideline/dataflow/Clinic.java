package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.text.ValueText;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.simulation.Client;
import dev.tideline.dataflow.simulation.Dataset;
import dev.tideline.dataflow.simulation.SimulatedCluster;
import dev.tideline.dataflow.simulation.SimulatedCluster.Network;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certify.Certifier;
import dev.tideline.plan.rewrite.Rewriter;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;

/**
 * Tables with awkward values of every type, partitioned alike by keys of unlike types. The right answer is that of
 * the plan as it was written, run behind barriers on one node, over a copy of each table in a single segment.
 */
final class Clinic implements Subject {
    private static final int DAYS = 4;
    private static final String[] LEVELS = "-Infinity -1e300 -2.5 -0.0 0.0 1e-300 0.1 7 Infinity NaN".split(" ");

    /** Longer than the bounds that a segment keeps of a text. */
    private static final String PREFIX = "\uD83D\uDE00\uFFFD".repeat(40);

    private final Dataset dataset = new Dataset();
    private final Dataset unpartitioned = new Dataset();
    private final Map<String, Plan> plans = new ConcurrentHashMap<>();
    private final Map<String, List<List<Object>>> answers = new ConcurrentHashMap<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private final int partitions;
    private final int patients;

    Clinic(int partitions) {
        this.partitions = partitions;
        this.patients = 2 * partitions;
        create(
                "visits (patient BIGINT, ward INTEGER, day INTEGER, seen TIMESTAMP, level DOUBLE PRECISION,"
                        + " dose DOUBLE PRECISION, ratio REAL, fee DECIMAL(9,2), debt DECIMAL(30,2), note TEXT,"
                        + " code TEXT, stay INTERVAL, late BOOLEAN)",
                DAYS,
                3 * partitions,
                this::visit);
        create(
                "patients (id INTEGER, ward INTEGER, age SMALLINT)",
                1,
                patients,
                _ -> row(patient(), ward(), below(90)));
        create(
                "samples (patient BIGINT, lab INTEGER, x INTEGER)",
                2,
                patients,
                day -> row(patient(), below(40), 20 * day - below(30)));
        create("wards (ward INTEGER, floor INTEGER)", 1, 30, _ -> row(below(25), below(4)));
        create("doubles (k DOUBLE PRECISION, n INTEGER)", 1, 40, _ -> row(LEVELS[below(LEVELS.length)], below(9)));
        create("reals (k REAL, n INTEGER)", 2, 600, _ -> row(oneOf("-0.0", "0.0", "7", "0.1", "NaN"), below(9)));
        create("cents (k DECIMAL(9,2), n INTEGER)", 1, 60, _ -> row(below(40) / 2.0, below(9)));
        create("mills (k DECIMAL(12,3), n INTEGER)", 1, 60, _ -> row(below(40) / 2.0, below(9)));
        create("fortunes (k DECIMAL(30,2), n INTEGER)", 1, 60, _ -> row(below(40) / 2.0, below(9)));
        create("spans (k INTERVAL, n INTEGER)", 1, 40, _ -> row(stay(), below(9)));
    }

    @Override
    public Dataset dataset() {
        return dataset;
    }

    @Override
    public Certificate certify(String sql, Snapshot snapshot, boolean allBarriers) {
        return Certifier.certify(Rewriter.rewrite(plan(sql), snapshot), snapshot, allBarriers);
    }

    @Override
    public List<List<Object>> answer(String sql) {
        return answers.computeIfAbsent(sql, _ -> {
            // A draw depends on where its row is stored.
            boolean draws = sql.contains("random()");
            Dataset data = draws ? dataset : unpartitioned;
            Snapshot snapshot = data.place(_ -> List.of(0));
            var cluster = new SimulatedCluster(1, 1, data, snapshot, Sizes.USUAL, Network.RELIABLE);
            Certificate literal = Certifier.certify(draws ? plan(sql) : plan(sql, data), snapshot, true);
            Client client = new Client(cluster, 0, literal, QueryOptions.DEFAULT, MILLISECOND);
            assertThat(cluster.runUntil(client::isOver, 600 * SECOND)).as(sql).isTrue();
            assertThat(client.error()).as(sql).isNull();
            return client.rows();
        });
    }

    @Override
    public boolean isOrdered(String sql) {
        return sql.lastIndexOf("ORDER BY") > sql.lastIndexOf(')');
    }

    private Plan plan(String sql) {
        return plans.computeIfAbsent(sql, _ -> plan(sql, dataset));
    }

    private static Plan plan(String sql, Dataset data) {
        return new Planner(Evaluator::fold)
                .plan(
                        (Statement.Query) Statements.parse(sql),
                        new Planner.Context(data::table, List.of(), Instant.EPOCH));
    }

    /** Most columns move with the day, so that segments' bounds tell them apart. Sums rise at first, and fall on the last. */
    private List<Object> visit(int day) {
        int swing = day == DAYS - 1 ? -below(4) : below(30) - 1;
        return row(
                patient(),
                ward(),
                day,
                "2026-0%d-%02d 10:00:00".formatted(day + 1, 1 + below(28)),
                orNull(LEVELS[2 * day + below(4)]),
                orNull(swing / 10.0),
                orNull(swing / 10.0),
                orNull(swing / 4.0),
                orNull(swing + "00000000000000000000.5"),
                orNull(PREFIX + day + below(3)),
                orNull("aé\uFFFDz".charAt(day) + PREFIX + below(5)),
                orNull(stay()),
                orNull(below(40) == 0));
    }

    private void create(String definition, int loads, int rowsEach, IntFunction<List<Object>> rowOfLoad) {
        var create = (Statement.CreateTable) Statements.parse("CREATE TABLE " + definition);
        Table table = new Table(create.name().hashCode(), create.name(), create.columns(), List.of(0), partitions);
        List<List<Object>> all = new ArrayList<>();
        for (int load = 0; load < loads; load++) {
            for (int count = 0; count < rowsEach; count++) {
                List<Object> row = rowOfLoad.apply(load);
                for (int column = 0; column < row.size(); column++) {
                    if (row.get(column) != null) {
                        row.set(
                                column,
                                ValueText.parse(
                                        table.columns().get(column).type(),
                                        row.get(column).toString()));
                    }
                }
                all.add(row);
            }
            dataset.load(table, all.subList(all.size() - rowsEach, all.size()));
        }
        unpartitioned.addSegment(new Table(table.id(), table.name(), table.columns(), List.of(), 1), 0, all);
    }

    private Object patient() {
        return random.nextInt(100) == 0 ? null : below(patients);
    }

    /** One ward has a third of the rows. */
    private Object ward() {
        return orNull(below(3) == 0 ? 7 : below(30));
    }

    private String stay() {
        return oneOf("1 day", "24 hours", "1 mon", "30 days", "-3 hours", "0");
    }

    private Object orNull(Object value) {
        return below(15) == 0 ? null : value;
    }

    private String oneOf(String... choices) {
        return choices[below(choices.length)];
    }

    private int below(int bound) {
        return random.nextInt(bound);
    }

    private static List<Object> row(Object... values) {
        return Arrays.asList(values);
    }
}
