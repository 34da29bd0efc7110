package dev.tideline.catalog.raft;

import dev.tideline.catalog.fence.Report.Standing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/** A voter's folder: Ratis's files under raft/, and beside them any that were found damaged. */
final class RaftDisk {
    private static final int PROBE_BYTES = 4 << 20;

    private final Path directory;
    private String[] syncedNames;
    private long syncedTerm;

    RaftDisk(Path directory) {
        this.directory = directory;
    }

    Path storage() {
        return directory.resolve("raft");
    }

    private Path group() {
        return storage().resolve(Peers.GROUP.getUuid().toString());
    }

    Path snapshots() {
        return group().resolve("sm");
    }

    private Path log() {
        return group().resolve("current");
    }

    /** Inside Ratis's folder, so that it goes when the log goes. */
    private Path wholeMarker() {
        return log().resolve("has-caught-up");
    }

    private Path damaged() {
        return directory.resolve("raft-damaged");
    }

    boolean exists() {
        return Files.exists(storage());
    }

    Standing standing(boolean logIsEmpty) {
        if (Files.exists(wholeMarker()) && !logIsEmpty) {
            return Standing.RESTARTED;
        }
        return Files.exists(damaged()) ? Standing.LOST : Standing.NEW;
    }

    void markWhole() throws IOException {
        if (!Files.exists(wholeMarker())) {
            Files.createFile(wholeMarker());
            for (Path made :
                    new Path[] {wholeMarker(), log(), group(), storage(), directory, directory.resolve("..")}) {
                sync(made);
            }
        }
    }

    /**
     * Ratis keeps the voters in a file with no checksum, and believes it. So that file is made afresh
     * from the snapshot, which has one; the log then supplies any later change.
     */
    void restoreVoters(byte[] configurationEntry) throws IOException {
        Path file = log().resolve("raft-meta.conf");
        Files.deleteIfExists(file);
        if (configurationEntry != null) {
            Files.write(file, configurationEntry);
        }
    }

    /**
     * Ratis syncs its files but not their names, so a power cut could lose a new log file, or the
     * renaming by which it records a term and a vote.
     */
    synchronized void syncNames(long term, boolean voted) throws IOException {
        String[] names = log().toFile().list();
        if (voted || term != syncedTerm || !Arrays.equals(names, syncedNames)) {
            sync(log());
            syncedNames = names;
            syncedTerm = term;
        }
    }

    /** Throws if the disk is full or failing. Files must not be blamed for that. */
    void probe() throws IOException {
        Files.createDirectories(directory);
        Path probe = directory.resolve("probe");
        try (FileChannel file = FileChannel.open(probe, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            for (ByteBuffer zeros = ByteBuffer.allocate(PROBE_BYTES); zeros.hasRemaining(); ) {
                file.write(zeros);
            }
            file.force(true);
        } finally {
            Files.deleteIfExists(probe);
        }
    }

    /** Keeps damaged files for an operator, and starts again with none. Gives where they went. */
    Path setAside() throws IOException {
        Files.createDirectories(damaged());
        Path target;
        try (Stream<Path> earlier = Files.list(damaged())) {
            target = damaged().resolve(Long.toString(earlier.count()));
        }
        Files.move(storage(), target);
        sync(directory);
        return target;
    }

    /** Removes what an interrupted append, or transfer of a snapshot, left. */
    void tidy() throws IOException {
        FileUtils.deleteFully(group().resolve("tmp"));
        if (log().toFile().list((_, name) -> name.startsWith("log_inprogress_")) instanceof String[] open) {
            for (String name : open) {
                TornTail.trim(log().resolve(name));
            }
        }
    }

    static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }
}
