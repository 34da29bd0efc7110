package dev.tideline.acceptance.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tideline.cli.LocalCluster;
import dev.tideline.dataflow.gateway.Progress;
import dev.tideline.dataflow.protocol.Counts;
import dev.tideline.dataflow.protocol.Delay;
import dev.tideline.server.Node;
import dev.tideline.server.access.Account;
import dev.tideline.server.access.Logins;
import dev.tideline.server.access.Protection;
import dev.tideline.server.console.Console;
import dev.tideline.server.console.Overview;
import dev.tideline.server.http.HttpPort;
import dev.tideline.server.system.BrowsedRelation;
import dev.tideline.server.system.QueryLog;
import dev.tideline.server.system.QuerySummary;
import dev.tideline.storage.TableHealth;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The real console over a made-up cluster. Readable means that the trouble is on the first screen, in few words. */
class ThousandNodesTest {
    private static final class Thousand implements Overview {
        @Override
        public int self() {
            return 0;
        }

        @Override
        public List<Node> nodes() {
            return IntStream.range(0, 1000)
                    .mapToObj(node -> new Node(
                            node,
                            "tide-" + node + ".example",
                            5439,
                            node % 199 != 180,
                            node < 5,
                            node == 2,
                            node % 250 == 77 ? "draining" : "active",
                            "rack-" + node % 25,
                            ""))
                    .toList();
        }

        @Override
        public List<TableHealth> tables(Account account) {
            return List.of(
                    new TableHealth("depots", 1, 0, 0, 0), new TableHealth("sensor_events", 600_000, 12, 7200, 9000));
        }

        @Override
        public List<BrowsedRelation> relations(Account account) {
            return List.of();
        }

        @Override
        public QueryLog.Latest queries(Account account) {
            return new QueryLog.Latest(queries(), List.of());
        }

        private List<QuerySummary> queries() {
            return IntStream.range(0, 20_400)
                    .mapToObj(id -> new QuerySummary(
                            id,
                            id % 1000,
                            "analyst" + id % 400,
                            1,
                            "SELECT " + "carrier, ".repeat(id % 200) + id,
                            id < 400 ? "running" : "final",
                            1,
                            0,
                            1.0,
                            0,
                            12.0,
                            80,
                            id,
                            Counts.NONE,
                            "",
                            null,
                            false))
                    .toList();
        }
    }

    @Test
    void troubleIsOnTheFirstScreen() throws Exception {
        int port = RandomGenerator.getDefault()
                .ints(20_000, 21_000)
                .filter(LocalCluster::isFree)
                .findFirst()
                .orElseThrow();
        Logins open = new Logins(new Protection.Keys(Optional.empty(), Optional.empty()));
        Console.serve(
                new HttpPort(new InetSocketAddress("127.0.0.1", port), "127.0.0.1", Optional.empty(), open, () -> true),
                null,
                new Thousand());

        try (Page page = new Page()) {
            page.open("http://127.0.0.1:" + port + "/console");
            Map<String, ?> report = Map.of("reads", List.of(read("shipment_events", 40), read("sensor_events", 2)));
            page.script(
                    "return import('/console/map.js').then(map => map.drawMap(JSON.parse(arguments[0])))",
                    new ObjectMapper().writeValueAsString(report));
            assertThat(page.count("#map .cell")).isEqualTo(1600);
            assertThat(page.count("#map .cell.late, #map .cell.down")).isEqualTo(42);
            assertThat(page.texts("#map li")).hasSize(6).contains("and for 37 more nodes");
            assertOnScreen(page, "#map .cell, #map li");
            page.photograph("thousand-map");

            page.click("[href='#cluster']");
            page.await("#totals", "995 of 1,000");
            page.await("#replicas", "9,000 segments short");
            assertThat(page.count("#racks .cell")).isEqualTo(1000);
            assertThat(page.texts("#nodes .tag")).startsWith("down", "down", "down", "down", "down", "draining");
            assertOnScreen(page, "#racks .cell, #nodes .down, #replicas .short");
            page.photograph("thousand-nodes");
            page.type("#node-filter", "tide-999.");
            assertThat(page.texts("#nodes td:first-child")).containsExactly("999");

            page.click("[href='#queries']");
            page.await("#running-count", "400");
            assertOnScreen(page, "#running tr:first-child button, #ended th");
            page.photograph("thousand-queries");
            assertThat(page.complaints()).isEmpty();
        }
    }

    private static Progress.Read read(String table, int lateNodes) {
        List<Delay> delays = IntStream.range(0, lateNodes)
                .mapToObj(late -> new Delay(999 - late, late % 9 == 1, List.of(19 * late), List.of(late, late + 1)))
                .toList();
        int[] counted = IntStream.range(0, 800)
                .map(partition -> partition % 19 == 0 ? 2 : partition % 7 == 0 ? 5 : 9)
                .toArray();
        return new Progress.Read(table, IntStream.range(0, 800).map(_ -> 9).toArray(), counted, delays, delays);
    }

    private static void assertOnScreen(Page page, String selector) {
        assertThat(page.count(selector)).isPositive();
        assertThat(page.script("""
                return [...document.querySelectorAll(arguments[0])].map(each => each.getBoundingClientRect())
                    .filter(box => box.bottom > innerHeight || box.right > innerWidth || box.width < 8).length""", selector)).as(selector).isEqualTo(0L);
    }
}
