package dev.tideline.drill.faults;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Harm to a node's folder, with no knowledge of what its files mean. */
public final class Disks {
    private static final int FLIPS_PER_FOLDER = 8;
    private static final int CONTEXT_BYTES = 32;

    private Disks() {}

    /** The first of the bytes at {@code position} has been inverted. */
    record Flip(Path file, long position, ByteBuffer damaged) {
        /** Restores the byte, unless the node has dealt with the file. */
        void undo() throws IOException {
            try (FileChannel channel = open(file)) {
                if (read(channel, position, damaged.limit()).equals(damaged)) {
                    channel.write(ByteBuffer.wrap(new byte[] {(byte) ~damaged.get(0)}), position);
                }
            } catch (NoSuchFileException _) {
                // It has been thrown away.
            }
        }
    }

    public static void wipe(Path folder) throws IOException {
        try (Stream<Path> paths = Files.walk(folder)) {
            for (Path path : paths.toList().reversed()) {
                Files.delete(path);
            }
        }
    }

    /** The node must be stopped or paused. */
    static void backUp(Path folder) throws IOException {
        copy(folder, backupOf(folder));
    }

    static void restore(Path folder) throws IOException {
        wipe(folder);
        Files.move(backupOf(folder), folder);
    }

    private static Path backupOf(Path folder) {
        return folder.resolveSibling("backup-of-" + folder.getFileName());
    }

    static void copy(Path from, Path to) throws IOException {
        Files.createDirectories(to);
        for (Path file : files(from)) {
            Path target = to.resolve(from.relativize(file));
            Files.createDirectories(target.getParent());
            try {
                Files.copy(file, target);
            } catch (NoSuchFileException _) {
                // It was being deleted when the node was stopped.
            }
        }
    }

    /** Draws from every folder, so that a few files of metadata are not hidden among thousands of segments. */
    static List<Flip> flipBytes(Path root, Random random) throws IOException {
        List<Flip> flips = new ArrayList<>();
        for (List<Path> files : files(root).stream()
                .collect(Collectors.groupingBy(Path::getParent))
                .values()) {
            flips.addAll(flipBytes(files, random));
        }
        return flips;
    }

    static List<Flip> flipBytes(List<Path> files, Random random) throws IOException {
        List<Flip> flips = new ArrayList<>();
        Collections.shuffle(files, random);
        for (Path file : files.subList(0, Math.min(files.size(), FLIPS_PER_FOLDER))) {
            try (FileChannel channel = open(file)) {
                if (channel.size() > 0 && random.nextBoolean()) {
                    // Logs are padded with zeros, so the start of a file is favoured.
                    long position = (long) (channel.size() * Math.pow(random.nextDouble(), 3));
                    ByteBuffer bytes = read(channel, position, CONTEXT_BYTES);
                    bytes.put(0, (byte) ~bytes.get(0));
                    channel.write(bytes.slice(0, 1), position);
                    flips.add(new Flip(file, position, bytes));
                }
            } catch (NoSuchFileException _) {
                // The node has deleted it since.
            }
        }
        return flips;
    }

    static List<Path> files(Path root) throws IOException {
        List<Path> files = new ArrayList<>();
        Files.walkFileTree(root, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                files.add(file);
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException vanished) {
                return FileVisitResult.CONTINUE;
            }
        });
        return files;
    }

    private static FileChannel open(Path file) throws IOException {
        return FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE);
    }

    private static ByteBuffer read(FileChannel channel, long position, int length) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        channel.read(bytes, position);
        return bytes.flip();
    }
}
