package dev.tideline.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Code that works on rows carries on after an error only through {@code Tentative}, which lets a cancel or a shortage pass. */
class SwallowedErrorsTest {
    private static final Pattern BROAD_CATCH = Pattern.compile(
            "catch \\([^)]*\\b(SqlException|MemoryShortageException|CrowdedOutException|RuntimeException|Exception|Throwable)\\b");

    private static final List<String> FOLDERS = List.of(
            "../algebra/src/main",
            "../operators/src/main",
            "src/main/java/dev/tideline/dataflow/execution",
            "src/main/java/dev/tideline/dataflow/frontier");

    @Test
    void noOperatorCatchesACancelOrAShortage() throws IOException {
        List<String> catching = new ArrayList<>();
        for (String folder : FOLDERS) {
            try (Stream<Path> files = Files.walk(Path.of(folder))) {
                for (Path file :
                        files.filter(it -> it.toString().endsWith(".java")).toList()) {
                    if (BROAD_CATCH.matcher(Files.readString(file)).find()) {
                        catching.add(file.getFileName().toString());
                    }
                }
            }
        }
        // TinyRun throws its whole run away, and only for an error in a value.
        // StandingQuery catches only a shortage. It drops its cache and the commit's output, and the cluster redoes
        // that.
        assertThat(catching).containsExactlyInAnyOrder("TinyRun.java", "StandingQuery.java");
    }
}
