package dev.tideline.cli.files;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.cli.output.LoadProgress;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileProgressTest {
    @TempDir
    Path folder;

    @Test
    void itRisesThroughALargeFile() throws IOException {
        Path file = Files.write(
                folder.resolve("numbers.csv"),
                IntStream.range(0, 1_000_000).mapToObj(String::valueOf).toList());
        FileProgress progress = new FileProgress();
        List<Double> shares = new ArrayList<>();

        DataFiles.read(
                file,
                "t",
                List.of(new Column("n", Type.BIGINT, true)),
                new ReadOptions(),
                _ -> {},
                progress,
                _ -> shares.add(progress.share()));

        assertThat(shares)
                .isSorted()
                .anyMatch(share -> share > 0.3 && share < 0.7)
                .endsWith(1.0);
    }

    @Test
    void theTimeLeftFollowsFromTheBytes() {
        assertThat(new LoadProgress(3000, 250, 1000, Duration.ofSeconds(30)).text())
                .isEqualTo("25% | 3,000 rows sent, none saved yet | 100 rows a second | 1:30 left");
    }
}
