package dev.tideline.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A real PostGIS answers each line of postgis.sql too. It gives XX000 for most bad input, so any error stands for any other. */
class PlacesTest {
    private static final double PRECISION = 1e-8;

    @AutoClose
    private static Postgres postgres;

    private static Twins twins;

    @BeforeAll
    @Timeout(300)
    static void start() throws Exception {
        postgres = new Postgres();
        twins = new Twins(postgres.connect(), new InProcessCluster().connect());
        twins.postgres().createStatement().execute("CREATE EXTENSION postgis; SET jit = off");
        Random random = new Random(Long.getLong("firstSeed", 1));
        // On a coarse grid, shapes often touch and share edges.
        fill("shapes (id int, g geometry)", 70, id -> "'" + shape(random, id, 1) + "'");
        fill("globe (id int, e geography)", 50, id -> "'" + shape(random, id, 1 << 20) + "'");
        fill("zones (id int, g geometry)", 200, _ -> "'POLYGON(" + ring(random, 8, 1 << 10, 0.4) + ")'");
        fill(
                "pings (id int, lon float8, lat float8)",
                300,
                id -> id % 50 == 0 ? "NULL, 1" : random.nextInt(64) / 8.0 + ", " + (50 + random.nextInt(64) / 8.0));
    }

    static Stream<String> queries() throws IOException {
        return Files.readAllLines(Path.of("src/test/resources/postgis.sql")).stream();
    }

    @ParameterizedTest
    @MethodSource("queries")
    void answersAsPostGisDoes(String query) {
        Answer expected = Answer.of(twins.postgres(), query);
        Answer actual = Answer.of(twins.tideline(), query);

        assertThat(actual.error()).as(actual.message()).isNotEqualTo("XX000");
        assertThat(actual.error() == null)
                .as("%s, and PostGIS: %s", actual.message(), expected.message())
                .isEqualTo(expected.error() == null);
        assertThat(actual.names()).isEqualTo(expected.names());
        assertThat(actual.rows()).hasSameSizeAs(expected.rows());
        List<List<Object>> ours = sorted(actual);
        List<List<Object>> theirs = sorted(expected);
        assertThat(IntStream.range(0, ours.size())
                        .filter(row -> !areAlike(ours.get(row), theirs.get(row)))
                        .mapToObj(row -> ours.get(row) + " for " + theirs.get(row))
                        .limit(3))
                .isEmpty();
    }

    @Test
    void aConditionOnPlacesIsItsJoinsOwnThoughItCanFail() throws SQLException {
        assertThat(TestCluster.query(
                        twins.tideline(),
                        "EXPLAIN SELECT p.id FROM pings p, zones z WHERE ST_Contains(g, ST_Point(lon, lat))"))
                .noneMatch(line -> line.contains("Filter") || line.contains("Cross join"))
                .anyMatch(line -> line.startsWith("Waits: streams"));
    }

    @Test
    void whatIsLeftOutIsRefused() throws SQLException {
        Connection tideline = twins.tideline();
        assertThat(TestCluster.query(tideline, "SELECT ST_AsText((ARRAY[ST_Point(1, 2)])[1])"))
                .containsExactly("POINT(1 2)");
        for (String value : List.of(
                "'POINT Z (1 2 3)'::geometry",
                "'POINT(1 2 3)'::geometry",
                "'GEOMETRYCOLLECTION(POINT(1 2))'::geometry",
                "'POINT(1 2)'::geometry(PointZ, 4326)",
                "ST_Covers('POINT(1 2)'::geography, 'LINESTRING(0 0, 1 1)')")) {
            assertThat(Answer.of(tideline, "SELECT " + value).error()).as(value).isEqualTo("0A000");
        }
        assertThat(Answer.of(tideline, "SELECT ST_Point(52.5, 113.4)::geography")
                        .message())
                .contains("The longitude comes first");
    }

    private static List<List<Object>> sorted(Answer answer) {
        return answer.rows().stream()
                .sorted(Comparator.comparing(row -> row.stream()
                        .filter(value -> !(value instanceof Double))
                        .toList()
                        .toString()))
                .toList();
    }

    private static boolean areAlike(List<Object> ours, List<Object> theirs) {
        return IntStream.range(0, ours.size())
                .allMatch(at -> (ours.get(at) instanceof Double one && theirs.get(at) instanceof Double other)
                        ? Math.abs(one - other) <= PRECISION * (1 + Math.abs(other))
                        : Objects.equals(ours.get(at), theirs.get(at)));
    }

    private static void fill(String table, int rows, IntFunction<String> values) throws SQLException {
        twins.execute("CREATE TABLE " + table);
        twins.execute(IntStream.rangeClosed(1, rows)
                .mapToObj(id -> "(" + id + ", " + values.apply(id) + ")")
                .collect(Collectors.joining(", ", "INSERT INTO " + table.split(" ", 2)[0] + " VALUES ", "")));
    }

    private static String shape(Random random, int id, int grid) {
        List<String> kinds = List.of("POINT", "LINESTRING", "POLYGON", "MULTIPOINT", "MULTILINESTRING", "MULTIPOLYGON");
        int kind = id % kinds.size();
        String one = point(random, 6, grid);
        String line = "(" + one + "," + (7 + random.nextInt(2)) + " 51," + point(random, 6, grid) + ")";
        String body = switch (kind) {
            case 0 -> "(" + one + ")";
            case 1 -> line;
            case 2 ->
                id % 4 == 0
                        ? "((0 50,6 50,6 56,0 56,0 50),(1 51,4 52,2 54,1 51))"
                        : "(" + ring(random, 6, grid, 2) + ")";
            case 3 -> "(" + one + "," + point(random, 6, grid) + ")";
            case 4 -> "(" + line + ",(-1 49," + point(random, 6, grid) + "))";
            default -> "((" + ring(random, 6, grid, 1) + "),((-5 50,-4 50,-4 51,-5 50)))";
        };
        return kinds.get(kind) + (id <= kinds.size() ? " EMPTY" : body);
    }

    private static String ring(Random random, int extent, int grid, double size) {
        String[] corner = point(random, extent, grid).split(" ", 2);
        double x = Double.parseDouble(corner[0]);
        double y = Double.parseDouble(corner[1]);
        double dent = y + size / (random.nextBoolean() ? 4 : 1);
        return "(%s %s,%s %s,%s %s,%s %s,%s %s,%1$s %2$s)"
                .formatted(x, y, x + size, y, x + size, y + size, x + size / 2, dent, x, y + size);
    }

    private static String point(Random random, int extent, int grid) {
        return (double) random.nextInt(extent * grid) / grid + " "
                + (50 + (double) random.nextInt(extent * grid) / grid);
    }
}
