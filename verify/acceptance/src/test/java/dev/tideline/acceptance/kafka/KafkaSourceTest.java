package dev.tideline.acceptance.kafka;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.TestCluster;
import dev.tideline.broker.TopicWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What sources do with a real broker. Each test has topics and tables of its own. */
class KafkaSourceTest {
    private static final String PASSWORD = "s3cr\\et \"x\"; y";

    private static SourceRig rig;

    @BeforeAll
    static void start() throws Exception {
        rig = new SourceRig(1, 1, KafkaSourceTest::securedListeners);
    }

    @AfterAll
    static void stop() {
        rig.close();
    }

    @Test
    void membersAndPartsOfAMessageFillColumns() throws Exception {
        rig.brokers.createTopic("parts", 1);
        rig.send(
                "parts",
                "k1=>{'shipmentId': 1, 'at': {'port': 'Hull'}, 'ms': 1799000000123, 'tags': [1, 2], 'cost': 1.5, 'x': 0}",
                " {'shipment_id': 2, 'shipmentId': 9, 'state': null, 'at': 3, 'seen': '2027-01-04 09:00'} ");
        rig.run("""
                CREATE TABLE parts (shipment_id BIGINT, state TEXT DEFAULT 'new', port TEXT, made TIMESTAMPTZ, seen TIMESTAMPTZ,
                    tags INT[], cost DECIMAL(6, 2), k TEXT, o BIGINT, whole JSONB, n INT GENERATED ALWAYS AS IDENTITY, d INT DEFAULT 7);
                SET TIME ZONE 'Europe/Paris';
                CREATE SOURCE parts FROM CONNECTION kafka TOPIC 'parts' INTO parts (shipment_id, state, port FROM 'at' -> 'port',
                    made FROM 'ms' EPOCH MILLISECONDS, seen, tags, cost, k FROM KEY, o FROM OFFSET, whole FROM MESSAGE)""");
        rig.await(
                "SELECT shipment_id, state, port, made AT TIME ZONE 'UTC', seen AT TIME ZONE 'UTC', tags, cost, k, o, whole ->> 'x', n, d FROM parts ORDER BY o",
                "1|new|Hull|2027-01-03 18:13:20.123|NULL|{1,2}|1.50|k1|0|0|1|7",
                "2|NULL|NULL|NULL|2027-01-04 08:00:00|NULL|NULL|NULL|1|NULL|2|7");
        rig.await("SELECT state, lag, messages FROM system.sources WHERE source_name = 'parts'", "running|0|2");
        String page = "http://127.0.0.1:" + (rig.cluster.local().sqlPort(0) + 1);
        assertThat(Finished.run("", "curl", "-s", page + "/metrics").lines())
                .anyMatch(line -> line.matches("tideline_source_lag\\{.*state=\"running\"} 0.0"));
        assertThat(Finished.run("", "curl", "-s", page + "/console/sources.json")
                        .lines())
                .anyMatch(line ->
                        line.contains("\"name\":\"parts\",\"topic\":\"parts\",\"state\":\"running\",\"lag\":0"));
    }

