package dev.tideline.columns.wire;

/** Values are nested more deeply than a reader follows. The bytes may be hostile, or the plan of a very deep statement. */
public final class TooDeepException extends MalformedException {
    TooDeepException(String message) {
        super(message);
    }
}
