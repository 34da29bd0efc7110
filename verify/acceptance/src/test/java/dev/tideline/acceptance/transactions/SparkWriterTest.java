package dev.tideline.acceptance.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.SharedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.Driver;

/** Spark runs a failed task again from its start, and counts on the first attempt's transaction to have saved nothing. */
class SparkWriterTest extends SharedCluster {
    @Test
    void aRetriedTaskStoresEachRowOnce(@TempDir Path folder) throws Exception {
        Path driver = Path.of(
                Driver.class.getProtectionDomain().getCodeSource().getLocation().toURI());
        String classPath = String.join(":", folder.toString(), driver.toString(), sparkJars(folder));
        Path tools = Path.of(System.getProperty("java.home"), "bin");
        succeed(
                tools + "/javac",
                "-proc:none",
                "-cp",
                classPath,
                "-d",
                folder.toString(),
                "src/test/resources/clients/SparkWriter.java");

        Finished spark = succeed(
                tools + "/java",
                "-Xmx1g",
                "-XX:TieredStopAtLevel=1",
                "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
                "--add-opens=java.base/java.nio=ALL-UNNAMED",
                "-cp",
                classPath,
                "SparkWriter",
                "jdbc:postgresql://127.0.0.1:" + CLUSTER.local().sqlPort(2) + "/tideline?user=tideline",
                "from_spark",
                folder.toString());

        assertThat(spark.output()).contains("the first attempt fails");
        assertThat(CLUSTER.query(0, "SELECT count(*), count(DISTINCT id) FROM from_spark"))
                .containsExactly("10000|10000");
        CLUSTER.execute(0, "DROP TABLE from_spark");
    }

    /** Spark is kept off the tests' own class path, where its libraries would displace ours. */
    private static String sparkJars(Path folder) throws IOException {
        Path list = folder.resolve("classpath.txt");
        succeed(
                "mvn",
                "-B",
                "-q",
                "-f",
                "../bench/peers/spark-pom.xml",
                "dependency:build-classpath",
                "-Dmdep.outputFile=" + list);
        return Files.readString(list).strip();
    }

    private static Finished succeed(String... command) {
        Finished finished = Finished.run("", command);
        assertThat(finished.exitCode())
                .as(finished.output() + finished.errors())
                .isZero();
        return finished;
    }
}