    /** However the messages are cut into commits, the tables are as if each had been taken alone. */
    @Test
    void keyedTablesKeepWhatTheyShould() throws Exception {
        rig.brokers.createTopic("keyed", 3);
        rig.run("""
                CREATE TABLE all_of (id INT, v INT);
                CREATE TABLE last_of (id INT PRIMARY KEY, v INT, n INT CHECK (n % 97 <> 0));
                CREATE TABLE first_of (id INT PRIMARY KEY, n INT);
                CREATE TABLE greatest_of (id INT PRIMARY KEY, v INT, n INT);
                CREATE SOURCE keyed FROM CONNECTION kafka TOPIC 'keyed'
                    INTO all_of INTO last_of INTO first_of KEEP FIRST INTO greatest_of KEEP GREATEST v
                    ON TOMBSTONE DELETE REJECTS INTO keyed_rejects READERS 2""");
        Random random = new Random(72);
        Map<Integer, Integer> last = new TreeMap<>();
        Map<Integer, Integer> first = new TreeMap<>();
        Map<Integer, List<Integer>> greatest = new TreeMap<>();
        int appended = 0;
        int rejected = 0;
        try (TopicWriter writer = rig.writer("keyed")) {
            for (int n = 1; n <= 6000; n++) {
                int id = random.nextInt(1 + random.nextInt(300));
                int v = random.nextInt(20) - 1;
                if (random.nextInt(15) == 0) {
                    writer.send(Integer.toString(id), null);
                    last.remove(id);
                    first.remove(id);
                    greatest.remove(id);
                    continue;
                }
                writer.send(
                        Integer.toString(id),
                        "{\"id\": %d, \"v\": %s, \"n\": %d}".formatted(id, v < 0 ? "null" : v, n));
                if (n % 97 == 0) {
                    rejected++;
                } else {
                    appended++;
                    last.put(id, n);
                    first.putIfAbsent(id, n);
                    greatest.merge(id, List.of(v, n), (old, next) -> next.getFirst() >= old.getFirst() ? next : old);
                }
                if (n % 2000 < 2) {
                    writer.flush();
                    rig.awaitMessages("keyed", n);
                }
            }
        }
        rig.awaitMessages("keyed", 6000);
        assertThat(rig.rows("SELECT id, n FROM last_of ORDER BY id")).isEqualTo(lines(last));
        assertThat(rig.rows("SELECT id, n FROM first_of ORDER BY id")).isEqualTo(lines(first));
        Map<Integer, Integer> winners = new TreeMap<>();
        greatest.forEach((id, kept) -> winners.put(id, kept.getLast()));
        assertThat(rig.rows("SELECT id, n FROM greatest_of ORDER BY id")).isEqualTo(lines(winners));
        assertThat(rig.rows("SELECT (SELECT count(*) FROM all_of), count(*) FROM keyed_rejects"))
                .containsExactly(appended + "|" + rejected);
    }

    @Test
    void aBadMessageStopsItUntilTheCauseIsMendedOrSkipped() throws Exception {
        rig.brokers.createTopic("stops", 1);
        rig.send("stops", "{'n': 1}", "{'n': 3000000000}", "{'n': 3}", "{'n': ", "{'n': 5}", "k=>");
        rig.run("CREATE TABLE stops (n INT)", "CREATE SOURCE stops FROM CONNECTION kafka TOPIC 'stops' INTO stops");
        assertThat(rig.awaitStop("stops", "22003")).contains("offset 1 of partition 0", "column n of stops");
        assertThat(rig.rows("SELECT n FROM stops")).containsExactly("1");
        assertThat(rig.rows("SELECT next_offset, end_offset FROM system.source_offsets WHERE source_name = 'stops'"))
                .containsExactly("1|6");

        rig.run("ALTER TABLE stops ALTER n TYPE BIGINT", "ALTER TABLE stops RENAME n TO m");
        assertThat(rig.awaitStop("stops", "22P02")).contains("ALTER SOURCE stops SKIP PARTITION 0 TO 4");
        assertFails("22023", () -> rig.run("ALTER SOURCE stops SKIP PARTITION 0 TO 2"));
        assertFails("22023", () -> rig.run("ALTER SOURCE stops SKIP PARTITION 0 TO 7"));
        rig.run("ALTER SOURCE stops SKIP PARTITION 0 TO 4");
        assertThat(rig.awaitStop("stops", "22004")).contains("tombstone");
        rig.run(rig.rows("SELECT definition FROM system.sources WHERE source_name = 'stops'")
                        .getFirst() + " ON TOMBSTONE SKIP");
        rig.send("stops", "{'N': 7}");
        rig.await("SELECT m FROM stops ORDER BY m", "1", "3", "5", "7", "3000000000");

        assertFails("2BP01", () -> rig.run("DROP TABLE stops"));
        assertFails("2BP01", () -> rig.run("DROP CONNECTION kafka"));
        rig.run("DROP TABLE stops CASCADE");
        assertFails("42704", () -> rig.run("DROP SOURCE stops"));
    }

    @Test
    void aColumnThatItFillsIsDroppedOnlyWithCascade() throws Exception {
        rig.brokers.createTopic("filled", 1);
        rig.run(
                "CREATE TABLE filled (raw INT, ship_id INT, spare INT)",
                "CREATE SOURCE filled FROM CONNECTION kafka TOPIC 'filled' INTO filled (raw FROM 'Ship_ID', ship_id)");
        rig.send("filled", "{'Ship_ID': 1}");
        rig.await("SELECT raw, ship_id FROM filled", "1|1");

        rig.run("ALTER TABLE filled DROP spare", "ALTER TABLE filled ALTER raw TYPE BIGINT");
        assertFails("2BP01", () -> rig.run("ALTER TABLE filled DROP raw"));
        rig.run("ALTER TABLE filled DROP raw CASCADE");
        rig.send("filled", "{'Ship_ID': 2}");
        rig.await("SELECT * FROM filled ORDER BY 1", "1", "2");
    }

