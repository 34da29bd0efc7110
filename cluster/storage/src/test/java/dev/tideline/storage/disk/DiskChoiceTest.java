package dev.tideline.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskChoiceTest {
    private static final int DISKS = 4;

    @ParameterizedTest
    @ValueSource(ints = {4, 20, 21})
    void partitionsThatComeInTurnLieOnAllDisksAndTheDisksStayEven(int partitions, @TempDir Path folder)
            throws IOException {
        List<Disk> disks = IntStream.range(0, DISKS)
                .mapToObj(number -> new Disk(number, Disk.Folder.of(folder)))
                .toList();
        disks.forEach(Disk::measure);
        DiskChoice choice = new DiskChoice(disks, new SplittableRandom(partitions));
        List<Set<Integer>> disksOfPartition =
                Stream.<Set<Integer>>generate(HashSet::new).limit(partitions).toList();
        int[] files = new int[DISKS];

        for (int file = 0; file < 50 * partitions; file++) {
            Disk disk = choice.next();
            choice.charge(disk, 20 << 20);
            disksOfPartition.get(file % partitions).add(disk.number());
            files[disk.number()]++;
            assertThat(files[disk.number()]).isBetween(file / DISKS, file / DISKS + 2);
        }

        assertThat(disksOfPartition).allMatch(own -> own.size() == DISKS);
    }
}
