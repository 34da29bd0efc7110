package dev.tideline.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Dates are read and shown as PostgreSQL does under each DateStyle, but for casts in definitions, which keep their author's. */
class DateStylesTest {
    private static final List<String> FORMS = List.of(
            "n/n/y",
            "n.n.y",
            "n-n-y",
            "y/n/n",
            "y.n.n",
            "n n y",
            "M n, y",
            "n M y",
            "y M n",
            "n-M-y",
            "M-n-y",
            "y-M-n",
            "n/M/y",
            "Wed M n c y",
            "Wed n M c y CET",
            "n/n/y c",
            "n.n.y c+02",
            "n/n/y c P",
            "M n y c BC",
            "p",
            "p c",
            "pT101500",
            "n/n",
            "n/n/y/n",
            "M M y");

    @AutoClose
    private static Postgres postgres;

    private static String url;

    @BeforeAll
    @Timeout(300)
    static void start() throws Exception {
        postgres = new Postgres();
        url = new InProcessCluster().url();
    }

    @Test
    void aSessionShowsAndReadsAsInPostgres() throws IOException {
        String script = Files.readString(Path.of("src/test/resources/date-styles.psql"));

        assertThat(psql(url, script)).containsExactlyElementsOf(psql(postgres.url(), script));
    }

    @Test
    void generatedDatesAreTheSameDaysOrErrorsInEachOrder() {
        Random random = new Random(Long.getLong("firstSeed", 1));
        StringBuilder script = new StringBuilder("SET TIME ZONE 'UTC';\n");
        for (String order : List.of("MDY", "DMY", "YMD")) {
            script.append("SET DateStyle = 'ISO, " + order + "';\n");
            for (int count = 0; count < Integer.getInteger("dates", 12) * FORMS.size(); count++) {
                String text = filled(FORMS.get(count % FORMS.size()), random);
                script.append("SELECT '%s %s', TIMESTAMPTZ '%s';\n".formatted(order, text, text));
            }
        }

        assertThat(psql(url, script.toString()))
                .hasSizeGreaterThan(300)
                .containsExactlyElementsOf(psql(postgres.url(), script.toString()));
    }

    @Test
    void aDefinitionsCastsKeepItsAuthorsStyleAndItsDumpItsDates() {
        assertThat(psql(url, """
                        SET DateStyle = German;
                        CREATE TABLE notes (written text, day date DEFAULT '3.4.26', shown text DEFAULT DATE '2026-04-03'::text);
                        CREATE VIEW noted AS SELECT written::date AS day, day::text AS again, shown, DATE '5 6 2026' AS later FROM notes;
                        CREATE FUNCTION parsed(t text) RETURNS date RETURN t::date;
                        SET DateStyle = 'ISO, MDY';
                        INSERT INTO notes (written) VALUES ('03/04/2026');
                        SELECT *, parsed('03/04/2026'), parsed(DATE '2026-04-03'::text) FROM noted;
                        SELECT pg_get_viewdef('noted'::regclass) LIKE '%''2026-06-05''%', column_default FROM information_schema.columns
                            WHERE table_name = 'notes' AND column_name = 'day';
                        """))
                .containsExactly("2026-04-03|03.04.2026|03.04.2026|2026-06-05|2026-04-03|2026-04-03", "t|'2026-04-03'");
    }

    @Test
    void tryCastTakesNoNumberForTheMonthUntilAStyleIsSet() {
        String query = "SELECT TRY_CAST(t AS date) FROM unnest(ARRAY['03/04/2026', '2026-01-02']) t;";

        assertThat(psql(url, query + "SET DateStyle = DMY;" + query))
                .containsExactly("", "2026-01-02", "2026-04-03", "2026-01-02");
    }

    @Test
    void ourOwnCommandsGetIsoWhateverTheRolesDefaultIs() {
        psql(url, "CREATE USER gerd PASSWORD 'x' IN ROLE reader; \n ALTER ROLE gerd SET DateStyle = German;");
        String asGerd = url.replace("tideline@", "gerd:x@");

        assertThat(psql(asGerd, "SELECT DATE '3.4.26'")).containsExactly("03.04.2026");
        assertThat(Finished.tideline("sql", "--url", asGerd, "-c", "SELECT DATE '3.4.26'")
                        .output())
                .contains("2026-04-03");
    }

    private static List<String> psql(String server, String script) {
        return Finished.run(script, "psql", "-XAqt", server).lines();
    }

    /** n is a small number, y a year, M a month's name, c a time of day, and p a date without marks. */
    private static String filled(String form, Random random) {
        return form.chars()
                .mapToObj(letter -> switch (letter) {
                    case 'n' -> String.valueOf(random.nextInt(random.nextBoolean() ? 13 : 33));
                    case 'y' -> pick(random, "2026", "1999", "03", "69", "70", "0044");
                    case 'M' -> pick(random, "Jan", "february", "SEPT", "May", "Dec");
                    case 'P' -> "pm";
                    case 'c' -> pick(random, "10:15", "07:37:16.25", "12:00:00");
                    case 'p' -> pick(random, "20260304", "990108", "20261301");
                    default -> Character.toString(letter);
                })
                .collect(Collectors.joining());
    }

    private static String pick(Random random, String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
