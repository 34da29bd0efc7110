package dev.tideline.storage.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LendingTreeTest {
    @ParameterizedTest
    @ValueSource(ints = {32, 47, 200, 1000})
    void noNodeIsAskedByMany(int nodes) {
        Map<Integer, Integer> askers = new HashMap<>();
        int askingHolders = 0;
        for (int node = 0; node < nodes; node++) {
            List<Integer> ancestors = LendingTree.ancestors(node, nodes);
            assertThat(ancestors).hasSizeLessThan(6).doesNotContain(node);
            if (ancestors.isEmpty()) {
                askingHolders++;
            } else {
                askers.merge(ancestors.getFirst(), 1, Integer::sum);
            }
        }
        assertThat(askingHolders).isBetween(2, 12);
        assertThat(askers.values()).allMatch(count -> count <= 8);
    }
}
