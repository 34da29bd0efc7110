package dev.tideline.acceptance.handover;

import dev.tideline.cli.client.Connections;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicInteger;

/** Stands before a node, and breaks a connection at a chosen message. To a client that is the node's death, at no cost of a restart. */
final class CuttingRelay implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final int nodePort;
    private final Cut cut;

    /** The next cut, which several relays share, since a client may be on any of them. */
    static final class Cut {
        private final AtomicInteger messagesLeft = new AtomicInteger(-1);
        private volatile Runnable action = () -> {};

        /** Only the messages of replies to statements count. The next is sent in part. */
        void after(int messages, Runnable justBefore) {
            action = justBefore;
            messagesLeft.set(messages);
        }

        /** Says whether the last one was made. */
        boolean cancel() {
            return messagesLeft.getAndSet(-1) < 0;
        }
    }

    CuttingRelay(String nodeUrl, Cut cut) throws IOException {
        this.nodePort = Connections.port(Connections.parse(nodeUrl));
        this.cut = cut;
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Socket client = listener.accept();
                    Thread.startVirtualThread(() -> relay(client));
                }
            } catch (IOException _) {
                // It has been closed.
            }
        });
    }

    String url() {
        return "postgresql://tideline@127.0.0.1:" + listener.getLocalPort() + "/tideline?sslmode=disable";
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void relay(Socket client) {
        try (client;
                Socket node = new Socket(InetAddress.getLoopbackAddress(), nodePort)) {
            client.setTcpNoDelay(true);
            node.setTcpNoDelay(true);
            Thread.startVirtualThread(() -> {
                try (node) {
                    client.getInputStream().transferTo(node.getOutputStream());
                } catch (IOException _) {
                    // Either end has gone.
                }
            });
            var in = new DataInputStream(new BufferedInputStream(node.getInputStream()));
            var out = new DataOutputStream(new BufferedOutputStream(client.getOutputStream()));
            for (boolean inReply = false; ; ) {
                int type = in.readUnsignedByte();
                byte[] body = in.readNBytes(in.readInt() - Integer.BYTES);
                inReply |= "12TDCH".indexOf(type) >= 0;
                out.write(type);
                out.writeInt(body.length + Integer.BYTES);
                if (inReply && body.length > 0 && cut.messagesLeft.getAndUpdate(left -> Math.max(-1, left - 1)) == 0) {
                    cut.action.run();
                    out.flush();
                    return;
                }
                out.write(body);
                inReply &= type != 'Z';
                if (in.available() == 0) {
                    out.flush();
                }
            }
        } catch (IOException _) {
            // Either end has gone.
        }
    }
}
