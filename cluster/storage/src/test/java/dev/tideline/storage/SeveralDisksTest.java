package dev.tideline.storage;

import static dev.tideline.storage.StorageCluster.await;
import static dev.tideline.storage.StorageCluster.ids;
import static dev.tideline.storage.StorageCluster.letBeatsPass;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.storage.disk.DiskReport;
import dev.tideline.storage.disk.DiskReport.State;
import dev.tideline.storage.disk.SegmentStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node spreads its segments over its disks, and loses one without the others. */
class SeveralDisksTest {
    private static final int NODES = 5;
    private static final int ROWS = 40_000;

    @TempDir
    Path directory;

    @Test
    void everyTableLiesOnAllOfThemAndReadersAreToldWhich() {
        try (StorageCluster cluster = patientCluster(4)) {
            for (String table : List.of("a", "b")) {
                load(cluster, table, 80);
                for (int node = 0; node < NODES; node++) {
                    assertThat(countsByDisk(cluster, node, table, 4)).allMatch(count -> count >= 8, "about 12");
                }
            }
            // One that has just been moved is on two disks for a while.
            for (Segment segment : held(cluster, 2, "b")) {
                int disk = cluster.node(2).diskOf(segment.id(), segment.checksum());
                String name = SegmentStore.fileName(segment.id(), segment.checksum());
                assertThat(cluster.folder(2, disk).resolve("segments", name)).exists();
            }
            assertThat(cluster.node(2).diskCount()).isEqualTo(4);
        }
    }

    @ParameterizedTest
    @CsvSource({"DEAD, 1", "READ_ONLY, 2", "HUNG, 1", "DEAD, 0"})
    void onlyTheCopiesOfTheDiskThatFailedAreWithdrawn(DiskFault fault, int disk) throws Exception {
        try (StorageCluster cluster = cluster(3)) {
            load(cluster, "t", 30);
            int held = held(cluster, 1, "t").size();
            Set<Long> struckOff = ConcurrentHashMap.newKeySet();
            Set<Long> struckOffThoughSound = ConcurrentHashMap.newKeySet();
            cluster.catalog.interceptor = (node, command) -> {
                if (node == 1 && command instanceof Command.ChangeReplicas(long upload, var changes) && upload == 0) {
                    Set<Long> sound = segmentsIn(IntStream.range(0, 3)
                            .filter(other -> other != disk)
                            .mapToObj(other -> cluster.folder(1, other)));
                    changes.stream().map(Command.ReplicaChange::segment).forEach(segment -> {
                        if (struckOff.add(segment) && sound.contains(segment)) {
                            struckOffThoughSound.add(segment);
                        }
                    });
                }
                return null;
            };
            await(
                    "it has been probed",
                    () -> Files.exists(cluster.folder(1, disk).resolve("probe")));

            try (var _ = fault.strike(cluster.folder(1, disk))) {
                await("it has failed", () -> cluster.node(1).failedDisks().equals(List.of(disk)));
                await(
                        "the node has all its copies again, on its other disks",
                        () -> held(cluster, 1, "t").size() == held
                                && countsByDisk(cluster, 1, "t", 3).get(disk) == 0);
                // The balancer may move copies there until the disk is doubted, so it is listed only now.
                Path failed = cluster.folder(1, disk);
                assertThat(struckOff)
                        .isNotEmpty()
                        .isSubsetOf(segmentsIn(Stream.of(failed, DiskFault.awayFrom(failed))));
                assertThat(struckOffThoughSound).isEmpty();
                assertThat(cluster.read("t")).isEqualTo(ids(0, ROWS));

                load(cluster, "later", 30);
                assertThat(held(cluster, 1, "later")).isNotEmpty();
                cluster.catalog.apply(new Command.DropTable("later")).orThrow();
                await(
                        "its other disks are still swept",
                        () -> IntStream.range(0, 3)
                                        .filter(other -> other != disk)
                                        .map(other -> cluster.files(1, other).size())
                                        .sum()
                                == held);
            }

            await(
                    "it has its share again",
                    () -> countsByDisk(cluster, 1, "t", 3).get(disk) >= held / 3 - 2);
            cluster.awaitSwept();
            assertThat(cluster.node(1).disks()).extracting(DiskReport::state).containsOnly(State.OK);
            assertThat(cluster.read("t")).isEqualTo(ids(0, ROWS));
        }
    }

    @Test
    void newDisksFillWithTheirShareOfEachTableAndThenNothingMoves() {
        try (StorageCluster cluster = patientCluster(1)) {
            load(cluster, "a", 80);
            load(cluster, "b", 80);
            List<Segment> before = cluster.content("a").segments();
            cluster.stop(3);
            cluster.setDisks(3, 3);
            cluster.start(3);

            await(
                    "each has about 16 of each table",
                    () -> List.of("a", "b").stream()
                            .flatMap(table -> countsByDisk(cluster, 3, table, 3).stream())
                            .allMatch(count -> count >= 13));
            letBeatsPass(50);
            cluster.awaitSwept();
            List<Path> settled = cluster.files(3);
            letBeatsPass(100);

            assertThat(cluster.files(3)).containsExactlyInAnyOrderElementsOf(settled);
            assertThat(cluster.content("a").segments()).containsExactlyInAnyOrderElementsOf(before);
            assertThat(cluster.read("a")).isEqualTo(ids(0, ROWS));
        }
    }

