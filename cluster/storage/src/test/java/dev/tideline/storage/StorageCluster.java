package dev.tideline.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.tideline.catalog.past.CheckedRecords;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Limit;
import dev.tideline.catalog.state.Member;
import dev.tideline.catalog.state.Users;
import dev.tideline.catalog.state.Vouching;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.segment.ChunkCache;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.table.RowSet;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.storage.disk.Disk;
import dev.tideline.transport.Address;
import dev.tideline.transport.Transport;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Storage nodes in one process, with real sockets and disks and a fast beat. */
final class StorageCluster implements AutoCloseable {
    static final Duration BEAT = Duration.ofMillis(20);
    static final List<Column> COLUMNS =
            List.of(new Column("id", Type.BIGINT, false), new Column("note", Type.TEXT, true));

    final SharedCatalog catalog = new SharedCatalog();

    /** As when they are read-only, and so cannot be locked. */
    volatile boolean refusesAddedDisks;

    private final Path directory;
    private final StorageOptions options;
    private final Address[] addresses;
    private final Transport[] transports;
    private final Storage[] nodes;
    private final int[] disks;

    StorageCluster(Path directory, int size) {
        this(directory, size, new StorageOptions(64 << 20, 64 << 20, BEAT));
    }

    StorageCluster(Path directory, int size, StorageOptions options) {
        this(directory, size, options, 1);
    }

    StorageCluster(Path directory, int size, StorageOptions options, int disksOfEach) {
        disks = IntStream.range(0, size).map(_ -> disksOfEach).toArray();
        this.directory = directory;
        this.options = options;
        addresses = new Address[size];
        transports = new Transport[size];
        nodes = new Storage[size];
        catalog.apply(new Command.Found(
                directory.hashCode() | 1L << 32,
                IntStream.range(0, size)
                        .mapToObj(node -> new Member(node, "127.0.0.1", node, node < 5))
                        .toList()));
        IntStream.range(0, size).forEach(this::start);
    }

    Storage node(int node) {
        return nodes[node];
    }

    /** A loopback address of this process's own, so that it cannot take the port of another test's stopped node. */
    private static String ownHost() {
        long process = ProcessHandle.current().pid();
        return "127.%d.%d.%d".formatted(1 + (process >> 16), process >> 8 & 255, process & 255);
    }

    void start(int node) {
        while (transports[node] == null) {
            addresses[node] = new Address(ownHost(), ThreadLocalRandom.current().nextInt(17_000, 32_768));
            try {
                transports[node] = new Transport(directory.toString(), node, addresses[node]);
            } catch (IOException _) {
                // The port is taken, so draw another.
            }
        }
        for (int other = 0; other < nodes.length; other++) {
            if (transports[other] != null) {
                transports[other].addPeer(node, addresses[node]);
                transports[node].addPeer(other, addresses[other]);
            }
        }
        nodes[node] = new Storage(
                folder(node),
                IntStream.range(1, disks[node])
                        .mapToObj(disk -> addedDisk(node, disk))
                        .toList(),
                transports[node],
                catalog.door(node),
                new ChunkCache(1 << 20),
                options);
        catalog.apply(Vouching.withdrawal(catalog.state().members().get(node)));
        catalog.up.add(node);
    }

    void stop(int node) {
        catalog.up.remove(node);
        if (nodes[node] != null) {
            nodes[node].close();
            transports[node].close();
            nodes[node] = null;
            transports[node] = null;
        }
    }

    /** Of the messages that it has sent and received. */
    long trafficBytes(int node) {
        return transports[node].traffic().bytes();
    }

    /** A deaf node still looks up, as one that has just been paused does. */
    void setDeaf(int node, boolean deaf) {
        transports[node].ignore(_ -> deaf);
    }

    /** The others find its port closed, as behind a firewall that rejects them, though its process runs. */
    void reject(int node) {
        catalog.up.remove(node);
        transports[node].close();
    }

    /** From now on, the node hears only those of a sender's messages whose numbers pass, counting from 0. */
    void hearOnly(int node, int sender, IntPredicate numbers) {
        var next = new AtomicInteger();
        transports[node].ignore(from -> from == sender && !numbers.test(next.getAndIncrement()));
    }

    void hearOnly(int node, IntPredicate senders) {
        transports[node].ignore(senders.negate());
    }

    void cutLink(int one, int other) {
        transports[one].ignore(sender -> sender == other);
        transports[other].ignore(sender -> sender == one);
    }

    /** Its messages wait, and are answered afterwards. */
    void freezeUntil(int node, BooleanSupplier condition) {
        transports[node].execute(() -> await("node " + node + " may go on", condition));
    }

