package dev.tideline.storage;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** What can be done to a disk's folder without privileges. Closing the result mends it. */
enum DiskFault {
    /** Every access fails. */
    DEAD {
        @Override
        AutoCloseable strike(Path folder) throws IOException {
            Path away = awayFrom(folder);
            Files.move(folder, away);
            Files.createFile(folder);
            return () -> {
                Files.delete(folder);
                Files.move(away, folder);
            };
        }
    },
    /** Its segments can be read, but neither a new one nor the probe can be written. */
    READ_ONLY {
        @Override
        AutoCloseable strike(Path folder) throws IOException {
            Path scratch = folder.resolve("scratch");
            Files.deleteIfExists(scratch);
            Files.createFile(scratch);
            link(folder.resolve("probe"), folder);
            return () -> {
                Files.delete(scratch);
                Files.delete(folder.resolve("probe"));
            };
        }
    },
    /** No read returns. */
    HUNG {
        @Override
        AutoCloseable strike(Path folder) throws IOException, InterruptedException {
            List<AutoCloseable> cures = new ArrayList<>();
            cures.add(hang(folder.resolve("probe")));
            for (File file : Stream.ofNullable(
                            folder.resolve("segments").toFile().listFiles())
                    .flatMap(Stream::of)
                    .toList()) {
                cures.add(hang(file.toPath()));
            }
            return () -> {
                for (AutoCloseable cure : cures) {
                    cure.close();
                }
            };
        }
    };

    abstract AutoCloseable strike(Path folder) throws IOException, InterruptedException;

    /** Where a dead disk's files lie. */
    static Path awayFrom(Path folder) {
        return folder.resolveSibling(folder.getFileName() + "-away");
    }

    /** Swaps a file for a pipe, which blocks whoever opens it. The cure puts it back, unless it has been replaced. */
    static AutoCloseable hang(Path file) throws IOException, InterruptedException {
        Path workshop = Files.createTempDirectory(file.resolve("../../..").normalize(), "hung");
        Path pipe = workshop.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        Path original = Files.copy(file, workshop.resolve("original"));
        Files.move(Files.createLink(workshop.resolve("link"), pipe), file, ATOMIC_MOVE);
        return () -> {
            if (Files.exists(file) && Files.isSameFile(file, pipe)) {
                Files.move(original, file, ATOMIC_MOVE);
            }
            new RandomAccessFile(pipe.toFile(), "rw").close();
        };
    }

    static void link(Path file, Path target) throws IOException {
        Files.move(Files.createSymbolicLink(file.resolveSibling("link"), target), file, ATOMIC_MOVE);
    }
}