    @Test
    void everyKindOfBadMessageIsRejectedWhole() throws Exception {
        rig.brokers.createTopic("bad", 1);
        rig.send(
                "bad",
                "{'a': 1, 'b': 'x'}=>{'a': 1, 'b': 'x', 'code': 'A'}",
                "{'a': 2, 'b': 'x', 'code': 'B'}",
                "[1]",
                "{'other': 1}",
                "{'a': null, 'b': 'x'}",
                "{'a': 3, 'b': 'x', 'code': 'long'}",
                "{'a': 4, 'b': 'x', 'code': 'B'}",
                "{'a': 5, 'b': 'x', 'code': '\\u0000'}",
                "{'a': 6, 'b': 'y'}=>{'a': 6, 'b': 'x'}",
                "{'a': 7, 'b': 'x', 'Code': 'C', 'CODE': 'D'}",
                "{'a': 1}=>",
                "",
                "{'b': 'x', 'a': 1}=>",
                "{'a': 8, 'b': 'x', 'code': 'A'}");
        try (TopicWriter writer = rig.writer("bad")) {
            writer.sendBytes(0, null, new byte[] {0, (byte) 0xff});
            writer.sendBytes(0, null, new byte[] {'{', '"', (byte) 0xff, '"', ':', '1', '}'});
            writer.sendBytes(0, null, new byte[0]);
        }
        rig.run("""
                CREATE TABLE bad_log (a INT);
                CREATE TABLE bad (a INT, b TEXT, code VARCHAR(2) UNIQUE, PRIMARY KEY (a, b));
                CREATE SOURCE bad FROM CONNECTION kafka TOPIC 'bad' INTO bad_log INTO bad ON TOMBSTONE DELETE REJECTS INTO bad_rejects""");
        rig.awaitMessages("bad", 17);
        assertThat(rig.rows("SELECT a, code FROM bad ORDER BY a")).containsExactly("2|B", "8|A");
        assertThat(rig.rows("SELECT a FROM bad_log ORDER BY a")).containsExactly("1", "2", "8");
        assertThat(rig.rows("SELECT string_agg(message_offset::text, ' ' ORDER BY message_offset) FROM bad_rejects"))
                .containsExactly("2 3 4 5 6 7 8 9 10 11 14 15 16");
        assertThat(rig.rows("SELECT topic, encode(message, 'hex'), error FROM bad_rejects WHERE message_offset = 14"))
                .singleElement()
                .asString()
                .startsWith("bad|00ff|")
                .contains("not JSON");
    }

    @Test
    void aMessageIsBadOnlyIfNoTableTakesAnythingOfIt() throws Exception {
        rig.brokers.createTopic("sparse", 1);
        rig.send("sparse", "{'kg': 1, 'note': 'a'}", "{'kg': 2}", "{'payload': {'kg': 4}}", "{'note': 'b'}");
        rig.run("""
                CREATE TABLE sparse (kg INT); CREATE TABLE sparse_notes (at BIGINT, note TEXT DEFAULT 'none');
                CREATE SOURCE sparse FROM CONNECTION kafka TOPIC 'sparse'
                    INTO sparse INTO sparse_notes (at FROM OFFSET, note) REJECTS INTO sparse_rejects""");
        rig.awaitMessages("sparse", 4);
        assertThat(rig.rows("SELECT count(*), sum(kg) FROM sparse")).containsExactly("3|3");
        assertThat(rig.rows("SELECT * FROM sparse_notes ORDER BY at")).containsExactly("0|a", "1|none", "3|b");
        assertThat(rig.rows("SELECT message_offset FROM sparse_rejects")).containsExactly("2");
    }

    @Test
    void anIdentityThatRunsOutStopsTheSourceAndBlamesNoMessage() throws Exception {
        rig.brokers.createTopic("numbered", 1);
        rig.send("numbered", "{'n': 1}", "{'n': 2}", "{'n': 3}");
        rig.run("""
                CREATE TABLE numbered (id INT GENERATED ALWAYS AS IDENTITY (START WITH 2147483646), n INT);
                CREATE SOURCE numbered FROM CONNECTION kafka TOPIC 'numbered' INTO numbered REJECTS INTO numbered_rejects""");
        rig.awaitStop("numbered", "22003");
        rig.run("ALTER TABLE numbered ALTER id RESTART WITH 1");
        rig.await("SELECT n FROM numbered ORDER BY n", "1", "2", "3");
        assertThat(rig.rows("TABLE numbered_rejects")).isEmpty();
    }