    /** For a node that has stored nothing yet. A file stands where it would make its folder. */
    void setRefusingFiles(int node, boolean refusing) {
        try {
            Path obstacle = Files.createDirectories(folder(node)).resolve("segments");
            if (refusing) {
                Files.createFile(obstacle);
            } else {
                Files.delete(obstacle);
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    Path folder(int node) {
        return directory.resolve("node-" + node);
    }

    Path folder(int node, int disk) {
        return disk == 0 ? folder(node) : directory.resolve("node-" + node + "-disk-" + disk);
    }

    /** From its next start. */
    void setDisks(int node, int count) {
        disks[node] = count;
    }

    private Disk.Folder addedDisk(int node, int disk) {
        folder(node, disk).toFile().mkdir();
        return new Disk.Folder(folder(node, disk), () -> {
            if (refusesAddedDisks) {
                throw new IOException("It cannot be claimed");
            }
        });
    }

    void wipe(int node) {
        try (Stream<Path> files = Files.walk(Files.createDirectories(folder(node)))) {
            files.sorted(Comparator.reverseOrder()).map(Path::toFile).forEach(File::delete);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** Makes one copy seem as large as its disk. It does so again and again, since a repair would undo it. */
    void keepHugeUntilDeleted(Path file) {
        long bytes = file.toFile().getTotalSpace() / 2;
        await("the large file is deleted", () -> {
            try (FileChannel sparse = FileChannel.open(file, StandardOpenOption.WRITE)) {
                sparse.write(ByteBuffer.allocate(1), bytes);
                return false;
            } catch (NoSuchFileException _) {
                return true;
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        });
    }

    static void flipAByte(Path file) {
        try {
            byte[] bytes = Files.readAllBytes(file);
            bytes[bytes.length / 2] ^= 1;
            Files.write(file, bytes);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    List<Path> files(int node) {
        return IntStream.range(0, disks[node])
                .boxed()
                .flatMap(disk -> files(node, disk).stream())
                .toList();
    }

    List<Path> files(int node, int disk) {
        File[] files = folder(node, disk).resolve("segments").toFile().listFiles();
        return files == null
                ? List.of()
                : Arrays.stream(files).map(File::toPath).toList();
    }

    /** Its records of notes of rewrites. */
    List<ByteBuffer> notesOn(int node) {
        List<ByteBuffer> found = new ArrayList<>();
        for (File file : Objects.requireNonNullElse(
                folder(node).resolve("notes").toFile().listFiles(), new File[0])) {
            try (InputStream in = Files.newInputStream(file.toPath())) {
                for (byte[] note = CheckedRecords.next(in); note.length > 0; note = CheckedRecords.next(in)) {
                    found.add(ByteBuffer.wrap(note));
                }
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        }
        return found;
    }

    int fileCount() {
        return IntStream.range(0, nodes.length).map(node -> files(node).size()).sum();
    }

    Table create(String name, int partitions) {
        catalog.apply(new Command.CreateTable(name, COLUMNS, List.of(0), partitions))
                .orThrow();
        return content(name).table();
    }

    TableSnapshot content(String table) {
        return catalog.state().table(table).orElseThrow();
    }

    static Batch rows(long fromId, long toId) {
        return Batch.ofRows(
                COLUMNS.stream().map(Column::type).toList(),
                LongStream.range(fromId, toId)
                        .mapToObj(id -> Arrays.<Object>asList(id, note(id)))
                        .toList());
    }

    static List<Long> ids(long fromId, long toId) {
        return LongStream.range(fromId, toId).boxed().toList();
    }

    void insert(int gateway, Table table, long fromId, long toId) {
        try (WriteSet changes = node(gateway).begin()) {
            changes.write(content(table.name())).add(rows(fromId, toId));
            assertThat(changes.commit().orThrow().repeat()).isFalse();
        }
    }

    /** A segment's ids in stored order, as one node reads them. */
    List<Long> read(int node, Segment segment) {
        SegmentReader reader = node(node).open(segment.id(), segment.checksum());
        List<Long> ids = new ArrayList<>();
        for (Batch batch : reader.readAll()) {
            for (int row = 0; row < batch.size(); row++) {
                long id = (Long) batch.column(0).get(row);
                assertThat(batch.column(1).get(row)).isEqualTo(note(id));
                ids.add(id);
            }
        }
        return ids;
    }

    /** The ids of a table's live rows, sorted. Every listed copy on a running node must be on its disk and agree. */
    List<Long> read(TableSnapshot table) {
        List<Long> ids = new ArrayList<>();
        for (Segment segment : table.segments()) {
            List<List<Long>> versions = segment.replicas().stream()
                    .filter(node -> nodes[node] != null)
                    .map(node -> read(node, segment))
                    .distinct()
                    .toList();
            assertThat(versions).hasSize(1);
            // Even with no delete, a rewrite masks the rows of a part that another node has rewritten first.
            RowSet.first(versions.getFirst().size()).minus(segment.deleted()).stream()
                    .forEach(row -> ids.add(versions.getFirst().get(row)));
        }
        return ids.stream().sorted().toList();
    }

    List<Long> read(String table) {
        try (PinnedSnapshot pinned = anyNode().pinSnapshot()) {
            return read(pinned.snapshot().tables().get(table));
        }
    }

    void eraseWithinThirtySeconds() {
        catalog.apply(new Command.ChangeUsers(
                        new Users.SetLimit(Limit.Kind.ERASE_WITHIN, Optional.empty(), Optional.of(30))))
                .orThrow();
    }

    void awaitSettled() {
        await("storage has settled", () -> anyNode().health().stream().allMatch(TableHealth::isSettled));
    }

    /** Waits until the running nodes' disks hold exactly the copies that the catalog lists. */
    void awaitSwept() {
        await(
                "disks match the catalog",
                () -> catalog.up.stream()
                        .allMatch(node -> files(node).size()
                                == catalog.state().snapshot().tables().values().stream()
                                        .flatMap(table -> table.segments().stream())
                                        .filter(segment -> segment.replicas().contains(node))
                                        .count()));
    }

    /** Gives background work the chance to do something that it must not. */
    static void letBeatsPass(int beats) {
        try {
            Thread.sleep(BEAT.multipliedBy(beats));
        } catch (InterruptedException interrupted) {
            throw new IllegalStateException(interrupted);
        }
    }

    static void await(String what, BooleanSupplier condition) {
        long deadline = System.nanoTime() + Duration.ofSeconds(60).toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() > deadline) {
                fail("Gave up waiting until " + what);
            }
            LockSupport.parkNanos(BEAT.toNanos());
        }
    }

    @Override
    public void close() {
        IntStream.range(0, nodes.length).forEach(this::stop);
    }

    private Storage anyNode() {
        return node(catalog.up.iterator().next());
    }

    private static String note(long id) {
        return id % 7 == 0 ? null : "note " + id % 100;
    }
}
