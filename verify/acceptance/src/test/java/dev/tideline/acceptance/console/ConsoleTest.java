package dev.tideline.acceptance.console;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;

/** A real browser, logged in to a secured cluster as a reader. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleTest {
    private static final String SOME = "SELECT id FROM parcels WHERE id % 200 = 0";
    private static final String PATIENTLY = "SET tideline.partition_deadline = '4min'; ";

    private static TestCluster cluster;
    private static Page page;
    /** All three holders of some partition. Node 5 is one of them, so three voters are left without them. */
    private static int[] holders;

    private static int gateway;

    @BeforeAll
    static void start() throws SQLException {
        cluster = TestCluster.create(6, "768m");
        cluster.local().secure().start();
        cluster.execute(
                0,
                "CREATE USER ada PASSWORD 'lovelace' IN ROLE reader",
                "CREATE TABLE parcels (id BIGINT, depot TEXT, kilos BIGINT) PARTITION BY HASH (id) PARTITIONS 800",
                "INSERT INTO parcels SELECT n, 'depot-' || CAST(n % 9 AS TEXT), n % 97 FROM generate_series(1, 20000) AS s(n)");
        holders = cluster
                .query(
                        0,
                        "SELECT node FROM system.replicas WHERE segment = (SELECT min(segment) FROM system.replicas WHERE node = 5)")
                .stream()
                .mapToInt(Integer::parseInt)
                .toArray();
        gateway = IntStream.range(0, 5)
                .filter(node -> Arrays.stream(holders).noneMatch(holder -> holder == node))
                .findFirst()
                .orElseThrow();
        page = new Page();
    }

    @AfterAll
    static void stop() {
        try (var _ = cluster) {
            page.close();
        }
    }

    @BeforeEach
    void open() {
        page.open("https://ada:lovelace@127.0.0.1:" + (cluster.local().sqlPort(gateway) + 1) + "/console");
    }

    @AfterEach
    void nothingWentWrongInTheBrowser() {
        cluster.resume(holders);
        assertThat(page.complaints()).isEmpty();
    }

    /** First, because nodes that are already known to be slow get no work that could be hedged. */
    @Test
    @Order(1)
    void rowsAreIncompleteUntilEveryPartitionHasAnswered() throws Exception {
        cluster.pause(holders);
        page.run(PATIENTLY + SOME);
        page.await("#summary", "rows so far, all certain");
        page.await("#map", "Waiting for");
        page.await("#table", "00");
        page.photograph("incomplete");
        List<String> early = page.texts("#table td:nth-child(2)");
        assertThat(page.text("#state")).isEqualTo("Incomplete");
        assertThat(page.count("#map .cell")).isEqualTo(800);
        assertThat(page.count("#map .late, #map .down")).isPositive();
        assertThat(page.count("#map .counted")).isBetween(1, 799);

        cluster.resume(holders);
        page.await("#state", "Final");
        assertThat(page.texts("#table td:nth-child(2)"))
                .startsWith(early.toArray(String[]::new))
                .containsExactlyInAnyOrderElementsOf(cluster.query(gateway, SOME));
        assertThat(page.count("#map .counted")).isEqualTo(800);
        assertThat(page.count("#map .hedged")).isPositive();
    }

    @Test
    void boundsAreShownWhileTotalsWaitAndGoWhenTheyAreFinal() throws Exception {
        cluster.pause(holders);
        page.run(PATIENTLY + "SELECT depot, sum(kilos) FROM parcels GROUP BY 1 ORDER BY 1");
        page.await("#bounds", "depot-8");
        page.photograph("bounds");
        List<String> bounds = page.texts("#bounds .span");
        assertThat(page.count("#table td")).isZero();

        cluster.resume(holders);
        page.await("#state", "Final");
        List<String> totals = page.texts("#table td:nth-child(3)");
        assertThat(bounds).hasSameSizeAs(totals);
        for (int row = 0; row < totals.size(); row++) {
            String[] ends = bounds.get(row).split(" … +");
            assertThat(Long.valueOf(totals.get(row))).isBetween(Long.valueOf(ends[0]), Long.valueOf(ends[1]));
        }
        assertThat(page.count("#bounds[hidden]")).isOne();
    }

    @Test
    void aQueryThatFailsKeepsItsRowsAndIsNeverFinal() throws Exception {
        cluster.pause(holders);
        page.run("SET tideline.partition_deadline = '2s'; " + SOME);
        page.await("#state", "Failed");
        assertThat(page.text("#messages")).contains("58000");
        assertThat(page.text("#summary")).contains("not the whole answer");
        assertThat(page.count("#table tbody tr")).isPositive();
        page.photograph("failed");

        page.click("[href='#cluster']");
        page.await("#totals", "3 of 6");
        page.await("#replicas", "short");
        page.photograph("cluster");
    }

    @Test
    void aQueryIsCancelledFromTheEditorOrFromTheList() throws Exception {
        cluster.execute(gateway, "SELECT 'not for ada to see'");
        cluster.pause(holders);
        page.run(PATIENTLY + SOME + " AND id > 1");
        page.await("#map", "Waiting for");
        page.click("#cancel");
        page.await("#state", "Cancelled");
        awaitLogged("id > 1", "cancelled");

        page.run(PATIENTLY + SOME + " AND id > 2");
        page.click("[href='#queries']");
        page.await("#running", "id > 2");
        assertThat(page.text("#ended")).contains("id > 1").doesNotContain("not for ada");
        page.photograph("queries");
        page.script("document.querySelector('#running button').click()");
        page.await("#ended", "id > 2");
        page.await("#messages", "57014");
    }

    @Test
    void thePlanTellsTheThreeKindsOfStepApart() throws Exception {
        page.type("#sql", """
                SELECT depot, sum(most) FROM parcels p
                JOIN (SELECT id, avg(kilos) AS most FROM parcels GROUP BY id) m ON m.id = p.kilos
                GROUP BY depot ORDER BY 2""");
        page.click("#analyze");
        page.await("#state", "Analyzed");
        assertThat(page.text("#explained .streams")).contains("Scan parcels", "20,000");
        assertThat(page.text("#explained .sealed")).contains("avg(kilos)", "sealed: ");
        assertThat(page.text("#explained .barrier")).contains("by depot", "barrier: ");
        assertThat(page.text("#explained .stage")).contains("Stage 1 runs on the gateway");
        page.photograph("analyzed");

        page.type("#sql", SOME + " ORDER BY kilos % 5");
        page.click("#explain");
        page.await("#explained .hint", "Without ORDER BY, this query would stream.");
    }

    @Test
    void aResultIsCharted() throws Exception {
        page.run("SELECT depot, sum(kilos * kilos % 50) - 40000 AS score FROM parcels WHERE id < 90 GROUP BY depot");
        page.await("#state", "Final");
        page.click("#as-chart");
        assertThat(page.count("#chart rect")).isEqualTo(9);

        page.run("SELECT DATE '2026-01-01' + CAST(kilos AS INTEGER) AS day, sum(id) FROM parcels GROUP BY 1");
        page.await("#summary", "97 rows · ");
        assertThat(page.count("#chart circle")).isEqualTo(97);
        page.photograph("chart");
    }

    @Test
    void aLargeResultIsCountedToItsEnd() {
        page.run("SELECT 9007199254740993, id FROM parcels");
        page.await("#state", "Final");
        assertThat(page.text("#summary")).startsWith("20,000 rows (the first 10,000 are here)");
        assertThat(page.texts("#table td:nth-child(2)")).containsOnly("9007199254740993");
    }

    @Test
    void dataIsNeverMarkupAndAReaderCannotWrite() {
        String markup = "<img src=x onerror=alert(1)>";
        page.run("SELECT '%s' AS \"%s\", 1".formatted(markup, markup));
        page.await("#state", "Final");
        assertThat(page.texts("#table tr > :nth-child(2)")).containsExactly(markup, markup);
        page.click("#as-chart");
        page.run("DROP TABLE parcels");
        page.await("#messages", "42501");
        page.click("[href='#queries']");
        page.await("#ended", markup);
        assertThat(page.count("main img")).isZero();
        assertThat(page.complaints()).isEmpty();

        // The content policy would stop a mistake of ours, too.
        assertThat(page.script("try { document.body.innerHTML = '<b>' } catch (refusal) { return refusal.name }"))
                .isEqualTo("TypeError");
        assertThat(page.complaints()).isNotEmpty();
    }

    @Test
    void anErrorPointsAtItsPlace() {
        page.run("SELECT 1;\nSELECT id, weight FROM parcels");
        page.await("#messages", "SELECT id, weight FROM parcels\n           ^");
    }

    @Test
    void aResultThatIsCutOffGoesOnAtTheSameAddress() {
        page.script("""
                const whole = window.fetch;
                window.fetch = async (address, options) => {
                  if (!address.includes('/sql')) return whole(address, options);
                  window.fetch = whole;
                  const lines = (await (await whole(address, options)).text()).split('\\n');
                  const firstRows = lines.findIndex(line => line.startsWith('{"rows"'));
                  return new Response(lines.slice(0, firstRows + 1).join('\\n') + '\\n');
                };""");
        page.run("SELECT i, random(), now() FROM generate_series(1, 9000) g (i)");
        page.await("#state", "Final");
        assertThat(page.text("#summary")).startsWith("9,000 rows ·");
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void aGatewayThatDiesLeavesTheResultIncomplete() {
        cluster.pause(holders);
        page.run(PATIENTLY + SOME);
        page.await("#summary", "rows so far");
        cluster.kill(gateway);
        page.await("#state", "Failed");
        assertThat(page.text("#summary")).contains("not the whole answer");
        assertThat(page.text("#messages")).contains("connection");
        assertThat(page.complaints()).allMatch(complaint -> complaint.contains("net::ERR_"));
    }

    private static void awaitLogged(String ending, String state) throws SQLException {
        while (!cluster.query(gateway, "SELECT state FROM system.queries WHERE text LIKE '%" + ending + "'")
                .equals(List.of(state))) {
            LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
        }
    }

    @Test
    void aSubscriptionShowsRowsAsTheyAreCommitted() throws Exception {
        cluster.execute(gateway, "CREATE TABLE alarms AS SELECT 'first alarm' AS what");
        try {
            page.run("SUBSCRIBE SELECT upper(what) FROM alarms");
            page.await("body", "FIRST ALARM");
            cluster.execute(gateway, "INSERT INTO alarms VALUES ('second alarm')");
            page.await("body", "SECOND ALARM");
            page.click("#cancel");
            page.await("#state", "Cancelled");
        } finally {
            cluster.execute(gateway, "DROP TABLE alarms");
        }
    }
}
