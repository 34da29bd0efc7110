package dev.tideline.transport;

import dev.tideline.transport.tls.Credentials;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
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
            var out = new BufferedOutputStream(socket.getOutputStream());
            out.write(new Hello(cluster, Hello.STRANGER, Hello.STRANGER, 0, Lane.URGENT, 0).frame());
            out.write(FrameHeader.frame(question));
            out.flush();
            var in = new DataInputStream(socket.getInputStream());
            byte[] prefix = new byte[FrameHeader.BYTES];
            in.readFully(prefix);
            FrameHeader header = FrameHeader.decode(prefix, Hello.MAX_BYTES);
            byte[] answer = new byte[header.length()];
            in.readFully(answer);
            header.verify(answer);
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
