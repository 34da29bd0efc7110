package dev.tideline.storage;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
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
            return replaceByAFile(folder);
        }
    },
    /** Its segments can be read, but neither a new one nor the probe can be written. */
    READ_ONLY {
        @Override
        AutoCloseable strike(Path folder) throws IOException {
            AutoCloseable scratch = replaceByAFile(Files.createDirectories(folder.resolve("scratch")));
            link(folder.resolve("probe"), folder);
            return () -> {
                scratch.close();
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

    /** In one step, and so is the cure: a node that found no folder would make a new one. */
    private static AutoCloseable replaceByAFile(Path folder) throws IOException {
        Path away = Files.createFile(awayFrom(folder));
        assertThat(Names.exchange(folder, away)).isTrue();
        return () -> {
            assertThat(Names.exchange(folder, away)).isTrue();
            Files.delete(away);
        };
    }

    /** Swaps a file for a pipe, which blocks whoever opens it. The cure puts it back, unless it has been replaced. */
    static AutoCloseable hang(Path file) throws IOException, InterruptedException {
        Path workshop = Files.createTempDirectory(file.resolve("../../..").normalize(), "hung");
        Path pipe = workshop.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        Path original = Files.createLink(workshop.resolve("original"), pipe);
        // The balancer may have moved it since it was listed.
        boolean isHung = Names.exchange(file, original);
        return () -> {
            if (isHung && isStill(file, pipe)) {
                Names.exchange(file, original);
            }
            new RandomAccessFile(pipe.toFile(), "rw").close();
        };
    }

    private static boolean isStill(Path file, Path pipe) throws IOException {
        try {
            return Files.isSameFile(file, pipe);
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    static void link(Path file, Path target) throws IOException {
        Files.move(Files.createSymbolicLink(file.resolveSibling("link"), target), file, ATOMIC_MOVE);
    }
}
