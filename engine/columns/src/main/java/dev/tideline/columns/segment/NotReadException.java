package dev.tideline.columns.segment;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;

/**
 * A read failed for a reason that says nothing about the file: the process had no descriptor, memory or permission
 * for it, or a later build wrote it. Such a failure meets every file at once, so taking it for damage would strike off a whole node's copies.
 */
public sealed class NotReadException extends IOException {
    /** The read was not tried, or not waited for, since another replica had better make it. */
    static final class SlowDiskException extends NotReadException {
        SlowDiskException() {
            super("its disk is far slower than others");
        }
    }

    NotReadException(IOException cause) {
        super(cause.getMessage(), cause);
    }

    NotReadException(String problem) {
        super(problem);
    }

    /** The failure itself if the file is to blame. Java gives no error numbers, and their texts depend on the locale. */
    static IOException unlessDamage(Path file, IOException failure) {
        boolean blameless = failure instanceof FileNotFoundException || failure instanceof AccessDeniedException
                ? mayBeThere(file)
                : String.valueOf(failure.getMessage()).contains("Cannot allocate memory");
        return blameless ? new NotReadException(failure) : failure;
    }

    /** Looking takes no descriptor. */
    private static boolean mayBeThere(Path file) {
        try {
            return Files.readAttributes(file, BasicFileAttributes.class).isRegularFile();
        } catch (IOException failure) {
            return failure instanceof AccessDeniedException;
        }
    }
}
