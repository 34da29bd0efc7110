package dev.tideline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;

/** The jars of a tool that a test runs in a process of its own. */
public final class MavenJars {
    private static final String COPY = "org.apache.maven.plugins:maven-dependency-plugin:3.11.0:copy-dependencies";

    private MavenJars() {}

    /** Copies all that a POM depends on into a folder. */
    public static void fetch(String pom, Path folder) {
        Finished maven = Finished.run("", "mvn", "-B", "-q", "-f", pom, COPY, "-DoutputDirectory=" + folder);
        assertThat(maven.exitCode()).as("%s", maven).isZero();
    }
}
