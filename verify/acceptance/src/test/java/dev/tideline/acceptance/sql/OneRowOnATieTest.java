package dev.tideline.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.SharedCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Calls of {@code arg_min} or {@code arg_max} with one key take one row, which DISTINCT ON finds by other means. */
class OneRowOnATieTest extends SharedCluster {
    @BeforeAll
    static void load() throws SQLException {
        CLUSTER.execute(0, """
                CREATE TABLE tied_scans AS SELECT n % 50 AS parcel, n % 3 AS day, 'status ' || n % 7 AS status,
                    n * 37 % 11 AS depot, sqrt(n * 7919 % 1009) AS kilos
                FROM generate_series(1, 5000) AS numbers (n)""");
    }

    @AfterAll
    static void drop() throws SQLException {
        CLUSTER.execute(0, "DROP TABLE tied_scans");
    }

    @Test
    void inAGroup() throws SQLException {
        assertSameRows(
                "SELECT parcel, arg_max(status, day), arg_max(depot, day), max_by(kilos, day) FROM tied_scans GROUP BY 1",
                "SELECT DISTINCT ON (parcel) parcel, status, depot, kilos FROM tied_scans ORDER BY 1, day DESC, 2 DESC, 3 DESC, 4 DESC");
    }

    @Test
    void underAFilter() throws SQLException {
        assertSameRows(
                "SELECT parcel, arg_min(kilos, day) FILTER (WHERE depot > 2), arg_min(status, day) FILTER (WHERE depot > 2) FROM tied_scans GROUP BY 1",
                "SELECT DISTINCT ON (parcel) parcel, kilos, status FROM tied_scans WHERE depot > 2 ORDER BY 1, day, 2, 3");
    }

    @Test
    void whenTheKeyAndTheFilterRepeatASubquery() throws SQLException {
        String pick = "arg_min(%s, (SELECT day)) FILTER (WHERE depot > (SELECT min(depot) FROM tied_scans))";
        assertSameRows(
                "SELECT parcel, %s, %s FROM tied_scans GROUP BY 1"
                        .formatted(pick.formatted("kilos"), pick.formatted("status")),
                "SELECT DISTINCT ON (parcel) parcel, kilos, status FROM tied_scans WHERE depot > 0 ORDER BY 1, day, 2, 3");
    }

    @Test
    void overAWindow() throws SQLException {
        assertSameRows(
                "SELECT DISTINCT parcel, arg_min(depot, day) OVER w, arg_min(kilos, day) OVER w FROM tied_scans WINDOW w AS (PARTITION BY parcel)",
                "SELECT DISTINCT ON (parcel) parcel, depot, kilos FROM tied_scans ORDER BY 1, day, 2, 3");
    }

    @Test
    void aCallSkipsOnlyItsOwnNulls() throws SQLException {
        assertThat(CLUSTER.query(0, """
                        SELECT g, arg_max(a, k), arg_max(b, k), arg_min(a, k), arg_min(b, k)
                        FROM (VALUES (1, NULL, 9, 0), (1, 'x', 5, 0), (1, NULL, 1, 0), (2, NULL, 3, 0), (2, NULL, 4, 0)) AS v (g, a, b, k)
                        GROUP BY g ORDER BY g""")).containsExactly("1|x|5|x|5", "2|NULL|4|NULL|3");
    }

    private static void assertSameRows(String query, String expected) throws SQLException {
        assertThat(CLUSTER.query(0, query)).hasSize(50).containsExactlyInAnyOrderElementsOf(CLUSTER.query(0, expected));
    }
}
