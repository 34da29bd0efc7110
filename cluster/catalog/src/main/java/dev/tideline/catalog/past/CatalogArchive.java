package dev.tideline.catalog.past;

import dev.tideline.catalog.copy.LocalCatalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.History;
import dev.tideline.catalog.state.Member;
import dev.tideline.catalog.state.Retirements;
import dev.tideline.catalog.state.SoughtVersion;
import dev.tideline.columns.Droppable;
import dev.tideline.columns.Heap;
import dev.tideline.columns.wire.Codec;
import dev.tideline.transport.Calls;
import dev.tideline.transport.Channel;
import dev.tideline.transport.Transport;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records the catalog's versions if this node votes, and makes any of them again from whichever node has it. Thread-safe. */
public final class CatalogArchive implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogArchive.class);
    private static final Channel CHANNEL = Channel.bulk(72);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final long RECORD_EVERY_MILLIS = 500;
    private static final int PIECE_BYTES = 2 << 20;
    private static final int ROUNDS = 3;
    private static final Codec<Question> QUESTIONS = Codec.of(Question.class);
    private static final Codec<ArchiveFile> FILES = Codec.of(ArchiveFile.class);

    sealed interface Question {}

    /** The answer is the last file that begins no later. */
    record Find(SoughtVersion point) implements Question {}

    record Read(ArchiveFile file, long offset) implements Question {}

    private record Offer(int node, @Nullable ArchiveFile file) {}

    private interface Reader<T> {
        /** Empty if that file will not do. */
        Optional<T> read(InputStream file) throws IOException;
    }

    private record Made(SoughtVersion point, History history) {}

    private final int self;
    private final LocalCatalog copy;
    private final IntPredicate isUp;
    private final ArchiveFolder folder;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("catalog-archive").daemon().factory());
    private final Calls calls;

    /** The version that opened the window, until it is recorded. A commit may follow it at once. */
    private final AtomicReference<@Nullable History> opening = new AtomicReference<>();

    private final AtomicBoolean isDue = new AtomicBoolean();

    /** People ask about one point again and again. */
    private final Droppable<AtomicReference<@Nullable Made>> lastMade = new Droppable<>();

    public CatalogArchive(Path directory, Transport transport, LocalCatalog copy, IntPredicate isUp) {
        this.self = transport.self();
        this.copy = copy;
        this.isUp = isUp;
        this.folder = new ArchiveFolder(directory, copy);
        this.calls = new Calls(
                transport,
                CHANNEL,
                (_, bytes) -> CompletableFuture.supplyAsync(() -> answer(QUESTIONS.decode(bytes)), thread));
        copy.onChange(() -> {
            History now = copy.history();
            if (now.state().oldestKept() == now.version()) {
                opening.set(now);
            }
            if (now.state().oldestKept() <= now.version()
                    && now.state().voters().contains(self)
                    && !thread.isShutdown()
                    && !isDue.getAndSet(true)) {
                thread.execute(() -> {
                    isDue.set(false);
                    tend();
                });
            }
        });
        copy.beforeSnapshot(this::tendAndSync);
        var _ = thread.scheduleWithFixedDelay(
                this::tendAndSync, RECORD_EVERY_MILLIS, RECORD_EVERY_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Blocks. Empty if no node that is up has recorded it. A time after {@code latest} gives about that version. */
    public Optional<CatalogState> at(SoughtVersion point, long latest) throws InterruptedException {
        AtomicReference<@Nullable Made> last = lastMade.get(AtomicReference::new);
        Made made = last.get();
        if (made != null && made.point().equals(point)) {
            return Optional.of(made.history().state());
        }
        Optional<History> found =
                search(point, in -> ArchiveFile.replay(in, point, latest).filter(this::isOurs));
        found.filter(history -> history.version() < latest).ifPresent(history -> last.set(new Made(point, history)));
        return found.map(History::state);
    }

    /** As far as one file goes, and no further than {@code latest}. Blocks. Empty if no node that is up has recorded the next version. */
    public Optional<Retirements> retiredAfter(long version, long latest) throws InterruptedException {
        return search(SoughtVersion.exactly(version), in -> {
            List<Retirements.RetiredFile> files = new ArrayList<>();
            return ArchiveFile.replay(in, SoughtVersion.exactly(latest), latest, (before, after) -> {
                        if (after.version() > version) {
                            files.addAll(Retirements.between(before.state(), after.state()));
                        }
                    })
                    .map(ArchiveFile.Replayed::history)
                    .filter(reached -> reached.version() > version && isOurs(reached))
                    .map(reached -> new Retirements(files, reached.version()));
        });
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }

    private boolean isOurs(History past) {
        return copy.history().lineage().holds(past.tip());
    }

    private <T> Optional<T> search(SoughtVersion point, Reader<T> reader) throws InterruptedException {
        for (int round = 1; round <= ROUNDS; round++) {
            CatalogState state = copy.state();
            // The others may have been voters then.
            Stream<Integer> nodes = round < ROUNDS
                    ? state.voters().stream()
                    : state.members().stream().map(Member::number);
            Optional<T> found = search(nodes.filter(isUp::test).toList(), point, reader);
            if (found.isPresent()) {
                return found;
            }
        }
        return Optional.empty();
    }

    /** The quickest to answer is read first. */
    private <T> Optional<T> search(List<Integer> nodes, SoughtVersion point, Reader<T> reader)
            throws InterruptedException {
        BlockingQueue<Offer> offers = new LinkedBlockingQueue<>();
        for (int node : nodes) {
            var _ = ask(node, new Find(point))
                    .thenApply(FILES::decode)
                    .handle((file, _) -> offers.add(new Offer(node, file)));
        }
        for (int left = nodes.size(); left > 0; left--) {
            Offer offer = offers.take();
            ArchiveFile file = offer.file();
            if (file != null) {
                try (InputStream in = new RemoteFile(offer.node(), file)) {
                    Optional<T> found = reader.read(in);
                    if (found.isPresent()) {
                        return found;
                    }
                } catch (IOException failure) {
                    LOG.debug("Node {} did not give {}: {}", offer.node(), file.name(), failure.toString());
                }
            }
        }
        return Optional.empty();
    }

    private void tendAndSync() {
        try {
            if (!thread.isShutdown()) {
                tend();
                folder.sync();
            }
        } catch (IOException failure) {
            LOG.debug("Postponed syncing the catalog's past", failure);
        }
    }

    private synchronized void tend() {
        try {
            if (isUp.test(self)) {
                History start = opening.getAndSet(null);
                History now = copy.history();
                folder.forget(now.state());
                if (now.state().oldestKept() <= now.version()
                        && now.state().voters().contains(self)) {
                    folder.record(start == null ? now : start);
                }
            }
        } catch (IOException | RuntimeException failure) {
            LOG.debug("Postponed recording the catalog's past", failure);
        } catch (OutOfMemoryError shortage) {
            Heap.survive(shortage);
        }
    }

    private byte[] answer(Question question) {
        try {
            return switch (question) {
                case Find(SoughtVersion point) -> {
                    tend();
                    yield FILES.encode(folder.files().stream()
                            .takeWhile(file -> !file.beginsAfter(point))
                            .toList()
                            .getLast());
                }
                case Read(ArchiveFile file, long offset) -> folder.read(file, offset, PIECE_BYTES);
            };
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private CompletableFuture<byte[]> ask(int node, Question question) {
        return calls.call(node, QUESTIONS.encode(question), TIMEOUT);
    }

    private final class RemoteFile extends InputStream {
        private final int node;
        private final ArchiveFile file;
        private InputStream piece = InputStream.nullInputStream();
        private long offset;

        RemoteFile(int node, ArchiveFile file) {
            this.node = node;
            this.file = file;
        }

        @Override
        public int read() throws IOException {
            return piece().read();
        }

        @Override
        public int read(byte[] into, int from, int length) throws IOException {
            return length == 0 ? 0 : piece().read(into, from, length);
        }

        private InputStream piece() throws IOException {
            if (piece.available() == 0) {
                try {
                    byte[] bytes = ask(node, new Read(file, offset)).join();
                    offset += bytes.length;
                    piece = new ByteArrayInputStream(bytes);
                } catch (CompletionException failure) {
                    throw new IOException(failure);
                }
            }
            return piece;
        }
    }
}
