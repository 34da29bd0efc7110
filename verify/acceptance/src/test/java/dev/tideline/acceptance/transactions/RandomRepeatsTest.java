package dev.tideline.acceptance.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.SharedCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Plays a random script under a load id up to a random point, lets another write, and plays it again. No transaction that had
 * committed may then take a value away, and none may hear 23505 unless the id has saved rows.
 */
class RandomRepeatsTest extends SharedCluster {
    private static final int SCRIPTS = 250;
    private static final List<String> TABLES = List.of("a", "b", "c");
    private static final Pattern VALUE = Pattern.compile("\\d{6}");

    /** Each works once, in any order, on a table that has just been loaded. */
    private static final List<String> CHANGES = List.of(
            "ALTER TABLE a DROP IF EXISTS y; ALTER TABLE a ADD y INTEGER",
            "ALTER TABLE a RENAME p TO q; ALTER TABLE a ADD p INTEGER",
            "ALTER TABLE a DROP r",
            "ALTER TABLE a SET (retention = '30 days', retention_column = day)");

    private static final List<String> FORMS = List.of(
            "DROP TABLE IF EXISTS $1",
            "DROP TABLE IF EXISTS $1; CREATE TABLE $1 (x INTEGER)",
            "DROP TABLE IF EXISTS $1; CREATE TABLE $1 AS SELECT 0 AS x WHERE false",
            "DROP TABLE IF EXISTS $1; CREATE TABLE $1 AS SELECT x FROM $2; DROP TABLE $2",
            "DROP TABLE IF EXISTS $1; ALTER TABLE IF EXISTS $2 RENAME TO $1",
            "CREATE TABLE IF NOT EXISTS $1 (x INTEGER)",
            "CREATE TABLE IF NOT EXISTS $1 AS SELECT 0 AS x WHERE false",
            "ALTER TABLE IF EXISTS $1 DROP IF EXISTS y",
            "ALTER TABLE IF EXISTS $1 DROP IF EXISTS y; ALTER TABLE IF EXISTS $1 ADD y INTEGER",
            "INSERT INTO $1 (x) SELECT 0 WHERE false",
            "INSERT INTO $1 (x) SELECT x FROM $2",
            "INSERT INTO $1 (x) VALUES (1)");

    private final List<String> history = new ArrayList<>();
    private int lastValue = 100_000;
    private int refusals;

    @Test
    void aRepeatTakesNothingAwayAndOnlyASavedLoadIsCalledSaved() throws IOException {
        try (var client = new WireSession(CLUSTER.url(0));
                var other = new WireSession(CLUSTER.url(1))) {
            for (int seed = 0; seed < SCRIPTS; seed++) {
                history.clear();
                String schema = "repeats_" + seed;
                send(other, "CREATE SCHEMA %s; SET search_path = %<s".formatted(schema));
                send(client, "SET search_path = " + schema);
                playTwice(new Random(seed * 7919L), "SET tideline.load_id = '" + schema + "'", client, other);
                send(other, "DROP SCHEMA " + schema + " CASCADE");
            }
        }
        assertThat(refusals).isGreaterThan(SCRIPTS / 5);
    }

    @Test
    void whatFollowsALoadUnderItsIdHappensOnce() throws IOException {
        try (var client = new WireSession(CLUSTER.url(0));
                var other = new WireSession(CLUSTER.url(1))) {
            for (int seed = 0; seed < SCRIPTS / 5; seed++) {
                history.clear();
                String schema = "changes_" + seed;
                send(other, "CREATE SCHEMA %s; SET search_path = %<s".formatted(schema));
                send(client, "SET search_path = " + schema);
                changeTwice(new Random(seed * 7919L), "SET tideline.load_id = '" + schema + "'; ", client, other);
                send(other, "DROP SCHEMA " + schema + " CASCADE");
            }
        }
    }

