package dev.tideline.cli.client;

import dev.tideline.server.wire.WireMessage;
import java.sql.SQLException;

/** Messages to and from a session, on one node or on several in turn. It throws once the session is lost. */
interface MessagePipe {
    /** It need not be flushed if more follows at once. */
    void send(WireMessage message, boolean flush) throws SQLException;

    WireMessage next() throws SQLException;

    /** Gives up whatever is under way. From any thread. */
    void hangUp();
}
