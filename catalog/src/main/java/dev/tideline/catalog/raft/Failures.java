package dev.tideline.catalog.raft;

import java.nio.channels.OverlappingFileLockException;
import java.nio.file.AccessDeniedException;

/** Tells why Ratis would not start, as far as its exceptions allow. */
final class Failures {
    private Failures() {}

    /** False if the files may well be good: another process has them, or this one is short of something. */
    static boolean mayBeDamage(Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            String message = String.valueOf(cause.getMessage());
            if (cause instanceof OutOfMemoryError
                    || cause instanceof OverlappingFileLockException
                    || cause instanceof AccessDeniedException
                    || message.contains("Failed to lock")
                    || message.contains("Permission denied")
                    || message.contains("No space left")
                    || message.contains("Too many open files")) {
                return false;
            }
        }
        return true;
    }
}
