package dev.tideline.catalog.raft;

import static dev.tideline.columns.DurableFiles.sync;

import dev.tideline.catalog.fence.Position;
import dev.tideline.catalog.fence.VoterReport.Standing;
import dev.tideline.columns.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A voter's folder: Ratis's files under raft/, and beside them any that were found damaged. */
final class RaftDisk {
    private static final Logger LOG = LoggerFactory.getLogger(RaftDisk.class);
    private static final Pattern VOTES = Pattern.compile("(?:#[ -~]*\\R)*term=(\\d{1,18})\\RvotedFor=\\d*\\R");
    private static final String ONLY_DAMAGED = "is-only-damaged";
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

    /** Where Ratis puts together a snapshot that it receives. */
    Path incoming() {
        return group().resolve("tmp");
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
        DurableFiles.createFolders(directory);
        DurableFiles.mark(forkMarker());
    }

    boolean hasMetFork() {
        return Files.exists(forkMarker());
    }

    private Path supersededMarker() {
        return directory.resolve("is-superseded");
    }

    /** Outlasts the process, since only voters that are serving can show which of two overrides came last. */
    void markSuperseded() throws IOException {
        DurableFiles.createFolders(directory);
        DurableFiles.mark(supersededMarker());
    }

    boolean isSuperseded() {
        return Files.exists(supersededMarker());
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
        Files.deleteIfExists(supersededMarker());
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

    /** A guess at what {@link #probe} would find, which writes nothing. */
    boolean hasRoom() {
        return directory.toFile().getUsableSpace() >= PROBE_BYTES;
    }

    /**
     * Keeps the files for an operator, and starts again with none. Gives where they went.
     *
     * @param onlyDamaged false if they hold another history, of which they may be the last copy
     */
    Path setAside(boolean onlyDamaged) throws IOException {
        Path target = nextIn(damaged());
        Files.move(storage(), target);
        if (onlyDamaged) {
            DurableFiles.mark(target.resolve(ONLY_DAMAGED));
        }
        sync(directory);
        return target;
    }

    /** What a voter that has caught up has no use for: torn and damaged files, and snapshots that arrived only in part. */
    List<Path> leftovers() {
        return Stream.of(directory.resolve("raft-torn"), damaged(), incoming())
                .flatMap(folder -> Stream.ofNullable(folder.toFile().list())
                        .flatMap(Stream::of)
                        .map(folder::resolve))
                .filter(kept -> Files.notExists(kept.resolve(group().getFileName()))
                        || Files.exists(kept.resolve(ONLY_DAMAGED)))
                .toList();
    }

    /** For a former voter. The log goes in one step, since a part of it would pass for an old disk. */
    void discard() throws IOException {
        Path discarded = directory.resolve("raft-discarded");
        FileUtils.deleteFully(discarded);
        if (exists()) {
            Files.move(storage(), discarded);
            sync(directory);
            FileUtils.deleteFully(discarded);
        }
        for (Path leftover : leftovers()) {
            FileUtils.deleteFully(leftover);
        }
    }

    private static Path nextIn(Path folder) throws IOException {
        Files.createDirectories(folder);
        return IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> folder.resolve(Integer.toString(number)))
                .filter(path -> !Files.exists(path))
                .findFirst()
                .orElseThrow();
    }

    /**
     * Before a start, drops what Ratis would choke on: bad entries that the snapshot replaces, and all from the first bad
     * entry after it. If some of those had been synced, or the term is unreadable, this makes the disk an old one, which is
     * what the fence is for.
     *
     * @param seen how far this node's bookmark has the log committed
     */
    void repair(Position snapshot, Position seen) throws IOException {
        if (!Files.exists(log())) {
            return;
        }
        FileUtils.deleteFully(incoming());
        var usable = new UsableLog(snapshot, LogFile.in(log()));
        Path votes = log().resolve("raft-meta");
        if (Files.exists(votes) && recordedTerm(votes) < usable.latestTerm()) {
            DurableFiles.replace(
                    votes, ("term=" + usable.latestTerm() + "\nvotedFor=\n").getBytes(StandardCharsets.US_ASCII));
        }
        if (!usable.brokenFiles().isEmpty()) {
            boolean pastBookmark = !seen.equals(Position.EMPTY) && usable.end().reaches(seen);
            keepBrokenFiles(usable, pastBookmark || usable.isTorn());
        }
        usable.dropTheRest();
        sync(log());
    }

    /** A disk that has lost what was synced is known to be bad. One that a power cut has torn is as good as any. */
    private void keepBrokenFiles(UsableLog usable, boolean torn) throws IOException {
        Path kept = Files.createDirectory(nextIn(torn ? directory.resolve("raft-torn") : damaged()));
        for (Path file : usable.brokenFiles()) {
            Files.createLink(kept.resolve(file.getFileName()), file);
        }
        for (Path made : List.of(kept, kept.getParent(), directory)) {
            sync(made);
        }
        if (!torn) {
            Files.deleteIfExists(wholeMarker());
            sync(log());
        }
        LOG.warn(
                "The catalog's log is {} after entry {}, and now ends there. The files that are cut are also in {}",
                torn ? "torn, as by a power cut," : "damaged",
                usable.end().index(),
                kept);
    }

    /** Throws if an entry that is still needed is missing from the log. */
    void checkLog(long snapshotIndex, long writtenIndex) throws IOException {
        long reached = snapshotIndex;
        for (Path path : LogFile.in(log())) {
            LogFile file = LogFile.read(path);
            long lastMissing = file.lastMissing(writtenIndex);
            if (lastMissing > snapshotIndex) {
                throw new DamagedException("entry " + lastMissing + " in " + log() + " is unreadable");
            }
            reached = file.first() <= reached + 1 ? Math.max(reached, file.last()) : reached;
        }
        if (reached < writtenIndex) {
            throw new DamagedException("no file in " + log() + " has entry " + (reached + 1));
        }
    }

    boolean logGoesBeyond(long index) throws IOException {
        List<Path> files = LogFile.in(log());
        return !files.isEmpty() && LogFile.read(files.getLast()).last() > index;
    }

    /** Gives -1 unless the file is just as Ratis writes it. */
    private static long recordedTerm(Path votes) throws IOException {
        Matcher whole = VOTES.matcher(Files.readString(votes, StandardCharsets.ISO_8859_1));
        return whole.matches() ? Long.parseLong(whole.group(1)) : -1;
    }
}
