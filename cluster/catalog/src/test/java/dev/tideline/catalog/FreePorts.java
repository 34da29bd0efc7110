package dev.tideline.catalog;

import dev.tideline.transport.Address;
import java.io.IOException;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** Ports below the range that outgoing connections take, never the same one twice. */
public final class FreePorts {
    private static final AtomicInteger NEXT =
            new AtomicInteger(ThreadLocalRandom.current().nextInt(16_100, 16_700));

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
