package dev.tideline.catalog.raft;

import dev.tideline.columns.wire.MalformedException;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.AccessDeniedException;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Tells why Ratis would not start, as far as its exceptions allow. */
final class Failures {
    private Failures() {}

    /** Bytes that match their checksum but mean nothing to this build: another one wrote them, and can read them. */
    static Optional<Throwable> unreadable(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .filter(MalformedException.class::isInstance)
                .findFirst();
    }

    static boolean isOutOfFiles(Throwable failure) {
        return String.valueOf(failure.getMessage()).contains("Too many open files");
    }

    /** False if the files may well be good: another build wrote them, another process has them, or this one is short of something. */
    static boolean mayBeDamage(Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            String message = String.valueOf(cause.getMessage());
            if (cause instanceof MalformedException
                    || cause instanceof OutOfMemoryError
                    || cause instanceof OverlappingFileLockException
                    || cause instanceof AccessDeniedException
                    || message.contains("Failed to lock")
                    || message.contains("Permission denied")
                    || message.contains("No space left")
                    || isOutOfFiles(cause)) {
                return false;
            }
        }
        return true;
    }
}
