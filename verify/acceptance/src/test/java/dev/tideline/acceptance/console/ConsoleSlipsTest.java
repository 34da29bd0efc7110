package dev.tideline.acceptance.console;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An ordinary slip of the hand does no harm, and the page never misleads about what is saved or complete. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ConsoleSlipsTest {
    @AutoClose
    private static final TestCluster CLUSTER = TestCluster.start(5);

    @AutoClose
    private static final Page PAGE = new Page();

    @BeforeEach
    void open() {
        PAGE.open("http://127.0.0.1:" + (CLUSTER.local().sqlPort(0) + 1) + "/console");
    }

    @Test
    void aDoubleClickRunsOnceThoughTheWriteEndsBetweenItsClicks() throws SQLException {
        CLUSTER.execute(0, "CREATE TABLE clicked (n INTEGER)");
        PAGE.run("INSERT INTO clicked VALUES (1)");
        PAGE.await("#state", "Done");
        PAGE.script("document.querySelector('#run').dispatchEvent(new MouseEvent('click', { detail: 2 }))");
        PAGE.await("#state", "Done");
        PAGE.script("""
                document.querySelector('#sql').dispatchEvent(
                    new KeyboardEvent('keydown', { key: 'Enter', ctrlKey: true, repeat: true }))""");
        PAGE.await("#state", "Done");

        assertThat(CLUSTER.query(0, "SELECT count(*) FROM clicked")).containsExactly("1");
    }

    @Test
    void aFailureSaysWhatWasSavedBeforeIt() throws SQLException {
        CLUSTER.execute(0, "CREATE TABLE partly (n INTEGER)");
        PAGE.run("BEGIN; INSERT INTO partly VALUES (1); COMMIT; INSERT INTO partly VALUES (2); SELECT nope");
        PAGE.await("#state", "Partly saved");
        assertThat(PAGE.text("#messages")).contains("statement 3", "42703");

        PAGE.run("BEGIN; INSERT INTO partly VALUES (3); ROLLBACK; BEGIN; COMMIT; SELECT nope");
        PAGE.await("#state", "Failed");
        assertThat(CLUSTER.query(0, "SELECT n FROM partly")).containsExactly("1");
    }

    @Test
    void aCancelledWriteIsNotCalledUnsaved() throws SQLException {
        CLUSTER.execute(0, "CREATE TABLE doubtful (n INTEGER)");
        PAGE.run("INSERT INTO doubtful VALUES (1); SELECT max(md5(n::text)) FROM generate_series(1, 9000000000) s (n)");
        PAGE.await("#summary", "no row is certain yet");
        PAGE.click("#cancel");
        PAGE.await("#state", "Outcome unknown");

        assertThat(PAGE.text("#messages")).contains("may have been saved");
    }

    @Test
    void aChartOfPartOfAResultIsNotFinal() throws IOException {
        PAGE.run("SELECT 'depot ' || n, n FROM generate_series(1, 50000) s (n) ORDER BY n");
        PAGE.await("#state", "Final");
        PAGE.click("#as-chart");
        PAGE.photograph("partial-chart");
        assertThat(PAGE.text("#state")).isEqualTo("Partial chart");
        assertThat(PAGE.text("#chart")).contains("only the first 10,000 of 50,000 rows");

        PAGE.click("#as-table");
        assertThat(PAGE.text("#state")).isEqualTo("Final");
    }

    @Test
    void daysAreChartedInOrderHoweverTheyAreSpelledAndNullsBreakTheLine() {
        PAGE.click("#as-chart");
        for (String day : List.of("to_char(day, 'YYYY-MM-DD')", "to_char(day, 'YYYYMMDD')::int")) {
            PAGE.run(
                    "SELECT %s, nullif(n / 30, 1)::real FROM generate_series(0, 89) n, LATERAL (SELECT date '2026-01-01' + n AS day) d"
                            .formatted(day));
            PAGE.click("[href='#history']");
            PAGE.await("#state", "Final");
            PAGE.click("[href='#editor']");
            PAGE.await("#chart svg > text", day.endsWith("int") ? "20260101" : "2026-01-01");
            assertThat(PAGE.count("#chart circle")).isEqualTo(60);
            assertThat(PAGE.count("#chart polyline")).isEqualTo(2);
            assertThat(PAGE.script("return document.querySelector('#chart svg').viewBox.baseVal.width > 300"))
                    .isEqualTo(true);
        }
    }

    @Test
    void aQueryThatNeverReachedItsNodeHasNoChangesInDoubt() {
        PAGE.script("window.fetch = () => Promise.reject(new TypeError('no network'))");
        PAGE.run("SELECT 'the Secretary'");
        PAGE.await("#state", "Failed");
        PAGE.await("#past", "Secretary");
        PAGE.run("SELECT 1 INTO elsewhere");
        PAGE.await("#state", "Outcome unknown");
    }

    @Test
    void aLongWriteShowsItsProgress() {
        PAGE.run("CREATE TABLE slow AS SELECT max(md5(n::text)) FROM generate_series(1, 9000000000) n");
        PAGE.await("#map", "partition");
        assertThat(PAGE.text("#summary")).doesNotContain("queued");
        PAGE.click("#cancel");
    }

    @Test
    void aDraftSurvivesAReloadUnlessItHoldsAPassword() {
        PAGE.type("#sql", "SELECT 'draft'");
        open();
        assertThat(PAGE.text("#editor pre")).contains("draft");

        PAGE.type("#sql", "CREATE USER ada Password 'lovelace'");
        open();
        assertThat(PAGE.script("return document.querySelector('#sql').value + JSON.stringify(sessionStorage)"))
                .asString()
                .doesNotContain("lovelace");
    }

    @Test
    void runningQueriesKeepTheirPlacesUnderThePointer() throws SQLException {
        try (Connection first = idleCursor("first");
                Connection second = idleCursor("second");
                Connection third = idleCursor("third");
                Statement ending = first.createStatement()) {
            PAGE.click("[href='#queries']");
            PAGE.type("#query-filter", "cursor_");
            PAGE.await("#running", "cursor_third");
            PAGE.pointAt("#running tbody tr:nth-child(2) button");
            ending.execute("ROLLBACK");
            PAGE.await("#ended", "cursor_first");
            PAGE.clickWherePointed();

            PAGE.await("#running", "Cancelled");
            TestCluster.assertFails("57014", () -> TestCluster.query(second, "FETCH 10000 FROM c"));
            assertThat(TestCluster.query(third, "FETCH 10000 FROM c")).hasSize(10_000);
        }
    }

    private static Connection idleCursor(String name) throws SQLException {
        Connection connection = CLUSTER.connect(0);
        try (Statement statement = connection.createStatement()) {
            statement.execute("BEGIN");
            statement.execute("DECLARE c CURSOR FOR SELECT n AS cursor_%s FROM generate_series(1, 90000000) s (n)"
                    .formatted(name));
            statement.execute("FETCH 1 FROM c");
        }
        return connection;
    }
}
