package dev.tideline.acceptance;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;

/**
 * Writes a JVM archive of the classes that a node loads. The tests start over a thousand nodes, and each saves about two
 * seconds of processor time by it. It holds only for the jars of {@code -Dtideline.nodeClassPath}.
 */
final class ClassArchive {
    private ClassArchive() {}

    static void main(String[] arguments) throws IOException, InterruptedException, SQLException {
        Path archive = Path.of(arguments[0]).toAbsolutePath();
        Path classes = archive.resolveSibling("node.classes");
        listClassesOfANode(classes);
        Path unfinished = archive.resolveSibling("unfinished.jsa");
        Path log = archive.resolveSibling("archive.log");
        Process dump = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xshare:dump",
                        "-XX:SharedClassListFile=" + classes,
                        "-XX:SharedArchiveFile=" + unfinished,
                        "--add-modules=jdk.incubator.vector",
                        "-cp",
                        System.getProperty("tideline.nodeClassPath"))
                .redirectErrorStream(true)
                .redirectOutput(Redirect.to(log.toFile()))
                .start();
        if (dump.waitFor() != 0) {
            throw new IOException("The classes could not be archived. See " + log);
        }
        Files.move(unfinished, archive);
    }

    private static void listClassesOfANode(Path classes) throws IOException, SQLException {
        try (TestCluster cluster = TestCluster.create(5, "768m")) {
            cluster.local()
                    .withJavaOptions(node -> node == 0 ? List.of("-XX:DumpLoadedClassList=" + classes) : List.of());
            cluster.restart();
            cluster.execute(
                    0,
                    "CREATE TABLE t PARTITION BY HASH (x) PARTITIONS 8 AS"
                            + " SELECT x, x % 7 AS k, x::text AS s FROM generate_series(1, 2000) g (x)",
                    "INSERT INTO t VALUES (1, 2, 'a')",
                    "SELECT k, count(*), sum(x), max(s) FROM t a JOIN t b USING (x, k, s) GROUP BY k ORDER BY k",
                    "SELECT rank() OVER (ORDER BY x) FROM t WHERE k IN (SELECT DISTINCT k FROM t) LIMIT 2",
                    "SELECT relname FROM pg_class",
                    "DELETE FROM t WHERE x = 3",
                    "DROP TABLE t");
        }
        // The node was killed, perhaps in the middle of a line.
        String lines = Files.readString(classes);
        Files.writeString(classes, lines.substring(0, lines.lastIndexOf('\n') + 1));
    }
}