    @Test
    void aBlockThatReadsATopicAgainFailsIfRowsCameAfterItsTruncate() throws Exception {
        rig.brokers.createTopic("again", 1);
        String create = "CREATE SOURCE again FROM CONNECTION kafka TOPIC 'again' INTO again";
        rig.run("CREATE TABLE again (n INT)", create);
        List<List<String>> blocks = List.of(
                List.of("TRUNCATE again", "DROP SOURCE again; " + create),
                List.of("DROP SOURCE again; " + create + "; TRUNCATE again", "SELECT 1"),
                List.of("TRUNCATE again", "ALTER SOURCE again RESTART AT EARLIEST"));
        for (List<String> block : blocks) {
            try (Connection other = rig.cluster.connect(0);
                    Statement statement = other.createStatement()) {
                statement.execute("BEGIN; " + block.getFirst());
                rig.send("again", "{'n': 1}");
                rig.await("SELECT count(*) FROM again", String.valueOf(blocks.indexOf(block) + 1));
                if (block.getLast().contains("RESTART")) {
                    rig.run("ALTER SOURCE again PAUSE");
                }
                assertFails("40001", () -> statement.execute(block.getLast() + "; COMMIT"));
            }
        }
    }

    @Test
    void aBlockDoesNotPutAConnectionsOldOptionsBack() throws Exception {
        rig.run("CREATE CONNECTION raced TO KAFKA '%s'".formatted(rig.brokers.addresses()));
        try (Connection other = rig.cluster.connect(0);
                Statement statement = other.createStatement()) {
            statement.execute("BEGIN; ALTER CONNECTION raced OPTIONS (advertised '127.0.0.1:1')");
            rig.run("ALTER CONNECTION raced OPTIONS (topics 'freight.*')");
            assertFails("40001", () -> statement.execute("COMMIT"));
        }
        assertThat(rig.rows("SELECT topics FROM system.kafka_connections WHERE connection_name = 'raced'"))
                .containsExactly("freight.*");
    }

    @Test
    void aBacklogOfShortMessagesFillsAWideTable() throws Exception {
        rig.brokers.createTopic("wide", 1);
        rig.send(
                "wide",
                IntStream.range(0, 70_000).mapToObj("{'c0': %d}"::formatted).toArray(String[]::new));
        rig.run(
                IntStream.range(0, 1500)
                        .mapToObj("c%d FLOAT8"::formatted)
                        .collect(Collectors.joining(
                                ", ", "CREATE TABLE wide (", ") PARTITION BY HASH (c0) PARTITIONS 1")),
                "CREATE SOURCE wide FROM CONNECTION kafka TOPIC 'wide' INTO wide");
        for (int saved = 10_000; saved <= 70_000; saved += 10_000) {
            rig.await("SELECT count(*) >= %d FROM wide".formatted(saved), "t");
        }
        assertThat(rig.rows("SELECT count(*), count(DISTINCT c0) FROM wide")).containsExactly("70000|70000");
        rig.run("DROP TABLE wide CASCADE");
    }

    @ParameterizedTest
    @CsvSource({
        "millis, TIMESTAMP(3), 2027-01-01 00:00:00.123456, 2027-01-02 00:00:00.123456",
        "cut, VARCHAR(3), 'abc  ', 'def  '",
        "padded, CHAR(4), 'ab ', 'cd   '"
    })
    void aMessagesKeyIsFittedToItsColumnAsARowsIs(String name, String type, String old, String next) throws Exception {
        rig.brokers.createTopic(name, 1);
        rig.send(name, old + "=>", "%s=>{'id': '%<s', 'v': 2}".formatted(next));
        rig.run("""
                CREATE TABLE %1$s (id %2$s PRIMARY KEY, v INT);
                INSERT INTO %1$s VALUES ('%3$s', 1);
                CREATE SOURCE %1$s FROM CONNECTION kafka TOPIC '%1$s' INTO %1$s
                    ON TOMBSTONE DELETE REJECTS INTO %1$s_rejects""".formatted(name, type, old));
        rig.awaitMessages(name, 2);
        assertThat(rig.rows("SELECT v FROM " + name)).containsExactly("2");
    }

