package dev.tideline.server.wire;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A connection until its login: whether it is encrypted, and what it came for. */
public final class StartUp implements AutoCloseable {
    private static final int VERSION_3 = 3 << 16;
    private static final int CANCEL_REQUEST = 80877102;
    private static final int TLS_REQUEST = 80877103;
    private static final int GSS_REQUEST = 80877104;

    public sealed interface Purpose {}

    public record Cancel(long key) implements Purpose {}

    public record Start(Map<String, String> parameters) implements Purpose {}

    private final Optional<ClientTls> tls;
    private Socket socket;
    private MessageReader in;
    private MessageWriter out;
    private boolean encrypted;

    public StartUp(Socket socket, Optional<ClientTls> tls) throws IOException {
        this.tls = tls;
        use(socket);
    }

    public MessageReader in() {
        return in;
    }

    public MessageWriter out() {
        return out;
    }

    /** A browser gets no further than the first length: "POST" and "GET " are both far too large. */
    public Purpose read() throws IOException {
        if (tls.isPresent() && in.takeTlsStart().orElse(null) instanceof InputStream start) {
            use(tls.get().encryptDirectly(socket, start));
            encrypted = true;
        }
        WireMessage message = in.nextInHandshake(false);
        int code = message.int32();
        for (int asked = 0; asked < 2 && !encrypted && (code == TLS_REQUEST || code == GSS_REQUEST); asked++) {
            if (code == TLS_REQUEST && tls.isPresent()) {
                encrypt();
            } else {
                out.sendByte('N');
            }
            message = in.nextInHandshake(false);
            code = message.int32();
        }
        if (code == CANCEL_REQUEST) {
            // Most clients send this in the clear. Its key is random, and can only stop one session's statement.
            return new Cancel((long) message.int32() << 32 | Integer.toUnsignedLong(message.int32()));
        }
        if (code >> 16 != VERSION_3 >> 16) {
            throw SqlException.notSupported("Protocol version " + (code >>> 16));
        }
        if (tls.isPresent() && !encrypted) {
            throw new SqlException(
                    SqlState.INVALID_AUTHORIZATION, "This node needs TLS. Connect with sslmode=require.");
        }
        return new Start(parameters(message, code));
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private void encrypt() throws IOException {
        if (in.hasBytesReady()) {
            throw new ProtocolException("unencrypted data followed the request for TLS");
        }
        out.sendByte('S');
        use(tls.orElseThrow().encrypt(socket));
        encrypted = true;
    }

    private void use(Socket next) throws IOException {
        socket = next;
        in = new MessageReader(next);
        out = new MessageWriter(next.getOutputStream());
    }

    private Map<String, String> parameters(WireMessage message, int version) {
        Map<String, String> parameters = new LinkedHashMap<>();
        List<String> extensions = new ArrayList<>();
        for (String name = message.string(); !name.isEmpty(); name = message.string()) {
            String value = message.string();
            if (name.startsWith("_pq_.") && !name.equals(Memento.EXTENSION)) {
                extensions.add(name);
            } else {
                parameters.put(name, value);
            }
        }
        if (version != VERSION_3 || !extensions.isEmpty()) {
            out.begin('v').int32(VERSION_3).int32(extensions.size());
            extensions.forEach(out::string);
            out.end();
        }
        return parameters;
    }
}
