package dev.tideline.storage;

import static dev.tideline.storage.StorageCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Limit;
import dev.tideline.catalog.state.Users;
import dev.tideline.columns.kept.Fingerprint;
import dev.tideline.columns.kept.KeptStates;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateExpiryTest {
    private static final long SEGMENT = 1;
    private static final Fingerprint JOINED = new Fingerprint(1, 0);
    private static final Fingerprint OF_ONE_SEGMENT = new Fingerprint(2, 0);

    @Test
    void aStateWithOtherSegmentsValuesGoesWithinTheBound(@TempDir Path directory) {
        try (StorageCluster cluster = new StorageCluster(directory, 5)) {
            KeptStates states = cluster.node(0).states();
            states.keep(SEGMENT, JOINED, new byte[8], KeptStates.Tier.MEMORY);
            states.keep(SEGMENT, OF_ONE_SEGMENT, new byte[8], KeptStates.Tier.DISK_ONCE_USED);
            StorageCluster.letBeatsPass(5);
            assertThat(states.has(SEGMENT, JOINED)).isTrue();

            cluster.catalog
                    .apply(new Command.ChangeUsers(
                            new Users.SetLimit(Limit.Kind.ERASE_WITHIN, Optional.empty(), Optional.of(30))))
                    .orThrow();
            await("the join's state is gone", () -> !states.has(SEGMENT, JOINED));
            assertThat(states.has(SEGMENT, OF_ONE_SEGMENT)).isTrue();
        }
    }
}
