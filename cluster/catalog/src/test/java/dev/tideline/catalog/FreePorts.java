package dev.tideline.catalog;

import dev.tideline.transport.Address;
import java.io.IOException;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** Ports below the range that outgoing connections take, never the same one twice. Each test process has its own. */
public final class FreePorts {
    private static final AtomicInteger NEXT = new AtomicInteger(14_100
            + 2000 * (Integer.parseInt(System.getProperty("fork", "1")) % 8)
            + ThreadLocalRandom.current().nextInt(600));

    private FreePorts() {}

    public static Address address() {
        while (true) {
            try (var socket = new ServerSocket(NEXT.getAndIncrement())) {
                return new Address("127.0.0.1", socket.getLocalPort());
            } catch (IOException taken) {
                // Try the next.
            }
        }
    }
}