    @Test
    void aKeyMayHaveAtItsTopWhatTheValueNests() throws Exception {
        rig.brokers.createTopic("nested", 1);
        rig.send(
                "nested",
                "{'parcel': 1}=>{'after': {'id': 1}}",
                "{'parcel': 2}=>{'after': {'id': 2}}",
                "{'id': 2, 'parcel': 1}=>",
                "{'id': 2}=>");
        rig.run("""
                CREATE TABLE nested (parcel INT PRIMARY KEY);
                CREATE SOURCE nested FROM CONNECTION kafka TOPIC 'nested' INTO nested (parcel FROM 'after' -> 'id')
                    ON TOMBSTONE DELETE REJECTS INTO nested_rejects""");
        rig.awaitMessages("nested", 4);
        assertThat(rig.rows("SELECT message_offset FROM nested_rejects")).containsExactly("3");
        assertThat(rig.rows("TABLE nested")).containsExactly("2");
    }

    /** The three are there before the source, so its first fetch has them all. */
    @Test
    void aSecondKeyRejectsWhereverABatchEnds() throws Exception {
        rig.brokers.createTopic("docks", 1);
        rig.send("docks", "{'id': 1, 'dock': 'A'}", "{'id': 2, 'dock': 'A'}", "{'id': 1, 'dock': 'B'}");
        rig.run("""
                CREATE TABLE docks (id INT PRIMARY KEY, dock TEXT UNIQUE);
                CREATE SOURCE docks FROM CONNECTION kafka TOPIC 'docks' INTO docks REJECTS INTO dock_rejects""");
        rig.awaitMessages("docks", 3);
        assertThat(rig.rows("SELECT message_offset FROM dock_rejects"))
                .as("rejected offsets")
                .containsExactly("1");
    }

    /** All are there before the source, and the model takes them one at a time. */
    @ParameterizedTest
    @ValueSource(strings = {"LAST", "FIRST", "GREATEST seen"})
    void aBacklogMeetsASecondKeyAsSingleMessagesWould(String keep) throws Exception {
        record Berth(int dock, int seen) {}
        String name = "berths_" + keep.length();
        rig.brokers.createTopic(name, 1);
        Random random = new Random(keep.length());
        Map<Integer, Berth> model = new HashMap<>();
        List<String> rejected = new ArrayList<>();
        int messages = 60;
        try (TopicWriter writer = new TopicWriter(rig.brokers.addresses(), name, Map.of())) {
            for (int offset = 0; offset < messages; offset++) {
                int id = random.nextInt(4);
                Berth next = new Berth(random.nextInt(7), random.nextInt(5));
                if (random.nextInt(5) == 0) {
                    writer.send(0, "" + id, null);
                    model.remove(id);
                    continue;
                }
                writer.send(0, "" + id, "{\"id\": %d, \"dock\": %d, \"seen\": %d}".formatted(id, next.dock, next.seen));
                Berth old = model.get(id);
                if (old != null && (keep.equals("FIRST") || (!keep.equals("LAST") && next.seen < old.seen))) {
                    continue;
                }
                if (model.entrySet().stream().anyMatch(row -> row.getKey() != id && row.getValue().dock == next.dock)) {
                    rejected.add("" + offset);
                } else {
                    model.put(id, next);
                }
            }
        }
        rig.run("""
                CREATE TABLE %1$s (id INT PRIMARY KEY, dock INT UNIQUE, seen INT);
                CREATE SOURCE %1$s FROM CONNECTION kafka TOPIC '%1$s' INTO %1$s KEEP %2$s
                    ON TOMBSTONE DELETE REJECTS INTO %1$s_rejects""".formatted(name, keep));
        rig.awaitMessages(name, messages);
        assertThat(rig.rows("SELECT message_offset FROM %s_rejects ORDER BY 1".formatted(name)))
                .isNotEmpty()
                .isEqualTo(rejected);
        assertThat(rig.rows("SELECT concat(id, ' ', dock, ' ', seen) FROM " + name))
                .containsExactlyInAnyOrderElementsOf(model.entrySet().stream()
                        .map(row -> row.getKey() + " " + row.getValue().dock + " " + row.getValue().seen)
                        .toList());
    }

