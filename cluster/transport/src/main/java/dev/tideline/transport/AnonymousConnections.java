package dev.tideline.transport;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A port's connections on which nobody has logged in. Refusing new ones when there are too many would let idle sockets
 * shut the port, so the newcomer always gets in, and the oldest from the most crowded address is closed. Thread-safe.
 */
public final class AnonymousConnections {
    private static final Logger LOG = LoggerFactory.getLogger(AnonymousConnections.class);

    private final int most;
    private final Map<Closeable, InetAddress> addresses = new HashMap<>();
    private final Map<InetAddress, SequencedSet<Closeable>> oldestFirst = new HashMap<>();

    public AnonymousConnections(int most) {
        this.most = most;
    }

    public void add(Closeable connection, InetAddress from) {
        Closeable displaced = displace(connection, from);
        try {
            if (displaced != null) {
                displaced.close();
            }
        } catch (IOException failure) {
            LOG.debug("Could not close an idle connection: {}", failure.toString());
        }
    }

    /** For one that has logged in, or ended. */
    public synchronized void remove(Closeable connection) {
        InetAddress from = addresses.remove(connection);
        if (from != null) {
            oldestFirst.get(from).remove(connection);
            oldestFirst.remove(from, Collections.emptySet());
        }
    }

    private synchronized Closeable displace(Closeable connection, InetAddress from) {
        Closeable displaced = null;
        if (addresses.size() >= most) {
            displaced = Collections.max(oldestFirst.values(), Comparator.comparingInt(SequencedSet::size))
                    .getFirst();
            remove(displaced);
        }
        addresses.put(connection, from);
        oldestFirst.computeIfAbsent(from, _ -> new LinkedHashSet<>()).add(connection);
        return displaced;
    }
}
