package dev.tideline.catalog.raft;

import dev.tideline.columns.DurableFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;

/**
 * One of Ratis's log files, read past any bad bytes. Ratis itself refuses a whole log for one of them,
 * even in an entry that a snapshot has replaced, or one that a power cut left half written.
 */
final class LogFile {
    private static final Pattern NAME = Pattern.compile("log_(?:inprogress_(\\d+)|(\\d+)-(\\d+))");
    private static final byte[] HEADER = "RaftLog1".getBytes(StandardCharsets.US_ASCII);
    private static final int MAX_LENGTH_BYTES = 4;
    private static final int TERM_TAG = 0x08;
    private static final int INDEX_TAG = 0x10;
    private static final int SECTOR_BYTES = 512;

    /** More zeros in a row than an entry is likely to have at the end of a sector. */
    private static final int TELLING_ZEROS = 16;

    /** A varint length, a protocol buffer that begins with the term and index, and a checksum of both. */
    record Frame(int start, int end, long term, long index) {}

    private final Path path;
    private final boolean open;
    private final long first;
    private final long last;
    private final byte[] bytes;
    private final List<Frame> frames = new ArrayList<>();

    private LogFile(Path path, Matcher name) throws IOException {
        this.path = path;
        this.bytes = Files.readAllBytes(path);
        for (int at = HEADER.length; at < bytes.length; ) {
            if (bytes[at] != 0 && frameAt(at) instanceof Frame frame) {
                frames.add(frame);
                at = frame.end();
            } else {
                at++;
            }
        }
        this.open = name.group(1) != null;
        this.first = Long.parseLong(name.group(open ? 1 : 2));
        long lastFound = frames.isEmpty() ? first - 1 : frames.getLast().index();
        this.last = open ? lastFound : Long.parseLong(name.group(3));
        // Ratis cuts a file short and renames it, and a power cut may keep the new name alone.
        frames.removeIf(frame -> frame.index() > last);
    }

    /** The log's files, oldest first. Each is read only when it is wanted, since the log may be large. */
    static List<Path> in(Path directory) throws IOException {
        try (Stream<Path> all = Files.list(directory)) {
            return all.map(file -> file.getFileName().toString())
                    .filter(NAME.asMatchPredicate())
                    .sorted(Comparator.comparingLong(name -> Long.parseLong(name.replaceAll("^\\D+|-.*", ""))))
                    .map(directory::resolve)
                    .toList();
        } catch (NoSuchFileException gone) {
            return List.of();
        }
    }

    static LogFile read(Path path) throws IOException {
        Matcher name = NAME.matcher(path.getFileName().toString());
        name.matches();
        return new LogFile(path, name);
    }

    List<Frame> frames() {
        return frames;
    }

    /** By its name. */
    long first() {
        return first;
    }

    /** The last entry that it holds or, by its name, should hold. */
    long last() {
        return last;
    }

    long lastTerm() {
        return frames.isEmpty() ? 0 : frames.getLast().term();
    }

    /** The last entry that should be here and is not, or -1. An open file should reach {@code written}. */
    long lastMissing(long written) {
        long expected = open ? Math.max(last, written) : last;
        for (Frame frame : frames.reversed()) {
            if (frame.index() != expected) {
                break;
            }
            expected--;
        }
        return expected >= first ? expected : -1;
    }

    /** Whether the hole that follows an entry looks like a sector that was never written. Ratis pads an open file with zeros. */
    boolean isUnwrittenAfter(long index) {
        int from = HEADER.length;
        for (Frame frame : frames) {
            if (frame.index() > index) {
                return open && endsASectorInZeros(from, frame.start());
            }
            from = frame.end();
        }
        return false;
    }

    private boolean endsASectorInZeros(int from, int to) {
        for (int end = (from / SECTOR_BYTES + 1) * SECTOR_BYTES; end <= to; end += SECTOR_BYTES) {
            if (IntStream.range(Math.max(from, end - TELLING_ZEROS), end).allMatch(at -> bytes[at] == 0)) {
                return true;
            }
        }
        return false;
    }

    /**
     * Leaves nothing in the file but its good entries in a range, and syncs it: after a kill they may be in the page cache
     * alone, and Ratis takes all that it reads to be flushed.
     */
    void keep(long from, long through) throws IOException {
        List<Frame> kept = frames.stream()
                .filter(frame -> frame.index() >= from && frame.index() <= through)
                .toList();
        if (kept.isEmpty()) {
            Files.delete(path);
            return;
        }
        var clean = new ByteArrayOutputStream();
        clean.writeBytes(HEADER);
        kept.forEach(frame -> clean.write(bytes, frame.start(), frame.end() - frame.start()));
        if (Arrays.equals(bytes, Arrays.copyOf(clean.toByteArray(), bytes.length))) {
            DurableFiles.sync(path);
        } else {
            DurableFiles.replace(path, clean.toByteArray());
        }
        long start = kept.getFirst().index();
        long end = kept.getLast().index();
        // A power cut may keep the name of a new file, and lose the renaming that closed the one before it.
        String name = open && end == through ? "log_inprogress_" + start : "log_" + start + "-" + end;
        Files.move(path, path.resolveSibling(name), StandardCopyOption.ATOMIC_MOVE);
    }

    /** Null if no good entry starts here. */
    private Frame frameAt(int start) throws IOException {
        int at = start;
        int length = 0;
        do {
            if (at >= bytes.length || at - start == MAX_LENGTH_BYTES) {
                return null;
            }
            length |= (bytes[at] & 0x7F) << 7 * (at - start);
        } while (bytes[at++] < 0);
        if (length == 0 || length > bytes.length - at - Integer.BYTES || bytes[at] != TERM_TAG) {
            return null;
        }
        var crc = new CRC32C();
        crc.update(bytes, start, at + length - start);
        if ((int) crc.getValue() != ByteBuffer.wrap(bytes).getInt(at + length)) {
            return null;
        }
        var entry = CodedInputStream.newInstance(bytes, at + 1, length - 1);
        long term = entry.readUInt64();
        long index = entry.readTag() == INDEX_TAG ? entry.readUInt64() : 0;
        return new Frame(start, at + length + Integer.BYTES, term, index);
    }
}