    @Test
    void theRejectsThatItMakesAreItsOwnersAlone() throws Exception {
        rig.brokers.createTopic("secrets", 1);
        rig.send("secrets", "{'n': 'x', 'secret': 'hidden'}");
        rig.run("""
                CREATE USER keeper IN ROLE writer;
                CREATE USER stranger IN ROLE reader;
                GRANT USAGE ON CONNECTION kafka TO keeper""");
        rig.run(
                "SET ROLE keeper",
                "CREATE TABLE secrets (n INT, secret TEXT)",
                "REVOKE SELECT ON secrets FROM reader",
                "CREATE SOURCE secrets FROM CONNECTION kafka TOPIC 'secrets' INTO secrets REJECTS INTO bad_secrets");
        rig.awaitMessages("secrets", 1);
        assertThat(rig.rows("SELECT count(*) FROM bad_secrets")).containsExactly("1");

        assertFails("42501", () -> rig.run("SET ROLE stranger", "TABLE bad_secrets"));
        rig.run("SET ROLE keeper", "TABLE bad_secrets", "GRANT SELECT ON bad_secrets TO stranger");
        rig.run("SET ROLE stranger", "TABLE bad_secrets");
    }

    @Test
    void onlyCommittedMessagesAreReadHoweverTheyAreCompressed() throws Exception {
        rig.brokers.createTopic("committed", 1);
        rig.run(
                "CREATE TABLE committed (v TEXT)",
                "CREATE SOURCE committed FROM CONNECTION kafka TOPIC 'committed' INTO committed");
        try (TopicWriter writer =
                new TopicWriter(rig.brokers.addresses(), "committed", Map.of("transactional.id", "t"))) {
            writer.producer().initTransactions();
            for (String value : List.of("aborted", "kept", "aborted")) {
                writer.producer().beginTransaction();
                writer.send(null, "{\"v\": \"" + value + "\"}");
                writer.flush();
                if (value.equals("kept")) {
                    writer.producer().commitTransaction();
                } else {
                    writer.producer().abortTransaction();
                }
            }
        }
        rig.await("SELECT next_offset, end_offset FROM system.source_offsets WHERE source_name = 'committed'", "6|6");
        // A few fetches of these would fill the node's heap.
        byte[] large = ("{\"v\": \"large\", \"padding\": \"" + "x".repeat(900_000) + "\"}").getBytes(UTF_8);
        for (String codec : List.of("gzip", "snappy", "lz4", "zstd")) {
            try (TopicWriter writer =
                    new TopicWriter(rig.brokers.addresses(), "committed", Map.of("compression.type", codec))) {
                for (int copy = 0; copy < 20; copy++) {
                    writer.sendBytes(0, null, large);
                }
            }
        }
        rig.await("SELECT v, count(*) FROM committed GROUP BY v ORDER BY v", "kept|1", "large|80");
    }

    @Test
    void itFollowsNewPartitionsAndNeverPassesOverWhatKafkaHasLost() throws Exception {
        rig.brokers.createTopic("moving", 1);
        rig.send("moving", "{'n': 0}");
        rig.run(
                "CREATE TABLE moving (n INT)",
                "CREATE SOURCE moving FROM CONNECTION kafka TOPIC 'moving' START AT LATEST INTO moving");
        rig.send("moving", "{'n': 1}");
        rig.awaitMessages("moving", 1);
        rig.brokers
                .admin()
                .createPartitions(Map.of("moving", NewPartitions.increaseTo(2)))
                .all()
                .get();
        try (TopicWriter writer = rig.writer("moving")) {
            writer.send(1, null, "{\"n\": 2}");
        }
        rig.await("SELECT n FROM moving ORDER BY n", "1", "2");

        assertFails("55000", () -> rig.run("ALTER SOURCE moving PAUSE; ALTER SOURCE moving RESTART AT EARLIEST"));
        rig.run("ALTER SOURCE moving PAUSE");
        rig.send("moving", "{'n': 3}", "{'n': 4}");
        rig.brokers
                .admin()
                .deleteRecords(Map.of(new TopicPartition("moving", 0), RecordsToDelete.beforeOffset(3)))
                .all()
                .get();
        rig.run("ALTER SOURCE moving RESUME");
        assertThat(rig.awaitStop("moving", "55000")).contains("deleted offsets 2 to 2 of partition 0");
        rig.run("ALTER SOURCE moving SKIP PARTITION 0 TO 3");
        rig.await("SELECT n FROM moving ORDER BY n", "1", "2", "4");

        rig.brokers.admin().deleteTopics(List.of("moving")).all().get();
        rig.brokers.createTopic("moving", 2);
        rig.send("moving", "{'n': 5}", "{'n': 6}", "{'n': 7}", "{'n': 8}", "{'n': 9}");
        rig.await("SELECT error LIKE '%made again%' FROM system.sources WHERE source_name = 'moving'", "t");
        assertThat(rig.rows("SELECT count(*) FROM moving")).containsExactly("3");
        rig.run(
                "ALTER SOURCE moving PAUSE",
                "TRUNCATE moving; ALTER SOURCE moving RESTART AT '2000-01-01'; ALTER SOURCE moving RESUME");
        rig.await("SELECT min(n), count(*) FROM moving", "5|5");
    }

