package dev.tideline.acceptance.clients;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.SharedCluster;
import dev.tideline.cli.Loader;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Type;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Which failures make a {@link Loader} try again, and what it says when it gives up. */
class LoaderFailuresTest extends SharedCluster {
    private static final Batch ROW = Batch.ofRows(List.of(Type.BIGINT), List.of(List.of(1L)));
    private static final byte[] COPY_DONE = {'c', 0, 0, 0, 4};

    @Test
    void aNodeThatIsStoppingOrStartingIsNoReasonToGiveUp() throws Exception {
        CLUSTER.execute(0, "CREATE TABLE persisted (x BIGINT)");
        Iterator<String> states = List.of("57P01", "57P03").iterator();
        new Loader(CLUSTER.url(1)).load("persisted", out -> {
            if (states.hasNext()) {
                throw new UncheckedIOException(new IOException(new SQLException("as if from the node", states.next())));
            }
            out.accept(ROW);
        });
        assertThat(CLUSTER.query(2, "SELECT x FROM persisted")).containsExactly("1");
    }

    @Test
    void aFileThatFailsInTheRepeatDoesNotHideThatTheLoadMayBeSaved() throws Exception {
        CLUSTER.execute(0, "CREATE TABLE doubted (x BIGINT)");
        try (var listener = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
            Thread.startVirtualThread(() -> relay(listener, COPY_DONE));
            Loader loader = new Loader("postgresql://tideline@127.0.0.1:" + listener.getLocalPort() + "/tideline");
            AtomicInteger attempts = new AtomicInteger();
            assertFails(
                    "40003",
                    () -> loader.load("doubted", out -> {
                        if (attempts.incrementAndGet() > 1) {
                            throw new IOException("The file has gone.");
                        }
                        out.accept(ROW);
                    }));
        }
    }

    @Test
    void aMadeUpIdThatIsAlreadySavedMeansSuccessThoughTheFileHasGrown() throws Exception {
        CLUSTER.execute(0, "CREATE TABLE grown_file (x BIGINT)");
        try (var listener = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
            Thread.startVirtualThread(() -> relay(listener, "COPY 1".getBytes(StandardCharsets.UTF_8)));
            Loader loader = new Loader("postgresql://tideline@127.0.0.1:" + listener.getLocalPort() + "/tideline");
            AtomicInteger attempts = new AtomicInteger();
            long saved = loader.load(
                    "grown_file",
                    out -> Collections.nCopies(attempts.incrementAndGet(), ROW).forEach(out));
            assertThat(attempts).hasValue(2);
            assertThat(saved).isOne();
        }
        assertThat(CLUSTER.query(2, "SELECT x FROM grown_file")).containsExactly("1");
    }

    /** Cuts a connection when the marker passes. */
    private static void relay(ServerSocket listener, byte[] marker) {
        try {
            while (true) {
                Socket client = listener.accept();
                Socket node = new Socket(
                        InetAddress.getLoopbackAddress(), CLUSTER.local().sqlPort(1));
                Thread.startVirtualThread(() -> passUntil(marker, client, node));
                Thread.startVirtualThread(() -> passUntil(marker, node, client));
            }
        } catch (IOException _) {
            // The test is over.
        }
    }

    /** Looks at each byte, so that it does not matter how they are cut into packets. */
    private static void passUntil(byte[] marker, Socket from, Socket to) {
        try (from;
                to) {
            byte[] last = new byte[marker.length];
            for (int next;
                    (next = from.getInputStream().read()) >= 0;
                    to.getOutputStream().write(next)) {
                System.arraycopy(last, 1, last, 0, last.length - 1);
                last[last.length - 1] = (byte) next;
                if (Arrays.equals(last, marker)) {
                    return;
                }
            }
        } catch (IOException _) {
            // The other direction has ended.
        }
    }
}
