package dev.tideline.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.bench.workload.Template;
import dev.tideline.bench.workload.Workload;
import dev.tideline.bench.workload.tpcds.Tpcds;
import dev.tideline.sql.Statements;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** TPC-DS's queries, and the comparison that their answers are put to. */
class TpcdsTest {
    private static final Workload WORKLOAD = Tpcds.workload(2_880_000);
    private static Reference reference;

    @BeforeAll
    static void makeEmptyTables(@TempDir Path folder) throws SQLException {
        reference = new Reference(new Workload(0, "", List.of(), WORKLOAD.templates()), folder.resolve("duckdb"));
        reference.execute(WORKLOAD.schema().replaceAll("PARTITION BY[^;]*", ""));
        reference.execute("""
                CREATE TABLE t (name TEXT, a DECIMAL(7,2), b DECIMAL(7,2));
                INSERT INTO t VALUES ('x', 0.07, 0.21), ('y', 0.10, 0.30), ('z', 0.30, 0.90), ('w', 0.10, 0.50), ('n', NULL, 1)""");
    }

    @AfterAll
    static void close() throws SQLException {
        reference.close();
    }

    @Test
    void everyTemplateBecomesSqlThatWeParseAndDuckDbRuns() {
        assertThat(WORKLOAD.templates()).hasSize(103);
        for (Template.Instance query : WORKLOAD.drawRounds(1, new Random(1))) {
            Statements.parse(query.sql());
            assertThat(reference.objection(query.sql(), digest(query.sql(), "1", "2")))
                    .hasValueSatisfying(objection -> assertThat(objection).startsWith("2 rows where"));
        }
    }

    @Test
    void theSeedDecidesTheParameters() {
        assertThat(WORKLOAD.drawRounds(1, new Random(1)))
                .isEqualTo(WORKLOAD.drawRounds(1, new Random(1)))
                .isNotEqualTo(WORKLOAD.drawRounds(1, new Random(2)));
    }

    @Test
    void theFactsHaveTheSpecificationsSizes() {
        assertThat(List.of(
                        "store_sales", "store_returns", "catalog_sales", "catalog_returns", "web_sales", "web_returns"))
                .map(table -> WORKLOAD.table(table).rows())
                .containsExactly(2_880_404L, 287_514L, 1_441_548L, 144_067L, 719_384L, 71_763L);
    }

    @Test
    void aLimitMayKeepAnyRowsThatTieButNoOthers() {
        String sql = "SELECT name FROM t ORDER BY a / b LIMIT 3";
        assertThat(objection(sql, "w", "x", "y")).isEmpty();
        assertThat(objection(sql, "w", "z", "x")).isEmpty();
        assertThat(objection(sql, "x", "w", "y")).as("out of order").isPresent();
        assertThat(objection(sql, "x", "y", "z")).as("the least is missing").isPresent();
        assertThat(objection(sql, "w", "x", "x")).as("twice").isPresent();
        assertThat(objection(sql, "w", "x", "n")).as("past the limit").isPresent();
        assertThat(objection(sql, "w", "x")).as("too few").isPresent();
    }

    @Test
    void onlyQuotientsMayDifferAndOnlyInTheirLastDigits() {
        String sql = "SELECT a / b, a, 7 / 2 FROM t WHERE name = 'y'";
        assertThat(objection(sql, "0.33333333333333333333,0.1,3")).isEmpty();
        assertThat(objection(sql, "0.3333333333,0.1,3")).isPresent();
        assertThat(objection(sql, "0.33333333333333333333,0.10000000000000000001,3"))
                .isPresent();
        assertThat(objection(sql, "0.33333333333333333333,0.1,3.5")).isPresent();
    }

    @Test
    void equalFractionsHaveEqualRanks() {
        assertThat(objection("SELECT rank() OVER (ORDER BY a / b DESC) FROM t", "1", "2", "2", "2", "5"))
                .isEmpty();
    }

    private static Optional<String> objection(String query, String... rows) {
        String sql = Template.ROW_BY_ROW + query;
        return reference.objection(sql, digest(sql, rows));
    }

    private static Digest digest(String sql, String... rows) {
        Digest digest = new Digest(sql);
        Arrays.stream(rows).forEach(row -> digest.add(row.split(",")));
        return digest;
    }
}