    @Test
    void itHasItsOwnersRightsAtEveryCommit() throws Exception {
        rig.brokers.createTopic("owned", 1);
        String create = "CREATE SOURCE owned FROM CONNECTION narrow TOPIC 'owned' INTO owned";
        rig.run(
                "CREATE USER ada IN ROLE writer; CREATE USER bob IN ROLE writer; CREATE TABLE owned (n INT)",
                "CREATE CONNECTION narrow TO KAFKA '%s' OPTIONS (topics 'own*')".formatted(rig.brokers.addresses()));
        assertFails("42501", () -> rig.run("SET ROLE ada", "CREATE CONNECTION mine TO KAFKA '127.0.0.1:1'"));
        assertFails("42501", () -> rig.run("SET ROLE ada", create));
        rig.run("GRANT INSERT ON owned TO ada");
        assertFails("42501", () -> rig.run("SET ROLE ada", create));
        rig.run("GRANT USAGE ON CONNECTION narrow TO ada");
        assertFails("42501", () -> rig.run("SET ROLE ada", create.replace("'owned'", "'other'")));
        assertFails("42704", () -> rig.run("SET ROLE ada", create.replace("'owned'", "'owned-not'")));
        rig.run("SET ROLE ada", create);
        assertFails("42501", () -> rig.run("SET ROLE bob", "ALTER SOURCE owned PAUSE"));
        assertFails("2BP01", () -> rig.run("DROP USER ada"));
        try (var bob = rig.cluster.connect(0)) {
            TestCluster.query(bob, "SELECT set_config('role', 'bob', false)");
            assertThat(
                            TestCluster.query(
                                    bob,
                                    "SELECT source_name FROM system.sources UNION ALL SELECT connection_name FROM system.kafka_connections"))
                    .isEmpty();
        }

        rig.run("REVOKE INSERT ON owned FROM ada");
        rig.send("owned", "{'n': 1}");
        assertThat(rig.awaitStop("owned", "42501")).contains("table owned");
        rig.run("GRANT INSERT ON owned TO ada; ALTER TABLE owned ENABLE ROW LEVEL SECURITY");
        assertThat(rig.awaitStop("owned", "0A000")).contains("policies");
        rig.run("ALTER TABLE owned DISABLE ROW LEVEL SECURITY; REVOKE USAGE ON CONNECTION narrow FROM ada");
        assertThat(rig.awaitStop("owned", "42501")).contains("connection narrow");
        assertThat(rig.rows("SELECT n FROM owned")).isEmpty();
        rig.run("REASSIGN OWNED BY ada TO tideline", "DROP USER ada");
        rig.await("SELECT n FROM owned", "1");
    }

    @Test
    void itTakesTlsAndSaslAndReachesOnlyWhatIsAllowed() throws Exception {
        rig.brokers.createTopic("secured", 1);
        rig.send("secured", "{'n': 1}");
        rig.brokers
                .admin()
                .alterUserScramCredentials(List.of(new UserScramCredentialUpsertion(
                        "feed", new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_512, 4096), PASSWORD)))
                .all()
                .get();
        String pem = Files.readString(rig.cluster.directory().resolve("certificate.pem"));
        String create = "CREATE SOURCE secured FROM CONNECTION secured TOPIC 'secured' INTO secured";
        rig.run(
                "CREATE TABLE secured (n INT)",
                "CREATE CONNECTION secured TO KAFKA 'localhost:%d' OPTIONS (tls 'true', sasl 'scram-sha-512', user 'feed', password 'wrong')"
                        .formatted(rig.sparePort));
        assertThat(assertFails("28000", () -> rig.run(create))).contains("SSL");
        rig.run("ALTER CONNECTION secured OPTIONS (authority '%s', certificate '%s', secret_key '%s')"
                .formatted(pem, pem, Files.readString(rig.cluster.directory().resolve("key.pem"))));
        assertThat(assertFails("28000", () -> rig.run(create))).contains("credentials");
        rig.run("ALTER CONNECTION secured OPTIONS (password '" + PASSWORD + "')");
        assertThat(assertFails("42501", () -> rig.run(create))).contains("127.0.0.1:" + rig.sparePort);
        rig.run("ALTER CONNECTION secured OPTIONS (advertised '127.0.0.*:" + rig.sparePort + "')", create);
        rig.await("SELECT n FROM secured", "1");

