package dev.tideline.bench.formats.positional;

/** The bytes are not an encoding of what was expected. */
public final class MalformedException extends RuntimeException {
    public MalformedException(String message) {
        super(message);
    }

    public MalformedException(String message, Throwable cause) {
        super(message, cause);
    }
}