    private void changeTwice(Random random, String setId, WireSession client, WireSession other) throws IOException {
        send(other, "CREATE TABLE b AS SELECT 1 AS x");
        List<String> script = new ArrayList<>();
        for (String change : CHANGES) {
            script.add(change + orNothing(random, "; CREATE TABLE IF NOT EXISTS log_" + script.size() + " AS TABLE b"));
        }
        Collections.shuffle(script, random);
        script.addFirst(orNothing(random, "DROP TABLE IF EXISTS a; ")
                + "CREATE TABLE IF NOT EXISTS a AS SELECT 1 AS x, 2 AS y, 3 AS p, 4 AS r, current_date AS day"
                + orNothing(random, " FROM b"));
        List<String> committed = script.subList(0, 1 + random.nextInt(script.size()));
        for (String transaction : committed) {
            String reply = send(client, setId + transaction);
            assertThat(reply).as(String.join("\n", history)).doesNotContain("error");
        }
        assertThat(send(other, """
                        ALTER TABLE a RESET (retention); ALTER TABLE a DROP IF EXISTS q; ALTER TABLE a ADD IF NOT EXISTS r INTEGER;
                        INSERT INTO a (x, y, p, r, day) VALUES (100001, 100002, 100003, 100004, '2001-01-01')
                        """)).doesNotContain("error");

        for (String transaction : script) {
            String reply = send(client, setId + transaction);
            String story = String.join("\n", history);
            if (transaction.startsWith("ALTER")) {
                assertThat(reply)
                        .as(story)
                        .endsWith(committed.contains(transaction) ? "error 23505, I" : "error 55000, I");
            } else {
                assertThat(reply).as(story).doesNotContain("23505");
            }
            assertThat(values(other)).as(story).hasSize(4);
        }
    }

    private static String orNothing(Random random, String text) {
        return random.nextBoolean() ? text : "";
    }

    private void playTwice(Random random, String setId, WireSession client, WireSession other) throws IOException {
        List<String> script = script(random);
        fill(random, other);
        send(client, setId);
        int stop = 1 + random.nextInt(script.size());
        int committed = 0;
        while (committed < stop
                && hasId(client)
                && !send(client, script.get(committed)).contains("error")) {
            committed++;
        }
        boolean isSaved = !hasId(client);
        fill(random, other);

        Set<String> confirmed = values(other);
        send(client, setId);
        // Once a try has saved rows, the id is cleared, and what follows is no part of the load.
        for (int step = 0; step < script.size() && hasId(client); step++) {
            String reply = send(client, script.get(step));
            String story = String.join("\n", history);
            if (!isSaved) {
                assertThat(reply).as(story).doesNotContain("23505");
            }
            if (step < committed) {
                assertThat(values(other)).as(story).containsAll(confirmed);
                refusals += reply.contains("23505") || reply.contains("55000") ? 1 : 0;
            }
        }
    }

    /** Its transactions, which are cut without regard to the forms. */
    private static List<String> script(Random random) {
        List<String> statements = Stream.generate(() -> form(random))
                .limit(2 + random.nextLong(3))
                .flatMap(Pattern.compile("; ")::splitAsStream)
                .toList();
        List<String> transactions = new ArrayList<>();
        int from = 0;
        while (from < statements.size()) {
            int to = Math.min(statements.size(), from + (random.nextBoolean() ? 1 : 2 + random.nextInt(2)));
            String body = String.join("; ", statements.subList(from, to));
            transactions.add(random.nextBoolean() ? body : "BEGIN; " + body + "; COMMIT");
            from = to;
        }
        return transactions;
    }

    private static String form(Random random) {
        List<String> tables = new ArrayList<>(TABLES);
        Collections.shuffle(tables, random);
        return FORMS.get(random.nextInt(FORMS.size()))
                .replace("$1", tables.get(0))
                .replace("$2", tables.get(1));
    }

    private void fill(Random random, WireSession other) throws IOException {
        for (String table : TABLES) {
            if (random.nextBoolean()) {
                lastValue += 2;
                String insert = """
                        CREATE TABLE IF NOT EXISTS %s (x INTEGER); ALTER TABLE %<s ADD IF NOT EXISTS y INTEGER; \
                        INSERT INTO %<s (x, y) VALUES (%d, %d)""".formatted(table, lastValue - 1, lastValue);
                assertThat(send(other, insert)).doesNotContain("error");
            }
        }
    }

    /** Those that the other has written, wherever they are now. */
    private static Set<String> values(WireSession other) throws IOException {
        Set<String> values = new TreeSet<>();
        for (String table : TABLES) {
            VALUE.matcher(other.query("TABLE " + table))
                    .results()
                    .map(MatchResult::group)
                    .forEach(values::add);
        }
        return values;
    }

    private static boolean hasId(WireSession client) throws IOException {
        return !client.query("SHOW tideline.load_id").startsWith("()");
    }

    private String send(WireSession session, String sql) throws IOException {
        String reply = session.query(sql);
        history.add(sql + " -> " + reply);
        if (reply.endsWith(", E")) {
            session.query("ROLLBACK");
        }
        return reply;
    }
}