    @Test
    void aDiskThatWasAwayWhileTheCatalogWentBackSetsItsFilesAside() throws Exception {
        try (StorageCluster cluster = cluster(2)) {
            load(cluster, "early", 20);
            CatalogState backup = cluster.catalog.state();
            load(cluster, "late", 20);
            Set<String> lateNames = cluster.content("late").segments().stream()
                    .map(segment -> SegmentStore.fileName(segment.id(), segment.checksum()))
                    .collect(Collectors.toSet());
            letBeatsPass(20);
            IntStream.range(0, NODES).forEach(cluster::stop);
            // Only now, and by name: until the stop, the balancer moves both tables' files between the disks.
            List<Path> late = cluster.files(1, 1).stream()
                    .filter(file -> lateNames.contains(file.getFileName().toString()))
                    .toList();
            cluster.catalog.goBackTo(backup);

            try (var _ = DiskFault.DEAD.strike(cluster.folder(1, 1))) {
                IntStream.range(0, NODES).forEach(cluster::start);
                await("it has failed", () -> cluster.node(1).failedDisks().equals(List.of(1)));
                for (int table = 0; table < 5; table++) {
                    load(cluster, "after" + table, 2);
                }
            }

            await("they have been swept", () -> late.stream().noneMatch(Files::exists));
            assertThat(late)
                    .isNotEmpty()
                    .allMatch(file -> Files.exists(
                            cluster.folder(1, 1).resolve("set-aside").resolve(file.getFileName())));
        }
    }

    @Test
    void lastCopiesAreRescuedFromDisksThatCannotBeClaimedAtTheStart() {
        try (StorageCluster cluster = cluster(2)) {
            load(cluster, "t", 30);
            cluster.awaitSwept();
            IntStream.range(0, NODES).forEach(cluster::stop);
            List<Path> stranded = IntStream.range(0, NODES)
                    .boxed()
                    .flatMap(node -> cluster.files(node, 1).stream())
                    .toList();
            Set<Path> names = stranded.stream().map(Path::getFileName).collect(Collectors.toSet());
            IntStream.range(0, NODES)
                    .boxed()
                    .flatMap(node -> cluster.files(node, 0).stream())
                    .filter(file -> names.contains(file.getFileName()))
                    .forEach(file -> assertThat(file.toFile().delete()).isTrue());
            cluster.refusesAddedDisks = true;
            IntStream.range(0, NODES).forEach(cluster::start);

            await(
                    "every segment is on three main disks",
                    () -> IntStream.range(0, NODES)
                                            .mapToLong(node -> countsByDisk(cluster, node, "t", 2)
                                                    .getFirst())
                                            .sum()
                                    >= 90
                            && IntStream.range(0, NODES)
                                            .map(node -> cluster.files(node, 0).size())
                                            .sum()
                                    >= 90);
            cluster.awaitSettled();
            assertThat(cluster.read("t")).isEqualTo(ids(0, ROWS));
            assertThat(stranded).isNotEmpty().allMatch(Files::exists);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void noRowIsLostWhileDisksComeAndGoAmongWritesAndRestarts(long seed) throws Exception {
        Random random = new Random(seed);
        try (StorageCluster cluster = cluster(3)) {
            Table table = cluster.create("t", 12);
            int rows = 0;
            for (int round = 0; round < 5; round++) {
                int node = random.nextInt(NODES);
                int restarted = random.nextInt(NODES);
                int gateway = (node + 1) % NODES;
                cluster.insert(gateway, table, rows, rows += 3000);
                try (var _ = DiskFault.DEAD.strike(cluster.folder(node, 1 + random.nextInt(2)))) {
                    cluster.insert(gateway, table, rows, rows += 3000);
                    letBeatsPass(random.nextInt(250));
                    cluster.stop(restarted);
                    cluster.start(restarted);
                    cluster.insert(gateway, table, rows, rows += 3000);
                }
            }
            await(
                    "all disks work",
                    () -> IntStream.range(0, NODES)
                            .allMatch(node -> cluster.node(node).failedDisks().isEmpty()));
            cluster.awaitSettled();
            cluster.awaitSwept();

            assertThat(cluster.read("t")).isEqualTo(ids(0, rows));
        }
    }

    private static Set<Long> segmentsIn(Stream<Path> disks) {
        return disks.flatMap(disk ->
                        Stream.ofNullable(disk.resolve("segments").toFile().listFiles()))
                .flatMap(Stream::of)
                .map(file -> SegmentStore.named(file.toPath()).orElseThrow().segment())
                .collect(Collectors.toSet());
    }

    private StorageCluster cluster(int disks) {
        return new StorageCluster(directory, NODES, FailingDisksTest.OPTIONS, disks);
    }

    /** For tests with no fault, in which a busy machine must not pass for one. */
    private StorageCluster patientCluster(int disks) {
        return new StorageCluster(directory, NODES, new StorageOptions(64 << 20, 64 << 20, StorageCluster.BEAT), disks);
    }

    private static void load(StorageCluster cluster, String table, int partitions) {
        cluster.insert(0, cluster.create(table, partitions), 0, ROWS);
        cluster.awaitSettled();
    }

    private static List<Segment> held(StorageCluster cluster, int node, String table) {
        return cluster.content(table).segments().stream()
                .filter(segment -> segment.replicas().contains(node))
                .toList();
    }

    private static List<Long> countsByDisk(StorageCluster cluster, int node, String table, int disks) {
        List<Segment> held = held(cluster, node, table);
        return IntStream.range(0, disks)
                .mapToObj(disk -> held.stream()
                        .filter(segment -> cluster.node(node).diskOf(segment.id(), segment.checksum()) == disk)
                        .count())
                .toList();
    }
}
