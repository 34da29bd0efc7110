package dev.tideline.catalog.raft;

import dev.tideline.catalog.fence.VoterReport.Standing;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.FileUtils;

/** A voter's folder: Ratis's files under raft/, and beside them any that were found damaged. */
final class RaftDisk {
    private static final Pattern VOTES = Pattern.compile("(?:#[ -~]*\\R)*term=(\\d{1,18})\\RvotedFor=\\d*\\R");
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
        return storage().resolve(RaftPeers.GROUP.getUuid().toString());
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

    private Path forkMarker() {
        return directory.resolve("has-met-a-fork");
    }

    /** Outlasts the process, or voters that are restarted automatically would go on with either history. */
    void markForked() throws IOException {
        Files.createDirectories(directory);
        replace(forkMarker());
    }

    boolean hasMetFork() {
        return Files.exists(forkMarker());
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
        Files.deleteIfExists(forkMarker());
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

    /**
     * Before a start, drops what Ratis would choke on and can do without: a half-written last entry, and
     * bad entries that the snapshot replaces. If the last entry was whole and has rotted, or the term is
     * unreadable, this makes the disk an old one, which is what the fence is for.
     */
    void repair(TermIndex snapshot) throws IOException {
        FileUtils.deleteFully(group().resolve("tmp"));
        long lastMissing = checkLog(snapshot.getIndex(), -1);
        long term = snapshot.getTerm();
        for (Path path : LogFile.in(log())) {
            LogFile file = LogFile.read(path);
            term = Math.max(term, file.lastTerm());
            file.keepAfter(lastMissing);
        }
        Path votes = log().resolve("raft-meta");
        if (Files.exists(votes) && recordedTerm(votes) < term) {
            replace(votes, ("term=" + term + "\nvotedFor=\n").getBytes(StandardCharsets.US_ASCII));
        }
    }

    /** Gives the last entry missing from the log, or -1. Throws if it is one that is still needed. */
    long checkLog(long snapshotIndex, long writtenIndex) throws IOException {
        long lastMissing = -1;
        for (Path path : LogFile.in(log())) {
            lastMissing = Math.max(lastMissing, LogFile.read(path).lastMissing(writtenIndex));
        }
        if (lastMissing > snapshotIndex) {
            throw new DamagedException("entry " + lastMissing + " in " + log() + " is unreadable");
        }
        return lastMissing;
    }

    /** Gives -1 unless the file is just as Ratis writes it. */
    private static long recordedTerm(Path votes) throws IOException {
        Matcher whole = VOTES.matcher(Files.readString(votes, StandardCharsets.ISO_8859_1));
        return whole.matches() ? Long.parseLong(whole.group(1)) : -1;
    }

    /** All or nothing, and synced. */
    static void replace(Path file, byte[]... parts) throws IOException {
        Path draft = file.resolveSibling("draft");
        try {
            try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(draft), 64 << 10)) {
                for (byte[] part : parts) {
                    out.write(part);
                }
            }
            sync(draft);
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
            sync(file.getParent());
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }
}
