package dev.tideline.acceptance.console;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** An analyst finds tables, writes a query, takes its result away, and leaves. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ConsoleWorkTest {
    private static final String READ_WORKBOOK = """
            import openpyxl, sys
            rows = list(openpyxl.load_workbook(sys.argv[1], read_only=True).active.rows)
            print(len(rows), *[cell.data_type + ':' + ascii(str(cell.value)) for cell in rows[-1]])""";

    @AutoClose
    private static final TestCluster CLUSTER = TestCluster.create(5, "768m");

    @AutoClose
    private static final Page PAGE = new Page();

    @BeforeAll
    static void start() throws SQLException {
        CLUSTER.local().secure().start();
        CLUSTER.execute(0, """
                CREATE USER ada PASSWORD 'lovelace' IN ROLE writer;
                CREATE TABLE depots (depot_id INTEGER, "Town" TEXT);
                CREATE TABLE wages (amount INTEGER);
                REVOKE ALL ON wages FROM reader""");
    }

    @BeforeEach
    void open() {
        PAGE.open("https://ada:lovelace@" + address() + "/console");
    }

    @Test
    void tablesAreListedAndTheirNamesCompleted() throws IOException {
        PAGE.open("https://" + address());
        PAGE.await("#relations", "depots");
        assertThat(PAGE.text("#relations")).doesNotContain("wages");
        PAGE.type("#relation-filter", "town");
        PAGE.await("#relations", "depot_idinteger");
        PAGE.type("#sql", "SELECT * FROM dep" + Keys.TAB + " d WHERE d.to");
        PAGE.photograph("completion");
        PAGE.press(Keys.TAB);
        assertThat(draft()).isEqualTo("SELECT * FROM depots d WHERE d.\"Town\"");
        PAGE.run("CREATE TABLE towns (n INTEGER)");
        PAGE.await("#relations", "towns");
    }

    @Test
    void aWholeResultIsDownloadedAndItsTextStaysText(@TempDir Path folder) throws Exception {
        String query =
                "SELECT n, '=1+1' AS formula, 'M' || chr(252) || 'nchen <&>' AS town, '007' AS code, 1234567890123456789 AS id, date '2026-03-01' AS due"
                        + " FROM generate_series(1, 12000) n ORDER BY n";
        PAGE.run(query);
        PAGE.await("#state", "Final");
        Path exported = folder.resolve("result.xlsx");
        assertThat(Finished.tideline("export", "--url", CLUSTER.url(0), query, exported.toString())
                        .errors())
                .startsWith("FINAL");
        for (Path workbook : List.of(download("xlsx"), exported)) {
            Finished read = Finished.run("", "/usr/bin/python3", "-c", READ_WORKBOOK, workbook.toString());
            assertThat(read.lines())
                    .as(read.errors())
                    .containsExactly(
                            "12001 n:'12000' s:'=1+1' s:'M\\xfcnchen <&>' s:'007' s:'1234567890123456789' d:'2026-03-01 00:00:00'");
        }
        assertThat(Files.readAllLines(download("csv")))
                .hasSize(12_001)
                .last()
                .asString()
                .contains("'\t \t\t \t=1+1", "München");
        PAGE.photograph("download");
    }

    @Test
    void aDownloadThatFailsSavesNoFile() {
        PAGE.run("SELECT repeat('x', 40000) AS essay");
        PAGE.await("#state", "Final");
        PAGE.click("#xlsx");
        PAGE.await("#downloads", "No file was saved. 22001");
    }

    @Test
    void aPastQueryComesBackBesideTheDraft() {
        PAGE.run("SELECT 'remembered'");
        PAGE.await("#state", "Final");
        open();
        PAGE.type("#sql", "SELECT 'draft';");
        PAGE.click("a[href='#history']");
        PAGE.type("#history-filter", "remembered");
        PAGE.click("#past a");
        assertThat(draft()).isEqualTo("SELECT 'draft';\n\nSELECT 'remembered'");
    }

    @Test
    void aNodeThatDoesNotAnswerIsNoticed() {
        PAGE.click("a[href='#queries']");
        CLUSTER.pause(4);
        PAGE.await("#silent:not([hidden])", "1 node did not answer (4)");
        CLUSTER.resume(4);
        CLUSTER.pause(0);
        PAGE.await("#queries-error:not([hidden])", "The node is not answering.");
        CLUSTER.resume(0);
    }

    @Test
    void everyPageFitsAPhone() throws IOException {
        PAGE.narrowTo(375);
        for (String page : List.of("history", "queries", "cluster", "editor")) {
            PAGE.click("a[href='#" + page + "']");
            assertThat(PAGE.script(
                            "return [...document.querySelectorAll('html, main')].some(part => part.scrollWidth > 375)"))
                    .as(page)
                    .isEqualTo(false);
        }
        PAGE.photograph("phone");
        PAGE.narrowTo(0);
    }

    @Test
    void signingOutLeavesNoPasswordAndNoHistory() {
        try (Page other = new Page()) {
            other.open("https://ada:lovelace@" + address() + "/console");
            other.run("SELECT 'private'");
            other.await("#state", "Final");
            other.click("#sign-out");
            other.await("body", "You are signed out");
            assertThat(other.script("return JSON.stringify([localStorage, sessionStorage])"))
                    .asString()
                    .doesNotContain("private");
            // The browser now asks for a password, and nobody is there to give one.
            assertThat(
                            other.script(
                                    "return fetch('/console/self.json', { signal: AbortSignal.timeout(3000) }).then(answer => answer.ok, () => false)"))
                    .isEqualTo(false);
        }
    }

    private static Path download(String format) throws InterruptedException {
        Path file = Page.DOWNLOADS.resolve("result." + format);
        PAGE.click("#" + format);
        PAGE.await("#downloads", "result." + format + " has all 12,000 rows");
        while (!Files.exists(file) || file.toFile().length() == 0) {
            Thread.sleep(50);
        }
        return file;
    }

    private static Object draft() {
        return PAGE.script("return document.querySelector('#sql').value");
    }

    private static String address() {
        return "127.0.0.1:" + (CLUSTER.local().sqlPort(0) + 1);
    }
}
