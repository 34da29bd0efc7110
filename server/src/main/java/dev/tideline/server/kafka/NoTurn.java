package dev.tideline.server.kafka;

/** A consumer was refused a large answer, and is of no more use. Its reader must wait for a {@link FetchTurn}, and begin again. */
public final class NoTurn extends RuntimeException {
    private static final long serialVersionUID = 1;

    NoTurn() {
        super(null, null, false, false);
    }
}
