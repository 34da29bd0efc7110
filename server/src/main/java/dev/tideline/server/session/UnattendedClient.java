package dev.tideline.server.session;

import dev.tideline.sql.Statement;
import java.io.InputStream;
import java.util.function.BooleanSupplier;

/** The client of a session that a node runs for itself. */
public record UnattendedClient(BooleanSupplier isOver) implements Client {
    @Override
    public void flushRows() {}

    @Override
    public void notice(String message) {}

    @Override
    public boolean hasGone() {
        return isOver.getAsBoolean();
    }

    @Override
    public InputStream copyIn(int columns, boolean binary, Interruption interruption) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long copyOut(Rows rows, Statement.CopyFormat format) {
        throw new UnsupportedOperationException();
    }
}
