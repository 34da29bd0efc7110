package dev.tideline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.SharedCluster;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Text passes through the commands unchanged, or is refused. Bash makes the bytes, whatever this test's own locale. */
class CommandTextTest extends SharedCluster {
    @TempDir
    Path folder;

    @BeforeEach
    void create() throws SQLException {
        CLUSTER.execute(0, "CREATE TABLE spelled (n INTEGER, depot TEXT)");
    }

    @AfterEach
    void drop() throws SQLException {
        CLUSTER.execute(0, "DROP TABLE spelled");
    }

    @ParameterizedTest
    @ValueSource(strings = {"LC_ALL=C", "LANG=xx_XX.UTF-8", "LANG=C.UTF-8 LC_TIME=xx_XX"})
    void argumentsAndFolderNamesNeedNoLocale(String locale) throws SQLException {
        bash("""
                unset LANG LC_ALL LC_CTYPE; export %s
                city=$'M\\xc3\\xbcnchen'
                mkdir "$here/depot=$city"; echo 1 >"$here/depot=$city/part.csv"
                tideline load spelled "$here"
                tideline sql -c "INSERT INTO spelled VALUES (2, '$city')"
                """.formatted(locale));
        assertThat(CLUSTER.query(1, "SELECT * FROM spelled ORDER BY n")).containsExactly("1|München", "2|München");
    }

    @Test
    void bytesThatAreNotTextAreRefusedButTheReplacementCharacterIsText() throws SQLException {
        Finished run = bash("""
                export LC_ALL=C.UTF-8
                for name in $'M\\xfcnchen' M%FCnchen $'\\xef\\xbf\\xbd'; do
                    mkdir -p "$here/lake/depot=$name"; echo 1 >"$here/lake/depot=$name/part.csv"
                    tideline load spelled "$here/lake"
                    rm -r "$here/lake"
                done
                for name in $'M\\xfcnchen' $'\\xef\\xbf\\xbd'; do
                    tideline sql -c "INSERT INTO spelled VALUES (2, '$name')"
                    echo "INSERT INTO spelled VALUES (3, '$name');" | tideline sql
                done
                """);
        assertThat(CLUSTER.query(1, "SELECT * FROM spelled ORDER BY n"))
                .containsExactly("1|\uFFFD", "2|\uFFFD", "3|\uFFFD");
        assertThat(run.errors().lines().filter(line -> line.startsWith("ERROR 22021")))
                .hasSize(4);
    }

    @Test
    void aScriptsLiteralsKeepTheirCarriageReturns() throws SQLException {
        String script = "-- From Windows.\r\n\r\nINSERT INTO spelled VALUES (1, 'a\r\nb\rc');\r\n\\q\r\nSELECT 1 / 0;";
        assertThat(Finished.run(script, "../../tideline", "sql", "--url", CLUSTER.url(0))
                        .exitCode())
                .isZero();
        assertThat(CLUSTER.query(1, "SELECT depot FROM spelled")).containsExactly("a\r\nb\rc");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\uFEFF%s",
                "%s\n-- Done.\n\\q\nSELECT 1 / 0;",
                "/*\n\\q\n*/\n%s\n/* Done. */\nquit\nSELECT 1 / 0;"
            })
    void aScriptMayHaveAByteOrderMarkOrQuitAfterAComment(String form) throws SQLException {
        String script = form.formatted("INSERT INTO spelled VALUES (1, '\n\\q\n\uFEFF');");
        assertThat(Finished.run(script, "../../tideline", "sql", "--url", CLUSTER.url(0))
                        .exitCode())
                .isZero();
        assertThat(CLUSTER.query(1, "SELECT depot FROM spelled")).containsExactly("\n\\q\n\uFEFF");
    }

    @Test
    void dataInAnErrorCannotSteerTheTerminal() throws SQLException {
        CLUSTER.execute(0, "INSERT INTO spelled VALUES (1, '\033[2J')");
        Finished run = bash("""
                tideline sql -c 'SELECT depot::INTEGER FROM spelled'
                echo $'\\e[2J,x' >"$here/part.csv"; tideline load --no-header spelled "$here"
                """);
        assertThat(run.errors().lines()).hasSize(2).allMatch(line -> line.contains("\\x1b[2J"));
    }

    private Finished bash(String script) {
        String start = "here=%s; tideline() { ../../tideline $1 --url %s \"${@:2}\"; }\n";
        return Finished.run("", "bash", "-c", start.formatted(folder, CLUSTER.url(0)) + script);
    }
}