        assertThat(assertFails("42601", () -> rig.run("ALTER CONNECTION secured OPTIONS (password s3cr)")))
                .doesNotContain("s3cr");
        assertThat(rig.rows("SELECT * FROM system.kafka_connections").toString() + rig.cluster.logs())
                .contains("scram-sha-512")
                .doesNotContain("s3cr", "PRIVATE");
    }

    @Test
    void aRestoredSourceGoesOnFromItsBackupsRows(@TempDir Path vault) throws Exception {
        rig.brokers.createTopic("saved", 1);
        rig.send("saved", "{'id': 1, 'n': 1}", "{'id': 2, 'n': 2}");
        String location = "CREATE LOCATION vault '" + vault + "' FOR BACKUPS";
        rig.run(
                "CREATE TABLE saved_log (n INT)",
                "CREATE TABLE saved (id INT PRIMARY KEY, n INT UNIQUE CHECK (n > 0), up INT REFERENCES saved, s SERIAL)",
                "CREATE SOURCE saved FROM CONNECTION kafka TOPIC 'saved' INTO saved_log INTO saved",
                "CREATE CONNECTION kept TO KAFKA '%s' OPTIONS (sasl 'plain', user 'u', password 'not-for-backups')"
                        .formatted(rig.brokers.addresses()),
                location);
        rig.awaitMessages("saved", 2);
        rig.run("BACKUP TO vault");
        rig.send("saved", "{'id': 1, 'n': 3}");
        rig.awaitMessages("saved", 3);
        assertThat(Finished.run("", "grep", "-rl", "not-for-backups", vault.toString())
                        .exitCode())
                .isEqualTo(1);

        try (TestCluster restored = TestCluster.start(1)) {
            restored.execute(0, location, "RESTORE BACKUP FROM vault");
            assertThat(restored.query(0, "SELECT state, messages FROM system.sources WHERE source_name = 'saved'"))
                    .containsExactly("paused|2");
            assertFails("23505", () -> restored.execute(0, "INSERT INTO saved VALUES (1, 9)"));
            assertFails("23505", () -> restored.execute(0, "INSERT INTO saved VALUES (9, 1)"));
            assertFails("23514", () -> restored.execute(0, "INSERT INTO saved VALUES (9, 0)"));
            restored.execute(0, "ALTER SOURCE saved RESUME", "INSERT INTO saved VALUES (9, 9)");
            SourceRig.await(restored, 0, "SELECT n FROM saved_log ORDER BY n", "1", "2", "3");
            assertThat(restored.query(0, "SELECT sum(n), count(DISTINCT s) FROM saved"))
                    .containsExactly("14|3");
            assertThat(restored.query(
                            0, "SELECT contype FROM pg_constraint WHERE conrelid = 'saved'::regclass ORDER BY 1"))
                    .contains("c", "f", "p", "u");
        }
    }

    private static List<String> lines(Map<Integer, Integer> rows) {
        List<String> lines = new ArrayList<>();
        rows.forEach((id, n) -> lines.add(id + "|" + n));
        return lines;
    }

    /** A second listener, which wants a client's certificate and SCRAM. */
    private static Map<String, String> securedListeners(TestCluster cluster, int port) throws IOException {
        Path key = cluster.directory().resolve("key.pem");
        Path certificate = cluster.directory().resolve("certificate.pem");
        String command =
                "openssl req -x509 -newkey rsa:2048 -nodes -days 2 -subj /CN=kafka -addext subjectAltName=IP:127.0.0.1,DNS:localhost -keyout %s -out %s"
                        .formatted(key, certificate);
        assertThat(Finished.run("", command.split(" ", -1)).exitCode()).isZero();
        return Map.of(
                "listeners", "SASL_SSL://127.0.0.1:" + port,
                "sasl.enabled.mechanisms", "SCRAM-SHA-512",
                "listener.name.sasl_ssl.scram-sha-512.sasl.jaas.config",
                        "org.apache.kafka.common.security.scram.ScramLoginModule required;",
                "listener.name.sasl_ssl.ssl.client.auth", "required",
                "ssl.keystore.type", "PEM",
                "ssl.keystore.key", Files.readString(key),
                "ssl.keystore.certificate.chain", Files.readString(certificate),
                "ssl.truststore.type", "PEM",
                "ssl.truststore.certificates", Files.readString(certificate));
    }
}
