package dev.tideline.server.system;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query that only resembles a client's must not get that client's answer. ToolsTest runs the clients themselves. */
class CatalogQueriesTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT c.relchecks, c.relkind, c.relhasindex, c.relname FROM pg_catalog.pg_class c WHERE c.oid = '1'",
                "SELECT n.nspname AS \"Name\", n.oid FROM pg_catalog.pg_namespace n WHERE n.oid = 11",
                "SELECT d.datname as \"Name\", 1 FROM pg_catalog.pg_database d LIMIT 0",
                "SELECT pubname\nFROM pubs WHERE pg_catalog.length(pubname) > 3",
                "SELECT relname AS \"PK_NAME\" FROM pg_catalog.pg_class",
                "SELECT count(pg_get_constraintdef(oid)) FROM pg_constraint",
                "SELECT pg_get_constraintdef(max(oid)) FROM pg_constraint",
                "SELECT 1 AS \"PK_NAME\" FROM pg_constraint HAVING true",
                "SELECT 1 AS \"PK_NAME\" FROM pg_constraint ORDER BY count(*)",
                "SELECT pg_get_constraintdef(oid) FROM pg_constraint UNION ALL SELECT 'a'",
                "SELECT relname, pg_get_constraintdef(k.oid) FROM pg_class c LEFT JOIN pg_constraint k ON conrelid = c.oid",
                "SELECT pg_get_constraintdef(k.oid) FROM pg_constraint k RIGHT JOIN pg_class c ON conrelid = c.oid",
                "SELECT pg_get_constraintdef(k.oid) FROM pg_class c LEFT JOIN pg_type t JOIN pg_constraint k ON true ON true",
                "SELECT relname, (SELECT pg_get_constraintdef(oid) FROM pg_constraint) FROM pg_class",
                "SELECT 1 AS \"SPECIFIC_NAME\" FROM pg_type t WHERE true OR true AND t.typtype = 'd'",
                "SELECT 1 AS \"SPECIFIC_NAME\" FROM pg_proc p WHERE p.prokind = 'a'",
                "SELECT has_table_privilege('someone', c.oid, 'SELECT') FROM pg_class c",
                "SELECT has_table_privilege('missing', 'SELECT') FROM pg_class c",
                "SELECT has_table_privilege(c.oid, 'SELECT WITH GRANT OPTION') FROM pg_class c",
                "SELECT has_schema_privilege(nspname, 'CREATE') FROM pg_namespace",
                "SELECT oid::regproc, 'pg_class'::regclass FROM pg_type"
            })
    void itIsLeftForThePlannerToAnswerOrRefuse(String query) {
        assertThat(DriverQueries.translate(PsqlQueries.translate(query))).isEqualTo(query);
    }

    @Test
    void anEmptyAnswerHasTheColumnsThatWereAskedFor() {
        assertThat(DriverQueries.translate("SELECT k.conname, NULL, pg_get_constraintdef(k.oid), conkey[1] AS \"First\""
                        + " FROM pg_class c JOIN pg_catalog.pg_constraint k ON conrelid = c.oid"))
                .isEqualTo(
                        "SELECT NULL AS \"conname\", NULL AS \"?column?\", NULL AS \"pg_get_constraintdef\", NULL AS \"First\" WHERE false");
    }
}
