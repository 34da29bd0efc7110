package dev.tideline.columns.wire;

import java.util.Optional;

/** The bytes use a component, a subtype or a constant that this build does not have. A later build probably wrote them. */
public final class UnknownTagException extends MalformedException {
    private transient Object firstComponent;

    public UnknownTagException(String what) {
        super("This build does not know " + what + ", which a later build probably wrote");
    }

    /** That of the outermost record, if it could be read. In a message it says whom to tell. */
    public Optional<Object> firstComponent() {
        return Optional.ofNullable(firstComponent);
    }

    /** Each record calls this on the way out, with as many of its components as it has read. */
    UnknownTagException within(Object[] components) {
        firstComponent = components.length == 0 ? null : components[0];
        return this;
    }
}
