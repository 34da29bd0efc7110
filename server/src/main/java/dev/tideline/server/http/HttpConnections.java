package dev.tideline.server.http;

import com.sun.net.httpserver.HttpExchange;
import dev.tideline.transport.AnonymousConnections;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;

/** HTTP logs in for each request, so a connection counts as anonymous except while a user's request is being served. */
final class HttpConnections implements Connection.Listener {
    private record Open(InetSocketAddress peer, EndPoint socket) {}

    private final AnonymousConnections anonymous;
    private final Map<Connection, Open> open = new ConcurrentHashMap<>();
    private final Map<SocketAddress, Open> byPeer = new ConcurrentHashMap<>();

    HttpConnections(int mostAnonymous) {
        anonymous = new AnonymousConnections(mostAnonymous);
    }

    @Override
    public void onOpened(Connection connection) {
        if (connection.getEndPoint().getRemoteSocketAddress() instanceof InetSocketAddress peer) {
            Open opened = new Open(peer, connection.getEndPoint());
            open.put(connection, opened);
            byPeer.put(peer, opened);
            anonymous.add(opened.socket(), peer.getAddress());
        }
    }

    @Override
    public void onClosed(Connection connection) {
        if (open.remove(connection) instanceof Open closed) {
            byPeer.remove(closed.peer(), closed);
            anonymous.remove(closed.socket());
        }
    }

    /** Keeps the request's connection from being displaced, until the result is run. */
    Runnable protect(HttpExchange exchange) {
        Open used = byPeer.get(exchange.getRemoteAddress());
        if (used == null) {
            return () -> {};
        }
        anonymous.remove(used.socket());
        return () -> {
            if (used.socket().isOpen()) {
                anonymous.add(used.socket(), used.peer().getAddress());
            }
        };
    }
}
