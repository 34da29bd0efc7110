package dev.tideline.acceptance.upkeep;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import dev.tideline.cli.client.Connections;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;

/** Reads back, and then drops, all that the script write-features stored under a name. */
final class StoredFeatures {
    private final TestCluster cluster;
    private final Connection admin;
    private final String name;

    private StoredFeatures(TestCluster cluster, Connection admin, String name) {
        this.cluster = cluster;
        this.admin = admin;
        this.name = name;
    }

    static void assertKept(TestCluster cluster, String name, int revision) throws SQLException {
        try (Connection admin = cluster.connect(1)) {
            StoredFeatures features = new StoredFeatures(cluster, admin, name);
            features.execute("SET search_path = @_new");
            if (revision >= 14) {
                features.assertTypesAndFunctions();
                features.assertSortKey();
                features.assertSource();
            }
            features.assertPlacesAndConversions();
            features.assertNoMonthIsGuessed(revision);
            features.assertPoliciesAndRoles();
            features.assertKeysAndChecks();
            features.assertAuditTrail();
            features.execute("DROP SCHEMA @_new CASCADE");
        }
    }

    private void assertTypesAndFunctions() throws SQLException {
        assertThat(rows("SELECT code, stage FROM crates ORDER BY stage DESC"))
                .containsExactly("c   |delivered", "b   |moving", "a   |booked");
        assertFails("22P02", () -> execute("INSERT INTO crates VALUES ('d', 'lost')"));
        assertFails("22001", () -> execute("INSERT INTO crates VALUES ('longer', 'booked')"));
        assertFails("23505", () -> execute("INSERT INTO crates VALUES ('a ', 'booked')"));
        assertFails("23502", () -> execute("INSERT INTO crates VALUES ('d')"));
        assertThat(rows("INSERT INTO crates VALUES ('c', 'moving') ON CONFLICT (code) DO UPDATE"
                        + " SET stage = excluded.stage RETURNING code, stage"))
                .containsExactly("c   |moving");
        assertThat(rows("SELECT n + 1 FROM converted")).containsExactly("8");
        assertFails("23502", () -> execute("INSERT INTO converted VALUES (NULL)"));
        assertThat(rows("SELECT code, net(100) FROM heavier(10)")).containsExactly("b|90.0");
        assertThat(rows("SELECT (detail).kg * 2, (detail).route.due + 1 FROM crates WHERE code = 'a'"))
                .containsExactly("25.0|2026-03-05");
        assertFails("22023", () -> execute("INSERT INTO fences VALUES ('POINT(1 1)')"));
        assertThat(rows("TABLE april")).containsExactly("2026-04-03|2026-04-07");
        // Equal only while values are hashed into a sketch as they were.
        assertThat(rows("""
                        SELECT hll_sketch_estimate(hll_union_agg(seen))
                        FROM (SELECT seen FROM visits UNION ALL SELECT hll_sketch_agg(n % 500) FROM charges WHERE customer = 1) both_ages""")).isEqualTo(rows("SELECT approx_count_distinct(n % 500) FROM charges WHERE customer < 2"));
    }

    private void assertPlacesAndConversions() throws SQLException {
        assertThat(rows("SELECT ST_AsEWKT(fence), ST_AsText(gate) FROM yards"))
                .containsExactly("SRID=4326;POLYGON((0 0,2 0,2 2,0 2,0 0))|POINT(-1.5 53.75)");
        assertThat(rows("SELECT n + 1 FROM retyped")).containsExactly("8");
        assertFails("23502", () -> execute("INSERT INTO retyped VALUES (NULL)"));
    }

    private void assertNoMonthIsGuessed(int revision) throws SQLException {
        assertThat(rows("SELECT day FROM dues WHERE due LIKE '2026%'")).containsExactly("2026-01-02");
        if (revision >= 14) {
            assertThat(rows("SELECT max(day) FROM dues")).containsExactly("2026-04-03");
        } else {
            assertFails("0A000", () -> rows("SELECT max(day) FROM dues"));
        }
    }

