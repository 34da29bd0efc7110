package dev.tideline.acceptance.interleaving;

import static dev.tideline.acceptance.interleaving.DefinitionRacesTest.failure;
import static dev.tideline.acceptance.interleaving.DefinitionRacesTest.run;

import dev.tideline.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Two changes to one table, each of which is in an open block while the other commits. If both are saved, the table must be as one
 * of their two orders leaves it. That needs no model, so a new kind of change only needs a line here.
 */
record DefinitionRace(Connection block, Connection lone, String schema) {
    private static final String INSERT = "INSERT INTO t (minutes, code) VALUES (500, NULL)";

    /** No open block that only adds rows may notice these. */
    private static final List<String> HARMLESS = List.of(
            "CREATE INDEX by_code ON t (code)",
            "DROP INDEX by_minutes",
            "ALTER TABLE t ADD later int DEFAULT 3",
            "COMMENT ON COLUMN t.code IS 'noted'; GRANT SELECT (code) ON t TO ada");

    static final List<String> CHANGES = Stream.concat(
                    HARMLESS.stream(),
                    Stream.of(
                            INSERT,
                            "UPDATE t SET minutes = 510, code = 'too long'",
                            "TRUNCATE t RESTART IDENTITY",
                            "ALTER TABLE t ALTER id RESTART; DELETE FROM t",
                            "TRUNCATE t; ALTER TABLE t ALTER id DROP IDENTITY, ALTER id ADD GENERATED ALWAYS AS IDENTITY",
                            "ALTER TABLE t ALTER minutes TYPE double precision",
                            "ALTER TABLE t ALTER minutes TYPE int USING minutes + 1",
                            "ALTER TABLE t ALTER code TYPE varchar(5)",
                            "ALTER TABLE t ALTER code SET NOT NULL",
                            "ALTER TABLE t ALTER minutes DROP NOT NULL",
                            "ALTER TABLE t ALTER code SET DEFAULT 'other'",
                            "ALTER TABLE t ADD CONSTRAINT short CHECK (minutes / 100 <= 5)",
                            "ALTER TABLE t VALIDATE CONSTRAINT shift",
                            "ALTER TABLE t ADD UNIQUE (code)",
                            "ALTER TABLE t DROP code"))
            .toList();

    private static final String TABLE = """
            CREATE SCHEMA %s;
            CREATE TABLE t (id serial, minutes int NOT NULL CHECK (minutes / 60 <= 8), code text);
            CREATE INDEX by_minutes ON t (minutes);
            ALTER TABLE t ADD CONSTRAINT shift CHECK (minutes > 0) NOT VALID;
            INSERT INTO t (minutes, code) VALUES (60, 'north')""";

    private static final List<String> PROBES = List.of(
            "SELECT to_jsonb(t) - 'id' FROM t",
            "SELECT count(*) - count(DISTINCT id) FROM t",
            """
            SELECT attname, atttypid, atttypmod, attnotnull, atthasdef, col_description(attrelid, attnum)
            FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum > 0 AND NOT attisdropped""",
            "SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 't'::regclass",
            "SELECT indexname FROM pg_indexes WHERE schemaname = current_schema");

    static List<String> faults(TestCluster cluster, String schema, String one, String other) throws SQLException {
        try (Connection block = cluster.connect(0);
                Connection lone = cluster.connect(0)) {
            run(block, "SET search_path = " + schema);
            run(lone, "SET search_path = " + schema);
            DefinitionRace race = new DefinitionRace(block, lone, schema);
            List<String> faults = new ArrayList<>();
            race.judge(one, other).ifPresent(faults::add);
            race.judge(other, one).ifPresent(faults::add);
            return faults;
        }
    }

    private Optional<String> judge(String open, String meanwhile) throws SQLException {
        String story = "While \"%s\" was open, \"%s\" was saved. ".formatted(open, meanwhile);
        run(lone, TABLE.formatted(schema));
        run(block, "BEGIN", open);
        run(lone, meanwhile);
        Optional<String> refusal = failure(block, "COMMIT");
        if (refusal.isPresent()) {
            dropTable();
            return refusal.filter(
                            state -> !state.equals("40001") || (open.equals(INSERT) && HARMLESS.contains(meanwhile)))
                    .map(state -> story + "Its commit got " + state);
        }
        Optional<List<String>> found = Optional.of(describeAndDrop());
        return found.equals(inTurn(meanwhile, open)) || found.equals(inTurn(open, meanwhile))
                ? Optional.empty()
                : Optional.of(story + "No order leaves " + found.get());
    }

    /** Empty if the second cannot follow the first. */
    private Optional<List<String>> inTurn(String first, String second) throws SQLException {
        run(lone, TABLE.formatted(schema), first);
        if (failure(lone, second).isPresent()) {
            dropTable();
            return Optional.empty();
        }
        return Optional.of(describeAndDrop());
    }

    private List<String> describeAndDrop() throws SQLException {
        // These draw again any value that an identity has forgotten.
        List<String> facts = new ArrayList<>(failure(lone, "INSERT INTO t (minutes) VALUES (1), (1), (1)").stream()
                .toList());
        for (String probe : PROBES) {
            TestCluster.query(lone, probe).stream().sorted().forEach(facts::add);
        }
        dropTable();
        return facts;
    }

    private void dropTable() throws SQLException {
        run(lone, "DROP SCHEMA " + schema + " CASCADE");
    }
}
