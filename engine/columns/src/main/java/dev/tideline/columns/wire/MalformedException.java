package dev.tideline.columns.wire;

/** The bytes are not an encoding of what was expected. */
public sealed class MalformedException extends RuntimeException permits UnknownTagException, TooDeepException {
    public MalformedException(String message) {
        super(message);
    }

    public MalformedException(String message, Throwable cause) {
        super(message, cause);
    }
}