    private void assertPoliciesAndRoles() throws SQLException {
        try (Connection clerk = Connections.open(Connections.as(cluster.url(2), name + "_clerk", "clerk"))) {
            // The search path is the default of the clerk's group.
            assertThat(TestCluster.query(clerk, "SELECT code, region FROM parcels ORDER BY code"))
                    .containsExactly("a|north", "c|north");
            assertThat(TestCluster.query(clerk, "TABLE depots")).containsExactly("Dover|south");
            assertFails("42501", () -> TestCluster.query(clerk, "SELECT kilos FROM parcels"));
        }
        assertThat(rows("""
                        SELECT running_queries, max_statement_timeout_ms, rolconnlimit
                        FROM system.limits JOIN pg_roles ON rolname = user_name WHERE user_name = '@_clerk'""")).containsExactly("3|3600000|9");
        assertFails(
                "28P01",
                () -> Connections.open(Connections.as(cluster.url(2), name + "_gone", "gone"))
                        .close());
    }

    private void assertKeysAndChecks() throws SQLException {
        assertThat(rows("SELECT * FROM parcels ORDER BY id"))
                .containsExactly("1|a|booked|1|north", "2|b|moving|20|south", "3|c|delivered|3|north");
        String insert = "INSERT INTO parcels (code, stage, kilos) VALUES ";
        assertFails("23505", () -> execute(insert + "('a', 'booked', 1)"));
        assertFails("23514", () -> execute(insert + "('d', 'booked', 0)"));
        assertFails("22001", () -> execute(insert + "('longer', 'booked', 1)"));
        assertFails("23505", () -> execute("INSERT INTO parcels OVERRIDING SYSTEM VALUE VALUES (2, 'd', 'booked')"));
        assertThat(rows(insert + "('b', 'booked', 5), ('d', 'booked', 6) ON CONFLICT (code) DO UPDATE"
                        + " SET kilos = parcels.kilos + excluded.kilos RETURNING code, kilos, id > 3"))
                .containsExactlyInAnyOrder("b|25|f", "d|6|t");
        assertThat(rows("SELECT contype, confrelid::regclass FROM pg_constraint WHERE conrelid = 'labels'::regclass"))
                .containsExactly("f|parcels");
    }

    private void assertSortKey() throws SQLException {
        assertThat(rows("SELECT sort_key FROM system.tables WHERE table_name = '@_new.charges'"))
                .containsExactly("customer");
        assertThat(rows("SELECT count(*), sum(n) FROM charges WHERE customer = 7"))
                .containsExactly("1000|5002000");
        assertThat(rows("EXPLAIN ANALYZE SELECT max(n) FROM charges WHERE customer = 3"))
                .anyMatch(line -> line.contains("skipped"));
    }

    private void assertSource() throws SQLException {
        assertThat(rows("SELECT id, seen, message_offset, convert_from(message, 'UTF8') FROM status, rejects"))
                .containsExactly("1|5|2|bad");
        assertThat(rows("""
                        SELECT state, topic, next_offset, topics, definition
                        FROM system.sources JOIN system.source_offsets USING (source_name), system.kafka_connections
                        WHERE source_name = '@_tracking' AND connection_name = '@_kafka'"""))
                .singleElement()
                .asString()
                .startsWith("paused|tracking|3|track*|")
                .contains("KEEP GREATEST seen", "ON TOMBSTONE DELETE", "REJECTS INTO " + name + "_new.rejects");
        assertFails("2BP01", () -> execute("DROP TABLE status"));
    }

    private void assertAuditTrail() throws SQLException {
        assertThat(rows("SELECT DISTINCT kind FROM system.audit WHERE '@_new.parcels' = ANY (tables)"))
                .contains("definition", "write");
        assertThat(rows("SELECT DISTINCT user_name, text FROM system.audit WHERE text LIKE '%POLICY%TO @_clerks%'"))
                .containsExactly(
                        "tideline|CREATE POLICY northern ON parcels TO %s_clerks USING (region = ?)".formatted(name));
    }

    private List<String> rows(String sql) throws SQLException {
        return TestCluster.query(admin, named(sql));
    }

    private void execute(String sql) throws SQLException {
        try (Statement statement = admin.createStatement()) {
            statement.execute(named(sql));
        }
    }

    private String named(String sql) {
        return sql.replace("@", name);
    }
}
