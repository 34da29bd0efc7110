package dev.tideline.cli.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.files.CopiedFolders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataFoldersTest {
    @Test
    void aLogIsSeenAboveEachLinkOnTheWay(@TempDir Path root) throws IOException {
        Files.createDirectories(root.resolve("t/_delta_log"));
        Files.createFile(Files.createDirectories(root.resolve("cold/day=1")).resolve("a.csv"));
        Files.createSymbolicLink(root.resolve("t/year=2026"), Path.of("../cold"));
        Files.createSymbolicLink(root.resolve("latest"), Path.of("t/year=2026"));
        Files.createSymbolicLink(root.resolve("today"), Path.of("./latest/day=1"));
        Files.createSymbolicLink(root.resolve("one.csv"), root.resolve("today/a.csv"));
        Files.createSymbolicLink(root.resolve("past"), Path.of("t/../cold"));

        for (String inside : List.of("latest", "today", "one.csv", "today/../day=1")) {
            assertThatThrownBy(() -> DataFolders.expand(List.of(root.resolve(inside)), (_, _) -> {}))
                    .hasMessageContaining("_delta_log");
        }
        for (String outside : List.of("past", "t/../cold")) {
            assertThat(DataFolders.expand(List.of(root.resolve(outside)), (_, _) -> {})
                            .paths())
                    .hasSize(1);
        }
    }

    /** Java would drop the slashes from a target, so {@code ln} makes these links. */
    @ParameterizedTest
    @ValueSource(
            strings = {"latest/", "latest//", "./latest/./", "deep/../", "deep//..//day=1", "middle/", "middle//."})
    void slashesInALinkHideNoLog(String target, @TempDir Path root) throws Exception {
        for (String folder : List.of("t/_delta_log", "t/day=1", "cold")) {
            Files.createFile(Files.createDirectories(root.resolve(folder)).resolve("a.csv"));
        }
        Files.createFile(Files.createDirectories(root.resolve("t/day=1/day=1")).resolve("a.csv"));
        Files.createSymbolicLink(root.resolve("latest"), Path.of("t/day=1"));
        Files.createSymbolicLink(root.resolve("deep"), Path.of("t/day=1/day=1"));
        Files.createSymbolicLink(root.resolve("t/day=2"), Path.of("../cold"));
        Files.createSymbolicLink(root.resolve("middle"), Path.of("t/day=2"));
        Path link = root.resolve("link");
        assertThat(new ProcessBuilder("ln", "-s", target, link.toString())
                        .start()
                        .waitFor())
                .isZero();

        assertThatThrownBy(() -> DataFolders.expand(List.of(link), (_, _) -> {}))
                .hasMessageContaining("_delta_log");
    }

    @ParameterizedTest
    @ValueSource(strings = {"_UNFINISHED", "_UNFINISHED-0b6f"})
    void partOfACopyIsRefusedHoweverItIsNamed(String name, @TempDir Path root) throws IOException {
        Path day = Files.createDirectory(root.resolve("day=1"));
        Path file = Files.createFile(day.resolve("part-" + UUID.randomUUID() + ".parquet"));
        Path mark = Files.createFile(day.resolve(name));

        for (Path named : List.of(root, day, file)) {
            assertThatThrownBy(() -> DataFolders.expand(List.of(named), (_, _) -> {}))
                    .hasMessageContaining(mark.toString());
        }
        Files.delete(mark);
        assertThat(DataFolders.expand(List.of(root), (_, _) -> {}).paths()).containsExactly(file);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "/day=1", "/day=1/a.csv"})
    void aFileIsNotReadAsListedOnceItOrAFolderIsSwapped(String swapped, @TempDir Path root) throws IOException {
        for (String version : List.of("current", "next")) {
            Files.createFile(
                    Files.createDirectories(root.resolve(version + "/day=1")).resolve("a.csv"));
        }
        ListedFiles listed = DataFolders.expand(List.of(root.resolve("current")), (_, _) -> {});
        Path file = listed.paths().getFirst();
        listed.read(file, () -> Files.createFile(file.resolveSibling("later.csv")));

        assertThatThrownBy(() -> listed.read(file, () -> {
                    Files.move(root.resolve("current" + swapped), root.resolve("old"));
                    Files.move(root.resolve("next" + swapped), root.resolve("current" + swapped));
                }))
                .hasMessageContaining("changed during the load");
    }

    @Test
    void aFileThatAGivenUpCopyLeftIsRefusedHoweverItIsNamed(@TempDir Path root) throws IOException {
        Path day = Files.createDirectory(root.resolve("day=1"));
        Path own = Files.createFile(day.resolve(CopiedFolders.fileNameOf(UUID.randomUUID())));
        Path stray = Files.createFile(day.resolve(CopiedFolders.fileNameOf(UUID.randomUUID())));
        Files.write(day.resolve("_SUCCESS"), CopiedFolders.recordOf(List.of(own.toString())));

        for (Path named : List.of(root, day, stray)) {
            assertThatThrownBy(() -> DataFolders.expand(List.of(named), (_, _) -> {}))
                    .hasMessageContaining(stray.toString());
        }
        Files.delete(stray);
        assertThat(DataFolders.expand(List.of(root), (_, _) -> {}).paths()).containsExactly(own);
    }

    @Test
    void theUserCanSayThatWhatLooksLikeALogIsNone(@TempDir Path root) throws IOException {
        Files.createFile(Files.createDirectory(root.resolve("metadata")).resolve("20260131.metadata.json"));
        Path file = Files.createFile(root.resolve("a.csv"));

        assertThatThrownBy(() -> DataFolders.expand(List.of(file), (_, _) -> {}))
                .hasMessageContaining("--plain");
        assertThat(DataFolders.expand(List.of(file), true, (_, _) -> {}).paths())
                .containsExactly(file);
    }
}
