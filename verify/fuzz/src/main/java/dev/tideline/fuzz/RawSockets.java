package dev.tideline.fuzz;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;

final class RawSockets {
    static final int PATIENCE_MILLIS = 30_000;
    private static final int ENOUGH_BYTES = 1 << 20;

    private RawSockets() {}

    /** Says its piece, and returns what it hears until the node hangs up. A node that does not is hanging. */
    static byte[] exchange(int port, byte[] request) throws IOException {
        var reply = new ByteArrayOutputStream();
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.setSoTimeout(PATIENCE_MILLIS);
            // Thousands of connections a second must not each leave a port waiting.
            socket.setSoLinger(true, 0);
            try {
                socket.getOutputStream().write(request);
                socket.shutdownOutput();
                byte[] buffer = new byte[8192];
                for (int count;
                        reply.size() < ENOUGH_BYTES
                                && (count = socket.getInputStream().read(buffer)) > 0; ) {
                    reply.write(buffer, 0, count);
                }
            } catch (SocketException _) {
                // It hung up with some of the request unread.
            }
        }
        return reply.toByteArray();
    }
}
