package dev.tideline.acceptance.console;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.Keys;

/** An analyst finds tables, writes a query, takes its result away, and leaves. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ConsoleWorkTest {
    private static final String READ_WORKBOOK = """
            import openpyxl, sys
            rows = list(openpyxl.load_workbook(sys.argv[1], read_only=True).active.rows)
            print(len(rows), *[cell.data_type + ':' + ascii(str(cell.value)) for cell in rows[-1]])""";

    private static final String STORED = "return JSON.stringify([localStorage, sessionStorage])";

    /** The browser asks for a password that it lacks, and nobody is there to give one. */
    private static final String IS_SIGNED_IN =
            "return fetch('/console/self.json', { signal: AbortSignal.timeout(3000) }).then(answer => answer.ok, () => false)";

    @AutoClose
    private static final TestCluster CLUSTER = TestCluster.create(5, "768m");

    @AutoClose
    private static final Page PAGE = new Page();

    @BeforeAll
    static void start() throws SQLException {
        CLUSTER.local().secure().start();
        CLUSTER.execute(0, """
                CREATE USER ada PASSWORD 'lovelace' IN ROLE writer;
                CREATE USER bea PASSWORD 'byron' IN ROLE reader;
                CREATE TABLE scans (n INTEGER);
                GRANT ALL ON scans TO ada;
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
                .contains("are text", "in: id.", "\nFINAL");
        for (Path workbook : List.of(download("xlsx", "12,000 rows"), exported)) {
            Finished read = Finished.run("", "/usr/bin/python3", "-c", READ_WORKBOOK, workbook.toString());
            assertThat(read.lines())
                    .as(read.errors())
                    .containsExactly(
                            "12001 n:'12000' s:'=1+1' s:'M\\xfcnchen <&>' s:'007' s:'1234567890123456789' d:'2026-03-01 00:00:00'");
        }
        PAGE.click("#csv");
        PAGE.await("#downloads", "No file was saved. 22P04");
        assertThat(Files.readAllLines(download("marked_csv", "12,000 rows")))
                .hasSize(12_001)
                .last()
                .asString()
                .contains("'\t \t\t \t=1+1", "München");
        PAGE.photograph("download");
    }

    @Test
    void aResultWhoseSnapshotMayBeGoneRunsAnewForItsFile() throws Exception {
        PAGE.run("SELECT n FROM generate_series(1, 12000) n");
        PAGE.await("#state", "Final");
        PAGE.script("const later = Date.now() + 31000; Date.now = () => later;");

        assertThat(Files.readAllLines(download("csv", "12,000 rows"))).hasSize(12_001);
        PAGE.await("#downloads", "the page now shows the rows of that run");
    }

    @Test
    void aDownloadThatFailsSavesNoFile() {
        PAGE.run("SELECT repeat('x', 40000) AS essay");
        PAGE.await("#state", "Final");
        PAGE.click("#xlsx");
        PAGE.await("#downloads", "No file was saved. 22001");
    }

    @Test
    void aPastQueryTakesTheDraftsPlaceSoThatNoWriteIsRepeated() throws SQLException {
        PAGE.run("SELECT 'remembered'");
        PAGE.await("#state", "Final");
        open();
        PAGE.run("INSERT INTO scans VALUES (1)");
        PAGE.await("#state", "Done");
        pickFromHistory("remembered");
        PAGE.click("#sql");
        PAGE.click("#run");
        PAGE.await("#table", "remembered");
        assertThat(CLUSTER.query(0, "SELECT count(*) FROM scans")).containsExactly("1");

        PAGE.type("#sql", "SELECT 'half a thought");
        pickFromHistory("remembered");
        assertThat(draft()).isEqualTo("SELECT 'remembered'");
        pickFromHistory("thought");
        assertThat(draft()).isEqualTo("SELECT 'half a thought");

        PAGE.run("DELETE FROM scans; SELECT 1");
        PAGE.await("#messages", "DELETE 1");
    }

    @Test
    void averagesAndInstantsAreNumbersAndPhoneNumbersAreKept() throws Exception {
        PAGE.run("SET TIME ZONE 'Europe/Berlin'; SELECT avg(n) AS mean, sum(n) / 7.0 AS ratio, '+49 89 1234' AS phone,"
                + " timestamptz '2026-07-01 10:00:00.250001Z' AS seen, 1234567890123456.78 AS amount"
                + " FROM (VALUES (1), (1), (2)) v (n)");
        PAGE.await("#state", "Final");

        Finished read = Finished.run(
                "",
                "/usr/bin/python3",
                "-c",
                READ_WORKBOOK,
                download("xlsx", "1 row").toString());
        assertThat(read.lines())
                .as(read.errors())
                .containsExactly("2 n:'1.3333333333333333' n:'0.5714285714285714' s:'+49 89 1234'"
                        + " d:'2026-07-01 12:00:00.250000' s:'1234567890123456.78'");
        assertThat(PAGE.text("#downloads")).contains("round values of: mean, ratio, seen.", "in: amount.");
        assertThat(Files.readAllLines(download("csv", "1 row")).getLast())
                .isEqualTo(String.join(",", PAGE.texts("#table td").subList(1, 6)));
    }

    @ParameterizedTest
    @CsvSource({"3, n", "3, ticks", "12000, n", "12000, ticks"})
    void aFileHasTheRowsOnTheScreenThoughTheTableHasChanged(int rows, String column) throws Exception {
        CLUSTER.execute(
                0,
                "DROP TABLE IF EXISTS counted; CREATE TABLE counted AS SELECT n FROM generate_series(1, %d) n"
                        .formatted(rows));
        // A query of a system table cannot be run again on its snapshot.
        String ticks = column.equals("n") ? "0" : "(SELECT count(*) FROM system.tables)";
        PAGE.run("SELECT n, %s AS ticks FROM counted ORDER BY n DESC".formatted(ticks));
        PAGE.await("#state", "Final");
        CLUSTER.execute(0, "INSERT INTO counted VALUES (99999)");
        boolean runsAnew = rows > 10_000 && !column.equals("n");

        List<String> lines = Files.readAllLines(download("csv", "%,d rows".formatted(runsAnew ? rows + 1 : rows)));
        assertThat(lines.get(1))
                .startsWith(runsAnew ? "99999," : rows + ",")
                .isEqualTo(String.join(
                        ",", PAGE.texts("#table tbody tr:first-child td").subList(1, 3)));
        assertThat(PAGE.text("#summary")).startsWith("%,d rows".formatted(lines.size() - 1));
    }

    @Test
    void signingOutCoversEveryTabAndNode() {
        try (Page browser = new Page()) {
            browser.open("https://bea:byron@" + address(0) + "/console");
            List<String> tabs = new ArrayList<>();
            for (int node : new int[] {0, 1, 2, 0}) {
                browser.run("SELECT 'private'");
                browser.await("#table", "private");
                tabs.add(browser.openInNewTab("https://bea:byron@" + address(node) + "/console"));
            }
            // Node 2 has her password, her draft and her history, but no open page.
            String last = browser.openInNewTab("https://" + address(0) + "/console");
            browser.showTab(tabs.getLast());
            browser.goTo("https://" + address(2) + "/health");
            browser.showTab(last);
            browser.click("#sign-out");
            browser.await("body", "You are signed out");

            for (String tab : tabs.subList(0, 3)) {
                browser.showTab(tab);
                browser.await("body", "You are signed out");
                assertThat(browser.script(STORED)).asString().doesNotContain("private");
                assertThat(browser.script(IS_SIGNED_IN)).isEqualTo(false);
            }
            browser.showTab(tabs.getLast());
            assertThat(browser.script(IS_SIGNED_IN)).isEqualTo(false);
            assertThat(browser.script(IS_SIGNED_IN)).isEqualTo(false);
            browser.open("https://bea:byron@" + address(2) + "/console");
            assertThat(browser.script(STORED)).asString().doesNotContain("private");
        }
    }

    @Test
    void aPasswordThatIsGivenAfreshIsTakenAtOnce() {
        try (Page browser = new Page()) {
            browser.open("https://bea:byron@" + address(1) + "/console");
            browser.open("https://bea:byron@" + address(0) + "/console");
            browser.click("#sign-out");
            browser.await("body", "You are signed out");
            browser.open("https://bea:byron@" + address(1) + "/console");
            browser.open("https://" + address(1) + "/console");
            assertThat(browser.text("#self")).startsWith("bea");
        }
    }

    @Test
    void signingInSaysWhatWentWrongAndThenOpensTheLink() throws Exception {
        CLUSTER.execute(0, """
                CREATE USER "cy@firm.example" PASSWORD 'm%41 :/@ü' IN ROLE reader;
                CREATE USER roleless PASSWORD 'x'; CREATE USER barred PASSWORD 'x' NOLOGIN""");
        PAGE.run(
                "SELECT n, 'd' || n AS depot, 2 * n AS twice, -n AS \"less & more\" FROM generate_series(1, 3) n -- 50% + #");
        PAGE.await("#state", "Final");
        PAGE.click("#as-chart");
        PAGE.click("#chart [aria-label=Value] option:nth-child(2)");
        PAGE.click("#link");
        PAGE.await("#link-news", "their own rights");
        String link = (String) PAGE.script("return document.querySelector('#made-link').value");
        String asked = "SELECT count(*) FROM system.queries WHERE user_name = 'cy@firm.example'";

        try (Page colleague = new Page()) {
            colleague.goTo("data:text/html,<a>a wiki</a>");
            colleague.script("document.querySelector('a').href = arguments[0]", link);
            colleague.click("a");
            colleague.signIn("cy@firm.example", "wrong");
            colleague.await("#sign-in-error", "That name or password is wrong.");
            colleague.photograph("sign-in");
            colleague.signIn("roleless", "x");
            colleague.await("#sign-in-error", "permission denied");
            colleague.signIn("barred", "x");
            colleague.await("#sign-in-error", "not permitted to log in");
            colleague.signIn("cy@firm.example", "m%41 :/@ü");

            colleague.await("#link-news", "has not been run");
            assertThat(colleague.script("return document.querySelector('#sql').value"))
                    .isEqualTo(draft());
            assertThat(CLUSTER.query(0, asked)).containsExactly("0");
            assertThat(colleague.script(STORED)).asString().doesNotContain("m%41");
            colleague.click("#run");
            colleague.await("#state", "Final");
            assertThat(colleague.texts("#chart title")).containsExactlyInAnyOrder("d1: 2", "d2: 4", "d3: 6");
            colleague.photograph("link");

            colleague.goTo(link.substring(0, link.indexOf("+FROM")));
            colleague.await("#link-news", "cut short");
            colleague.goTo(link.replace("SELECT", "DROP+TABLE+scans%3BSELECT"));
            colleague.await("#link-news", "anything but queries");
            assertThat(colleague.text("#editor pre")).doesNotContain("DROP");

            CLUSTER.execute(0, "ALTER USER \"cy@firm.example\" PASSWORD 'new'");
            colleague.await("#sign-in-error", "You are signed out.");
            colleague.signIn("cy@firm.example", "new");
            colleague.await("#editor pre", "generate_series");
        }
    }

    @Test
    void aTabNeverRunsAsAnotherUser() throws Exception {
        String site = "https://" + address(0) + "/console/";
        Finished first = Finished.run("", "curl", "-ksi", "-u", "bea:byron", site + "self.json");
        String signIn = first.lines().stream()
                .filter(line -> line.toLowerCase(Locale.ROOT).startsWith("tideline-sign-in:"))
                .findFirst()
                .orElseThrow()
                .strip();
        assertThat(Finished.run("", "curl", "-ks", "-u", "ada:lovelace", "-H", signIn, "-d", "SELECT 1", site + "sql")
                        .output())
                .startsWith("Another user has signed in");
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
            assertThat(other.script(STORED)).asString().doesNotContain("private");
            assertThat(other.script(IS_SIGNED_IN)).isEqualTo(false);
        }
    }

    private static void pickFromHistory(String words) {
        PAGE.click("a[href='#history']");
        PAGE.type("#history-filter", words);
        PAGE.click("#past a");
        PAGE.await("#editor-page:not([hidden])", words);
    }

    private static Path download(String format, String rows) throws IOException, InterruptedException {
        Path file = Page.DOWNLOADS.resolve("result." + format.replace("marked_", ""));
        Files.deleteIfExists(file);
        PAGE.click("#" + format);
        PAGE.await("#downloads", file.getFileName() + " has all " + rows);
        while (!Files.exists(file) || file.toFile().length() == 0) {
            Thread.sleep(50);
        }
        return file;
    }

    private static Object draft() {
        return PAGE.script("return document.querySelector('#sql').value");
    }

    private static String address() {
        return address(0);
    }

    private static String address(int node) {
        return "127.0.0.1:" + (CLUSTER.local().sqlPort(node) + 1);
    }
}
