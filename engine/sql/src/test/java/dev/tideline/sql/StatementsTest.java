package dev.tideline.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatementsTest {
    @Test
    void splitsOnlyAtSemicolonsThatAreNotQuotedOrCommentedOut() {
        assertThat(Statements.split("; SELECT ';', \"a;b\" /* ; /* ; */ */, $x$;$x$, E'\\';' ;; -- ;\nSHOW x"))
                .containsExactly("SELECT ';', \"a;b\" /* ; /* ; */ */, $x$;$x$, E'\\';'", "SHOW x");
        assertThat(Statements.parse(" -- nothing\n;")).isEqualTo(new Statement.Empty());
    }

    @Test
    void aPartIsParsedFromItsOwnTokensAndCountsFromItsOwnStart() {
        List<Statements.Part> parts = Statements.locate("SHOW x;  CREATE VIEW v AS SELECT 1 -- one\n; SELECT $2 + ;");
        assertThat(((Statement.CreateView) parts.get(1).parse()).queryText()).isEqualTo("SELECT 1 -- one");
        assertThat(parts).extracting(Statements.Part::highestParameter).containsExactly(0, 0, 2);
        assertThatThrownBy(parts.get(2)::parse)
                .hasMessageContaining("end of input")
                .hasFieldOrPropertyWithValue("position", 12);
    }

    @ParameterizedTest
    @CsvSource({"ALTER LOCATION l OPTIONS (secret_key 4711abc)", "CREATE USER u PASSWORD 4711abc"})
    void aSecretWithoutQuotesIsInNoError(String sql) {
        assertThatThrownBy(() -> Statements.parse(sql))
                .hasMessageNotContaining("4711")
                .hasFieldOrPropertyWithValue("position", sql.indexOf("4711") + 1);
    }

    /** The compiler finds a statement that has no handler. This finds one that has no grammar. */
    @Test
    void everyStatementCanBeWritten() {
        String examples = """
                SELECT 1; EXPLAIN SELECT 1; SHOW x; FETCH c; COPY t TO STDOUT; SET x = 1; RESET x; SET TRANSACTION READ ONLY;
                DECLARE c CURSOR FOR SELECT 1; CLOSE c; PREPARE p (int) AS SELECT $1; EXECUTE p (1); UNLISTEN *; ANALYZE t (a);
                LOCK t IN ACCESS SHARE MODE; LOCK t; DEALLOCATE p; DISCARD ALL; DISCARD TEMP;
                BEGIN; COMMIT; ROLLBACK; SAVEPOINT s; RELEASE s; ROLLBACK TO s;
                DELETE FROM t; TRUNCATE t;
                INSERT INTO t VALUES (1); CREATE TABLE t AS SELECT 1; COPY t FROM STDIN; COPY t FROM STDIN (FORMAT batches);
                CREATE TABLE t (a int); CREATE TABLE u (LIKE t); ALTER TABLE t ALTER a TYPE decimal(9, 2); DROP TABLE t;
                SUBSCRIBE TABLE t FROM COMMIT 4 WITH (PROGRESS, AFTER 5); REFRESH MATERIALIZED VIEW m;
                CREATE MATERIALIZED VIEW m AS SELECT 1 WITH NO DATA; DROP MATERIALIZED VIEW m;
                CREATE VIEW v AS SELECT 1; DROP VIEW v; DROP AGGREGATE f;
                CREATE AGGREGATE f (x int) RETURNS int STATE (s int) LIFT (x) MERGE (a.s + b.s) FINALIZE (s);
                DROP LOCATION l; CREATE FOREIGN TABLE f FROM PARQUET '/a'; COPY t TO '/b' (FORMAT parquet);
                ALTER NODE 1 DRAIN; CREATE USER u; ALTER USER u PASSWORD NULL; ALTER USER u NOLOGIN;
                ALTER USER u SET a.b = 1; CREATE DIRECTORY OPTIONS (url 'ldaps://a'); DROP DIRECTORY; DROP USER u; GRANT reader TO u;
                DROP CONNECTION c; DROP SOURCE s; SALVAGE TABLE t ACCEPT LOSS; UNDROP TABLE t;
                CANCEL QUERY 1 ON NODE 2; ALTER SYSTEM SET seats = 1""";
        assertThat(Statements.locate(examples))
                .<Class<?>>extracting(part -> part.parse().getClass())
                .containsExactlyInAnyOrderElementsOf(records(Statement.class)
                        .filter(type -> type != Statement.Empty.class && type != Statement.Internal.class)
                        .toList());
    }

    private static Stream<Class<?>> records(Class<?> type) {
        return type.isSealed()
                ? Stream.of(type.getPermittedSubclasses())
                        .flatMap(StatementsTest::records)
                        .distinct()
                : Stream.of(type);
    }

    @Test
    void createTable() {
        assertThat(Statements.parse("""
                CREATE TABLE IF NOT EXISTS public.Legs (Src int8 NOT NULL, "Cost" DECIMAL(12, 2) NULL, at TIMESTAMP)
                PARTITION BY HASH (at, src) PARTITIONS 8;"""))
                .isEqualTo(new Statement.CreateTable(
                        "public.legs",
                        true,
                        List.of(
                                new Column("src", Type.BIGINT, false),
                                new Column("Cost", Type.decimal(12, 2), true),
                                new Column("at", Type.TIMESTAMP, true)),
                        List.of(2, 0),
                        8));
    }

    @Test
    void copyTakesItsOptionsInEitherForm() {
        Statement expected = new Statement.CopyFrom(
                "t", List.of("a"), new Statement.CopyFormat(true, true, ';', "", '"', '"'), Optional.empty());
        assertThat(Statements.parse("COPY t (a) FROM STDIN WITH (FORMAT csv, HEADER, DELIMITER ';')"))
                .isEqualTo(expected);
        assertThat(Statements.parse("COPY t (a) FROM STDIN DELIMITER AS ';' CSV HEADER"))
                .isEqualTo(expected);
        assertThat(((Statement.CopyTo) Statements.parse("COPY (SELECT (1)) TO STDOUT")).format())
                .isEqualTo(new Statement.CopyFormat(false, false, '\t', "\\N", '"', '"'));
    }

    @ParameterizedTest
    @CsvSource({
        "keep_history, 1 month, 31",
        "keep_history, 1 year 2 days, 368",
        "resume_within, 2 months, 62",
        "erase_within, 1 month, 28",
        "erase_within, 1 year, 365"
    })
    void aPeriodInMonthsHoldsWhicheverTheyAre(String setting, String period, int days) {
        String form = "ALTER SYSTEM SET " + setting + " = '%s'";
        assertThat(Statements.parse(form.formatted(period)))
                .isEqualTo(Statements.parse(form.formatted(days + " days")));
    }

    @Test
    void resettingALimitOfTheSystemGivesItsDefault() {
        for (String limit : List.of("seats", "keep_audit", "running_queries")) {
            assertThat(Statements.parse("ALTER SYSTEM RESET " + limit))
                    .isEqualTo(Statements.parse("ALTER SYSTEM SET " + limit + " = DEFAULT"));
        }
    }

    @Test
    void sessionCommands() {
        assertThat(Statements.parse("SET tideline.task_failure_rate = 0.01"))
                .isEqualTo(new Statement.SetSetting("tideline.task_failure_rate", "0.01"));
        assertThat(Statements.parse("SET DateStyle TO ISO, 'MDY'"))
                .isEqualTo(new Statement.SetSetting("datestyle", "iso, MDY"));
        assertThat(Statements.parse("SET TIME ZONE DEFAULT")).isEqualTo(new Statement.ResetSetting("timezone"));
        assertThat(Statements.parse("FETCH FORWARD 10 FROM c")).isEqualTo(new Statement.Fetch("c", 10));
        assertThat(Statements.parse("START TRANSACTION READ ONLY"))
                .isEqualTo(new Statement.Begin(
                        "START TRANSACTION", List.of(new Statement.SetSetting("transaction_read_only", "on"))));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            0A000; UPDATE t SET a = 1 WHERE CURRENT OF c
            0A000; REFRESH MATERIALIZED VIEW v WITH NO DATA
            0A000; CREATE TABLE t (a INT PRIMARY KEY DEFERRABLE)
            0A000; ALTER TABLE t ALTER a TYPE int USING (SELECT b)
            0A000; CREATE TABLE t (a INT REFERENCES u ON DELETE CASCADE NOT VALID)
            42601; CREATE TABLE t (a INT GENERATED ALWAYS AS IDENTITY (START 1 START 5))
            22023; ALTER TABLE t SET (sort_key = a, sort_key = b)
            0A000; CREATE TABLE t (a CHAR(3)[])
            0A000; CREATE TABLE t (a NUMERIC(39))
            0A000; COPY t FROM '/etc/passwd'
            0A000; COMMIT PREPARED 'x'
        0A000; INSERT INTO t VALUES (1) ON CONFLICT (lower(a)) DO NOTHING RETURNING a
            0A000; INSERT INTO t VALUES (1) ON CONFLICT (a) WHERE a > 0 DO NOTHING
            42701; CREATE TABLE t (a INT, a INT)
            42703; CREATE TABLE t (a INT) PARTITION BY HASH (b) PARTITIONS 2
            42601; SELECT 1abc
            42601; SELECT $0
            42601; SELECT ?
            42601; DROP TABLE t u
            """)
    void refuses(String state, String text) {
        assertThatThrownBy(() -> Statements.parse(text))
                .isInstanceOfSatisfying(
                        SqlException.class,
                        error -> assertThat(error.state().code()).isEqualTo(state));
    }

    @Test
    void aSyntaxErrorNamesItsPlaceInTheOriginalText() {
        assertThatThrownBy(() -> Statements.parse("SELECT 'two\nlines'::text || a FROM t WHERE a THEN 1"))
                .hasMessageContaining("\"then\"")
                .hasFieldOrPropertyWithValue("position", 46);
    }

    /** Each of these took minutes. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void absurdNumbersNamesColumnsAndBracketsAreRefusedAtOnce() {
        Map.of(
                        "SELECT " + "9".repeat(2_000_000),
                        "more than 20,000 characters",
                        "SELECT " + "join ".repeat(480) + "x".repeat(1_000_000),
                        "A name may have",
                        "SELECT " + ("join " + "x".repeat(9000) + " join on ").repeat(120),
                        "",
                        "CREATE TABLE t (" + "c int, ".repeat(200_000) + "c int)",
                        "1,600 columns",
                        "SELECT " + "(".repeat(300_000) + "1" + ")".repeat(300_000),
                        "too deeply",
                        "SELECT 1" + " UNION SELECT 1".repeat(400_000),
                        "too deeply",
                        "SELECT 1 " + "+-".repeat(300_000) + "1",
                        "too deeply",
                        "EXPLAIN ".repeat(200_000) + "SELECT 1",
                        "syntax error")
                .forEach((statement, message) -> assertThatThrownBy(() -> Statements.parse(statement))
                        .isInstanceOf(SqlException.class)
                        .hasMessageContaining(message));
    }

    @Test
    void deepNestingIsAnErrorAndNotACrash() {
        assertThatThrownBy(() -> Statements.parse("SELECT " + "(".repeat(100_000) + "1" + ")".repeat(100_000)))
                .isInstanceOfSatisfying(
                        SqlException.class, error -> assertThat(error.state()).isEqualTo(SqlState.RESOURCE_LIMIT));
    }
}
