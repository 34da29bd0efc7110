package dev.tideline.catalog.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TreeTest {
    @Test
    void aTreeWhoseLevelsWouldOverflowIsRefused() {
        assertThatIllegalArgumentException().isThrownBy(() -> new Tree(List.of(0, 1, 2), Integer.MAX_VALUE));
    }

    @Test
    void everyNodeIsReachedOnceAndAsksTheNodeThatReachesIt() {
        for (int size : List.of(45, 46, 200, 365, 366, 1000, 3000)) {
            for (List<Integer> voters :
                    List.of(List.of(0, 1, 2, 3, 4), List.of(1, 7, 8, 40, size - 1), List.of(0, 2, 3, 9))) {
                Tree tree = new Tree(voters, size);
                List<Integer> pushedTo = new ArrayList<>(voters);
                List<Integer> asked = new ArrayList<>(tree.near());
                for (int node = 0; node < size; node++) {
                    pushedTo.addAll(tree.children(node));
                    asked.addAll(tree.farChildren(node));
                    assertThat(tree.children(node)).hasSizeLessThanOrEqualTo(10);
                    for (int child : tree.children(node)) {
                        assertThat(tree.parent(child)).hasValue(node);
                    }
                    for (int child : tree.farChildren(node)) {
                        int parent = node;
                        assertThat(tree.uplink(child, 0, _ -> true)).isEqualTo(parent);
                        assertThat(tree.uplink(child, 0, other -> other != parent))
                                .isNotEqualTo(parent)
                                .isLessThan(child);
                    }
                }
                List<Integer> all = IntStream.range(0, size).boxed().toList();
                assertThat(pushedTo.stream().sorted().toList()).isEqualTo(all);
                assertThat(asked.stream().sorted().toList()).isEqualTo(all);
            }
        }
    }
}
