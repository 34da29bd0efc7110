package dev.tideline.acceptance.manual;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.columns.wire.Versions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManualTest {
    @TempDir
    Path folder;

    @Test
    void everyLinkLeadsSomewhere() throws IOException {
        List<String> broken = new ArrayList<>();
        for (String part : List.of("README.md", "CHANGELOG.md", "CONTRIBUTING.md", "docs", "journal/README.md")) {
            broken.addAll(brokenLinksUnder(Path.of("../..", part)));
        }
        assertThat(broken).isEmpty();
    }

    @Test
    void aReleaseHasAWholeManualAndKnowsItsVersion() throws IOException {
        String archive =
                Finished.tideline("release", folder.toString()).output().strip();
        assertThat(Finished.run("", "tar", "-C", folder.toString(), "-xzf", archive)
                        .exitCode())
                .isZero();
        Path home = Path.of(archive.replace(".tar.gz", ""));

        assertThat(home.resolve("README.md")).content().contains("](CHANGELOG.md)", "](docs/use/start.md)");
        assertThat(brokenLinksUnder(home)).isEmpty();
        String build = home.getFileName().toString().replace("tideline-", "");
        assertThat(Finished.run("", home.resolve("tideline").toString(), "--version")
                        .output())
                .containsPattern("^Tideline \\d+\\.\\d+\\.\\d+, build " + build)
                .contains("WIRE " + Versions.WIRE)
                .isEqualTo(Finished.tideline("--version").output());
    }

    @Test
    void aMissingFileOrHeadingIsNoticed() throws IOException {
        Path page = Files.writeString(folder.resolve("page.md"), """
                # The `up` command, again
                [a](#the-up-command-again) [b](page.md#down) [c](gone.md) `[d](code)`""");
        assertThat(brokenLinksUnder(folder)).containsExactly(page + ": page.md#down", page + ": gone.md");
    }

    private static List<String> brokenLinksUnder(Path top) throws IOException {
        List<String> broken = new ArrayList<>();
        try (Stream<Path> files = Files.walk(top)) {
            for (Path file :
                    files.filter(path -> path.toString().endsWith(".md")).toList()) {
                broken.addAll(MarkdownPage.read(file).brokenLinks());
            }
        }
        return broken;
    }
}
