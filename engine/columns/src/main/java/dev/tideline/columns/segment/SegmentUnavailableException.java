package dev.tideline.columns.segment;

/** This node's copy of a segment is missing or damaged. Another replica may still have it. */
public final class SegmentUnavailableException extends RuntimeException {
    public SegmentUnavailableException(String message) {
        super(message);
    }

    public SegmentUnavailableException(String message, Throwable cause) {
        super(message, cause);
    }

    /** Whether the copy is sound, and was only refused for its disk's slowness. */
    public boolean isOnlySlow() {
        return getCause() instanceof NotReadException.SlowDiskException;
    }
}
