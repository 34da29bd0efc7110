package dev.tideline.server.wire;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Knows which clients are being answered, or have writes to commit, so that a node can stop between their transactions. */
public final class BusyClients {
    private final Set<ConnectionHandler> inside = new HashSet<>();
    private volatile boolean closed;

    synchronized void enter(ConnectionHandler connectionHandler) {
        if (closed && !inside.contains(connectionHandler)) {
            throw new SqlException(
                    SqlState.SHUTTING_DOWN, "This node is stopping, and did not run the statement. Try another.");
        }
        inside.add(connectionHandler);
    }

    synchronized void leave(ConnectionHandler connectionHandler) {
        if (inside.remove(connectionHandler) && closed) {
            notifyAll();
        }
    }

    boolean isClosed() {
        return closed;
    }

    /** Lets nobody else in, and waits for those inside. Returns how many are still there when patience ends. */
    public synchronized int close(Duration patience) throws InterruptedException {
        closed = true;
        long deadline = System.nanoTime() + patience.toNanos();
        while (!inside.isEmpty() && deadline - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
        }
        return inside.size();
    }
}
