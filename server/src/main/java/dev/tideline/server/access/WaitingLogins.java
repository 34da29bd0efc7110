package dev.tideline.server.access;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.transport.AnonymousConnections;
import java.io.Closeable;
import java.net.InetAddress;
import java.util.function.Supplier;

/**
 * Logins that wait, for their turn or for the catalog. Each holds a thread, even after its connection has been closed, so
 * they are bounded as connections are: a newcomer displaces the oldest from the most crowded address.
 */
final class WaitingLogins {
    private static final int MOST = 1000;

    private final AnonymousConnections waiting = new AnonymousConnections(MOST);

    /** @param wait ends with a {@link SqlException} if its thread is interrupted */
    <T> T await(InetAddress from, Supplier<T> wait) {
        Waiter waiter = new Waiter();
        waiting.add(waiter, from);
        try {
            return wait.get();
        } catch (SqlException e) {
            throw waiter.isDisplaced()
                    ? new SqlException(SqlState.RESOURCE_LIMIT, "Too many logins are waiting. Try again.")
                    : e;
        } finally {
            waiting.remove(waiter);
            waiter.leave();
        }
    }

    private static final class Waiter implements Closeable {
        private Thread thread = Thread.currentThread();
        private boolean displaced;

        @Override
        public synchronized void close() {
            if (thread != null) {
                displaced = true;
                thread.interrupt();
            }
        }

        synchronized boolean isDisplaced() {
            return displaced;
        }

        synchronized void leave() {
            thread = null;
            if (displaced) {
                Thread.interrupted();
            }
        }
    }
}
