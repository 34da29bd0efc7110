package dev.tideline.server.wire;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hangs up on clients that do not take their rows, when nothing else will do. A session that is blocked in a write can
 * neither see a cancel nor let go of the batch in its hands, and that batch cannot spill.
 */
final class StalledClients {
    private static final Logger LOG = LoggerFactory.getLogger(StalledClients.class);
    private static final int LOOKS_BEFORE_STALLED = 2;

    /** A client that is only slow still gets its 57014. */
    private static final int LOOKS_AFTER_CANCEL = 8;

    /** Its methods are called from another thread than the session's. */
    interface Reader {
        long batchesSent();

        long bytesInHand();

        /** Whether it is sending rows, and has been cancelled or is out of time. */
        boolean isToStopSending();
    }

    final class Watch implements AutoCloseable {
        private final Reader reader;
        private final long user;
        private final Runnable hangUp;
        private long batchesSent;
        private int looksStill;
        private int looksCancelled;
        private long heldBytes;

        private Watch(Reader reader, long user, Runnable hangUp) {
            this.reader = reader;
            this.user = user;
            this.hangUp = hangUp;
        }

        private void look() {
            long sent = reader.batchesSent();
            looksStill = sent == batchesSent ? looksStill + 1 : 0;
            batchesSent = sent;
            heldBytes = looksStill >= LOOKS_BEFORE_STALLED ? reader.bytesInHand() : 0;
            looksCancelled = reader.isToStopSending() ? looksCancelled + 1 : 0;
            if (looksCancelled >= LOOKS_AFTER_CANCEL) {
                end("its statement is to stop");
            }
        }

        private void end(String why) {
            LOG.warn("Hung up on a client that does not take its rows, since {}", why);
            close();
            hangUp.run();
        }

        @Override
        public void close() {
            watched.remove(this);
        }
    }

    private final long mostBytes;
    private final Set<Watch> watched = ConcurrentHashMap.newKeySet();

    /** @param mostBytes what all stalled clients together may hold */
    StalledClients(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    Watch watch(Reader reader, long user, Runnable hangUp) {
        Watch watch = new Watch(reader, user, hangUp);
        watched.add(watch);
        return watch;
    }

    /** Call it once a second, on one thread. The user who holds most loses its largest connections first. */
    void look() {
        watched.forEach(Watch::look);
        while (heldBytes(List.copyOf(watched)) > mostBytes) {
            Map<Long, List<Watch>> byUser = watched.stream().collect(Collectors.groupingBy(watch -> watch.user));
            byUser.values().stream()
                    .max(Comparator.comparingLong(StalledClients::heldBytes))
                    .flatMap(own -> own.stream().max(Comparator.comparingLong(watch -> watch.heldBytes)))
                    .ifPresent(largest -> largest.end("such clients hold too much memory"));
        }
    }

    private static long heldBytes(List<Watch> watches) {
        return watches.stream().mapToLong(watch -> watch.heldBytes).sum();
    }
}
