package dev.tideline.server.gateway;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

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
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The audit entries that a node has not saved yet. It may crash, and when all nodes stop at once, the last find no three replicas. So
 * each run of a node has them in a file, and the next saves what is left there.
 */
final class UnsavedAudit {
    private static final Codec<AuditEvent> EVENTS = Codec.stored(AuditEvent.class);
    private static final String ENDING = ".audit";

    private final Path folder;
    private final Path own;
    private final Deque<Path> earlier = new ArrayDeque<>();

    UnsavedAudit(Path nodeFolder) {
        this.folder = nodeFolder.resolve("unsaved-audit");
        this.own = folder.resolve(UUID.randomUUID() + ENDING);
        Stream.of(Objects.requireNonNullElse(folder.toFile().list(), new String[0]))
                .filter(name -> name.endsWith(ENDING))
                .forEach(name -> earlier.add(folder.resolve(name)));
    }

    /** In place of those that this run has kept so far. For one thread at a time. */
    void keep(List<AuditEvent> events) throws IOException {
        if (events.isEmpty()) {
            DurableFiles.delete(own);
        } else {
            DurableFiles.createFolders(folder);
            DurableFiles.replace(own, encode(events));
        }
    }

    /** Likewise, but it is not synced, and so outlasts only the process. */
    void note(List<AuditEvent> events, boolean areMore) throws IOException {
        if (!areMore) {
            Files.deleteIfExists(own);
        }
        if (!events.isEmpty()) {
            DurableFiles.createFolders(folder);
            Files.write(own, encode(events), CREATE, APPEND);
        }
    }

    /** Deletes each file of an earlier run once it has been saved. After the last, it never waits for the disk. For one thread at a time. */
    void saveEarlier(Consumer<List<AuditEvent>> save) throws IOException {
        while (!earlier.isEmpty()) {
            Path file = earlier.element();
            if (Files.exists(file)) {
                save.accept(read(file));
                DurableFiles.delete(file);
            }
            earlier.remove();
        }
    }

    /** As far as the file is sound. */
    private static List<AuditEvent> read(Path file) throws IOException {
        List<AuditEvent> events = new ArrayList<>();
        try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
            for (byte[] body = CheckedRecords.next(in); body.length > 0; body = CheckedRecords.next(in)) {
                events.add(EVENTS.decode(body));
            }
        }
        return events;
    }

    /** The same at the stop and at the next start, so that a commit whose answer was lost is not made twice. */
    static String loadIdOf(List<AuditEvent> events) {
        return "system.audit " + UUID.nameUUIDFromBytes(encode(events));
    }

    private static byte[] encode(List<AuditEvent> events) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        events.forEach(event -> bytes.writeBytes(CheckedRecords.framed(EVENTS.encode(event))));
        return bytes.toByteArray();
    }
}
