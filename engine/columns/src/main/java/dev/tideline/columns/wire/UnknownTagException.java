package dev.tideline.columns.wire;

/** The bytes use a component, a subtype or a constant that this build does not have. A later build probably wrote them. */
public final class UnknownTagException extends MalformedException {
    public UnknownTagException(String what) {
        super("This build does not know " + what + ", which a later build probably wrote");
    }
}
