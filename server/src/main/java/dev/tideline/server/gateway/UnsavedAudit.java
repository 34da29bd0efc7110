package dev.tideline.server.gateway;

import static java.nio.file.StandardOpenOption.APPEND;

import dev.tideline.catalog.past.CheckedRecords;
import dev.tideline.catalog.state.AuditEvent;
import dev.tideline.columns.DurableFiles;
import dev.tideline.columns.wire.Codec;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The audit entries that a node has not saved yet. It may crash, and when all nodes stop at once, the last find no three replicas. So
 * each run of a node has them in a synced file, and the next saves what is left there. A file that outlasts its use does no harm.
 */
final class UnsavedAudit {
    private static final Codec<AuditEvent> EVENTS = Codec.stored(AuditEvent.class);
    private static final String ENDING = ".audit";
    private static final Pattern NAME = Pattern.compile("(\\d{1,18})_(\\d{1,18})\\.audit");

    /** Some entries of one run, numbered from {@code first}. */
    record Entries(long run, long first, List<AuditEvent> events) {
        long end() {
            return first + events.size();
        }
    }

    private final Path folder;
    private final Deque<Path> earlier = new ArrayDeque<>();

    // For one thread at a time. This run's file, the number of its first entry, and that of the next. Zero if its end
    // may be torn.
    private @Nullable Path own;
    private long first;
    private long end;

    UnsavedAudit(Path nodeFolder) {
        this.folder = nodeFolder.resolve("unsaved-audit");
        Stream.of(Objects.requireNonNullElse(folder.toFile().list(), new String[0]))
                .filter(name -> name.endsWith(ENDING))
                .forEach(name -> earlier.add(folder.resolve(name)));
    }

    /** The number from which {@link #keep} wants the entries, given that of the first that is unsaved. */
    long wantedFrom(long firstUnsaved) {
        return firstUnsaved == first ? Math.max(first, end) : firstUnsaved;
    }

    /** Adds them to the file, or puts them in its place if they do not carry it on. */
    void keep(long firstUnsaved, Entries news) throws IOException {
        end = 0;
        if (own != null && news.first() > firstUnsaved) {
            if (!news.events().isEmpty()) {
                DurableFiles.sync(Files.write(own, encode(news.events()), APPEND));
            }
        } else {
            Path file = null;
            if (!news.events().isEmpty()) {
                file = DurableFiles.createFolders(folder).resolve(news.run() + "_" + news.first() + ENDING);
                DurableFiles.replace(file, encode(news.events()));
            }
            if (own != null && !own.equals(file)) {
                Files.deleteIfExists(own);
            }
            own = file;
            first = firstUnsaved;
        }
        end = news.end();
    }

    /** Deletes each file of an earlier run once it has been saved. After the last, it never waits for the disk. For one thread at a time. */
    void saveEarlier(Consumer<Entries> save) throws IOException {
        while (!earlier.isEmpty()) {
            Path file = earlier.element();
            if (Files.exists(file)) {
                save.accept(read(file));
                DurableFiles.delete(file);
            }
            earlier.remove();
        }
    }

    /** As far as the file is sound. One with no numbers in its name is a run of its own. */
    private static Entries read(Path file) throws IOException {
        List<AuditEvent> events = new ArrayList<>();
        try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
            for (byte[] body = CheckedRecords.next(in); body.length > 0; body = CheckedRecords.next(in)) {
                events.add(EVENTS.decode(body));
            }
        }
        String name = file.toFile().getName();
        Matcher numbers = NAME.matcher(name);
        return numbers.matches()
                ? new Entries(Long.parseLong(numbers.group(1)), Long.parseLong(numbers.group(2)), events)
                : new Entries(name.hashCode(), 0, events);
    }

    private static byte[] encode(List<AuditEvent> events) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        events.forEach(event -> bytes.writeBytes(CheckedRecords.framed(EVENTS.encode(event))));
        return bytes.toByteArray();
    }
}
