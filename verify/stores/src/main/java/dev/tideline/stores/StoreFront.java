package dev.tideline.stores;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Stands before an HTTP server, counts its traffic, and makes it slow, throttling or unreliable on request. */
public final class StoreFront implements AutoCloseable {
    private static final Pattern LENGTH = Pattern.compile("(?im)^content-length: *(\\d+)");
    private static final String SLOW_DOWN = "<Error><Code>SlowDown</Code></Error>";

    /** What becomes of a request. */
    public enum Fate {
        SERVED,
        THROTTLED,
        DROPPED,
        DENIED
    }

    /** It may block, which makes the request slow. */
    public interface Policy {
        /** Takes the request's first line. */
        Fate of(long number, String request) throws InterruptedException;
    }

    private final ServerSocket listener = new ServerSocket(0, 1024, InetAddress.getLoopbackAddress());
    private final int serverPort;
    private final AtomicLong requests = new AtomicLong();
    private final AtomicLong bytesServed = new AtomicLong();
    private volatile Policy policy = (_, _) -> Fate.SERVED;

    StoreFront(int serverPort) throws IOException {
        this.serverPort = serverPort;
        Thread.startVirtualThread(this::accept);
    }

    int port() {
        return listener.getLocalPort();
    }

    public void follow(Policy policy) {
        this.policy = policy;
    }

    public void heal() {
        follow((_, _) -> Fate.SERVED);
    }

    public long requests() {
        return requests.get();
    }

    public long bytesServed() {
        return bytesServed.get();
    }

    private void accept() {
        try {
            while (true) {
                Socket client = listener.accept();
                Thread.startVirtualThread(() -> passRequests(client));
            }
        } catch (IOException _) {
            // It was closed.
        }
    }

    private void passRequests(Socket client) {
        try (client;
                Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort)) {
            client.setTcpNoDelay(true);
            server.setTcpNoDelay(true);
            Thread.startVirtualThread(() -> passAnswers(server, client));
            InputStream in = new BufferedInputStream(client.getInputStream());
            while (true) {
                String head = head(in);
                Matcher length = LENGTH.matcher(head);
                byte[] body = in.readNBytes(length.find() ? Integer.parseInt(length.group(1)) : 0);
                switch (policy.of(requests.getAndIncrement(), head.substring(0, head.indexOf('\r')))) {
                    case SERVED -> {
                        server.getOutputStream().write(head.getBytes(ISO_8859_1));
                        server.getOutputStream().write(body);
                    }
                    case THROTTLED ->
                        client.getOutputStream()
                                .write(("HTTP/1.1 503 Slow Down\r\nContent-Length: " + SLOW_DOWN.length() + "\r\n\r\n"
                                                + SLOW_DOWN)
                                        .getBytes(ISO_8859_1));
                    case DENIED ->
                        client.getOutputStream()
                                .write("HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n".getBytes(ISO_8859_1));
                    case DROPPED -> client.close();
                }
            }
        } catch (IOException | InterruptedException _) {
            // One side hung up.
        }
    }

    private static String head(InputStream in) throws IOException {
        StringBuilder head = new StringBuilder();
        while (head.indexOf("\r\n\r\n", head.length() - 4) < 0) {
            int next = in.read();
            if (next < 0) {
                throw new EOFException();
            }
            head.append((char) next);
        }
        return head.toString();
    }

    private void passAnswers(Socket server, Socket client) {
        try (client) {
            byte[] buffer = new byte[1 << 16];
            for (int count = server.getInputStream().read(buffer);
                    count >= 0;
                    count = server.getInputStream().read(buffer)) {
                bytesServed.addAndGet(count);
                client.getOutputStream().write(buffer, 0, count);
            }
        } catch (IOException _) {
            // One side hung up.
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }
}
