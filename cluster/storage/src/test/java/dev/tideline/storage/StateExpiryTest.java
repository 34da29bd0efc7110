package dev.tideline.storage;

import static dev.tideline.storage.StorageCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Limit;
import dev.tideline.catalog.state.Users;
import dev.tideline.columns.Droppable;
import dev.tideline.columns.kept.Fingerprint;
import dev.tideline.columns.kept.KeptStates;
import dev.tideline.storage.upkeep.StateExpiry;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateExpiryTest {
    private static final long SEGMENT = 1;
    private static final Fingerprint JOINED = new Fingerprint(1, 0);
    private static final Fingerprint OF_ONE_SEGMENT = new Fingerprint(2, 0);

    @Test
    void aCheapStateGoesOnceNobodyUsesIt(@TempDir Path directory) {
        try (StorageCluster cluster = new StorageCluster(directory, 5)) {
            KeptStates states = new KeptStates(new KeptStates.Limits(1 << 20, 0), null);
            StateExpiry expiry = new StateExpiry(cluster.catalog.door(0), states);
            Fingerprint used = new Fingerprint(3, 0);
            Fingerprint unused = new Fingerprint(4, 0);
            states.keep(SEGMENT, JOINED, new byte[8], KeptStates.Tier.MEMORY);
            states.keep(SEGMENT, used, new byte[8], KeptStates.Tier.BRIEF);
            states.keep(SEGMENT, unused, new byte[8], KeptStates.Tier.BRIEF);
            long start = System.nanoTime();
            for (int minutes = 5; minutes <= 40; minutes += 5) {
                expiry.tendAt(start + TimeUnit.MINUTES.toNanos(minutes));
                assertThat(states.find(SEGMENT, used)).isPresent();
                assertThat(states.has(SEGMENT, unused)).isEqualTo(minutes < 20);
            }
            assertThat(states.has(SEGMENT, JOINED)).isTrue();

            states.forgetMemoryTier();
            assertThat(states.memoryBytes()).isZero();
        }
    }

    @Test
    void aStateWithOtherSegmentsValuesGoesWithinTheBound(@TempDir Path directory) {
        try (StorageCluster cluster = new StorageCluster(directory, 5)) {
            KeptStates states = cluster.node(0).states();
            states.keep(SEGMENT, JOINED, new byte[8], KeptStates.Tier.MEMORY);
            states.keep(SEGMENT, OF_ONE_SEGMENT, new byte[8], KeptStates.Tier.DISK_ONCE_USED);
            Droppable<String> sample = new Droppable<>();
            assertThat(sample.get(() -> "erased")).isEqualTo("erased");
            StorageCluster.letBeatsPass(5);
            assertThat(states.has(SEGMENT, JOINED)).isTrue();

            cluster.catalog
                    .apply(new Command.ChangeUsers(
                            new Users.SetLimit(Limit.Kind.ERASE_WITHIN, Optional.empty(), Optional.of(30))))
                    .orThrow();
            await("the join's state is gone", () -> !states.has(SEGMENT, JOINED));
            await("the sample is gone", () -> sample.get(() -> "new").equals("new"));
            assertThat(states.has(SEGMENT, OF_ONE_SEGMENT)).isTrue();
        }
    }
}
