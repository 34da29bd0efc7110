package dev.tideline.bench.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/** Speaks just enough of PostgreSQL's protocol to log a client in, and then to answer it, ignore it or hang up. */
public final class FakeNode implements AutoCloseable {
    private static final int TLS_REQUEST_BYTES = 8;

    public interface Script {
        /** Rows of one column, or nothing to stay silent. It throws to hang up. */
        Optional<List<String>> answer(String sql) throws IOException;
    }

    private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());

    public FakeNode(Script script) throws IOException {
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Socket socket = server.accept();
                    Thread.startVirtualThread(() -> serve(socket, script));
                }
            } catch (IOException _) {
                // The test has closed the node.
            }
        });
    }

    public String host() {
        return "127.0.0.1:" + server.getLocalPort();
    }

    @Override
    public void close() throws IOException {
        server.close();
    }

    private static void serve(Socket socket, Script script) {
        try (socket) {
            DataInputStream in = new DataInputStream(socket.getInputStream());
            DataOutputStream out = new DataOutputStream(socket.getOutputStream());
            while (body(in).length + Integer.BYTES == TLS_REQUEST_BYTES) {
                out.write('N');
            }
            send(out, 'R', new byte[4]);
            send(out, 'K', new byte[8]);
            send(out, 'S', "server_version\u000015.0\0".getBytes(UTF_8));
            send(out, 'Z', new byte[] {'I'});
            while (in.read() == 'Q') {
                Optional<List<String>> rows = script.answer(new String(body(in), UTF_8));
                if (rows.isPresent()) {
                    for (String value : rows.get()) {
                        send(
                                out,
                                'D',
                                ByteBuffer.allocate(6 + value.length())
                                        .putShort((short) 1)
                                        .putInt(value.length())
                                        .put(value.getBytes(UTF_8))
                                        .array());
                    }
                    send(out, 'Z', new byte[] {'I'});
                }
            }
        } catch (IOException _) {
            // The client has gone, or the script has hung up.
        }
    }

    private static byte[] body(DataInputStream in) throws IOException {
        return in.readNBytes(in.readInt() - Integer.BYTES);
    }

    private static void send(DataOutputStream out, char type, byte[] body) throws IOException {
        out.write(type);
        out.writeInt(body.length + Integer.BYTES);
        out.write(body);
    }
}
