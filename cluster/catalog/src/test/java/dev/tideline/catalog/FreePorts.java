package dev.tideline.catalog;

import dev.tideline.transport.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.atomic.AtomicInteger;

/** Ports below the range that outgoing connections take, never the same one twice. */
public final class FreePorts {
    /** On a loopback address of this process's own, since another run of the tests would take the port of a node that is down. */
    private static final String HOST = hostOf(ProcessHandle.current().pid());

    private static final AtomicInteger NEXT = new AtomicInteger(16_100);

    private FreePorts() {}

    public static Address address() {
        while (true) {
            try (var socket = new ServerSocket(NEXT.getAndIncrement(), 1, InetAddress.ofLiteral(HOST))) {
                return new Address(HOST, socket.getLocalPort());
            } catch (IOException taken) {
                // Try the next.
            }
        }
    }

    private static String hostOf(long process) {
        return "127.%d.%d.%d".formatted(1 + (process >> 16), process >> 8 & 255, process & 255);
    }
}
