package dev.tideline.columns.kept;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.kept.KeptStates.Tier;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeptStatesTest {
    private static final KeptStates.Limits LIMITS = new KeptStates.Limits(100_000, 500_000);

    private final Queue<Runnable> writes = new ArrayDeque<>();

    @TempDir
    private Path folder;

    @Test
    void whatLeavesMemoryComesBackFromDisk() {
        KeptStates states = filled(40);
        assertThat(states.diskBytes()).isGreaterThan(300_000);
        assertThat(found(states, 40)).isEqualTo(40);
    }

    @Test
    void aDamagedOrMissingFileIsAMiss() throws IOException {
        KeptStates states = filled(40);
        for (File file : files()) {
            byte[] bytes = Files.readAllBytes(file.toPath());
            IntStream.range(0, bytes.length / 5000).forEach(index -> bytes[index * 5000] ^= 1);
            Files.write(file.toPath(), bytes);
        }
        Files.delete(files().getFirst().toPath());
        assertThat(found(states, 40)).isBetween(1, 10);
    }

    @Test
    void aDeletedSegmentAndARestartLeaveNoFile() {
        KeptStates states = filled(40);
        states.keep(0, key(1000), state(1000), Tier.DISK);
        IntStream.range(0, 4).forEach(states::forget);
        finishWrites();
        assertThat(files()).isEmpty();
        assertThat(states.memoryBytes() + states.diskBytes()).isZero();

        filled(40);
        assertThat(found(filled(0), 40)).isZero();
        assertThat(files()).isEmpty();
    }

    @Test
    void joinedAndUnusedStatesNeverReachTheDisk() {
        KeptStates states = filled(0);
        IntStream.range(0, 40)
                .forEach(number -> states.keep(
                        0, key(number), state(number), number % 2 == 0 ? Tier.MEMORY : Tier.DISK_ONCE_USED));
        finishWrites();
        assertThat(files()).isEmpty();
    }

    @Test
    void staysRightAndWithinItsLimitsWhateverIsDoneAndHoweverLateWritesAre() {
        KeptStates states = filled(0);
        Random random = new Random(1);
        for (int step = 0; step < 5000; step++) {
            int number = random.nextInt(200);
            switch (random.nextInt(200)) {
                case 0 -> states.forget(number % 4);
                case 1 -> states.releaseMemory();
                default -> {
                    states.find(number % 4, key(number))
                            .ifPresent(state -> assertThat(state).isEqualTo(state(number)));
                    states.keep(number % 4, key(number), state(number), Tier.DISK);
                }
            }
            if (random.nextInt(3) == 0) {
                finishWrites();
                assertThat(files().stream().mapToLong(File::length).sum()).isEqualTo(states.diskBytes());
            }
            assertThat(states.memoryBytes()).isBetween(0L, LIMITS.memoryBytes());
            assertThat(states.diskBytes()).isBetween(0L, LIMITS.diskBytes());
        }
    }

    @Test
    void idleStatesLeaveTheLineWhileOthersKeepTheirPlaces() {
        KeptStates states = filled(0);
        for (int number = 0; number < 200; number++) {
            states.keep(number % 4, key(number), state(number), number % 3 == 0 ? Tier.MEMORY : Tier.BRIEF);
            states.forgetIdle();
            assertThat(states.memoryBytes()).isBetween(0L, LIMITS.memoryBytes());
        }
        assertThat(IntStream.range(0, 200).filter(number -> states.has(number % 4, key(number))))
                .containsExactly(177, 180, 183, 186, 189, 192, 195, 198, 199);
        states.forgetMemoryTier();
        assertThat(states.memoryBytes()).isZero();
    }

    private KeptStates filled(int count) {
        KeptStates states = new KeptStates(LIMITS, new StateFiles(folder, writes::add));
        for (int number = 0; number < count; number++) {
            states.keep(number % 4, key(number), state(number), Tier.DISK);
            finishWrites();
        }
        return states;
    }

    private int found(KeptStates states, int count) {
        int found = 0;
        for (int number = count - 1; number >= 0; number--) {
            byte[] state = states.find(number % 4, key(number)).orElse(null);
            finishWrites();
            if (state != null) {
                assertThat(state).isEqualTo(state(number));
                found++;
            }
        }
        return found;
    }

    private void finishWrites() {
        while (!writes.isEmpty()) {
            writes.remove().run();
        }
    }

    private List<File> files() {
        return List.of(Objects.requireNonNull(folder.toFile().listFiles()));
    }

    private static Fingerprint key(int number) {
        return new Fingerprint(number, 0);
    }

    private static byte[] state(int number) {
        byte[] state = new byte[10_000];
        new Random(number).nextBytes(state);
        return state;
    }
}
