package dev.tideline.server;

import dev.tideline.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets a drill cut a node's links with no rights over the network. The property names a file of numbers: the least size of
 * a message that is lost, and then the nodes from which it is. With no such file, none is lost.
 */
public final class DrilledLinks {
    public static final String PROPERTY = "tideline.lostMessages";

    private static final long POLL_NANOS = 100_000_000;

    private DrilledLinks() {}

    static void followIfAsked(Transport transport) {
        String file = System.getProperty(PROPERTY);
        if (file != null) {
            Thread.ofPlatform().name("drilled-links").daemon().start(() -> {
                while (true) {
                    List<Integer> numbers = read(Path.of(file));
                    transport.ignore(numbers.subList(1, numbers.size())::contains, numbers.getFirst());
                    LockSupport.parkNanos(POLL_NANOS);
                }
            });
        }
    }

    private static List<Integer> read(Path file) {
        try {
            return Arrays.stream(Files.readString(file).strip().split(" "))
                    .map(Integer::valueOf)
                    .toList();
        } catch (NoSuchFileException _) {
            return List.of(0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
