package dev.tideline.columns.spill;

import java.io.IOException;

/** Spilled rows could not be read back. The work that wrote them is lost, but can be done again, here or elsewhere. */
public final class SpillLostException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public SpillLostException(IOException cause) {
        super(cause.getMessage(), cause);
    }
}
