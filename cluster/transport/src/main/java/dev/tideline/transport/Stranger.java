package dev.tideline.transport;

import dev.tideline.transport.tls.Credentials;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** How a node that has no number yet, and so no transport, asks a member one short question. */
public final class Stranger {
    private Stranger() {}

    public static byte[] ask(
            String cluster, Optional<Credentials> credentials, Address member, byte[] question, Duration timeout)
            throws IOException {
        try (Socket socket = credentials.isPresent() ? secured(credentials.get()) : new Socket()) {
            socket.connect(member.resolve(), (int) Sockets.CONNECT_TIMEOUT.toMillis());
            socket.setSoTimeout((int) timeout.toMillis());
            var out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
            byte[] hello = new Hello(cluster, Hello.STRANGER, Hello.STRANGER, 0, false).encode();
            for (byte[] frame : List.of(hello, question)) {
                out.writeInt(frame.length);
                out.writeByte(0);
                out.write(frame);
            }
            out.flush();
            var in = new DataInputStream(socket.getInputStream());
            int length = in.readInt();
            in.readByte();
            if (length < 0 || length > Hello.MAX_BYTES) {
                throw new IOException(member + " sent a frame of " + length + " bytes");
            }
            byte[] answer = new byte[length];
            in.readFully(answer);
            return answer;
        }
    }

    private static Socket secured(Credentials credentials) throws IOException {
        return credentials
                .toNodes()
                .context(credentials.peers())
                .getSocketFactory()
                .createSocket();
    }
}
