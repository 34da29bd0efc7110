package dev.tideline.acceptance.sql;

import java.io.IOException;
import java.net.JarURLConnection;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;

/**
 * Runs samples of SQLite's sqllogictest scripts on both servers. PostgreSQL is the judge, since the
 * scripts' own answers are SQLite's. A script ends where it first changes or removes rows.
 */
final class LogicScripts {
    final List<String> differences = new ArrayList<>();
    final Map<String, Integer> refusals = new TreeMap<>();
    int same;

    private final Twins twins;
    private final Random random;

    LogicScripts(Twins twins, long seed) {
        this.twins = twins;
        this.random = new Random(seed);
    }

    /** Some queries from one script of a family, such as "random/groupby". Leaves no tables behind. */
    void run(String family, int queries) throws IOException, SQLException {
        List<String> tables = new ArrayList<>();
        List<String> candidates = new ArrayList<>();
        for (String record : script(family).split("\\R\\R")) {
            String sql = record.replaceFirst("(?s)^.*?(statement|query) [^\n]*\n", "")
                    .split("\\R----")[0];
            if (record.contains("onlyif") || record.contains("skipif postgresql")) {
                continue;
            } else if (sql.matches("(?s)(DELETE|UPDATE|DROP).*")) {
                break;
            } else if (sql.startsWith("CREATE TABLE")) {
                tables.add(sql.split("[ (]")[2]);
                twins.execute(sql.replace("PRIMARY KEY", ""));
            } else if (sql.startsWith("INSERT")) {
                twins.execute(sql);
            } else if (sql.stripLeading().startsWith("SELECT")) {
                candidates.add(sql);
            }
        }
        Collections.shuffle(candidates, random);
        candidates.stream().limit(queries).forEach(this::compare);
        for (String table : tables) {
            twins.execute("DROP TABLE " + table);
        }
    }

    /** The scripts' ORDER BYs leave ties, so rows are compared in any order. */
    private void compare(String query) {
        Answer expected = Answer.of(twins.postgres(), query);
        if (expected.error() != null) {
            return;
        }
        Answer actual = Answer.of(twins.tideline(), query);
        if ("0A000".equals(actual.error())) {
            refusals.merge(actual.message(), 1, Integer::sum);
        } else {
            expected.difference(actual, false)
                    .ifPresentOrElse(how -> differences.add(query + "\n    " + how), () -> same++);
        }
    }

    private String script(String family) throws IOException {
        JarURLConnection archive = (JarURLConnection)
                LogicScripts.class.getResource("/test/select1.test").openConnection();
        JarFile jar = archive.getJarFile();
        List<JarEntry> scripts = jar.stream()
                .filter(entry -> entry.getName().matches("test/" + family + ".*\\.test"))
                .toList();
        return new String(
                jar.getInputStream(scripts.get(random.nextInt(scripts.size()))).readAllBytes(), StandardCharsets.UTF_8);
    }
}
